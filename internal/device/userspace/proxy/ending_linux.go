package proxy

import "golang.org/x/sys/unix"

// failureWaits reports whether a socket has a failure that no call has returned yet. SO_ERROR would count an old ICMP error too.
func failureWaits(fd uintptr) bool {
	socket := []unix.PollFd{{Fd: int32(fd)}}
	_, err := unix.Poll(socket, 0)
	return err == nil && socket[0].Revents&unix.POLLERR != 0
}
