package prompt

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// glance is how often a Waiter charges for the work that Go has started.
const glance = 50 * time.Millisecond

// These are nicenesses. A thread inherits that of the one that starts it. One that has any other was given it by
// an operator, and is left alone. So the first is no round number.
const ahead, usual = -11, 0

var (
	changing sync.Mutex
	// taken is set while the process has its one Waiter, and hurried while it is ahead without one.
	taken, hurried bool
)

// hurries counts the calls of Hurry that are not done.
var hurries atomic.Int32

// bell interrupts a wait. It is never closed, so it may be rung at any time.
var bell = sync.OnceValues(func() (int, error) { return unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK) })

// A Waiter belongs to the goroutine that made it.
type Waiter struct {
	self, threads uintptr // its thread, and the open folder that lists them all
	listing       [512]byte
	polled        [2]unix.PollFd

	// raised is set while the other threads are ahead, and demoted while not even this one is.
	raised, demoted bool
	allowance       allowance
	metered         time.Duration // the process's processor time when that was last charged
}

// NewWaiter gives the calling goroutine a thread of its own, until Close. It returns nil if the process
// has a Waiter, if the system does not let it go ahead, or if it was started with another priority than the usual.
func NewWaiter() *Waiter {
	changing.Lock()
	defer changing.Unlock()
	w := newWaiter()
	taken = taken || w != nil
	return w
}

// newWaiter needs changing.
func newWaiter() *Waiter {
	rung, err := bell()
	if err != nil || taken {
		return nil
	}
	runtime.LockOSThread()
	if was, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil && (20-was == usual || hurried) {
		if threads, err := unix.Open("/proc/self/task", unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err == nil {
			w := &Waiter{self: uintptr(unix.Gettid()), threads: uintptr(threads), raised: hurried, metered: processorTime()}
			w.polled = [2]unix.PollFd{{Events: unix.POLLIN}, {Fd: int32(rung), Events: unix.POLLIN}} //nolint:gosec // a descriptor
			if w.listsItself() && (move(w.self, usual, ahead) || hurried) {
				hurried = false
				return w
			}
			_ = unix.Close(threads)
		}
	}
	runtime.UnlockOSThread()
	return nil
}

// Hurry puts a process that has no Waiter yet ahead until done, whatever that uses.
func Hurry() (done func()) {
	changing.Lock()
	defer changing.Unlock()
	if w := newWaiter(); w != nil {
		w.moveOthers(usual, ahead)
		w.release()
		hurried = true
	}
	hurries.Add(1)
	count(+1)
	return func() {
		changing.Lock()
		defer changing.Unlock()
		hurries.Add(-1)
		if count(-1); !hurried {
			return
		}
		if w := newWaiter(); w != nil {
			w.demote()
			w.release()
		}
	}
}

// listsItself is false if /proc is that of another namespace, whose numbers mean other threads here.
func (w *Waiter) listsItself() bool {
	link := make([]byte, 64)
	n, err := unix.Readlink("/proc/thread-self", link)
	return err == nil && string(link[:n]) == fmt.Sprintf("%d/task/%d", unix.Getpid(), w.self)
}

// Close leaves every thread at the usual priority.
func (w *Waiter) Close() {
	changing.Lock()
	defer changing.Unlock()
	w.demote()
	w.release()
	taken = false
}

func (w *Waiter) release() {
	_ = unix.Close(int(w.threads)) //nolint:gosec // a descriptor
	runtime.UnlockOSThread()
}

// Disown gives a process that this one has just started the usual priority, if it has inherited the high one.
func Disown(pid int) {
	changing.Lock()
	defer changing.Unlock()
	if taken || hurried {
		move(uintptr(pid), ahead, usual)
	}
}

// Interrupt ends the Waiter's present or next Await. Any goroutine may call it.
func Interrupt() {
	if rung, err := bell(); err == nil {
		_, _ = unix.Write(rung, binary.NativeEndian.AppendUint64(nil, 1))
	}
}

// Await returns when fd can be read or at a deadline, which may be zero, with the process ahead. It may also return for no reason.
func (w *Waiter) Await(fd uintptr, deadline time.Time) {
	w.Charge()
	now := time.Now()
	if w.demoted && w.allowance.lasts(now) {
		w.demoted = !move(w.self, usual, ahead)
	}
	awaiting.Store(true)
	defer awaiting.Store(false)
	working := unfinished.Load() > 0
	stay := working && w.raised
	switch {
	case working && !w.raised && !w.demoted:
		deadline = now
	case stay:
		deadline = sooner(deadline, now.Add(glance))
	case !w.allowance.lasts(now):
		deadline = sooner(deadline, w.allowance.earned)
	}
	var timeout *unix.Timespec
	if !deadline.IsZero() {
		timeout = new(unix.NsecToTimespec(int64(max(0, deadline.Sub(now)))))
	}
	w.polled[0].Fd = int32(fd) //nolint:gosec // a descriptor
	if w.sleep(timeout, stay); !stay {
		w.metered = processorTime()
	}
	if w.polled[1].Revents != 0 {
		_, _ = unix.Read(int(w.polled[1].Fd), make([]byte, 8))
	}
}

func sooner(deadline, other time.Time) time.Time {
	if deadline.IsZero() || other.Before(deadline) {
		return other
	}
	return deadline
}

// Charge ends the process's turn ahead if it has used its allowance. Call it for each datagram, since a flood never needs Await.
func (w *Waiter) Charge() {
	if !w.raised {
		return
	}
	now, used := time.Now(), processorTime()
	if hurries.Load() == 0 {
		w.allowance.spend(now, used-w.metered)
	}
	if w.metered = used; !w.allowance.lasts(now) {
		w.demote()
	}
}

func (w *Waiter) demote() {
	w.moveOthers(ahead, usual)
	move(w.self, ahead, usual)
	w.raised, w.demoted = false, true
}

func processorTime() time.Duration {
	var used unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0)
	return time.Duration(used.Nano())
}

