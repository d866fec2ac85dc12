package fleet

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A table is what this voucher has heard at first hand. Any voucher keeps one for whoever turns to it.
type table struct {
	entries map[id]*entry
	// version counts the changes.
	version uint64
	// knockedAt is when it last looked for vouchers that give no pulse.
	knockedAt time.Duration
}

type entry struct {
	id      id
	heard   time.Duration
	live    bool
	pulse   pulse
	version uint64
	// countedAt is when pulse.Up last changed.
	countedAt time.Duration
}

// changesInRound bounds how often the counts of devices change, over all sites. Each change is sent to every voucher.
const changesInRound = 7

// asked takes a pulse, and gives a voucher the next page of changes.
func (n *Node) asked(sender *roster.Member, q question) answer {
	voucher := n.view.IsVoucher(sender.Key)
	a := answer{Stamp: n.stamp(), Echo: q.Stamp, Place: place{Run: n.run}}
	// A pulse counts from when it should have come, so that a relay gains nothing by holding it back or repeating it.
	echoed, recent := n.when(q.Echo)
	switch at := min(n.now, echoed+n.round+n.tick()); {
	case !recent:
		a.More = true
	case voucher:
		n.note(idOf(sender.Key), at, q.Pulse)
	default:
		n.note(idOf(sender.Networks[0]), at, q.Pulse)
	}
	if voucher {
		n.fill(&a, q.Place)
	}
	return a
}

func (n *Node) note(speaker id, at time.Duration, p pulse) {
	e := cmp.Or(n.entries[speaker], &entry{id: speaker})
	if at < e.heard {
		return
	}
	hold := n.round * time.Duration(len(n.authority().Vouchers)/changesInRound)
	if e.live && e.pulse.Up > 0 && n.now-e.countedAt < hold {
		p.Up = e.pulse.Up
	}
	if p.Up != e.pulse.Up {
		e.countedAt = n.now
	}
	if !e.live || p != e.pulse {
		n.touch(e)
	}
	e.heard, e.live, e.pulse, n.entries[speaker] = at, true, p, e
}

func (n *Node) touch(e *entry) {
	n.version++
	e.version = n.version
}

// fill adds the rows that have changed since a place, the oldest change first.
func (n *Node) fill(a *answer, since place) {
	if since.Run != n.run {
		since.Version = 0
	}
	var changed []*entry
	for _, e := range n.entries {
		if e.live && n.now-e.heard > n.liveFor() {
			e.live = false
			n.touch(e)
		}
		if e.version > since.Version {
			changed = append(changed, e)
		}
	}
	slices.SortFunc(changed, func(a, b *entry) int { return cmp.Compare(a.version, b.version) })
	a.Place.Version = n.version
	size := 0
	for _, e := range changed {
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

// knock asks each voucher that has never given a pulse whether it is there, since it may run an earlier release.
func (n *Node) knock() {
	if n.now-n.knockedAt < n.round {
		return
	}
	n.knockedAt = n.now
	for _, key := range n.authority().Vouchers {
		if n.pulseless(key) && key != n.view.Self {
			n.send(key, []byte{kindKnock})
		}
	}
}

func (n *Node) pulseless(key wire.Key) bool {
	e := n.entries[idOf(key)]
	return n.view.IsVoucher(key) && (e == nil || e.pulse.Up == 0)
}

// knockAnswered notes a sign of life that could be a replay, and so never makes a site ok.
func (n *Node) knockAnswered(from wire.Key) {
	if n.pulseless(from) && n.knockedAt > 0 && n.now-n.knockedAt < n.round {
		n.note(idOf(from), n.now, pulse{})
	}
}
