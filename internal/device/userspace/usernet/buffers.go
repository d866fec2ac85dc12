package usernet

import (
	"cmp"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"
)

const (
	// reclaimEvery is how often a stack that is short looks for send buffers that have emptied.
	reclaimEvery = 200 * time.Millisecond
	// sustained is how much a connection must have carried to count as filling its path.
	sustained = 128 << 10
	// unknownRTT stands in after a handshake that was repeated with no timestamps.
	unknownRTT = 200 * time.Millisecond
)

// budgets are a stack's.
type budgets struct {
	receiving, sending budget
	// reclaimed is in Unix nanoseconds.
	reclaimed atomic.Int64
}

// buffers size one connection's buffers from the budgets.
type buffers struct {
	*budgets
	endpoint      tcpip.Endpoint
	receive, send loan
	// rtt is the handshake's round trip.
	rtt time.Duration

	// readMu guards the counts of bytes that have been read since the round began, and in all. A round is rtt, or longPath if that is more.
	readMu      sync.Mutex
	began       time.Time
	read, total int64

	// writeMu is held during a Write.
	writeMu sync.Mutex
}

func (b *budgets) open(endpoint tcpip.Endpoint, peer netip.Addr, rtt time.Duration) *buffers {
	c := &buffers{budgets: b, endpoint: endpoint, receive: loan{peer: peer}, send: loan{peer: peer}, rtt: cmp.Or(rtt, unknownRTT)}
	options := endpoint.SocketOptions()
	options.SetReceiveBufferSize(options.GetReceiveBufferSize(), true) // these end gVisor's own tuning
	options.SetSendBufferSize(options.GetSendBufferSize(), true)
	c.send.yield = c.yieldSent
	return c
}

func (c *buffers) close() {
	c.receiving.repay(&c.receive)
	c.sending.repay(&c.send)
}

// haveRead grows the receive buffer with what the program takes in a round. gVisor offers half of it as the window, and a
// sender in slow start doubles its rate in each round. It never shrinks, since a window that has been promised cannot be taken back.
func (c *buffers) haveRead(n int) {
	c.readMu.Lock()
	defer c.readMu.Unlock()
	round := max(c.rtt, longPath)
	if now := time.Now(); now.Sub(c.began) > round {
		c.began, c.read = now, 0
	}
	c.read += int64(n)
	inFlight := c.read * int64(c.rtt) / int64(round)
	was := c.receive.size()
	c.receiving.grow(&c.receive, min(16*c.read, tcpBuffer), usualShare)
	if c.total += int64(n); c.total >= sustained {
		c.receiving.grow(&c.receive, min(6*inFlight, 2*maxWindow), fillingShare)
	}
	if c.receive.size() > was {
		c.endpoint.SocketOptions().SetReceiveBufferSize(c.receive.size(), true)
	}
}

// sendWith sets the send buffer, as far as the budget allows. The caller holds writeMu.
func (c *buffers) sendWith(size int64) {
	allowed := c.sending.grow(&c.send, size, fillingShare)
	if last, now := c.reclaimed.Load(), time.Now().UnixNano(); allowed < size && time.Duration(now-last).Abs() > reclaimEvery && c.reclaimed.CompareAndSwap(last, now) {
		c.sending.reclaim()
		allowed = c.sending.grow(&c.send, size, fillingShare)
	}
	c.endpoint.SocketOptions().SetSendBufferSize(allowed, false)
}

// sendsOn is false once the stream has been shut, when gVisor calls any buffer writable.
func (c *buffers) sendsOn() bool {
	state := tcp.EndpointState(c.endpoint.State())
	return state == tcp.StateEstablished || state == tcp.StateCloseWait
}

// yieldSent finds out what the send buffer holds by asking whether a smaller one would have room.
func (c *buffers) yieldSent() bool {
	if !c.writeMu.TryLock() {
		return false
	}
	defer c.writeMu.Unlock()
	options := c.endpoint.SocketOptions()
	was := options.GetSendBufferSize()
	if options.SetSendBufferSize(min(was, leastBuffer), false); c.endpoint.Readiness(waiter.WritableEvents) != 0 && c.sendsOn() {
		return true
	}
	options.SetSendBufferSize(was, false)
	return false
}
