package transport

import (
	"cmp"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/time/rate"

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

const (
	// Each Regular may put removalRate packets a second into RemovalQueue, and so may all other senders together.
	removalRate, removalBurst = 100, 500
	// Whoever sends more goes to the checks' queue for shutFor.
	shutFor = time.Minute
	// maxRegulars keeps the program within what any kernel allows.
	maxRegulars = 250
)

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

	mu sync.Mutex
	// regulars has a budget for each Regular's Ticket, but only during a flood. All other senders share others.
	regulars map[packet.Ticket]*budget
	others   *budget
	floods   floods
	// reviewing is set while review is due to run. installed is the program meanwhile.
	reviewing bool
	installed program
}

type budget struct {
	*rate.Limiter
	shutUntil time.Time
}

func newBudget() *budget { return &budget{Limiter: rate.NewLimiter(removalRate, removalBurst)} }

func (b *budget) shut() bool { return !b.shutUntil.IsZero() }

// NewSorter takes over conn. Each packet lies offset bytes into its datagram.
func NewSorter(conn *udp.Conn, offset uint32) *Sorter {
	s := newSorter(conn, offset)
	if s.Conns = shareInKernel(conn, s.program()); len(s.Conns) > 1 {
		s.vm.Store(nil)
	}
	return s
}

func newSorter(conn *udp.Conn, offset uint32) *Sorter {
	s := &Sorter{Conns: []*udp.Conn{conn}, offset: offset, others: newBudget()}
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
func (s *Sorter) Admit(data []byte, segment int, r Receiver) bool {
	ticket := packet.TicketOf(data[:segment])
	now, cost := time.Now(), max(len(data)/max(segment, 1), len(data)/packet.SafeSize)
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		b := cmp.Or(s.regulars[ticket], s.others)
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

func (s *Sorter) budgets() []*budget {
	return slices.AppendSeq([]*budget{s.others}, maps.Values(s.regulars))
}

func (s *Sorter) flooded() bool {
	return slices.ContainsFunc(s.budgets(), (*budget).shut) || s.floods.any()
}

// list gives budgets to just these regulars.
func (s *Sorter) list(regulars []Regular) {
	old := s.regulars
	s.regulars, s.floods.regulars = map[packet.Ticket]*budget{}, nil
	for _, r := range regulars[:min(len(regulars), maxRegulars)] {
		if r.Addr.IsValid() {
			s.floods.regulars = append(s.floods.regulars, senderOf(r.Addr, nil))
		}
		if r.Relay.IsValid() {
			s.floods.regulars = append(s.floods.regulars, senderOf(r.Relay, binary.BigEndian.AppendUint64([]byte{packet.Forwarded}, uint64(r.Origin))))
		}
		s.regulars[r.Ticket] = cmp.Or(old[r.Ticket], newBudget())
	}
}

// review runs each second while any sender is shut out.
func (s *Sorter) review(r Receiver) {
	regulars := r.Regulars()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list(regulars)
	s.floods.expire(time.Now())
	for _, b := range s.budgets() {
		if time.Now().After(b.shutUntil) {
			b.shutUntil = time.Time{}
		}
	}
	if s.reviewing = s.flooded(); s.reviewing {
		time.AfterFunc(time.Second, func() { s.review(r) })
	} else {
		s.list(nil)
	}
	s.install()
}

func (s *Sorter) program() []bpf.Instruction {
	rules := admission{others: !s.others.shut()}
	for ticket, b := range s.regulars {
		if b.shut() {
			rules.shutTickets = append(rules.shutTickets, uint32(ticket))
		} else {
			rules.tickets = append(rules.tickets, uint32(ticket))
		}
	}
	return slices.Concat(s.floods.program(s.offset), sortProgram(s.offset, rules))
}
