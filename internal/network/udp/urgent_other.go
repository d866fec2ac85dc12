//go:build !linux

package udp

type urgency struct{}

// ServeUrgently runs the socket's only reader.
func (c *Conn) ServeUrgently(loop func()) { onLargeStack(loop) }
