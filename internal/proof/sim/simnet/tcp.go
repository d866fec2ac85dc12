package simnet

import (
	"net/netip"
	"slices"
	"time"
)

// TCP's timers are Linux's. Its window is fixed, and it repairs a loss by timeout alone.
const (
	tcpHeaders = 52
	mss        = 1448
	window     = 10 * mss
	firstRTO   = time.Second
	leastRTO   = 200 * time.Millisecond
	longestRTO = 120 * time.Second
	synRetries = 6
	retries    = 15
)

// The sizes of TLS 1.3 with X25519 and one Ed25519 certificate, and what it adds to a message.
const (
	clientHello = 300
	serverHello = 750
	finished    = 64
	tlsRecord   = 22
)

// A kind is what a segment completes.
type kind uint8

const (
	part kind = iota
	message
	syn
	synAck
	hello
	welcome
	finish
	fin
	// These two are not numbered, and never sent again.
	ack
	reset
)

type segment struct {
	to   *Conn
	kind kind
	// seq is its number, and for an ack the first number that is missing.
	seq int
	// size is that of the whole message.
	size int
}

type pending struct {
	segment
	body   any
	length int
	sent   time.Duration
}

type state uint8

const (
	handshaking state = iota
	open
	closing
	dead
)

// A Conn is one end of a TLS connection that carries whole messages.
type Conn struct {
	// Remote is the far end's address, as this end sees it.
	Remote  netip.AddrPort
	Dialled bool

	nic   *nic
	epoch int
	peer  *Conn
	state state
	// accepted is set once the host knows of the connection.
	accepted bool

	// unacked starts at number acked. Its first inFlight have been sent.
	unacked         []pending
	acked, inFlight int
	rto             time.Duration
	timeouts, timer int
	// sentAt is when it last sent anything, and owedAt when the wait for the next ack began.
	sentAt, owedAt time.Duration
	// portUntil is when its source port will be given up.
	portUntil time.Duration
	// hungUp is set once the kernel knows that the other end has closed.
	hungUp bool
	// waited is how long a Doorman has put off the handshake.
	waited time.Duration

	expected int
	early    map[int]pending
}

// Dial starts a connection. The program is then told that it has Opened or Closed.
func (h *Host) Dial(to netip.AddrPort) *Conn {
	own, near := h.exit(to.Addr())
	h.dials++
	c := &Conn{Remote: to, Dialled: true, nic: own, epoch: own.epoch, rto: firstRTO, accepted: true}
	c.peer = &Conn{Remote: netip.AddrPortFrom(own.visible(), 32768|h.dials), peer: c, rto: firstRTO}
	var target *nic
	only := own.site.uplink.OnlyPort
	switch far := h.net.siteOf(to.Addr()); {
	case near:
		target, c.peer.Remote = own.site.holder(to.Addr()), netip.AddrPortFrom(own.addr, c.peer.Remote.Port())
	case far != nil && (only == 0 || only == to.Port()):
		target = far.exposed(to.Addr())
	}
	if target != nil && slices.Contains(target.host.ports, to.Port()) {
		c.peer.nic, c.peer.epoch = target, target.epoch
	}
	h.conns = append(h.conns, c)
	if !near {
		own.site.remember(c)
	}
	c.write(syn, nil, 8)
	return c
}

// Send queues a message on an open connection. The receiver gets body itself.
func (c *Conn) Send(body any, size int) {
	if c.state == open {
		c.nic.host.spend(body, c.nic.host.Processor.Packet)
		c.write(message, body, size+tlsRecord)
	}
}

// Answered reports whether the far end's kernel has accepted a dial, which its program may not have.
func (c *Conn) Answered() bool { return c.acked > 0 }

// greeted reports whether the program at the far end of a dial has sent anything.
func (c *Conn) greeted() bool { return c.expected > 1 }

// Unsent returns how many bytes wait for room in the window.
func (c *Conn) Unsent() int { return length(c.unacked[min(c.inFlight, len(c.unacked)):]) }

func length(segments []pending) (bytes int) {
	for _, p := range segments {
		bytes += p.length
	}
	return bytes
}

// Close ends the connection after what was sent, or abandons a dial.
func (c *Conn) Close() {
	switch {
	case c.state >= closing:
	case !c.Answered():
		c.end()
	case c.Dialled && !c.greeted():
		c.transmit(segment{kind: reset}, nil, 0)
		c.end()
	default:
		c.state = closing
		c.write(fin, nil, 0)
	}
}

// end forgets the connection.
func (c *Conn) end() {
	h := c.nic.host
	c.state, c.unacked = dead, nil
	h.conns = slices.DeleteFunc(h.conns, func(o *Conn) bool { return o == c })
}

// fail ends the connection, and tells the program if it knows of it.
func (c *Conn) fail() {
	known := c.state == open || c.state == handshaking && c.Dialled
	c.end()
	if known {
		c.nic.host.run(func(p Program) { p.Closed(c) })
	}
}

func (c *Conn) write(k kind, body any, size int) {
	left := size
	for ; left > mss; left -= mss {
		c.unacked = append(c.unacked, pending{segment: segment{kind: part}, length: mss})
	}
	c.unacked = append(c.unacked, pending{segment: segment{kind: k, size: size - tlsRecord}, body: body, length: left})
	c.flush()
}

