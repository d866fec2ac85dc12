package signer_test

import (
	"bytes"
	"fmt"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// A watchedKey calls a function before each vote.
type watchedKey struct {
	wire.Signer
	voting func()
}

func (k watchedKey) Sign(message []byte) (wire.Sig, error) {
	if bytes.HasPrefix(message, []byte("qmesh/vote/")) {
		k.voting()
	}
	return k.Signer.Sign(message)
}

func TestEachVoteAlongAQueueKnowsOfThoseBefore(t *testing.T) {
	w := newWorld(t, 5, 0)
	for _, c := range []roster.Change{
		w.add("a"), w.remove("clinic-1-device-1"), w.add("b"), w.remove("clinic-2-device-1"), {DropAdmins: []wire.Key{w.key(2).Public()}},
	} {
		w.propose(1, w.mesh, c)
	}
	votes := 0
	for admin := 2; admin <= 3; admin++ {
		var s *signer.Session
		check := func() {
			if !s.Current() {
				t.Fatalf("admin %d is behind its ledger after %d votes", admin, votes)
			}
		}
		s = signer.Admin{Key: watchedKey{w.key(admin), func() { check(); votes++ }}, Record: &signer.Record{}}.Begin(w.mesh)
		w.must(s.Approve(s.Survey().Waiting...))
		w.must(w.finish(s, w.mesh, signer.Options{}))
		check()
	}
	if w.expect("a", "b", "-clinic-1-device-1", "-clinic-2-device-1"); votes != 10 {
		t.Errorf("%d votes", votes)
	}
}

// queue has admin 1 propose some additions, each after the last, in a new term.
func (w *world) queue(length int) {
	tip := w.mesh.Head()
	slot := chain.Slot{Term: tip.Header.Slot.Term + 5}
	for i := range length {
		c := w.org.Change(w.add(fmt.Sprint("d", i)))
		tip = tip.Extend(chain.Header{Slot: slot}, chain.Body{Changes: []roster.Change{c}})
		_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(tip.Entry, w.key(1))}})
		w.must(err)
		slot.Step++
	}
}

// BenchmarkQueue times a survey of a long queue, and its approval by a quorum. A
// displaced queue is one whose place another entry has taken.
func BenchmarkQueue(b *testing.B) {
	for _, displaced := range []bool{false, true} {
		for _, length := range []int{100, 500, 1000} {
			begin := func(b *testing.B) *world {
				w := newWorld(b, 9, 0)
				rival := w.org.Vote(chaintest.Child(w.mesh.Head(), w.org.Change(w.add("rival"))).Entry, w.org.Admins[4:]...)
				if w.queue(length); displaced {
					_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{rival}})
					w.must(err)
					w.seal()
				}
				return w
			}
			b.Run(fmt.Sprintf("displaced=%v/%d/survey", displaced, length), func(b *testing.B) {
				for w := begin(b); b.Loop(); {
					if n := len(signer.Survey(w.mesh).Waiting); n != length {
						b.Fatal(n, " wait")
					}
				}
			})
			b.Run(fmt.Sprintf("displaced=%v/%d/approve", displaced, length), func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					w := begin(b)
					b.StartTimer()
					for admin := 1; admin <= 5; admin++ {
						s := w.begin(admin, w.mesh)
						w.must(s.Approve(s.Survey().Waiting...))
						w.must(w.finish(s, w.mesh, signer.Options{}))
					}
					w.expect("d0", fmt.Sprint("d", length-1))
				}
			})
		}
	}
}
