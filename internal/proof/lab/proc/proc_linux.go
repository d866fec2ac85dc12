// Package proc starts and measures the lab's processes. Only on Linux does it do all that it says.
package proc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// MemoryDir takes the table that the emulated network updates for each packet.
// On a disk, those updates could wait for the daemons' syncs.
const MemoryDir = "/dev/shm"

// Detach spares a process the terminal's interrupt, and ends it with the runner even if it is paused.
func Detach(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// AllowedCores lists those that this process may use.
func AllowedCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // none is the right answer to an error
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// Time returns what a process has used.
func Time(pid int) (time.Duration, error) {
	const scheduler = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid(3)
	var used unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|scheduler), &used)
	return time.Duration(used.Nano()), err
}

// Scheduled returns how long a process's threads have run, and how long they have been ready to and waited for a core.
func Scheduled(pid int) (running, runnable time.Duration) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // one that has ended has none
	for _, thread := range threads {
		var ran, waited time.Duration
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/schedstat", pid, thread.Name()))
		_, _ = fmt.Sscan(string(text), &ran, &waited)
		running, runnable = running+ran, runnable+waited
	}
	return running, runnable
}

// Written returns the bytes that a process has written to files and pipes. The kernel's count for disks goes by whole folios, and is many times too high.
func Written(pid int) uint64 { return size(pid, "io", "wchar") >> 10 }

// StartAsService gives a process some cores, and the TimerSlackNSec of packaging/deb/qmesh.service. It inherits both from this thread.
func StartAsService(cmd *exec.Cmd, cores []int) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if cores != nil {
		var before, set unix.CPUSet
		for _, core := range cores {
			set.Set(core)
		}
		if err := errors.Join(unix.SchedGetaffinity(0, &before), unix.SchedSetaffinity(0, &set)); err != nil {
			return err
		}
		defer unix.SchedSetaffinity(0, &before) //nolint:errcheck // it cannot fail if the first call did not
	}
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0); err != nil {
		return err
	}
	defer unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) //nolint:errcheck // 0 restores the default, and cannot fail if the first call did not
	return cmd.Start()
}

// Hurry gives the calling goroutine a thread of its own, which goes ahead of the daemons if the lab has the privilege.
// The goroutine must give the thread back. Otherwise it ends with the goroutine, and so does every detached process that it once started.
func Hurry() (giveBack func()) {
	runtime.LockOSThread()
	thread := unix.Gettid()
	usual, _ := unix.Getpriority(unix.PRIO_PROCESS, thread) // which is 20 less the niceness, and cannot fail for this thread
	_ = unix.Setpriority(unix.PRIO_PROCESS, thread, -15)
	return func() {
		_ = unix.Setpriority(unix.PRIO_PROCESS, thread, 20-usual)
		runtime.UnlockOSThread()
	}
}

// Widen sets a socket's receive buffer, past the system's limit if the lab has the privilege.
func Widen(conn *net.UDPConn, size int) error {
	raw, err := conn.SyscallConn()
	return cmp.Or(err, conn.SetReadBuffer(size), raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, size)
	}))
}

// AwaitStopped returns once a process has stopped or gone.
func AwaitStopped(pid int) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		if err != nil || bytes.Contains(status, []byte("State:\tT")) {
			return
		}
	}
}

// Memory returns a process's proportional set size and its largest resident set, in bytes. Either is 0 if it is unknown.
func Memory(pid int) (pss, peak uint64) {
	return size(pid, "smaps_rollup", "Pss"), size(pid, "status", "VmHWM")
}

// Resident is quicker than Memory. In place of the share, it returns what the process holds that no file backs.
func Resident(pid int) (own, peak uint64) {
	return size(pid, "status", "RssAnon"), size(pid, "status", "VmHWM")
}

func size(pid int, file, field string) uint64 {
	var kib uint64
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	_, value, _ := bytes.Cut(text, []byte("\n"+field+":"))
	_, _ = fmt.Sscan(string(value), &kib)
	return kib << 10
}
