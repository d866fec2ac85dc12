package prompt

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// TestMain has the runtime make more threads than the tests need. One that is being made
// just as the others are lowered stays ahead until the next time, which would upset the counts.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(2)
	var locked, ended sync.WaitGroup
	const spare = 16
	locked.Add(spare)
	for range spare {
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	ended.Wait()
	m.Run()
}

func waiterFor(t *testing.T) (w *Waiter, silent uintptr) {
	if w = NewWaiter(); w == nil {
		t.Skip("this process may not raise its priority")
	}
	r, end, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { w.Close(); r.Close(); end.Close() })
	return w, r.Fd()
}

// awaitAfresh is Await with an allowance that no slow machine uses up.
func awaitAfresh(w *Waiter, fd uintptr, deadline time.Time) {
	w.allowance, w.metered = allowance{}, processorTime()+time.Hour
	w.Await(fd, deadline)
}

// threadsAhead counts them.
func threadsAhead() (n int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Nice == ahead {
			n++
		}
	}
	return n
}

// wakeOnce has another goroutine interrupt the Waiter once it has seen just so many threads ahead.
func wakeOnce(w *Waiter, fd uintptr, seen func(ahead int) bool) {
	done := make(chan struct{})
	go func() {
		for !seen(threadsAhead()) {
			time.Sleep(time.Millisecond)
		}
		close(done)
		Interrupt()
	}()
	for {
		awaitAfresh(w, fd, time.Time{})
		select {
		case <-done:
			return
		default:
		}
	}
}

func TestTheProcessIsAheadOnlyWhileItIsAwake(t *testing.T) {
	w, fd := waiterFor(t)
	if NewWaiter() != nil {
		t.Fatal("a process has two Waiters")
	}
	threads, _ := os.ReadDir("/proc/self/task")
	if awaitAfresh(w, fd, time.Now()); threadsAhead() < len(threads) {
		t.Errorf("%d of %d threads are ahead", threadsAhead(), len(threads))
	}
	wakeOnce(w, fd, func(ahead int) bool { return ahead == 1 })
}

func TestTheProcessStaysAheadForTheWorkThatItStarted(t *testing.T) {
	w, fd := waiterFor(t)
	awaitAfresh(w, fd, time.Now())
	finish, least := make(chan struct{}), make(chan int, 1)
	Go(func() {
		for n := threadsAhead(); ; n = min(n, threadsAhead()) {
			select {
			case <-finish:
				least <- n
				return
			case <-time.After(time.Millisecond):
			}
		}
	})
	awaitAfresh(w, fd, time.Now().Add(10*time.Millisecond))
	if close(finish); <-least < 2 {
		t.Error("the work fell behind before it had ended")
	}
	wakeOnce(w, fd, func(ahead int) bool { return ahead == 1 })
}

func TestNoThreadIsAheadPastTheAllowance(t *testing.T) {
	w, fd := waiterFor(t)
	awaitAfresh(w, fd, time.Now())
	w.allowance.earned, w.metered = time.Now().Add(time.Hour), processorTime()
	if w.Charge(); threadsAhead() != 0 {
		t.Errorf("%d threads are ahead", threadsAhead())
	}
	if w.Await(fd, time.Now()); threadsAhead() != 0 {
		t.Errorf("the next datagram put %d threads ahead", threadsAhead())
	}
	if awaitAfresh(w, fd, time.Now()); threadsAhead() < 2 {
		t.Error("the process is not ahead once it has earned that again")
	}
}

func TestWorkFromElsewherePutsTheProcessAhead(t *testing.T) {
	w, fd := waiterFor(t)
	ended := make(chan struct{})
	go Go(func() {
		for threadsAhead() < 2 {
			time.Sleep(time.Millisecond)
		}
		close(ended)
	})
	for w.Await(fd, time.Time{}); unfinished.Load() > 0; {
		awaitAfresh(w, fd, time.Now().Add(time.Millisecond))
	}
	<-ended
}

func TestAHurryEndsWithOrWithoutAWaiter(t *testing.T) {
	done := Hurry()
	was := threadsAhead()
	if done(); threadsAhead() != 0 {
		t.Errorf("%d threads are still ahead", threadsAhead())
	}
	done = sync.OnceFunc(Hurry())
	defer done()
	w, fd := waiterFor(t)
	if was < 2 {
		t.Errorf("%d threads were ahead", was)
	}
	done()
	wakeOnce(w, fd, func(ahead int) bool { return ahead == 1 })
}

func TestAProgramThatWasStartedAheadDoesNotStayThere(t *testing.T) {
	waiterFor(t)
	cmd := exec.CommandContext(t.Context(), "sleep", "600")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	Disown(cmd.Process.Pid)
	attr, err := unix.SchedGetAttr(cmd.Process.Pid, 0)
	if _, _ = cmd.Process.Kill(), cmd.Wait(); err != nil || attr.Nice != usual {
		t.Errorf("it has %+v: %v", attr, err)
	}
}

func TestAThreadKeepsTheNicenessThatAnOperatorGaveIt(t *testing.T) {
	w, fd := waiterFor(t)
	reniced, ended := make(chan int), make(chan struct{})
	var other sync.WaitGroup
	defer other.Wait()
	defer close(ended)
	other.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 15)
		reniced <- unix.Gettid()
		<-ended
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, usual)
	})
	thread := <-reniced
	for range 2 {
		awaitAfresh(w, fd, time.Now())
		if attr, err := unix.SchedGetAttr(thread, 0); err != nil || attr.Nice != 15 {
			t.Errorf("it has %+v: %v", attr, err)
		}
	}
}
