package signer_test

import (
	"errors"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/signer/safety"
)

// TestCrookedEntriesGetNoVote has admin9 offer entries that no planner would
// make. Admin1 has voted for x and then y, and approves whatever it is shown.
func TestCrookedEntriesGetNoVote(t *testing.T) {
	type draft = func(w *world, x, y *chain.Node, z roster.Change) chain.Proposal
	both := func(x, y *chain.Node) []chain.Entry { return []chain.Entry{x.Entry, y.Entry} }
	cases := map[string]draft{
		"honest": func(_ *world, x, y *chain.Node, z roster.Change) chain.Proposal {
			return chain.Proposal{Term: 1, Lists: both(x, y), Changes: []roster.Change{z}}
		},
		"a slot signed already": func(_ *world, x, _ *chain.Node, z roster.Change) chain.Proposal {
			return chain.Proposal{Parent: x.Hash, Changes: []roster.Change{z}}
		},
		"a term too far ahead": func(_ *world, x, y *chain.Node, z roster.Change) chain.Proposal {
			return chain.Proposal{Term: 1001, Lists: both(x, y), Changes: []roster.Change{z}}
		},
		"an opener on an unsaved parent": func(_ *world, _, y *chain.Node, z roster.Change) chain.Proposal {
			return chain.Proposal{Parent: y.Hash, Term: 1, Changes: []roster.Change{z}}
		},
		"a vote left unlisted": func(_ *world, x, y *chain.Node, z roster.Change) chain.Proposal {
			return chain.Proposal{Term: 1, Lists: []chain.Entry{x.Entry}, Changes: []roster.Change{y.Changes[0], z}}
		},
		"a change omitted with no denials": func(_ *world, x, y *chain.Node, z roster.Change) chain.Proposal {
			return chain.Proposal{Term: 1, Lists: both(x, y), Omit: y.IDs, Changes: []roster.Change{z}}
		},
		"carried changes swapped": func(_ *world, x, y *chain.Node, z roster.Change) chain.Proposal {
			return chain.Proposal{Term: 1, Lists: both(x, y), Omit: x.IDs, Changes: []roster.Change{x.Changes[0], z}}
		},
		"a new change ahead of a carried one": func(_ *world, x, y *chain.Node, z roster.Change) chain.Proposal {
			return chain.Proposal{Term: 1, Lists: both(x, y), Omit: y.IDs, Changes: []roster.Change{z, y.Changes[0]}}
		},
		"a change twice in one chain": func(_ *world, x, y *chain.Node, z roster.Change) chain.Proposal {
			return chain.Proposal{Parent: y.Hash, Changes: []roster.Change{x.Changes[0], z}}
		},
		"a reseat past a vote": func(w *world, x, y *chain.Node, z roster.Change) chain.Proposal {
			z.AddVouchers = []wire.Key{w.org.Key("clinic-1-device-1")}
			return chain.Proposal{Term: 1, Lists: both(x, y), Changes: []roster.Change{z}, Reseat: true}
		},
	}
	for name, crooked := range cases {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9, 0)
			w.propose(1, w.mesh, w.add("x"))
			w.propose(1, w.mesh, w.add("y"))
			p := crooked(w, w.mesh.Nodes()[0], w.mesh.Nodes()[1], w.add("z"))
			if got := w.offer(p, 9, 1); got != (name == "honest") {
				t.Fatalf("voted: %v", got)
			}
			w.expect()
		})
	}
}

// Admin1 has voted for the third entry of a queue, and may go back along that queue only.
func TestAnAdminGoesBackOnlyAlongItsQueue(t *testing.T) {
	w := newWorld(t, 9, 0)
	for _, name := range []string{"x", "y", "z"} {
		w.propose(2, w.mesh, w.add(name))
	}
	queue, site := w.mesh.Nodes(), w.org.Ledger()
	w.propose(3, site, w.add("rival"))
	rival := site.Nodes()[0]
	w.sync(site)
	record := &safety.Record{}
	for _, n := range append(queue, rival) {
		record.Approved = append(record.Approved, safety.Approval{Change: n.Changes[0]})
	}
	s := safety.Open(w.key(1), record, w.mesh)
	w.must(s.Vote(queue[2].Entry))
	if err := s.Vote(rival.Entry); !errors.Is(err, safety.ErrNotUpward) {
		t.Fatalf("for a rival: %v", err)
	}
	w.must(s.Vote(queue[0].Entry))
	opener, err := s.Ledger.Draft(chain.Proposal{Parent: w.mesh.Head().Hash, Term: 1, Lists: entriesOf(queue)})
	w.must(err)
	w.must(s.Vote(opener))
	if err := s.Vote(queue[1].Entry); !errors.Is(err, safety.ErrNotUpward) {
		t.Fatalf("below an opener: %v", err)
	}
}

