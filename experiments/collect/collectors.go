package main

import (
	"time"

	"qmesh/internal/chain"
	"qmesh/internal/pace"
	"qmesh/internal/seal"
	"qmesh/internal/wire"
)

var (
	voteSize        = len(wire.Encode(seal.Vote{Ballot: ballot}))
	certificateSize = len(wire.Encode(chain.Certificate{Ballot: ballot, Signers: make([]byte, (vouchers+7)/8), Sigs: make([]wire.Sig, quorum)}))
)

// pathSize is that of a Merkle path among 140 nonces.
const pathSize = 8 * 34

// collectors is the design that lost. In each phase a voucher sends its vote to
// a few collectors, and whichever has Q sends the certificate to everyone. A
// voucher that waits too long asks the same collectors again, and the next ones.
//
// To confirm, the first phase gathers nonces and sends out their root, and the
// second gathers signatures on the root.
type collectors struct {
	width, phases int
	// fanOut, if set, passes certificates down a tree in place of sending them to all.
	fanOut  int
	confirm bool
}

type collection struct {
	collectors
	n     *network
	done  func(int)
	phase [vouchers]int // how many certificates each voucher holds
	votes [vouchers][2]map[int]bool
}

func (c collectors) start(n *network, done func(int)) {
	run := &collection{collectors: c, n: n, done: done}
	for v := range vouchers {
		run.votes[v] = [2]map[int]bool{{}, {}}
		if n.honest(v) {
			n.After(syncTime, func() { run.vote(v, 0, 0, &pace.Retry{}) })
		}
	}
}

func (c *collection) size(phase int) int {
	switch {
	case !c.confirm:
		return certificateSize
	case phase == 0:
		return askSize
	default:
		return certificateSize + pathSize
	}
}

// vote starts with the collectors at first in the turn, which served the last phase.
func (c *collection) vote(v, phase, first int, retry *pace.Retry) {
	if c.phase[v] != phase {
		return
	}
	from := first + max(retry.Tries()-1, 0)*c.width
	retry.Try(c.n.Now, 2*time.Second)
	for i := from; i < first+retry.Tries()*c.width; i++ {
		collector := c.n.turn[i%len(c.n.turn)]
		c.n.send(v, collector, voteSize, func() { c.collect(collector, i, v, phase, retry.Tries() > 1) })
	}
	c.n.After(retry.Next(2*time.Second)-c.n.Now, func() { c.vote(v, phase, first, retry) })
}

func (c *collection) collect(collector, turn, v, phase int, repeated bool) {
	votes := c.votes[collector][phase]
	if held := c.phase[collector]; held > phase {
		if repeated { // its copy was lost
			c.n.send(collector, v, c.size(held-1), func() { c.certified(v, held-1, turn) })
		}
		return
	}
	if votes[v] = true; len(votes) == quorum {
		c.pass(collector, 0, phase, turn)
	}
}

// pass hands on a certificate from the voucher at place in the tree rooted at collector.
func (c *collection) pass(collector, place, phase, turn int) {
	v, width := (collector+place)%vouchers, c.fanOut
	c.certified(v, phase, turn)
	if width == 0 {
		width = vouchers
	}
	for child := place*width + 1; child <= place*width+width && child < vouchers; child++ {
		c.n.send(v, (collector+child)%vouchers, c.size(phase), func() { c.pass(collector, child, phase, turn) })
	}
}

func (c *collection) certified(v, phase, turn int) {
	if c.phase[v] > phase {
		return
	}
	if c.phase[v] = phase + 1; c.phase[v] == c.phases {
		c.done(v)
		return
	}
	c.n.After(syncTime, func() { c.vote(v, phase+1, turn-turn%c.width, &pace.Retry{}) })
}
