package usernet

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

const (
	// A connection is stuck once nothing new has been acknowledged for two round trips, within these bounds.
	// Until it has measured one, it waits for firstPatience.
	leastPatience, firstPatience, mostPatience = 200 * time.Millisecond, time.Second, 1500 * time.Millisecond
	// repairWindow is the most segments that are on their way again at once.
	repairWindow = 32
	// After repeatFor without progress a connection is left to gVisor's timeout, or forgotten if it is idle.
	repeatFor = 20 * time.Second
	// maxFlows bounds the memory that a flood of connections can take. More are left to gVisor.
	maxFlows = 16 << 10
)

// A repeater gets TCP connections going again after an outage. gVisor tries once in up to 3 s, and then sends what was lost one
// segment at a time, so it does next to nothing on a link that is out for one second in five: see journal/bursty-loss.md.
//
// A stuck connection's oldest segment is repeated a few times a second. Once that is acknowledged, the rest of what was in flight
// follows at once. Nothing new is sent but by gVisor, whose own timeout still shrinks its window.
type repeater struct {
	send  func(frame)
	mu    sync.Mutex
	flows map[flowID]*flow
}

type flowID struct{ local, remote netip.AddrPort }

// A flow is the sending half of a connection.
type flow struct {
	// unacked shares its bytes with gVisor's send buffer. It covers the sequence numbers from acked up to next.
	unacked     []sentFrame
	acked, next seqnum.Value
	// What lies from resent up to lost is yet to be sent again.
	resent, lost seqnum.Value
	rtt          time.Duration
	// since is when the wait for an acknowledgement began.
	since time.Time
	timer *time.Timer
	pipe  pipe
}

type sentFrame struct {
	frame
	from, to seqnum.Value
	at       time.Time
	// answer is true of a SYN-ACK.
	answer bool
}

func endsOf(ip header.IPv4, tcp header.TCP) (from, to netip.AddrPort) {
	return netip.AddrPortFrom(netip.AddrFrom4(ip.SourceAddress().As4()), tcp.SourcePort()),
		netip.AddrPortFrom(netip.AddrFrom4(ip.DestinationAddress().As4()), tcp.DestinationPort())
}

// sent takes note of a frame that is leaving.
func (r *repeater) sent(f frame) {
	tcp := header.TCP(f.TransportHeader().Slice())
	if f.TransportProtocolNumber != header.TCPProtocolNumber || len(tcp) < header.TCPMinimumSize {
		return
	}
	from, size := seqnum.Value(tcp.SequenceNumber()), seqnum.Size(f.Data().Size())
	if tcp.Flags().Intersects(header.TCPFlagSyn | header.TCPFlagFin) {
		size++
	}
	reset := tcp.Flags().Contains(header.TCPFlagRst)
	if size == 0 && !reset {
		return
	}
	var id flowID
	id.local, id.remote = endsOf(f.NetworkHeader().Slice(), tcp)
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.flows[id]
	if reused := c != nil && tcp.Flags().Contains(header.TCPFlagSyn) && from != c.acked; reset || reused {
		r.drop(id)
		c = nil
	}
	if reset || c == nil && len(r.flows) >= maxFlows {
		return
	}
	if c == nil {
		c = &flow{acked: from, next: from, resent: from, lost: from}
		c.timer = time.AfterFunc(repeatFor, func() { r.expire(id, c) })
		if r.flows == nil {
			r.flows = map[flowID]*flow{}
		}
		r.flows[id] = c
	}
	if to, now := from.Add(size), time.Now(); c.next.LessThan(to) {
		answer := tcp.Flags().Contains(header.TCPFlagSyn | header.TCPFlagAck)
		c.next, c.unacked = to, append(c.unacked, sentFrame{frame{f.Clone(), f.first, f.end}, from, to, now, answer})
		if len(c.unacked) == 1 {
			c.await(now)
		}
	}
}

func (c *flow) patience() time.Duration {
	if c.rtt == 0 {
		return firstPatience
	}
	return min(max(2*c.rtt, leastPatience), mostPatience)
}

func (c *flow) await(now time.Time) {
	c.since = now
	c.timer.Reset(c.patience())
}

func segmentOf(ip header.IPv4) (_ header.TCP, ok bool) {
	tcp := header.TCP(ip[min(int(ip.HeaderLength()), len(ip)):])
	return tcp, ip.TransportProtocol() == header.TCPProtocolNumber && ip.FragmentOffset() == 0 && len(tcp) >= header.TCPMinimumSize
}

