package main

import (
	"math/rand/v2"
	"time"

	"qmesh/internal/chain"
	"qmesh/internal/chain/chaintest"
	"qmesh/internal/pace/timeline"
	"qmesh/internal/wire"
)

const (
	vouchers, faulty, quorum = 140, 6, 74

	oneWay = 50 * time.Millisecond
	loss   = 0.02
	// A message is split into packets, and lost if any of them is.
	payload, header = 1100, 100
	syncTime        = 2 * time.Millisecond
)

var (
	scope  = wire.Scope{Scheme: chaintest.CheapScheme}
	set    = voucherSet()
	ballot = chain.Ballot{Set: set.ID, Round: chain.Round{Slot: chain.Slot{Step: 1}}, Target: chain.Ref{Position: 1, Hash: wire.Hash{1}}}
)

func voucherSet() chain.VoucherSet {
	s := chain.VoucherSet{ID: wire.Hash{1}, Q: quorum, F: faulty}
	for v := range vouchers {
		s.Keys = append(s.Keys, wire.Key{byte(v)})
	}
	return s
}

// conditions say how fast each uplink is. A liar does what delays the others
// most and cannot be proved against it: it keeps silent, as a voter and as a collector.
type conditions struct{ mbit, dead, liars int }

// A network queues each voucher's packets on its uplink, without limit.
type network struct {
	timeline.Timeline
	conditions
	rng    *rand.Rand
	silent [vouchers]bool
	free   [vouchers]time.Duration
	bytes  [vouchers]int
	// turn is the order in which vouchers collect. The liars come first in one run of ten.
	turn []int
}

func newNetwork(c conditions, seed uint64) *network {
	n := &network{conditions: c, rng: rand.New(rand.NewPCG(seed, 0))}
	bad := n.rng.Perm(vouchers - 1)[:c.dead+c.liars]
	for i := range bad {
		bad[i]++ // voucher 0 is honest
		n.silent[bad[i]] = true
	}
	if n.turn = n.rng.Perm(vouchers); seed%10 == 0 {
		n.turn = append(bad[:c.liars], n.turn...)
	}
	return n
}

func (n *network) honest(v int) bool { return !n.silent[v] }

func (n *network) send(from, to, size int, deliver func()) {
	if from == to {
		n.After(0, deliver)
		return
	}
	packets := (size + payload - 1) / payload
	size += packets * header
	n.bytes[from] += size
	n.free[from] = max(n.free[from], n.Now) + time.Duration(size*8/n.mbit)*time.Microsecond
	for range packets {
		if n.rng.Float64() < loss {
			return
		}
	}
	if n.honest(to) {
		n.bytes[to] += size
		n.After(n.free[from]-n.Now+oneWay, deliver)
	}
}
