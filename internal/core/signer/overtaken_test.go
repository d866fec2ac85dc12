package signer_test

import (
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAgentsRemoveNoDeviceThatHasChangedHandsSince(t *testing.T) {
	for name, handOver := range map[string]func(*helpdesk, roster.Change){
		"the admins have logged it": func(h *helpdesk, c roster.Change) { h.enact(c) },
		"an admin has proposed it":  func(h *helpdesk, c roster.Change) { h.propose(9, h.mesh, c) },
		"the delegate asks for it":  func(h *helpdesk, c roster.Change) { h.ask(c) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHelpdesk(t, 10)
			id := h.ask(h.remove("laptop"))
			h.serve(1, 2, 3, 4)
			h.now += 1000
			handOver(h, h.edit("laptop", roster.MemberEdit{Owner: new("bob")}))
			h.serve(everyAgent...)
			if refusal := h.refusals[id]; h.mesh.Barred(h.org.Key("laptop")) || refusal == nil || !strings.Contains(refusal.Error(), "ask again") {
				t.Fatalf("the last agent said: %v", refusal)
			}
			h.now += 1000
			h.ask(h.remove("laptop"))
			if h.serve(everyAgent...); !h.mesh.Barred(h.org.Key("laptop")) {
				t.Error("asking again does not remove it")
			}
		})
	}
}

func TestADelegatesOwnEarlierEditDoesNotEndItsRemoval(t *testing.T) {
	h := newHelpdesk(t, 10)
	h.ask(h.edit("laptop", roster.MemberEdit{Owner: new("bob")}))
	removal := h.sign(h.remove("laptop"))
	h.serve(everyAgent...)
	h.open = append(h.open, removal)
	h.serve(everyAgent...)
	h.expect("-laptop")
}

func TestACommandIsARerunOnlyOfTheLastRequestOnItsDevice(t *testing.T) {
	h := newHelpdesk(t, 10)
	ending := func(name string, after time.Duration) roster.Change {
		return h.edit(name, roster.MemberEdit{Expires: roster.Expiry(h.time().Add(after).Unix())})
	}
	session := func() *signer.Session {
		return signer.Admin{Key: chaintest.Helpdesk, Record: &signer.Record{}, Now: h.time()}.Begin(h.mesh)
	}
	rerun := func(open []delegation.Request, taken ...roster.Uses) bool {
		_, logged := session().Logged(ending("laptop", time.Minute), open, taken)
		return logged
	}
	h.ask(ending("laptop", time.Minute))
	h.serve(everyAgent...)
	other, mistake := h.sign(ending("phone0", time.Hour)), h.sign(ending("laptop", time.Hour))
	if !rerun(nil) || !rerun([]delegation.Request{other}, other.Change.Uses()) {
		t.Error("a plain rerun asks again")
	}
	if rerun([]delegation.Request{other, mistake}, mistake.Change.Uses()) {
		t.Error("a correction passes for a rerun while the mistake is open")
	}
	if rerun([]delegation.Request{other}, mistake.Change.Uses()) {
		t.Error("a correction passes for a rerun at a device that has lost the mistake")
	}
	open := []delegation.Request{mistake, h.sign(ending("laptop", 2*time.Hour))}
	if r, err := session().Request(ending("laptop", time.Hour), open, []roster.Uses{open[1].Change.Uses()}); err != nil || r.Tally.Change == mistake.Tally.Change {
		t.Errorf("it follows an open request that a later one overrides: %v", err)
	}
	if h.now += 2 * time.Minute.Milliseconds(); rerun(nil) {
		t.Error("an extension passes for a rerun once the first has run out")
	}
}

func TestAnAdminsDeskIsBeyondADelegate(t *testing.T) {
	h := newHelpdesk(t, 10)
	zoe := h.org.Admin("zoe")
	h.enact(roster.Change{DropAdmins: []wire.Key{h.org.Key("admin9")}, AddAdmins: []roster.Admin{zoe}, Desks: []roster.Desk{{Admin: zoe.Key, Device: h.org.Key("laptop")}}})
	for _, c := range []roster.Change{h.remove("laptop"), h.replace("laptop", "new"), h.edit("laptop", roster.MemberEdit{Expires: 1})} {
		if err := h.begin(1, h.mesh).CheckRequest(h.sign(c).Change, h.time().Unix()); err == nil || !strings.Contains(err.Error(), "is the desk of the admin zoe") {
			t.Errorf("an agent says: %v", err)
		}
	}
}

