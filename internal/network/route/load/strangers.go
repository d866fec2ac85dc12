package load

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

// Strangers bounds the work for sources that have proved nothing, and for keys that are no members'.
type Strangers struct {
	ev *event.Context

	newcomers  *rate.Limiter
	allowances *column.Column[*rate.Limiter]
	seed       uint64
	// sources is shared by hosts that hash alike, so that forging them costs no memory.
	sources [256]*rate.Limiter
	// asked is when a source, hashed likewise, was last asked who it is.
	// Its size bounds how fast a server that has restarted can find its clients: at 10,000 a second.
	asked *[1024]asked
}

// asked counts the questions that one source has been asked in a row, the last of them at some time.
type asked struct {
	at     time.Duration
	source uint16
	count  uint8
}

// A source that has left eagerWho questions unanswered, as a removed device must, is asked once a second.
const eagerWho = 30

// NewStrangers returns full allowances. seed keys the hash of sources.
func NewStrangers(ev *event.Context, table *peers.Table, seed uint64) *Strangers {
	return &Strangers{ev: ev, seed: seed, newcomers: rate.NewLimiter(1000, 2000), allowances: column.New[*rate.Limiter](&table.Slots, nil)}
}

// allow takes a token, or counts a drop.
func (s *Strangers) allow(l *rate.Limiter) bool {
	ok := s.ev.Take(l)
	if !ok {
		s.ev.Drop(wire.ErrRateLimited)
	}
	return ok
}

// hash mixes a path and a number.
func (s *Strangers) hash(r peers.Path, number uint64) int {
	ip := r.Addr.Addr().As16()
	number ^= uint64(r.Relays[0])
	hash := rand.NewPCG(s.seed, binary.BigEndian.Uint64(ip[:])^number).Uint64()
	return int(uint16(rand.NewPCG(hash, binary.BigEndian.Uint64(ip[8:])).Uint64()))
}

// AllowSource charges a packet that proves nothing about its sender to where it came from.
// One host's ports count together, except on loopback, where each is a device.
func (s *Strangers) AllowSource(r peers.Path) bool {
	var port uint64
	if r.Addr.Addr().IsLoopback() {
		port = uint64(r.Addr.Port())
	}
	slot := &s.sources[s.hash(r, port)%len(s.sources)]
	if *slot == nil {
		*slot = rate.NewLimiter(200, 500)
	}
	return s.allow(*slot)
}

// AllowNewcomer charges the key exchange with a stranger.
func (s *Strangers) AllowNewcomer() bool { return s.allow(s.newcomers) }

// MayAskWho keeps a stream from an unknown source from drawing a question for each packet.
func (s *Strangers) MayAskWho(from peers.Path, claimed packet.ID) bool {
	source := s.hash(from, uint64(from.Addr.Port())^uint64(claimed))
	if s.asked == nil {
		s.asked = new([1024]asked)
	}
	last := &s.asked[source%len(s.asked)]
	since, same := s.ev.Now-last.at, last.source == uint16(source)
	switch mute := same && last.count == eagerWho; {
	case since < timing.Who, mute && since < time.Second:
		return false
	case !same, since > timing.Early:
		last.count = 0
	}
	*last = asked{s.ev.Now, uint16(source), min(last.count+1, eagerWho)}
	return true
}

// Admit reports whether to take a packet from a peer. A device that is waiting or far
// behind knows nobody, so the strangers that it turned to are not limited.
func (s *Strangers) Admit(p *peers.Peer) bool {
	switch {
	case s.ev.View.Known(p.Key):
		return true
	case s.ev.View.IsBarred(p.Key):
		s.ev.Drop(wire.ErrBarred)
		return false
	case p.Invited, !s.ev.IsMember():
		return true
	}
	allowance := s.allowances.Edit(p.Slot)
	if *allowance == nil {
		*allowance = rate.NewLimiter(200, 2000)
	}
	return s.allow(*allowance)
}
