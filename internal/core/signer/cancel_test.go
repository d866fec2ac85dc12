package signer_test

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// cancelAsBefore has an admin's tool of the previous release open a term that cancels a rejected change, and makes another.
func (w *world) cancelAsBefore(admin int, id string, next roster.Change) string {
	w.Helper()
	c := w.item(id).Change()
	p := chain.Proposal{Parent: w.mesh.Head().Hash, Term: 1, Changes: []roster.Change{roster.Cancel(c.Base, c.ID()), next}}
	for _, n := range w.mesh.Nodes() {
		p.Lists = append(p.Lists, n.Entry)
	}
	e, err := w.mesh.Draft(p)
	w.must(err)
	vote, err := chain.SignVote(w.org.Scope, w.key(admin), e.Header, nil, w.mesh.HeardOn(w.key(admin).Public(), nil, []wire.Hash{c.ID()})...)
	w.must(err)
	_, err = w.mesh.Add(chain.Bundle{Records: []chain.Record{{Entry: e, Votes: []chain.Vote{vote}}}})
	w.must(err)
	return signer.ID(&next).Short()
}

// That tool would sign no entry that only leaves out what its admin voted for.
func TestAnEntryThatCancelsARejectedChangeIsFollowed(t *testing.T) {
	w := inFormat(t, 3)
	typo := w.propose(1, w.mesh, w.tag(laptop, "oops"))
	w.reject(typo, 1)
	w.cancelAsBefore(1, typo, w.add("later"))
	if waiting := signer.Survey(w.mesh).Waiting; len(waiting) != 1 {
		t.Errorf("these wait: %+v", waiting)
	}
	w.approve(w.mesh, "", 2, 3, 4, 5)
	if w.expect("later"); w.tagged(laptop, "oops") {
		t.Error("the cancelled change has taken effect")
	}
}

func TestAChangeThatWasSavedOutOfSightOutlastsItsCancellation(t *testing.T) {
	w := inFormat(t, 3)
	id := w.propose(1, w.mesh, w.add("saved"))
	w.approve(w.mesh, id, 2, 3, 4)
	site := w.mesh.Clone()
	w.approve(site, id, 5)
	w.reject(id, 1, 2, 3, 4)
	w.approve(w.mesh, w.cancelAsBefore(6, id, w.add("later")), 1, 2, 3, 4)
	w.expect("later", "-saved")
	w.returns(site)
	w.expect("saved")
}

func TestAQuorumGetsAChangeThatIsBeingLeftOut(t *testing.T) {
	w := newWorld(t, 5, 0)
	first, second := w.propose(5, w.mesh, w.tag(laptop, "a")), w.propose(5, w.mesh, w.add("second"))
	w.reject(first, 5)
	w.approve(w.mesh, second, 1)
	for _, admin := range []int{3, 4, 1} {
		w.decide(admin, first, true)
	}
	if w.routine(3, 4, 1); !w.tagged(laptop, "a") {
		t.Errorf("three of five approved it by its id\n%s", w)
	}
}

func TestACorrectionOutlastsALateChangeThatItFollows(t *testing.T) {
	if !correctionHolds(t, func(w *world, _ string) { w.propose(1, w.mesh, w.add("later")) }) {
		t.Error("the late edit has beaten its correction")
	}
}

func TestWhoCancelsAChangeIsNotItsSigner(t *testing.T) {
	w := inFormat(t, 3)
	grant := w.propose(1, w.mesh, w.tag(laptop, "records"))
	w.approve(w.mesh, grant, 2)
	w.cancelAsBefore(5, grant, w.add("later"))
	if item := w.item(grant); !slices.Equal(item.Signed, []string{"admin1", "admin2"}) {
		t.Errorf("it is signed by %v: %v", item.Signed, item.Notes)
	}
}
