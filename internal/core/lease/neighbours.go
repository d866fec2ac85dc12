package lease

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

// A device that hears orders through a neighbour gets its leases that way too. When its relays fail, it asks
// its neighbours in turn, and passes the requests of others to whichever served it. So the way out of a LAN
// spreads along the links from the one device that has it.

// A lender is the peer on the LAN that brings this device its grants.
type lender struct {
	key wire.Key // zero if there is none
	// served is when it last brought one.
	served time.Duration
	// turn is how far down the neighbours the search for one has got.
	turn int
}

// lent notes that a peer has brought a grant. A lender that still serves stays, or two devices could come to ask each other.
func (k *Keeper) lent(from wire.Key) {
	l, around := &k.lender, k.cfg.Host.Surroundings()
	switch {
	case from == k.self:
	case from == l.key:
		l.served = k.now.Boot
	case l.served < k.holder.since && around.isNearby(from):
		l.key, l.served = from, k.now.Boot
	}
}

// lenders returns the lender, if it is still a member and on the LAN.
func (k *Keeper) lenders(around *Surroundings) []wire.Key {
	if key := k.lender.key; around.isNearby(key) && (k.plain(key) || k.facts.counts(key)) {
		return []wire.Key{key}
	}
	return nil
}

// detour returns whom one try asks besides relays: the lender, or once that has failed too, the next neighbour.
func (k *Keeper) detour(relays []wire.Key) []wire.Key {
	l, c, around := &k.lender, &k.holder.canvass, k.cfg.Host.Surroundings()
	if k.holder.failures() <= 1 {
		return k.lenders(&around)
	}
	l.key, l.served = wire.Key{}, longAgo
	others := keep(slices.Concat(around.Sources, around.Followers), func(key wire.Key) bool {
		return around.isNearby(key) && k.plain(key) && !slices.Contains(relays, key)
	})
	if len(others) == 0 || k.now.Boot < c.due {
		return nil
	}
	l.turn++
	return []wire.Key{others[l.turn%len(others)]}
}
