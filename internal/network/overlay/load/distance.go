package load

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/peers"
)

// witnesses is how many of its nearest peers a hub asks, so that far callers do not pass for a queue.
const witnesses = 2

// distances holds each peer's own least round trip. That is first taken when the hub's queue is known to be empty, or it would hide a queue.
type distances struct {
	least *column.Column[peers.Least]
	// samples are the answers of the gauge's interval.
	samples []sample
	// queued is how many more of those showed a queue than showed none, among the peers whose distance is known.
	queued int
}

type sample struct {
	from *peers.Peer
	took time.Duration
}

// answered returns how much longer than at its quickest a peer has taken, if its distance is known.
func (d *distances) answered(p *peers.Peer, took time.Duration) (excess time.Duration, known bool) {
	d.samples = append(d.samples, sample{p, took})
	l := d.least.Find(p.Slot)
	if l == nil {
		return 0, false
	}
	l.Note(took)
	if excess = took - l.Value(); excess > queueDelay {
		d.queued++
	} else {
		d.queued--
	}
	return excess, true
}

// endInterval learns from its answers, if they met no queue. The gauge says only that it was empty for a moment, as it may be before it fills.
func (d *distances) endInterval(now time.Duration, empty bool) {
	if empty && d.queued <= 0 {
		for _, s := range d.samples {
			l := d.least.Edit(s.from.Slot)
			l.Age(now, s.took)
			l.Note(s.took)
		}
	}
	d.samples, d.queued = nil, 0
}

// nearest returns the witnesses among some peers.
func (d *distances) nearest(among []*peers.Peer) []*peers.Peer {
	known := lists.Filter(among, func(p *peers.Peer) bool { return d.least.Read(p.Slot).Known() })
	slices.SortStableFunc(known, func(a, b *peers.Peer) int {
		return cmp.Compare(d.least.Read(a.Slot).Value(), d.least.Read(b.Slot).Value())
	})
	return known[:min(len(known), witnesses)]
}
