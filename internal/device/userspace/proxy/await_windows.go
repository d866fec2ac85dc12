package proxy

import "syscall"

// awaitKernels leaves the waiting to the read, which Windows must be lent a buffer for.
func awaitKernels(syscall.RawConn) error { return nil }