// One of the five agents has voted for a change and rejected it. They pass it only once that admin knows that it was never saved.
func TestARequestThatWaitsBehindARejectedChangeEndsWithItsDelegation(t *testing.T) {
	for _, cleared := range []bool{false, true} {
		h := newHelpdesk(t, 10)
		h.vouches = false
		h.reject(h.propose(1, h.mesh, h.edit("server", roster.MemberEdit{Owner: new("cat")})), 1)
		h.ask(h.hire("new"))
		h.serve(1, 2, 3, 4, 5)
		if cleared {
			s := h.begin(1, h.mesh)
			s.Clear(s.Doubts()...)
			h.must(h.finish(s, h.mesh, signer.Options{}))
			h.serve(1, 2, 3, 4, 5)
		} else {
			h.approve(h.mesh, h.propose(2, h.mesh, roster.Change{Revoke: []wire.Key{chaintest.Helpdesk.Public()}}), 3, 4, 5, 6)
			h.serve(everyAgent...)
		}
		_, delegated := h.mesh.Roster().Delegation(chaintest.Helpdesk.Public())
		if _, in := h.mesh.Roster().ByName("new"); in != cleared || delegated != cleared {
			t.Errorf("with cleared=%v, it is a member: %v, and the delegation stands: %v\n%s", cleared, in, delegated, h)
		}
	}
}

// One of the five agents has voted for an undecided change, so they cannot pass it.
func TestARequestThatWaitsBehindAnUndecidedChangeEndsWithItsDelegation(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		h := newHelpdesk(t, 10)
		undecided := h.propose(1, h.mesh, h.edit("server", roster.MemberEdit{Owner: new("cat")}))
		h.ask(h.hire("intruder"))
		h.ask(h.replace("phone0", "heir"))
		h.ask(h.remove("phone1"))
		if h.serve(1, 2, 3, 4, 5); !h.mesh.Barred(h.org.Key("phone1")) {
			t.Error("a removal waits too")
		}
		if old := h.org.Key("phone0"); !h.mesh.Barred(old) || !h.mesh.ByAgents(old) {
			t.Errorf("the agents have not cut the replaced device off\n%s", h)
		}
		if revoked {
			h.enact(roster.Change{Revoke: []wire.Key{chaintest.Helpdesk.Public()}})
		}
		h.approve(h.mesh, undecided, 2, 3, 4, 5)
		h.serve(everyAgent...)
		h.serve(everyAgent...)
		for _, name := range []string{"intruder", "heir"} {
			if _, in := h.mesh.Roster().ByName(name); in == revoked {
				t.Errorf("with revoked=%v, %s is a member: %v\n%s", revoked, name, in, h)
			}
		}
	}
}

// Each agent is free to draft an entry after its own signature, which must not keep the next from signing.
func TestAReplacementThatWaitsCutsOffInTwoRounds(t *testing.T) {
	h := newHelpdesk(t, 10)
	h.propose(1, h.mesh, h.edit("server", roster.MemberEdit{Owner: new("cat")}))
	h.ask(h.replace("phone0", "heir"))
	for _, admin := range []int{1, 2, 3, 4, 5, 1, 2, 3, 4} {
		if h.round(admin, h.mesh, false); len(h.mesh.Suspended()) > 0 {
			t.Fatal("an agent's signature has suspended a device")
		}
	}
	if !h.mesh.Barred(h.org.Key("phone0")) {
		t.Errorf("it is not cut off: %v\n%s", h.refusals, h)
	}
	h.serve(1, 2, 3, 4, 5)
	if err := h.begin(1, h.mesh).CheckRequest(h.open[0].Change, h.time().Unix()); err != nil {
		t.Errorf("its own removal is in its way: %v", err)
	}
}

func TestALateRequestDoesNotUndoItsCorrection(t *testing.T) {
	for _, accepted := range []bool{true, false} {
		h := newHelpdesk(t, 10)
		soon, later := roster.Expiry(h.time().Add(time.Minute).Unix()), roster.Expiry(h.time().Add(time.Hour).Unix())
		ending := func(at roster.Expiry) delegation.Request {
			c := h.edit("laptop", roster.MemberEdit{Expires: at})
			c.Seen = h.mesh.Roster().Revision()
			return h.sign(c)
		}
		mistake := ending(soon)
		h.open, h.stalled = append(h.open, ending(later)), !accepted
		h.serve(everyAgent...)
		h.open = append(h.open, mistake)
		h.serve(everyAgent...)
		h.stalled = false
		h.serve(everyAgent...)
		if m, _ := h.mesh.Roster().ByName("laptop"); m.Expires != later {
			t.Errorf("with accepted=%v, access ends at %s", accepted, m.Expires)
		}
	}
}
