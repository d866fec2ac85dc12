package signer

import (
	"maps"
	"slices"

	"qmesh/internal/wire"
)

// maxWait caps every back-off, in rounds.
const maxWait = 256

// A Pace keeps unattended signers from outbidding each other for ever, and one
// admin from leading them from term to term. It counts rounds, and starts
// afresh whenever the log moves. The zero value is ready.
type Pace struct {
	position  uint64
	own       backoff
	needed    bool // the last round found that an entry is needed
	proposing bool
	openers   map[wire.Key]backoff
}

type backoff struct{ wait, left int }

func (b backoff) doubled() backoff {
	wait := min(max(2*b.wait, 2), maxWait)
	return backoff{wait, wait}
}

// Options starts a round at an accepted position. It allows a proposal only if
// the need for one has lasted a round, in which another admin's may arrive.
func (p *Pace) Options(position uint64) Options {
	if p.openers == nil || position != p.position {
		*p = Pace{position: position, openers: map[wire.Key]backoff{}}
	}
	p.proposing = p.needed && p.own.left == 0
	p.own.left = max(p.own.left-1, 0)
	o := Options{FollowOnly: !p.proposing}
	for _, admin := range slices.SortedFunc(maps.Keys(p.openers), wire.Key.Compare) {
		if b := p.openers[admin]; b.left > 0 {
			o.Shun, p.openers[admin] = append(o.Shun, admin), backoff{b.wait, b.left - 1}
		}
	}
	return o
}

// Note ends a round.
func (p *Pace) Note(r Result) {
	if p.needed = r.Proposed; p.proposing && r.Proposed && r.Held == nil {
		p.own = p.own.doubled()
	}
	for _, admin := range r.Followed {
		p.openers[admin] = p.openers[admin].doubled()
	}
}
