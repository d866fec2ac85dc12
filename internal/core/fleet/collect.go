package fleet

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A table is what this voucher has heard at first hand. Any voucher keeps one for whoever turns to it.
type table struct {
	entries map[id]*entry
	// version counts the changes.
	version uint64
	// changes is oldest first. It holds each entry's last change, and some earlier ones.
	changes []change
	// No live entry was last heard before oldest.
	oldest time.Duration
}

type change struct {
	version uint64
	of      *entry
}

func (c change) superseded() bool { return c.version != c.of.version }

type entry struct {
	id      id
	heard   time.Duration
	live    bool
	pulse   pulse
	version uint64
	// countedAt is when pulse.Up last changed.
	countedAt time.Duration
	// sender is the device that last gave this pulse at first hand, at directAt.
	sender   wire.Key
	directAt time.Duration
	// carriedAt is when this voucher last carried its signed pulse to a collector.
	carriedAt time.Duration
}

// changesInRound bounds how often the counts of devices change, over all sites. Each change is sent to every voucher.
const changesInRound = 7

// asked takes a pulse, and gives a voucher the next page of changes.
func (n *Node) asked(sender *roster.Member, q question) answer {
	a := answer{Timestamp: n.timestamp(), Echo: q.Timestamp, Place: place{Run: n.run}}
	// A pulse counts from when it should have come, so that a relay gains nothing by holding it back or repeating it.
	echoed, recent := n.when(q.Echo)
	if a.More = !recent; recent {
		e := n.note(n.speakerID(sender), min(n.now, echoed+n.round+n.tick()), q.Pulse)
		e.sender, e.directAt = sender.Key, n.now
	}
	if n.view.IsVoucher(sender.Key) {
		n.fill(&a, q.Place)
	}
	return a
}

func (n *Node) speakerID(m *roster.Member) id {
	if n.view.IsVoucher(m.Key) {
		return idOf(m.Key)
	}
	return idOf(m.Networks[0])
}

func (n *Node) note(speaker id, at time.Duration, p pulse) *entry {
	e := cmp.Or(n.entries[speaker], &entry{id: speaker})
	if at < e.heard {
		return e
	}
	hold := n.round * time.Duration(len(n.authority().Vouchers)/changesInRound)
	if e.live && n.now-e.countedAt < hold {
		p.Up = e.pulse.Up
	}
	if p.Up != e.pulse.Up {
		e.countedAt = n.now
	}
	if !e.live || p != e.pulse {
		n.touch(e)
	}
	e.heard, e.live, e.pulse, n.entries[speaker] = at, true, p, e
	n.oldest = min(n.oldest, at)
	return e
}

func (n *Node) touch(e *entry) {
	n.version++
	e.version = n.version
	if n.changes = append(n.changes, change{e.version, e}); len(n.changes) > 2*len(n.entries) {
		n.changes = slices.DeleteFunc(n.changes, change.superseded)
	}
}

// lapse notes the speakers that are no longer in touch.
func (n *Node) lapse() {
	if n.now-n.oldest <= n.liveFor() {
		return
	}
	n.oldest = n.now
	for _, e := range n.entries {
		if e.live && n.now-e.heard > n.liveFor() {
			e.live = false
			n.touch(e)
		} else if e.live {
			n.oldest = min(n.oldest, e.heard)
		}
	}
}

// fill adds the rows that have changed since a place, the oldest change first.
func (n *Node) fill(a *answer, since place) {
	if since.Run != n.run {
		since.Version = 0
	}
	n.lapse()
	first := sort.Search(len(n.changes), func(i int) bool { return n.changes[i].version > since.Version })
	a.Place.Version = n.version
	size := 0
	for _, c := range n.changes[first:] {
		if c.superseded() {
			continue
		}
		e := c.of
		r := row{ID: e.id, Pulse: e.pulse}
		if !e.live {
			r.Silence = uint32((n.now - e.heard + time.Second - 1) / time.Second)
		}
		if size += len(wire.Encode(r)); size > pageSize {
			a.Place.Version, a.More = e.version-1, true
			return
		}
		a.Rows = append(a.Rows, r)
	}
}
