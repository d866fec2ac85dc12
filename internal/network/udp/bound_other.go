//go:build !linux

package udp

type bound struct{}

// SetBound does nothing. On these systems the socket's reader only sorts, and the backlog forms in the queues behind it.
func (c *Conn) SetBound(Bound) { c.bound = new(bound) }
