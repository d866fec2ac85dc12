package transport

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
)

// A table holds the node's newest Snapshot of each peer. Tunnels' and links' packets go by it, and wait
// for no lock. It knows nothing of who belongs, which its readers ask the view for every packet.
type table struct {
	byID  concurrent[packet.ID, *entry]
	byHop concurrent[route.Hop, *entry]
}

type entry struct {
	route.Snapshot
	// sent and heard are when the node was last shown a packet in each direction.
	sent, heard atomic.Int64
}

// concurrent is a typed sync.Map, whose Load takes no lock.
type concurrent[K comparable, V any] struct{ sync.Map }

func (c *concurrent[K, V]) get(key K) (v V) {
	found, _ := c.Load(key)
	v, _ = found.(V)
	return v
}

func (t *table) update(snapshots []route.Snapshot) {
	for _, s := range snapshots {
		id, e := packet.IDOf(s.Key), &entry{Snapshot: s}
		for _, hop := range s.Hops {
			t.byHop.Store(hop, e)
		}
		old := t.byID.get(id)
		switch {
		case !s.Gone:
			t.byID.Store(id, e)
		case old != nil && old.Key == s.Key:
			t.byID.Delete(id)
		}
		if old != nil && old.Key == s.Key {
			for _, hop := range old.Hops {
				t.byHop.CompareAndDelete(hop, old)
			}
		}
	}
}

// lastHeard lists some of the members that have answered a challenge directly, those with the latest traffic first.
func (t *table) lastHeard(v *view.View, most int) []wire.Key {
	heard := map[wire.Key]int64{}
	for _, e := range t.byHop.Range {
		if e := member(v, e.(*entry)); e != nil {
			heard[e.Key] = e.heard.Load()
		}
	}
	keys := slices.SortedFunc(maps.Keys(heard), func(a, b wire.Key) int { return cmp.Or(cmp.Compare(heard[b], heard[a]), a.Compare(b)) })
	return keys[:min(len(keys), most)]
}

// locate fills in where a Regular's packets come from. A flood may have put its path in doubt, or moved it to a relay.
func (t *table) locate(r Regular) Regular {
	e := t.byID.get(packet.IDOf(r.Key))
	if r.Addr = e.lastAddr(); e != nil && len(e.Relays) > 0 {
		r.Relay, r.Origin = t.byID.get(e.Relays[0]).lastAddr(), append(slices.Clip(e.Relays), packet.IDOf(r.Key))[1]
	}
	return r
}

func (e *entry) lastAddr() netip.AddrPort {
	if e == nil || len(e.Hops) == 0 {
		return netip.AddrPort{}
	}
	return cmp.Or(e.Hop.Addr, e.Hops[len(e.Hops)-1].Addr)
}

// member returns e if it is a member's, and otherwise nil.
func member(v *view.View, e *entry) *entry {
	if e == nil || !v.Known(e.Key) {
		return nil
	}
	return e
}

// way returns the first hop towards a member, and the headers for its relays. It returns nil if the node must decide.
func (t *table) way(v *view.View, e *entry) (first *entry, headers []packet.Header) {
	first = member(v, e)
	if first != nil && len(e.Relays) > 0 {
		first, headers = member(v, t.byID.get(e.Relays[0])), packet.Through(e.Relays[1:], e.Key)
	}
	if first == nil || !first.Hop.Addr.IsValid() {
		return nil, nil
	}
	return first, headers
}

// sample shows the node a packet that has gone by the table, if it has not seen one lately and is free.
func (m *Mux) sample(last *atomic.Int64, always bool, show func(now time.Duration)) {
	now, was := m.now(), time.Duration(last.Load())
	due := always || was == 0 || now-was >= timing.Sample
	if due && m.mu.TryLock() {
		last.Store(int64(now))
		m.stepAndUnlock(show)
	}
}