// The runtime keeps these two for programs that make their own system calls: see go.dev/issue/67401. Between them a
// goroutine has no processor. So it may not grow its stack, allocate, store a pointer or call the race detector.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
//go:norace
func (w *Waiter) sleep(timeout *unix.Timespec, stay bool) {
	entersyscallblock()
	if w.raised && !stay {
		w.moveOthers(ahead, usual)
		w.raised = false
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&w.polled)), uintptr(len(w.polled)), uintptr(unsafe.Pointer(timeout)), 0, 0, 0)
	if !w.raised && !w.demoted {
		w.moveOthers(usual, ahead)
		w.raised = true
	}
	exitsyscall()
}

// moveOthers lists the threads each time, since the runtime adds them as it needs.
//
//go:nosplit
//go:norace
func (w *Waiter) moveOthers(from, to int) {
	const name = unsafe.Offsetof(unix.Dirent{}.Name)
	_, _, _ = syscall.RawSyscall6(unix.SYS_LSEEK, w.threads, 0, 0, 0, 0, 0)
	for {
		size, _, errno := syscall.RawSyscall6(unix.SYS_GETDENTS64, w.threads, uintptr(unsafe.Pointer(&w.listing)), uintptr(len(w.listing)), 0, 0, 0)
		if errno != 0 || size == 0 {
			return
		}
		const length = unsafe.Offsetof(unix.Dirent{}.Reclen) // of which one byte is zero, since these entries are short
		for at := uintptr(0); at < size; at += uintptr(w.listing[at+length] | w.listing[at+length+1]) {
			var thread uintptr
			for i := at + name; w.listing[i] >= '0'; i++ {
				thread = 10*thread + uintptr(w.listing[i]-'0')
			}
			if thread != 0 && thread != w.self { // "." and ".." read as 0
				move(thread, from, to)
			}
		}
	}
}

// move changes a thread's niceness, if that is the one expected.
//
//go:nosplit
//go:norace
func move(thread uintptr, from, to int) (ok bool) {
	if was, _, _ := syscall.RawSyscall6(unix.SYS_GETPRIORITY, unix.PRIO_PROCESS, thread, 0, 0, 0, 0); was != uintptr(20-from) {
		return false
	}
	_, _, errno := syscall.RawSyscall6(unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, thread, uintptr(to), 0, 0, 0)
	return errno == 0
}
