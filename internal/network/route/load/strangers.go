package load

import (
	"encoding/binary"
	"math/rand/v2"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
)

// Strangers bounds the work for sources that have proved nothing, and for keys that are no members'.
type Strangers struct {
	ev *event.Context

	newcomers  *rate.Limiter
	allowances *column.Column[*rate.Limiter]
	seed       uint64
	// sources is shared by hosts that hash alike, so that forging them costs no memory.
	sources [256]*rate.Limiter
}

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
