package lab

import (
	"bytes"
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

// startAsService gives a process the TimerSlackNSec of packaging/deb/qmesh.service, which it inherits from this thread.
func startAsService(cmd *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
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
