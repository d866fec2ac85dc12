//go:build !linux

package batch

// Elsewhere no worker reads a socket, and every read is an ordinary system call.
type yielder struct{}

func (yielder) yield() {}
func (yielder) close() {}
