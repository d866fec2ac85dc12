//go:build unix

package proxy

import (
	"errors"
	"syscall"
)

// awaitKernels is awaitDatagram for a socket.
func awaitKernels(raw syscall.RawConn) error {
	var failure error
	if err := raw.Read(func(fd uintptr) bool {
		_, _, failure = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
		return !errors.Is(failure, syscall.EAGAIN)
	}); err != nil {
		return err
	}
	return failure
}
