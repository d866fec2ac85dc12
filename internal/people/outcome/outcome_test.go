package outcome

import (
	"context"
	"testing"
	"time"

	"qmesh/internal/core/actions"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

// A story is a log that goes on after a command has signed.
type story struct {
	*chaintest.Org
	entries []api.Entry
}

func newStory() *story {
	return &story{Org: chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Format: roster.LatestFormat, Cheap: true, Devices: chaintest.Clinics(1, 3)})}
}

func (s *story) subject(c roster.Change) Subject {
	c = s.Change(c)
	return Subject{ID: c.ID(), Change: c, From: s.Head.Header.Position + 1}
}

func (s *story) log(c roster.Change) {
	c = s.Change(c)
	s.Append(c)
	r := s.Head.Roster
	s.entries = append(s.entries, api.Entry{Position: s.Head.Header.Position, Changes: []api.Change{{ID: c.ID(), Actions: actions.Of(r, r.Authority(), &c, nil)}}})
}

func (s *story) facts() Facts { return Facts{Ledger: s.Ledger(), Entries: s.entries} }

// vouchers confirm everything, or nothing.
type vouchers bool

func (v vouchers) Confirm(context.Context, api.News) (bool, error) { return bool(v), nil }

func want(t *testing.T, f Facts, s Subject, others vouchers, stage Stage, state State) {
	t.Helper()
	wantAmong(t, f, s, others, stage, state)
}

func wantAmong(t *testing.T, f Facts, s Subject, others api.Confirmer, stage Stage, state State) {
	t.Helper()
	f.Confirmed = Confirm(t.Context(), others, f.Judge([]Subject{s}))
	if r := f.Judge([]Subject{s}); r.Changes[0].Stage != stage || r.State != state {
		t.Errorf("want %s and %s, got %+v", stage, state, r)
	}
}

func TestARemovalIsDoneOnlyOnTheWordOfOthers(t *testing.T) {
	s, name := newStory(), "clinic-1-device-1"
	removal, f := s.subject(s.Remove(name)), s.facts()
	if _, err := f.Ledger.Add(s.Removal(removal.Change.Remove, s.Admins...)); err != nil {
		t.Fatal(err)
	}
	want(t, f, removal, false, Unconfirmed, Pending)
	want(t, f, removal, true, CutOff, Done)

	s.log(s.Remove(name))
	f = s.facts()
	want(t, f, removal, false, Accepted, Done)
	f.Alone = true
	want(t, f, removal, false, Unconfirmed, Pending)
	want(t, f, removal, true, Accepted, Done)
}

func TestARemovalsSignersAreThoseOfItsOrder(t *testing.T) {
	s := newStory()
	removal, f := s.subject(s.Remove("clinic-1-device-1")), s.facts()
	if _, err := f.Ledger.Add(chain.Bundle{Log: s.Scope.Log, Orders: []chain.Order{s.Order(removal.Change.Remove, s.Admins[0])}}); err != nil {
		t.Fatal(err)
	}
	f.Queue = signer.Survey(f.Ledger).Waiting
	f.Queue[0].Signed, removal.ID = nil, f.Queue[0].Hash() // as when that admin has left its vote to an agent
	if c := f.Judge([]Subject{removal}).Changes[0]; len(c.Signed) != 1 || c.Stage != Waiting {
		t.Errorf("%+v", c)
	}
}

func TestARejectionIsDoneOnlyOnTheWordOfOthers(t *testing.T) {
	s := newStory()
	grant := s.subject(s.Add(chaintest.Device{Name: "vendor", Networks: []string{"clinic-1"}}))
	grant.Rejected = true
	want(t, s.facts(), grant, false, Unconfirmed, Pending)
	want(t, s.facts(), grant, true, Dropped, Done)
}

// onlyVouchers is a mesh in which some other daemon is off, or of a release that does not hear of a request's end.
type onlyVouchers struct{}

func (onlyVouchers) Confirm(_ context.Context, n api.News) (bool, error) {
	return n.At == api.AtVouchers, nil
}

func TestARequestIsEndedOnlyOnceNoAgentCanApproveIt(t *testing.T) {
	s := newStory()
	request := s.subject(s.Add(chaintest.Device{Name: "vendor", Networks: []string{"clinic-1"}}))
	request.Rejected, request.Request, request.Change.Made = true, true, time.Now().UnixMilli()
	wantAmong(t, s.facts(), request, onlyVouchers{}, Unconfirmed, Pending)
	want(t, s.facts(), request, true, Dropped, Done)

	request.Change.Made = time.Now().Add(-2 * roster.RequestLifetime).UnixMilli()
	wantAmong(t, s.facts(), request, onlyVouchers{}, Dropped, Done)
	want(t, s.facts(), request, false, Unconfirmed, Pending)

	s.log(request.Change)
	request.ID = s.entries[0].Changes[0].ID
	want(t, s.facts(), request, true, Accepted, Failed)
}

func TestAChangeIsAcceptedOnlyIfTheLogDidAllThatItAsked(t *testing.T) {
	s := newStory()
	tablet := chaintest.Device{Name: "tablet", Networks: []string{"clinic-1"}}
	same := s.subject(s.Add(tablet))
	tagged := tablet
	tagged.Tags = []string{"records"}
	rival := s.subject(s.Add(tagged))
	s.log(s.Add(tablet))
	want(t, s.facts(), same, true, Accepted, Done)
	want(t, s.facts(), rival, true, Dropped, Failed)
}

func TestAChangeThatOthersMadeWaitsNoLongerForItsOwnKey(t *testing.T) {
	s := newStory()
	tag := roster.Change{Edit: []roster.MemberEdit{{Key: s.Key("clinic-1-device-1"), Tag: []string{"imaging"}}}}
	own, before := s.subject(tag), s.Ledger()
	if _, err := before.Add(s.Queue(own.Change)); err != nil {
		t.Fatal(err)
	}
	queue := signer.Survey(before).Waiting
	want(t, Facts{Ledger: before, Queue: queue}, Subject{ID: queue[0].Hash(), Change: own.Change, From: own.From}, true, Waiting, Pending)
	s.log(tag)
	f := s.facts()
	f.Queue = queue
	want(t, f, Subject{ID: queue[0].Hash(), Change: own.Change, From: own.From}, true, Accepted, Done)
}

func TestAGapInTheLogIsNotAnAbsence(t *testing.T) {
	s := newStory()
	grant := s.subject(s.Add(chaintest.Device{Name: "vendor", Networks: []string{"clinic-1"}}))
	for _, suffix := range []string{"one.internal", "two.internal"} {
		s.log(roster.Change{Suffix: suffix})
	}
	f := s.facts()
	want(t, f, grant, true, Dropped, Failed)
	f.Entries = f.Entries[1:]
	want(t, f, grant, true, Unknown, Untold)
}
