package signer_test

import (
	"strings"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// takeBack rejects the one item that waits at a device, and returns what the tool hands over.
func (w *world) takeBack(admin int, at *chain.Ledger) (*signer.Session, chain.Bundle) {
	w.Helper()
	s := w.begin(admin, at)
	s.Reject(signer.Survey(at).Waiting[0])
	r, err := s.Sign(signer.Options{})
	w.must(err)
	return s, r.Bundle
}

// The record holds others' votes, which are a quorum with the admin's own on the device.
func TestAWithdrawalGoesAheadOfWitnessedVotes(t *testing.T) {
	w := newWorld(t, 5, 3)
	desk := w.mesh.Clone()
	id := w.propose(5, desk, w.add("new"))
	for _, other := range []int{1, 2} {
		site := desk.Clone()
		w.approve(site, id, other)
		if other == 1 {
			w.approve(site, id, 5)
		} else {
			desk = site
		}
	}
	s, b := w.takeBack(5, desk)
	if len(b.Withdrawals) != 1 || s.Ledger.Nodes()[0].Saved {
		t.Errorf("%d withdrawals, and the tool has saved what its owner rejects: %t", len(b.Withdrawals), s.Ledger.Nodes()[0].Saved)
	}
}

// The device has missed the renewal, which revives a vote and so suspends the key in the tool's ledger.
func TestARenewalSendsNoOrderWithTheNextWithdrawal(t *testing.T) {
	w := newWorld(t, 5, 3)
	const name = "clinic-1-device-1"
	quarantine := roster.Change{
		Quarantine: &roster.Quarantine{Signatures: 1, Tags: []string{"phone"}, Most: 1},
		Edit:       []roster.MemberEdit{{Key: w.org.Key(name), Tag: []string{"phone"}}},
	}
	w.approve(w.mesh, w.propose(5, w.mesh, quarantine), 1, 2)
	id := w.propose(5, w.mesh, w.remove(name))
	item := w.item(id)
	w.reject(id, 5)
	w.propose(5, w.mesh.Clone(), w.remove(name))

	s := w.begin(5, w.mesh)
	s.Reject(item)
	r, err := s.Sign(signer.Options{})
	if w.must(err); len(r.Bundle.Orders) > 0 || !s.Ledger.Withdrew(w.key(5).Public(), w.org.Key(name)) {
		t.Errorf("it hands over %d orders with %d withdrawals", len(r.Bundle.Orders), len(r.Bundle.Withdrawals))
	}
}

// The device has missed the renewal, which would revive the vote that the others' signatures lack.
func TestARenewalCompletesNothingThatIsBeingRejected(t *testing.T) {
	w := newWorld(t, 5, 3)
	const name = "clinic-1-device-1"
	id := w.propose(5, w.mesh, w.remove(name))
	w.reject(id, 5)
	w.propose(5, w.mesh.Clone(), w.remove(name))
	renewal := w.records[5].Withdrawals[len(w.records[5].Withdrawals)-1]
	_, err := w.mesh.Add(chain.Bundle{Orders: []chain.Order{w.org.Order(w.remove(name).Remove, w.key(1), w.key(2))}})
	w.must(err)

	_, b := w.takeBack(5, w.mesh)
	_, err = w.mesh.Add(b)
	if w.must(err); w.mesh.Barred(w.org.Key(name)) {
		t.Fatal("rejecting the removal completed it")
	}
	_, _ = w.mesh.Add(chain.Bundle{Withdrawals: []chain.Withdrawal{renewal}})
	if w.mesh.Barred(w.org.Key(name)) {
		t.Error("the renewal outlasted the rejection")
	}
}

// Its word would be the fifth against the change, and the others would then go ahead.
func TestAnAdminWhoSawAChangeSavedCannotRejectItElsewhere(t *testing.T) {
	w := newWorld(t, 9, 0)
	id := w.propose(1, w.mesh, w.add("saved"))
	site := w.mesh.Clone()
	w.approve(site, id, 2, 3, 4, 5)
	w.reject(id, 6, 7, 8, 9)
	_, b := w.takeBack(5, w.mesh)
	_, _ = w.mesh.Add(chain.Bundle{Withdrawals: b.Withdrawals}) // a word can travel ahead of the votes
	w.approve(w.mesh, w.propose(6, w.mesh, w.add("later")), 7, 8, 9, 1)
	if w.has("later") && !w.has("saved") {
		t.Errorf("a later change has overtaken the saved one\n%s", w)
	}
	_, _ = w.mesh.Add(b)
	w.seal()
	w.routine(1, 6, 7, 8, 9)
	w.expect("saved", "later")
}

// Admin 2 has read admin 1's withdrawal, and then sits at a site that has not.
func TestARecordCompletesNothingWithAVoteThatItHasSeenWithdrawn(t *testing.T) {
	for name, voted := range map[string]bool{"beside its own vote": true, "ahead of its own entry": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 5, 3)
			site := w.mesh.Clone()
			id := w.propose(1, w.mesh, w.add("withdrawn"))
			hidden := []int{3, 4}
			if voted {
				hidden = hidden[:1]
			}
			for _, admin := range hidden { // only their own votes reach the site
				desk := w.mesh.Clone()
				w.approve(desk, id, admin)
				r := desk.Nodes()[0].Record()
				r.Votes = lists.Filter(r.Votes, func(v chain.Vote) bool { return v.Admin == w.key(admin).Public() })
				_, err := site.Add(chain.Bundle{Records: []chain.Record{r}})
				w.must(err)
			}
			if voted {
				w.approve(w.mesh, id, 2)
			}
			w.propose(2, w.mesh, w.add("behind"))
			_, word := w.takeBack(1, w.mesh)
			_, err := w.mesh.Add(chain.Bundle{Withdrawals: word.Withdrawals})
			w.must(err)
			for _, at := range []*chain.Ledger{w.mesh, site} {
				_ = w.finish(w.begin(2, at), at, signer.Options{})
			}
			if site.Nodes()[0].Saved {
				t.Error("admin 2's tool has saved the change")
			}
		})
	}
}

