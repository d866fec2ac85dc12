//go:build unix

package device

import (
	"os"
	"os/signal"
	"syscall"
	"time"
)

// The signals that pause and resume a process. They are nil where there are none.
var PauseSignal, ResumeSignal os.Signal = syscall.SIGSTOP, syscall.SIGCONT

// stopSelf waits to be continued, since the stop may reach this thread late.
func stopSelf() error {
	continued := make(chan os.Signal, 1)
	signal.Notify(continued, ResumeSignal)
	defer signal.Stop(continued)
	if err := syscall.Kill(os.Getpid(), syscall.SIGSTOP); err != nil {
		return err
	}
	<-continued
	return nil
}

// processorTime is what this process has used so far.
func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