// offer has one admin sign a proposal unchecked, and reports whether another
// votes for it after approving everything.
func (w *world) offer(p chain.Proposal, by, to int) bool {
	w.Helper()
	if p.Parent == (wire.Hash{}) {
		p.Parent = w.mesh.Head().Hash
	}
	e, err := w.mesh.Draft(p)
	w.must(err)
	_, err = w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(e, w.key(by))}})
	w.must(err)
	s := w.begin(to, w.mesh)
	w.must(s.Approve(s.Survey().Waiting...))
	_ = w.finish(s, w.mesh, signer.Options{FollowOnly: true})
	n := w.mesh.Node(e.Header.Hash())
	return n != nil && n.Voted(w.key(to).Public())
}

func TestAnOpenerMustCarryWhatIsSaved(t *testing.T) {
	for _, listed := range []bool{false, true} {
		w := newWorld(t, 9, 0)
		w.stalled = true
		w.approve(w.mesh, w.propose(1, w.mesh, w.add("saved")), 2, 3, 4, 5)
		p := chain.Proposal{Term: 1, Changes: []roster.Change{w.add("z")}}
		if saved := w.mesh.Nodes()[0]; listed {
			p.Lists, p.Drops = []chain.Entry{saved.Entry}, saved.IDs
		}
		if w.offer(p, 9, 6) {
			t.Fatal("voted past a saved entry")
		}
	}
}

func TestAMarkAloneUndoesNothing(t *testing.T) {
	w := newWorld(t, 9, 0)
	x, lease := w.add("x"), roster.Change{Lease: roster.MaxLease}
	lease.Nonce = roster.UndoNonce(x.ID())
	e, err := w.mesh.Draft(chain.Proposal{Parent: w.mesh.Head().Hash, Changes: []roster.Change{x, lease}})
	w.must(err)
	_, err = w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(e, w.key(9))}})
	w.must(err)
	w.approve(w.mesh, signer.ID(&lease).Short(), 1, 2, 3, 4, 5, 1, 2, 3, 4, 5) // passing x takes a second command
	if w.expect("-x"); w.mesh.Roster().Authority().Lease != roster.MaxLease {
		t.Fatal("the approved change did not land")
	}
}

// Admins 1 and 2 of three save x in an opener, which only admin2 learns. A
// rival that adds admin4 is accepted. Admins 3 and 4 are now enough to deny x,
// although it was saved, so admin1 must not take their word.
func TestLaterAdminsCannotDenyAnEarlierQuorum(t *testing.T) {
	w := newWorld(t, 3, 0)
	w.stalled = true
	id := w.propose(1, w.mesh, roster.Change{AddAdmins: []roster.Admin{w.org.Admin("admin4")}})
	away := w.mesh.Clone()
	w.approve(w.mesh, id, 3)
	w.propose(1, away, w.add("x"))
	w.stalled = false
	w.sync(away)
	x := w.mesh.Nodes()[0]
	if w.offer(chain.Proposal{Term: 2, Lists: []chain.Entry{x.Entry}, Drops: x.IDs[1:], Changes: []roster.Change{w.add("z")}}, 3, 1) {
		t.Fatal("voted to drop a change that the earlier admins may have saved")
	}
}

func TestAReseatsVoterSignsNoRival(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.reseat(1)
	reseat := w.mesh.Nodes()[0]
	if w.offer(chain.Proposal{Term: 2, Lists: []chain.Entry{reseat.Entry}, Omit: reseat.IDs, Changes: []roster.Change{w.add("z")}}, 9, 1) {
		t.Fatal("voted for an entry that the old vouchers would seal")
	}
}

func TestNoVoteBlocksAReseatThatCannotBeDenied(t *testing.T) {
	w := newWorld(t, 9, 0)
	id := w.reseat(1)
	w.approve(w.mesh, id, 2, 3, 4, 5)
	reseat := w.mesh.Nodes()[0]
	if w.offer(chain.Proposal{Term: 2, Lists: []chain.Entry{reseat.Entry}, Omit: reseat.IDs, Changes: []roster.Change{w.add("z")}}, 9, 8) {
		t.Fatal("voted above the reseat's slot")
	}
}
