package shaper

import (
	"maps"
	"time"

	"qmesh/internal/base/wire"
)

// A tunnel that has idled has lost its limit, or has gone altogether. Learning the rate again would fill the modem for a second,
// so its next upload starts at the last rate that it was sure of. If the link is faster by then, that limit is soon outgrown.
// A far path starts free, since outgrowing a limit takes ten round trips.

// A rate is recalled for recalledFor, and those of up to mostRecalled peers are kept.
const recalledFor, mostRecalled = time.Hour, 1000

// A lesson is what a tunnel was last sure of.
type lesson struct {
	share Rate
	// climbed is how far a recalled rate has come with no cut. Short uploads go on from there, or none would outgrow it.
	climbed      Rate
	at           time.Duration
	rtt, longest time.Duration
}

type lessons map[wire.Key]lesson

// observe is autorate.observe, with a memory.
func (ls lessons) observe(now time.Duration, wall time.Time, peer wire.Key, a *autorate, e Echo, tcp bool) {
	a.current(now) // which forgets an idle limit
	was, last := a.limit, a.gauge.last
	a.observe(now, wall, e, tcp)
	starts := a.gauge.last != last && (last == Echo{} || e.Sent-last.Sent > unsureFor)
	switch {
	case starts && a.rate == 0 && now >= a.freeAt:
		a.recall(now, ls[peer])
	case was.rate > 0 && a.rate == 0:
		delete(ls, peer)
	case a.emptied > was.emptied && a.emptied >= sureAfter && a.gauge.rtt <= far:
		ls.keep(peer, lesson{share: a.share, at: now, rtt: a.gauge.rtt, longest: a.longest})
	case a.rate != was.rate:
		ls.follow(peer, a.limit)
	}
}

func (ls lessons) follow(peer wire.Key, now limit) {
	if l, known := ls[peer]; known {
		if l.climbed = 0; now.cuts+now.emptied == 0 {
			l.climbed = now.rate
		}
		ls[peer] = l
	}
}

func (ls lessons) keep(peer wire.Key, l lesson) {
	if _, known := ls[peer]; !known && len(ls) == mostRecalled {
		if maps.DeleteFunc(ls, func(_ wire.Key, old lesson) bool { return l.at-old.at > recalledFor }); len(ls) == mostRecalled {
			return
		}
	}
	ls[peer] = l
}

// recall takes a much shorter round trip for another path. A longer one may be the wait behind the upload's first packets.
func (a *autorate) recall(now time.Duration, l lesson) {
	alike := a.gauge.rtt >= l.rtt/2 && a.gauge.rtt <= far
	if l.share > 0 && alike && now-l.at <= recalledFor {
		a.limit = limit{rate: max(gentleUpTo*l.share, l.climbed), share: l.share, peak: l.share, longest: l.longest}
	}
}
