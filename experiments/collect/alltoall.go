package main

import (
	"time"

	"qmesh/internal/chain"
	"qmesh/internal/chain/chaintest"
	"qmesh/internal/lease"
	"qmesh/internal/pace"
	"qmesh/internal/pace/timeline"
	"qmesh/internal/seal"
	"qmesh/internal/wire"
)

// A seat runs the product's own seal.Voucher.
type seat struct {
	n       *network
	index   int
	all     []*seat
	voucher *seal.Voucher
	alarm   timeline.Alarm
	saved   bool
	head    chain.Ref
	done    func(int)
}

func allToAll(n *network, done func(int)) {
	seats := make([]*seat, vouchers)
	for v := range seats {
		s := &seat{n: n, index: v, all: seats, done: done}
		cfg := seal.Config{Scope: scope, Self: chaintest.CheapSigner(set.Keys[v]), Set: set, Log: s, Host: s}
		s.voucher, _ = seal.Open(cfg) // there is no stored record to refuse
		seats[v] = s
	}
	for _, saved := range []bool{false, true} {
		n.Run(time.Minute) // the second time, for the vouchers to hear each other after starting
		for _, s := range seats {
			s.saved = saved
			n.After(0, s.step)
		}
	}
}

func (s *seat) step() {
	if !s.n.honest(s.index) {
		return
	}
	wake, _ := s.voucher.Step(s.n.Now) // a CheapSigner cannot fail
	s.alarm.Set(&s.n.Timeline, wake, s.step)
	if s.voucher.Seal() != nil {
		s.accept()
	}
}

func (s *seat) accept() {
	s.head = ballot.Target
	s.done(s.index)
	s.step()
}

func (s *seat) Head() (chain.Ref, chain.Round) { return s.head, chain.Round{} }
func (s *seat) Extends(a, _ chain.Ref) bool    { return a == ballot.Target }
func (s *seat) Hubs() []wire.Key               { return set.Keys }
func (s *seat) Granting() bool                 { return false }
func (s *seat) TopSlot() chain.Slot            { return ballot.Round.Slot }

func (s *seat) Ballots() []chain.Ballot {
	if !s.saved || s.head == ballot.Target {
		return nil
	}
	return []chain.Ballot{ballot}
}

func (s *seat) Send(to []wire.Key, r seal.Report) {
	size := len(wire.Encode(r))
	for _, key := range to {
		peer := s.all[key[0]]
		s.n.send(s.index, peer.index, size, func() {
			_ = peer.voucher.Receive(s.n.Now, set.Keys[s.index], &r) // nobody here forges
			peer.step()
		})
	}
}

func (s *seat) Fetch(from wire.Key) {
	s.n.After(oneWay, func() { s.n.send(int(from[0]), s.index, certificateSize, s.accept) })
}

func (s *seat) Save([]byte) {
	s.n.After(syncTime, func() {
		s.voucher.Synced()
		s.step()
	})
}

var (
	standing   = lease.NewStanding(25_000, wire.Hash{1}, nil)
	askSize    = len(wire.Encode(lease.Message{Ask: &lease.Nonce{}}))
	answerSize = len(wire.Encode(lease.Message{Answer: &lease.Answer{Standing: standing}}))
)

// askers has the first few vouchers each confirm itself, as package lease does.
func askers(count int) func(*network, func(int)) {
	return func(n *network, done func(int)) {
		for v := range count {
			answered, retry := map[int]bool{v: true}, &pace.Retry{}
			var try func()
			try = func() {
				if len(answered) >= quorum || !n.honest(v) {
					return
				}
				retry.Try(n.Now, time.Minute)
				for peer := range vouchers {
					if !answered[peer] {
						n.send(v, peer, askSize, func() {
							n.send(peer, v, answerSize, func() {
								if answered[peer] = true; len(answered) == quorum {
									done(v)
								}
							})
						})
					}
				}
				n.After(retry.Next(time.Minute)-n.Now, try)
			}
			n.After(0, try)
		}
	}
}