func TestNoChangeIsSaidToWaitBehindOneThatNobodyBacks(t *testing.T) {
	w := newWorld(t, 5, 3)
	first := w.propose(1, w.mesh, w.add("first"))
	second := w.propose(2, w.mesh, w.add("second"))
	for _, waits := range []bool{true, false} {
		if notes := strings.Join(w.item(second).Notes, " "); strings.Contains(notes, "queued behind") != waits {
			t.Errorf("the first waits: %t, and the second says %q", waits, notes)
		}
		if waits {
			w.reject(first, 1)
		}
	}
}

func TestAReaderOfWhatWaitsCountsNoSupersededSignatureInAVote(t *testing.T) {
	for _, format := range []uint64{3, 4, 5} {
		w := newWorldIn(t, format, 5, 0)
		second, key := w.mesh.Clone(), w.org.Key(texted)
		id := w.propose(1, w.mesh, w.remove(texted))
		w.propose(2, second, w.remove(texted))
		w.reject(id, 1, 2)
		w.signAgainst(w.mesh, 1)
		w.approve(second, id, 3)
		_, _ = second.Add(chain.Bundle{Orders: w.mesh.Orders()}) // the words are still on their way
		_, _ = second.Add(chain.Bundle{Records: w.mesh.Pending().Records})
		peer := w.org.Ledger()
		_, _ = peer.Add(second.Pending())
		tool, err := chain.Load(second.Snapshot(), second.Scope().Scheme)
		if w.must(err); second.Barred(key) || tool.Barred(key) || peer.Barred(key) {
			t.Errorf("format %d: barred by the device: %v, its tool: %v, its peer: %v", format, second.Barred(key), tool.Barred(key), peer.Barred(key))
		}
	}
}
