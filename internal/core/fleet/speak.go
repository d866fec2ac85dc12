package fleet

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// speaking is whom this device gives its pulse to, and what they have told it.
type speaking struct {
	collectors map[wire.Key]*collector
	// retriedAt is when it last tried one that it had passed over.
	retriedAt time.Duration
}

type collector struct {
	key wire.Key
	// askedAt is when the last question left, and answerTo when the last that was answered did.
	askedAt, answerTo time.Duration
	// unanswered counts the questions since, and pages those that followed an answer at once in this round.
	unanswered, pages int
	echo              timestamp

	place place
	rows  map[id]word
	// wholeAt is when rows was last known to be its whole table.
	wholeAt time.Duration
}

// A word is what one collector says of one speaker.
type word struct {
	// heard is the earliest that the collector can have last heard it.
	heard time.Duration
	live  bool
	pulse pulse
}

// mostRows bounds what a liar can have this device keep. It allows for vouchers and networks that have gone.
const mostRows = 2 * (roster.MaxVouchers + roster.MaxNetworks)

func (c *collector) silent() bool { return c.unanswered >= ticksInRound-1 }

// speak gives the pulse to the first 2M-1 vouchers that answer, hubs first. Of those, M are honest.
func (n *Node) speak(hubs []wire.Key) {
	wanted := max(2*n.authority().M()-1, 3)
	var passed []*collector
	seen := map[wire.Key]bool{}
	for _, key := range slices.Concat(hubs, n.authority().Vouchers) {
		if len(seen) == wanted+len(passed) {
			break
		}
		if seen[key] || !n.view.IsVoucher(key) {
			continue
		}
		c := cmp.Or(n.collectors[key], &collector{key: key, askedAt: n.now - n.round})
		n.collectors[key], seen[key] = c, true
		due := n.now-c.askedAt > n.round-n.tick()/2
		switch {
		case key == n.view.Self:
			n.note(idOf(key), n.now, n.pulse)
		case c.silent():
			passed = append(passed, c)
			// Everyone must come back to the same ones.
			if firstChoice := len(seen) <= wanted; due && (firstChoice || n.rumoured(key)) {
				n.ask(c)
			}
		case due || c.unanswered > 0:
			c.pages = 0
			n.ask(c)
		}
	}
	if len(passed) > 0 && n.now-n.retriedAt >= n.round {
		n.retriedAt = n.now
		n.ask(slices.MinFunc(passed, func(a, b *collector) int { return cmp.Compare(a.askedAt, b.askedAt) }))
	}
	maps.DeleteFunc(n.collectors, func(key wire.Key, _ *collector) bool { return !seen[key] })
}

// rumoured reports whether any collector says that a voucher is giving its pulse.
func (n *Node) rumoured(key wire.Key) bool {
	return slices.ContainsFunc(n.appendWords(nil, idOf(key)), func(w word) bool { return n.now-w.heard < n.lateAfter() })
}

func (n *Node) ask(c *collector) {
	c.askedAt, c.unanswered = n.now, c.unanswered+1
	n.send(c.key, encode(kindQuestion, question{Timestamp: n.timestamp(), Echo: c.echo, Place: c.place, Pulse: n.pulse}))
}

func (n *Node) answered(c *collector, a answer) {
	askedAt, recent := n.when(a.Echo)
	repeated := askedAt <= c.answerTo && askedAt < c.askedAt.Truncate(timestampUnit)
	if !recent || repeated || c.unanswered == 0 {
		return
	}
	if c.rows == nil || a.Place.Run != c.place.Run {
		c.rows, c.wholeAt = map[id]word{}, 0
	}
	c.answerTo, c.unanswered, c.echo, c.place = askedAt, 0, a.Timestamp, a.Place
	for _, r := range a.Rows {
		if r.Pulse.valid() && len(c.rows) < mostRows {
			silence := cmp.Or(time.Duration(r.Silence)*time.Second, n.liveFor())
			c.rows[r.ID] = word{heard: askedAt - silence, live: r.Silence == 0, pulse: r.Pulse}
		}
	}
	const leastRowsInPage = 8
	switch {
	case !a.More:
		c.wholeAt = askedAt
	case c.pages <= 1+len(n.authority().Vouchers)/leastRowsInPage:
		c.pages++
		n.ask(c)
	}
}

// appendWords appends what the collectors say of a speaker. What this voucher has heard itself counts for M of them.
func (n *Node) appendWords(all []word, speaker id) []word {
	for _, c := range n.collectors {
		w, ok := c.rows[speaker]
		if w.live && c.wholeAt != 0 {
			w.heard = max(w.heard, c.wholeAt-n.liveFor())
		}
		if ok && n.view.IsVoucher(c.key) {
			all = append(all, w)
		}
	}
	if e := n.entries[speaker]; e != nil {
		for range n.authority().M() {
			all = append(all, word{heard: e.heard, pulse: e.pulse})
		}
	}
	return all
}

// agreed returns the best that M words support, so that each part of it is no better than an honest collector's.
func (n *Node) agreed(all []word) (_ word, ok bool) {
	m := n.authority().M()
	if len(all) < m {
		return word{}, false
	}
	mth := func(compare func(a, b word) int) word {
		slices.SortFunc(all, compare) // which makes no garbage, as each tick asks after every voucher
		return all[len(all)-m]
	}
	heard := mth(func(a, b word) int { return cmp.Compare(a.heard, b.heard) }).heard
	// Two collectors that both hear a site differ by less than this, and the rest describe its past.
	all = slices.DeleteFunc(all, func(w word) bool { return w.heard < heard-n.liveFor()-n.round })
	return word{heard: heard, pulse: pulse{
		Up:      mth(func(a, b word) int { return cmp.Compare(a.pulse.Up, b.pulse.Up) }).pulse.Up,
		Lease:   mth(func(a, b word) int { return cmp.Compare(a.pulse.Lease, b.pulse.Lease) }).pulse.Lease,
		Release: mth(func(a, b word) int { return cmp.Compare(a.pulse.Release, b.pulse.Release) }).pulse.Release,
	}}, true
}