// flush sends what the window allows. After a timeout that is one segment, until it is acknowledged.
func (c *Conn) flush() {
	if c.timeouts > 0 && c.inFlight > 0 {
		return
	}
	if c.inFlight == 0 && len(c.unacked) > 0 {
		c.arm()
	}
	for room := window - length(c.unacked[:c.inFlight]); c.inFlight < len(c.unacked) && room > 0; c.inFlight++ {
		p := &c.unacked[c.inFlight]
		room -= p.length
		p.seq = c.acked + c.inFlight
		if p.sent == 0 {
			p.sent = c.nic.host.net.now + 1
		}
		c.transmit(p.segment, p.body, p.length)
		if c.timeouts > 0 {
			c.inFlight++
			return
		}
	}
}

// arm restarts the retransmission timer.
func (c *Conn) arm() {
	h, end := c.nic.host, Never
	if c.timeouts == 0 {
		c.owedAt = h.net.now
	}
	if h.Unacked > 0 {
		end = c.owedAt + h.Unacked
	}
	c.timer++
	timer := c.timer
	h.net.At(min(h.net.now+min(c.rto<<c.timeouts, longestRTO), end), func() {
		if c.timer != timer || len(c.unacked) == 0 || c.state == dead {
			return
		}
		c.timeouts++
		if c.timeouts > retries || c.acked == 0 && c.timeouts > synRetries || h.net.now >= end {
			c.fail()
			return
		}
		c.inFlight = 0
		c.flush()
	})
}

// transmit sends one packet. A new address at either end loses it, and all that follow.
func (c *Conn) transmit(s segment, body any, length int) {
	n, far := c.nic.host.net, c.peer.nic
	e := n.events.blank()
	s.to, c.sentAt = c.peer, n.now
	e.sender, e.target, e.to, e.segment, e.body, e.size = c.nic, far, c.Remote, s, body, length+tcpHeaders
	switch {
	case far != nil && far.site == c.nic.site && c.Remote.Addr() == far.addr:
		n.crossLAN(e, onLAN)
	case far == nil || far.epoch != c.peer.epoch || c.nic.epoch != c.epoch:
		e.to = netip.AddrPort{}
		fallthrough
	default:
		n.ascend(e)
	}
}

// arrive is the kernel's part of receiving.
func (c *Conn) arrive(s segment, body any) {
	switch {
	case c.state == dead && s.kind < ack:
		c.transmit(segment{kind: reset}, nil, 0)
	case c.state == dead:
	case s.kind == reset:
		c.fail()
	case s.kind == ack:
		c.acknowledge(s.seq)
	default:
		c.take(pending{segment: s, body: body})
	}
}

func (c *Conn) acknowledge(next int) {
	n := next - c.acked
	if n <= 0 {
		return
	}
	if c.timeouts == 0 {
		rtt := c.nic.host.net.now - c.unacked[n-1].sent
		c.rto = rtt + max(leastRTO, rtt/2)
	}
	c.unacked, c.acked, c.inFlight, c.timeouts = c.unacked[n:], next, max(0, c.inFlight-n), 0
	if c.state == closing && len(c.unacked) == 0 {
		c.end()
		return
	}
	if c.inFlight > 0 {
		c.arm()
	}
	c.flush()
}

func (c *Conn) take(p pending) {
	h := c.nic.host
	if !c.accepted {
		c.accepted, h.conns = true, append(h.conns, c)
	}
	if p.seq > c.expected {
		if c.early == nil {
			c.early = map[int]pending{}
		}
		c.early[p.seq] = p
	}
	var ready []pending
	for ok := p.seq == c.expected; ok; p, ok = c.early[c.expected] {
		delete(c.early, c.expected)
		ready, c.hungUp = append(ready, p), c.hungUp || p.kind == fin
		c.expected++
	}
	c.transmit(segment{kind: ack, seq: c.expected}, nil, 0)
	for _, p := range ready {
		if p.kind == syn {
			c.write(synAck, nil, 8)
			continue
		}
		h.run(func(program Program) { c.read(program, p) })
	}
}

// read is the program's part of receiving, which includes TLS. It makes no handshake for a dial that was given up.
func (c *Conn) read(program Program, p pending) {
	if c.state >= closing {
		return
	}
	h := c.nic.host
	switch p.kind {
	case synAck:
		c.write(hello, nil, clientHello)
	case hello:
		if c.hungUp {
			c.end()
			return
		}
		if c.putOff(program, p) {
			return
		}
		h.Spend(h.Processor.Handshake)
		c.write(welcome, nil, serverHello)
	case welcome:
		h.Spend(h.Processor.Handshake)
		c.write(finish, nil, finished)
		fallthrough
	case finish:
		c.state = open
		program.Opened(c)
	case message:
		h.read(Packet{From: c.Remote, Conn: c, Body: p.body, Size: p.size})
	case fin:
		c.fail()
	}
}

// A Doorman is a Program that may keep a handshake waiting. It is asked again after each wait.
type Doorman interface {
	HandshakeWait(from netip.Addr, waited time.Duration) time.Duration
}

func (c *Conn) putOff(program Program, hello pending) bool {
	doorman, ok := program.(Doorman)
	if !ok {
		return false
	}
	h, wait := c.nic.host, doorman.HandshakeWait(c.Remote.Addr(), c.waited)
	if wait > 0 {
		c.waited += wait
		h.net.After(wait, func() { h.run(func(program Program) { c.read(program, hello) }) })
	}
	return wait > 0
}
