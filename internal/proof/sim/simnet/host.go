package simnet

import (
	"math"
	"net/netip"
	"slices"
	"time"
)

// Never is a time that does not come.
const Never = time.Duration(math.MaxInt64)

// A Program runs on a host. It is never called from within one of its own calls to the network.
type Program interface {
	Receive(Packet)
	// Opened says that a connection, dialled or accepted, has finished its TLS handshake.
	Opened(*Conn)
	// Closed says that a dial has failed, or that a connection has ended other than by its own Close.
	Closed(*Conn)
	// Moved says that Prefixes has changed.
	Moved()
	// Wake answers WakeAt.
	Wake()
}

// A Packet is a datagram, or one message on a connection.
type Packet struct {
	From netip.AddrPort
	// Conn is nil for a datagram.
	Conn      *Conn
	Broadcast bool
	Body      any
	Size      int
}

// A Host is one machine.
type Host struct {
	// Index counts hosts from 0.
	Index     int
	Processor Processor
	// Unacked, if set, ends a connection on which something has gone unacknowledged for so long.
	Unacked time.Duration

	net *Net
	// lan is its place at its site. What is for other networks leaves by way, which is the same unless it is tethered.
	lan, way *nic
	moves    uint32
	ports    []uint16
	dials    uint16
	conns    []*Conn

	program Program
	paused  bool
	work
	// alarm is when the program wants waking, and queued the time of the event that will see to it.
	alarm, queued time.Duration
	// A packet meets the cuts that are in both its sender's cutFrom and its receiver's cutTo.
	cutFrom, cutTo uint64
}

// AddHost adds a machine that runs nothing yet.
func (s *Site) AddHost() *Host {
	h := &Host{Index: len(s.net.hosts), net: s.net, ports: []uint16{Port}, alarm: Never, queued: Never}
	h.lan = s.seat(h)
	h.way = h.lan
	s.net.hosts = append(s.net.hosts, h)
	return h
}

// Site returns the site whose LAN the host is on.
func (h *Host) Site() *Site { return h.lan.site }

// Way returns the site whose uplink the host uses.
func (h *Host) Way() *Site { return h.way.site }

// Forward has the site's NAT pass this host's ports on to it, and to no other host.
func (h *Host) Forward() { h.lan.site.forwarded = h.lan }

// Listen makes the host accept TCP on one more port.
func (h *Host) Listen(port uint16) { h.ports = append(h.ports, port) }

// Endpoint returns the address of a port as other sites would dial it.
func (h *Host) Endpoint(port uint16) netip.AddrPort { return netip.AddrPortFrom(h.lan.visible(), port) }

// Prefixes returns the host's addresses, each with its subnet's length. The last is on its way out.
func (h *Host) Prefixes() []netip.Prefix {
	return slices.Compact([]netip.Prefix{netip.PrefixFrom(h.lan.addr, 16), netip.PrefixFrom(h.way.addr, 16)})
}

// Source returns the address that a packet for addr would leave from.
func (h *Host) Source(addr netip.Addr) netip.Addr {
	c, _ := h.exit(addr)
	return c.addr
}

// exit chooses the interface for a destination, and says whether that is on its LAN.
func (h *Host) exit(addr netip.Addr) (c *nic, near bool) {
	prefix := pack(addr) &^ 0xffff
	if prefix == h.lan.site.prefix() {
		return h.lan, true
	}
	return h.way, prefix == h.way.site.prefix()
}

// Move gives the host a new address, at its own site or another, and ends any tether.
func (h *Host) Move(to *Site) {
	h.Tether(nil)
	h.lan.unseat()
	h.moves++
	h.lan = to.seat(h)
	h.way = h.lan
	h.tell(Program.Moved)
}

// Tether keeps the host on its LAN, and sends everything else through another site. Nil ends that.
// Give that site a Subnet of its own.
func (h *Host) Tether(through *Site) {
	if h.way == h.lan && through == nil {
		return
	}
	if h.way != h.lan {
		h.way.unseat()
	}
	h.lan.epoch++
	h.way = h.lan
	if through != nil {
		h.way = through.seat(h)
	}
	h.tell(Program.Moved)
}

// Start runs a program, in place of any other.
func (h *Host) Start(p Program) {
	h.Stop()
	h.program = p
}

// Stop cuts the power, so that the host falls silent and tells nobody.
func (h *Host) Stop() {
	for _, c := range h.conns {
		c.state = dead
	}
	h.program, h.paused, h.conns, h.alarm = nil, false, nil, Never
	h.work = work{booked: h.booked}
}

// Running reports whether a program runs, and is not paused.
func (h *Host) Running() bool { return h.program != nil && !h.paused }

// Pause holds the program still. The kernel goes on answering TCP, and keeps what the queue has room for.
func (h *Host) Pause() { h.paused = h.program != nil }

// Resume ends a pause.
func (h *Host) Resume() {
	h.paused = false
	h.catchUp()
}

// tell is run from the event loop, for callers that the program may be inside.
func (h *Host) tell(f func(Program)) {
	p := h.program
	h.net.After(0, func() {
		if h.program == p {
			h.run(f)
		}
	})
}

// WakeAt asks for one call of Wake, in place of any that was asked for before.
func (h *Host) WakeAt(t time.Duration) {
	h.alarm = max(t, h.net.now)
	if h.alarm < h.queued {
		e := h.net.events.blank()
		e.stage, e.host, h.queued = waking, h, h.alarm
		h.net.events.add(h.alarm, e)
	}
}

func (h *Host) wake(now time.Duration) {
	if now != h.queued {
		return
	}
	h.queued = Never
	if h.alarm > now {
		h.WakeAt(h.alarm)
		return
	}
	h.alarm, h.rung = Never, h.program != nil
	h.catchUp()
}
