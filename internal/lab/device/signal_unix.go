//go:build unix

package device

import (
	"os"
	"os/signal"
	"syscall"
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
