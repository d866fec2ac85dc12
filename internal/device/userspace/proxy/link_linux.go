package proxy

import "syscall"

// keepOnLink stops a connection from following the default route once its link is down.
func keepOnLink(fd uintptr, link string) {
	_ = syscall.BindToDevice(int(fd), link) // before Linux 5.7 that needs privileges
}
