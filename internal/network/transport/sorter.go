package transport

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/bpf"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
	"qmesh/internal/network/udp"
)

// A port has a queue and a reader for each lane, and two more.
const (
	// linkQueue takes the links' packets. A hub that is short of processor time has long queues of lookups,
	// probes and handshakes, which grow with the tunnels. Signatures travel by link too, and must not wait in them.
	linkQueue = int(packet.Lanes) + iota
	// RemovalQueue takes orders and signatures, and leaves the checks in their lane's queue.
	RemovalQueue
	queues
	// spills is how many of them have a spill. Their sockets follow the queues', in the same order.
	spills = RemovalQueue
)

// An overloaded device drops a tunnel's packet that has waited socketPatience in the kernel, or queuePatience after that.
const socketPatience, queuePatience = 700 * time.Millisecond, 250 * time.Millisecond

// patienceOf returns how long a packet may wait in an overloaded queue, given the time for tunnels. Zero is for ever.
func patienceOf(queue int, tunnels time.Duration) time.Duration {
	switch queue {
	case RemovalQueue:
		return 0
	case int(packet.DataLane):
		return tunnels
	case int(packet.LeaseLane), int(packet.SetupLane): // a search that loses its first rounds is slow to try again
		return timing.Persist
	}
	return timing.Queued
}

// maxRegulars keeps the program within what any kernel allows.
const maxRegulars = 250

// A Regular is a peer from which this device expects removals and checks.
type Regular struct {
	Key    wire.Key
	Ticket packet.Ticket
	// Addr is where it last answered from directly. If it is relayed, its packets come from Relay, which names Origin.
	Addr, Relay netip.AddrPort
	Origin      packet.ID
}

// A Sorter divides one port's packets among queues, so that none waits behind another kind. It writes the
// rule as a BPF program, which Linux runs in the kernel. Elsewhere the port's one reader runs it.
type Sorter struct {
	// Conns has a socket for each queue and each spill if the kernel sorts, and otherwise just one.
	Conns  []*udp.Conn
	offset uint32
	vm     atomic.Pointer[bpf.VM]
	// spilling is set while any sender's packets go to a spill.
	spilling atomic.Bool

	mu     sync.Mutex
	guard  guard
	floods floods
	// reviewing is set while review is due to run. installed is the program meanwhile.
	reviewing bool
	installed program
}

// NewSorter takes over conn. Each packet lies offset bytes into its datagram.
func NewSorter(conn *udp.Conn, offset uint32) *Sorter {
	s := newSorter(conn, offset)
	if s.Conns = shareInKernel(conn, s.program()); len(s.Conns) > 1 {
		s.vm.Store(nil)
	}
	return s
}

func newSorter(conn *udp.Conn, offset uint32) *Sorter {
	s := &Sorter{Conns: []*udp.Conn{conn}, offset: offset, guard: newGuard()}
	s.install()
	return s
}

// queueOf does what the kernel cannot.
func (s *Sorter) queueOf(data []byte) int {
	queue, _ := s.vm.Load().Run(data) // a packet that is too short is in the first
	return queue
}

func (s *Sorter) install() {
	s.spilling.Store(s.floods.any())
	p := s.program()
	if slices.Equal(p, s.installed) {
		return
	}
	if s.installed = nil; s.reviewing {
		s.installed = p
	}
	if len(s.Conns) > 1 {
		_ = attach(s.Conns[0], p) // the last program stays, and Admit still drops the excess
		return
	}
	vm, _ := bpf.NewVM(p) // a test runs it
	s.vm.Store(vm)
}

// Admit is for the reader of RemovalQueue. It charges a run of packets to their sender, and reports whether to take them.
func (s *Sorter) Admit(data []byte, segment int, from netip.AddrPort, r Receiver) bool {
	ticket, origin := packet.TicketOf(data[:segment]), r.Origin(data[:segment], from)
	now, cost := time.Now(), max(len(data)/max(segment, 1), len(data)/packet.SafeSize)
	s.mu.Lock()
	defer s.mu.Unlock()
	if origin == RelayedForMember && s.guard.relayed.AllowN(now, cost) {
		return true
	}
	for {
		b := s.guard.budgetOf(ticket, origin)
		if b.shut() || b.AllowN(now, cost) {
			return !b.shut()
		}
		s.shutOut(r, func(until time.Time) { b.shutUntil = until })
	}
}

// shutOut puts in force what decide does.
func (s *Sorter) shutOut(r Receiver, decide func(until time.Time)) {
	if !s.reviewing {
		s.reviewing = true
		time.AfterFunc(time.Second, func() { s.review(r) })
		s.list(r.Regulars())
	}
	decide(time.Now().Add(shutFor))
	s.install()
}

// list takes just these as the regulars.
func (s *Sorter) list(regulars []Regular) {
	s.guard.regulars, s.floods.regulars = nil, nil
	for _, r := range regulars[:min(len(regulars), maxRegulars)] {
		if r.Addr.IsValid() {
			s.floods.regulars = append(s.floods.regulars, senderOf(r.Addr, nil))
		}
		if r.Relay.IsValid() {
			s.floods.regulars = append(s.floods.regulars, senderOf(r.Relay, binary.BigEndian.AppendUint64([]byte{packet.Forwarded}, uint64(r.Origin))))
		}
		s.guard.regulars = append(s.guard.regulars, r.Ticket)
	}
}

// review runs each second while any sender is shut out.
func (s *Sorter) review(r Receiver) {
	regulars := r.Regulars()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list(regulars)
	s.floods.expire(time.Now())
	if s.reviewing = s.guard.expire(time.Now()) || s.floods.any(); s.reviewing {
		time.AfterFunc(time.Second, func() { s.review(r) })
	} else {
		s.list(nil)
	}
	s.install()
}

func (s *Sorter) program() []bpf.Instruction {
	return slices.Concat(s.floods.program(s.offset), sortProgram(s.offset, s.guard.admission()))
}
