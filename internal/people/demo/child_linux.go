package demo

import "syscall"

// childAttributes keeps Ctrl-C for the demo, which cleans up, and ends the
// child even if the demo is killed outright.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
