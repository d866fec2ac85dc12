package load

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/timing"
)

const (
	// A least round trip is forgotten between one and two leastLasts after it was last seen, since a line may have been replaced by a slower one.
	leastLasts = 10 * time.Minute
	// witnesses is how many of its nearest peers a hub asks, so that far callers do not pass for a queue.
	witnesses = 2
)

// A least is the quickest of some recent round trips: those since a time, and those of the period before.
type least struct{ latest, earlier, since time.Duration }

var unmeasured = least{latest: timing.AnswerWithin, earlier: timing.AnswerWithin}

func (l *least) value() time.Duration { return min(l.latest, l.earlier) }

func (l *least) known() bool { return l.value() < timing.AnswerWithin }

func (l *least) note(took time.Duration) { l.latest = min(l.latest, took) }

// age begins a new period with a round trip, if that is due.
func (l *least) age(now, took time.Duration) {
	if now-l.since >= leastLasts {
		*l = least{latest: took, earlier: l.latest, since: now}
	}
}

// distances holds each peer's own least round trip. That is first taken when the hub's queue is known to be empty, or it would hide a queue.
type distances struct {
	least *column.Column[least]
	// samples are the answers of the gauge's interval.
	samples []sample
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
	l.note(took)
	return took - l.value(), true
}

// endInterval learns from its answers, if they met no queue.
func (d *distances) endInterval(now time.Duration, empty bool) {
	if empty {
		for _, s := range d.samples {
			l := d.least.Edit(s.from.Slot)
			l.age(now, s.took)
			l.note(s.took)
		}
	}
	d.samples = nil
}

// nearest returns the witnesses among some peers.
func (d *distances) nearest(among []*peers.Peer) []*peers.Peer {
	known := lists.Filter(among, func(p *peers.Peer) bool { return d.least.Read(p.Slot).known() })
	slices.SortStableFunc(known, func(a, b *peers.Peer) int {
		return cmp.Compare(d.least.Read(a.Slot).value(), d.least.Read(b.Slot).value())
	})
	return known[:min(len(known), witnesses)]
}
