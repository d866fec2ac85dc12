package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/packet"
	"qmesh/internal/route"
	"qmesh/internal/timing"
	"qmesh/internal/view"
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
		if old := t.byID.get(id); old != nil && old.Key == s.Key {
			t.byID.Store(id, e)
			for _, hop := range old.Hops {
				t.byHop.CompareAndDelete(hop, old)
			}
			if s.Hops == nil && s.Relays == nil {
				t.byID.Delete(id)
			}
		} else if s.Hops != nil || s.Relays != nil {
			t.byID.Store(id, e)
		}
	}
}

// sender returns the member that a packet came from, and the headers that are left for further
// relays. It returns nil if the node must decide.
func (t *table) sender(v *view.View, hop route.Hop, headers []packet.Header) (*entry, []packet.Header) {
	for e := t.byHop.get(hop); e != nil && v.Known(e.Key); headers = headers[1:] {
		if len(headers) == 0 || headers[0].Kind != packet.Forwarded {
			return e, headers
		}
		relay := packet.IDOf(e.Key)
		e = t.byID.get(packet.IDOf(headers[0].Key))
		if e != nil && !slices.Contains(e.Relays, relay) {
			break
		}
	}
	return nil, nil
}

// way returns the first hop towards a member, and puts the headers for its relays in front
// of the given ones. It returns nil if the node must decide.
func (t *table) way(v *view.View, e *entry, headers []packet.Header) (*entry, []packet.Header) {
	for ; e != nil && v.Known(e.Key) && len(headers) <= packet.MaxRelays; e = t.byID.get(e.Relay) {
		if e.Hop.Addr.IsValid() {
			return e, headers
		}
		if e.Relay == 0 {
			break
		}
		headers = slices.Insert(headers, 0, packet.Header{Kind: packet.Forward, Key: e.Key})
	}
	return nil, nil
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