// heard takes note of an IPv4 packet that has arrived.
func (r *repeater) heard(ip header.IPv4) {
	tcp, ok := segmentOf(ip)
	if !ok {
		return
	}
	var id flowID
	id.remote, id.local = endsOf(ip, tcp)
	r.mu.Lock()
	defer r.mu.Unlock()
	c, ack := r.flows[id], seqnum.Value(tcp.AckNumber())
	switch {
	case c == nil:
	case tcp.Flags().Contains(header.TCPFlagRst):
		r.drop(id)
	case tcp.Flags().Contains(header.TCPFlagSyn) && c.answering() && !tcp.Flags().Contains(header.TCPFlagAck):
		r.probe(c)
	case tcp.Flags().Contains(header.TCPFlagAck) && (ack-1).InRange(c.acked, c.next):
		now := time.Now()
		if sample := now.Sub(c.unacked[0].at); c.rtt == 0 {
			c.rtt = sample
		} else {
			c.rtt += (min(sample, 2*c.rtt) - c.rtt) / 8
		}
		newest := slices.IndexFunc(c.unacked, func(f sentFrame) bool { return ack.LessThanEq(f.to) })
		c.pipe.acknowledge(now, int64(c.acked.Size(ack)), now.Sub(c.unacked[newest].at))
		for c.acked = ack; len(c.unacked) > 0 && c.unacked[0].to.LessThanEq(ack); c.unacked = c.unacked[1:] {
			c.unacked[0].DecRef()
			c.unacked[0] = sentFrame{}
		}
		c.resent, c.lost = later(c.resent, ack), later(c.lost, ack)
		r.repeat(c, repairWindow)
		c.await(now)
	}
}

func (r *repeater) pipeOf(id flowID) (p pipe) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c := r.flows[id]; c != nil {
		p = c.pipe
	}
	return p
}

func later(a, b seqnum.Value) seqnum.Value {
	if a.LessThan(b) {
		return b
	}
	return a
}

func (r *repeater) expire(id flowID, c *flow) {
	r.mu.Lock()
	defer r.mu.Unlock()
	idle := len(c.unacked) == 0 || c.answering()
	switch waited := time.Since(c.since); {
	case r.flows[id] != c, waited < c.patience():
	case waited >= retryFor, idle && waited >= repeatFor:
		r.drop(id)
	case idle:
		c.timer.Reset(repeatFor)
	case waited >= repeatFor:
		c.timer.Reset(retryFor)
	default:
		r.probe(c)
		c.timer.Reset(max(c.patience()/4, leastPatience))
	}
}

// answering reports whether all that the flow has sent is the answer to a SYN. That is repeated only when the SYN is,
// or one packet would draw dozens.
func (c *flow) answering() bool {
	return len(c.unacked) == 1 && c.unacked[0].answer
}

// probe takes all that is in flight for lost, and sends the oldest segment again.
func (r *repeater) probe(c *flow) {
	c.resent, c.lost = c.acked, c.next
	r.repeat(c, 1)
}

// repeat sends again what is thought lost and lies within some segments of the oldest.
func (r *repeater) repeat(c *flow, segments int) {
	for _, f := range c.unacked {
		if segments <= 0 || c.lost.LessThanEq(c.resent) || c.lost.LessThanEq(f.from) {
			return
		}
		first, end := f.segmentAt(c.resent), min(f.end, f.segmentAt(c.acked)+segments)
		if segments -= end - f.segmentAt(c.acked); first < end {
			r.send(frame{f.Clone(), first, end})
			c.resent = f.to
			if end < f.end {
				c.resent = f.from.Add(seqnum.Size(end * int(f.GSOOptions.MSS)))
			}
		}
	}
}

// segmentAt returns the index of the first segment that ends after a sequence number.
func (f sentFrame) segmentAt(n seqnum.Value) int {
	switch {
	case n.LessThanEq(f.from):
		return 0
	case f.to.LessThanEq(n):
		return f.end
	}
	return min(int(f.from.Size(n))/max(1, int(f.GSOOptions.MSS)), f.end-1)
}

func (r *repeater) drop(id flowID) {
	if c := r.flows[id]; c != nil {
		c.timer.Stop()
		for _, f := range c.unacked {
			f.DecRef()
		}
		c.unacked = nil // its timer may have fired already
		delete(r.flows, id)
	}
}

// dialled ends the repeats of a SYN that nobody waits on any more.
func (r *repeater) dialled(id flowID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c := r.flows[id]; c != nil && len(c.unacked) > 0 {
		r.drop(id)
	}
}

// forget ends the repeats to hosts that are gone.
func (r *repeater) forget(gone func(remote netip.Addr) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id := range r.flows {
		if gone(id.remote.Addr()) {
			r.drop(id)
		}
	}
}
