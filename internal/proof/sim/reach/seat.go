package reach

import (
	"crypto/ecdh"
	"math/rand/v2"
	"path"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/proof/sim/simnet"
)

// An Order is one removal, numbered from 0.
type Order uint8

// Orders is a set of them.
type Orders uint16

const (
	maxOrders = 16
	// carryEvery is the time between a busy device's tunnel packets.
	carryEvery = 500 * time.Millisecond
)

// Has reports whether o is in the set.
func (set Orders) Has(o Order) bool { return set&(1<<o) != 0 }

// All yields the orders of the set, the oldest first.
func (set Orders) All(yield func(Order) bool) {
	for o := range Order(maxOrders) {
		if set.Has(o) && !yield(o) {
			return
		}
	}
}

// A Seat is one member's machine, identity and disk. It outlasts the Devices that run there.
type Seat struct {
	Name      string
	Key       wire.Key
	Voucher   bool
	Advertise []string
	// Contacts are the vouchers that its invitation names.
	Contacts []*Seat
	Host     *simnet.Host
	Net      *simnet.Net
	// Rand is new for each Device.
	Rand *rand.Rand
	// Saved is the Device's to keep across restarts.
	Saved []byte
	// Lying asks the Device to look sound, and to pass on no order.
	Lying bool

	world    *world
	home     *site
	device   Device
	starts   uint64
	held     Orders
	learntAt time.Duration
	disk     store.Memory
	exchange *ecdh.PrivateKey
	// declared is the rate that it is told its uplink has, or 0.
	declared directory.Kbits
	// slowness is how many times longer than a quick machine it takes over any work.
	slowness int
	// peer is whom it sends tunnel packets to, if anyone, and carried when it last took one.
	peer    *Seat
	carried time.Duration
	flow    flow
	watched bool
	// These are the oracle's. outsideAt is when it was last outside.
	outside, rejoining bool
	outsideAt          time.Duration
}

func (s *Seat) String() string { return s.Name }

// Held returns the orders that the device has taken.
func (s *Seat) Held() Orders { return s.held }

// Learn notes that the device has barred an order's key, and reports whether that is news. A liar takes no order.
func (s *Seat) Learn(o Order) bool {
	if s.held.Has(o) || s.Lying {
		return false
	}
	s.held, s.learntAt = s.held|1<<o, s.Net.Now()
	s.world.learnt(s, o)
	return true
}

// Spend charges the processor for work that would take a quick machine d.
func (s *Seat) Spend(d time.Duration) { s.Host.Spend(s.slowed(d)) }

func (s *Seat) slowed(d time.Duration) time.Duration { return d * time.Duration(s.slowness) }

func (s *Seat) slowTo(slowness int) {
	s.slowness = slowness
	s.Host.Processor = simnet.Processor{Packet: s.slowed(packetCost), Handshake: s.slowed(handshakeCost), Queue: receiveQueue}
}

// Carried says that the device has taken a tunnel packet.
func (s *Seat) Carried() { s.carried = s.Net.Now() }

// Watched reports whether Trace writes anything.
func (s *Seat) Watched() bool { return s.watched }

// Trace writes a line about the device, if it is watched.
func (s *Seat) Trace(format string, args ...any) {
	if s.watched {
		s.world.trace("  "+s.Name+": "+format, args...)
	}
}

// Label returns the name of the member with a key.
func (s *Seat) Label(key wire.Key) string { return s.world.roster.Name(key) }

func (s *Seat) busy() bool { return s.carried > 0 && s.Net.Now()-s.carried <= 2*carryEvery }

func (s *Seat) tethered() bool { return s.Host.Way() != s.Host.Site() }

func (s *Seat) bySatellite() bool { return s.Host.Way().Uplink().Delay == satellite.Delay }

func (s *Seat) running() bool { return s.Host.Running() }

func (s *Seat) resume() { s.Host.Resume() }

func (s *Seat) honest() bool { return s.Host.Running() && !s.Lying }

func (s *Seat) start() {
	s.starts++
	s.Rand = rand.New(rand.NewPCG(s.world.Seed^s.world.Draw<<40, s.starts<<32|uint64(s.Host.Index)))
	s.watched, _ = path.Match(s.world.Watch, s.Name) // a bad pattern matches nothing
	s.Host.Stop()
	s.device = s.world.Design.Start(s)
}

func (s *Seat) carry() {
	if s.peer == nil {
		return
	}
	if s.Host.Running() {
		s.device.Carry(s.peer)
	}
	s.Net.After(carryEvery, s.carry)
}
