package lab

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// memoryDir takes the table that the emulated network updates for each packet.
// On a disk, those updates could wait for the daemons' syncs.
const memoryDir = "/dev/shm"

// detach spares a process the terminal's interrupt, and ends it with the runner even if it is paused.
func detach(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// allowedCores lists those that this process may use.
func allowedCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // none is the right answer to an error
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// processorTime returns what a process has used.
func processorTime(pid int) (time.Duration, error) {
	const scheduler = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid(3)
	var used unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|scheduler), &used)
	return time.Duration(used.Nano()), err
}

// startAsService gives a process some cores, and the TimerSlackNSec of packaging/deb/qmesh.service. It inherits both from this thread.
func startAsService(cmd *exec.Cmd, cores []int) error {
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

// awaitStopped returns once a process has stopped or gone.
func awaitStopped(pid int) {
	for deadline := time.Now().Add(callPatience); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		if err != nil || bytes.Contains(status, []byte("State:\tT")) {
			return
		}
	}
}

// memory returns a process's proportional set size and its largest resident set, in bytes. Either is 0 if it is unknown.
func memory(pid int) (pss, peak uint64) {
	read := func(file, field string) (kib uint64) {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
		_, value, _ := bytes.Cut(text, []byte("\n"+field+":"))
		_, _ = fmt.Sscan(string(value), &kib)
		return kib
	}
	return read("smaps_rollup", "Pss") << 10, read("status", "VmHWM") << 10
}
