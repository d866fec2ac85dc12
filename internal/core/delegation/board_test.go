package delegation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
)

// A device has two neighbours, and trades news with the first.
type device struct {
	*Board
	org    *chaintest.Org
	ledger *chain.Ledger
	sent   map[wire.Key][]Request
	// dismissed is the id of a request.
	dismissed wire.Hash
	// told lists those who were sent a dismissal.
	told []wire.Key
}

var (
	feed, spare, source = wire.Key{1}, wire.Key{2}, wire.Key{3}
	noon                = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
)

func (d *device) Ledger() *chain.Ledger       { return d.ledger }
func (d *device) Links() []wire.Key           { return []wire.Key{feed, spare} }
func (d *device) Followed() []wire.Key        { return []wire.Key{feed} }
func (d *device) Send(to wire.Key, r Request) { d.sent[to] = append(d.sent[to], r) }
func (d *device) Changed(Request)             {}

func (d *device) Knows(id wire.Hash) bool { return id == d.dismissed }
func (d *device) Took(*roster.Change)     {}

func (d *device) Dismissed(r Request) bool                     { return r.Tally.Change == d.dismissed }
func (d *device) KeepDismissal(r Request, _ reports.Dismissal) { d.dismissed = r.Tally.Change }
func (d *device) SendDismissal(to wire.Key, _ Request)         { d.told = append(d.told, to) }

func newDevice() *device {
	org := chaintest.New(chaintest.Spec{Admins: 3, Devices: chaintest.Clinics(2, 2), Extra: []roster.Change{chaintest.Delegate(50, noon.Add(time.Hour))}})
	d := &device{org: org, ledger: org.Ledger(), sent: map[wire.Key][]Request{}}
	d.Board = NewBoard(d)
	return d
}

func (d *device) request(use int, reason string) Request {
	m := chaintest.Device{Name: fmt.Sprint("new", use), Networks: []string{"clinic-1"}, Tags: []string{"staff"}}.Member(0)
	return of(chaintest.Warrant(d.ledger.Roster(), roster.Change{Add: []roster.Member{m}, Reason: reason}, use, noon))
}

func of(c roster.Change) Request { return Request{&c, chain.Tally{Change: c.ID()}} }

func TestNewsGoesOnOnceAndIsRepeatedUntilItIsLogged(t *testing.T) {
	d := newDevice()
	r := d.request(0, "")
	approval := func(signer wire.Signer) Request {
		tally, _ := chain.SignApproval(d.org.Scope, signer, r.Tally.Change, chain.Approval{})
		return Request{Tally: tally}
	}
	forged := approval(d.org.Admins[1])
	forged.Tally.Approvals[0].Made++
	for _, m := range []Request{r, r, approval(d.org.Admins[0]), approval(d.org.Admins[0]), approval(chaintest.Helpdesk), forged} {
		_ = d.Receive(0, source, m)
	}
	if len(d.sent[feed]) != 2 || len(d.sent[spare]) != 0 {
		t.Fatalf("it sent %+v", d.sent)
	}
	if d.Step(d.Step(0)); len(d.sent[spare]) != 1 || d.sent[spare][0].Change == nil || len(d.sent[spare][0].Tally.Approvals) != 1 {
		t.Fatalf("it repeated %+v", d.sent[spare])
	}
	if _, err := d.ledger.Add(chain.Bundle{Records: []chain.Record{d.org.Append(*r.Change)}}); err != nil {
		t.Fatal(err)
	}
	if d.Step(time.Minute) != pace.Never || d.Receive(time.Minute, source, r) == nil {
		t.Error("a logged request is still open")
	}
}

func TestADelegateCannotFloodTheBoard(t *testing.T) {
	d := newDevice()
	altered, renumbered := *d.request(0, "").Change, *d.request(0, "").Change
	altered.Reason, renumbered.Nonce = "altered", [8]byte{1}
	expect := func(now time.Duration, r Request, want error) {
		t.Helper()
		if err := d.Receive(now, source, r); !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
	expect(0, of(roster.Change{}), wire.ErrMalformed)
	expect(0, of(renumbered), wire.ErrMalformed)
	expect(0, of(altered), wire.ErrForged)
	expect(0, d.request(50, ""), roster.ErrUndelegated)
	expect(0, d.request(0, strings.Repeat("x", MaxBytes)), wire.ErrOversized)
	for use := range Quota {
		expect(0, d.request(use, ""), nil)
	}
	expect(0, d.request(Quota, ""), chain.ErrQuota)
	expect(0, of(chaintest.Warrant(d.ledger.Roster(), roster.Change{Remove: []wire.Key{{9}}}, Quota+1, noon)), nil)
	d.Step(roster.RequestLifetime)
	expect(roster.RequestLifetime, d.request(0, "again"), wire.ErrReplayed)
	expect(roster.RequestLifetime, d.request(Quota, ""), nil)
}

func (d *device) removal(use int, key wire.Key) Request {
	return of(chaintest.Warrant(d.ledger.Roster(), roster.Change{Remove: []wire.Key{key}}, use, noon))
}

func TestRemovalsThatAreInForceLeaveRoomForATheft(t *testing.T) {
	d := newDevice()
	gone, stolen := d.org.Key("clinic-1-device-1"), d.org.Key("clinic-2-device-1")
	for use := range Quota {
		if err := d.Receive(0, source, d.removal(use, gone)); err != nil {
			t.Fatal(err)
		}
	}
	forged := d.removal(Quota, stolen)
	forged.Change.Reason = "altered"
	if err := d.Receive(0, source, of(*forged.Change)); !errors.Is(err, wire.ErrForged) {
		t.Errorf("a forged request must not pass for one that met the quota: %v", err)
	}
	if err := d.Receive(0, source, d.removal(Quota, stolen)); !errors.Is(err, chain.ErrQuota) {
		t.Errorf("with none in force: %v", err)
	}
	if _, err := d.ledger.Add(d.org.Removal([]wire.Key{gone}, d.org.Admins...)); err != nil {
		t.Fatal(err)
	}
	if err := d.Receive(0, source, d.removal(Quota, stolen)); err != nil {
		t.Errorf("with all in force: %v", err)
	}
}

func TestADismissedRequestEndsAndDoesNotReturn(t *testing.T) {
	d := newDevice()
	laptop := d.org.Key("clinic-1-device-1")
	dismissed, again := d.removal(0, laptop), d.removal(1, laptop)
	if err := errors.Join(d.Receive(0, source, dismissed), d.Receive(0, source, again)); err != nil {
		t.Fatal(err)
	}
	d.dismissed = dismissed.Tally.Change
	if d.Review(); len(d.Open()) != 1 || d.Open()[0].Tally.Change != again.Tally.Change {
		t.Errorf("%+v are open", d.Open())
	}
	d.Board = NewBoard(d) // it restarts
	if err := d.Receive(0, source, dismissed); !errors.Is(err, wire.ErrReplayed) || len(d.Open()) > 0 {
		t.Errorf("a neighbour brings it back: %v", err)
	}
}

func TestARemovalIsShownUntilItIsReportedOrInForce(t *testing.T) {
	d := newDevice()
	laptop := d.org.Key("clinic-1-device-1")
	r := d.removal(0, laptop)
	if text, unseen := r.Unreported(d.ledger, []wire.Key{feed}); !unseen || !strings.Contains(text, "clinic-1-device-1") {
		t.Errorf("it says %q", text)
	}
	_, reported := r.Unreported(d.ledger, []wire.Key{laptop})
	if _, err := d.ledger.Add(d.org.Removal([]wire.Key{laptop}, d.org.Admins...)); err != nil {
		t.Fatal(err)
	}
	if _, inForce := r.Unreported(d.ledger, nil); reported || inForce {
		t.Error("it is shown twice, or after it is done")
	}
}

func TestWhoeverMayHoldADismissedRequestIsTold(t *testing.T) {
	d := newDevice()
	r := d.request(0, "")
	dismiss := func(by wire.Signer) error {
		dismissal, _ := reports.Dismiss(d.org.Scope, by, r.Tally.Change)
		return d.Dismiss(0, dismissal)
	}
	if err := d.Receive(0, source, r); err != nil {
		t.Fatal(err)
	}
	if err := dismiss(d.org.Signer("clinic-1-device-1")); !errors.Is(err, wire.ErrForged) || len(d.Open()) != 1 {
		t.Errorf("a member's dismissal: %v", err)
	}
	if err := d.Dismiss(0, reports.Dismissal{Report: r.Tally.Change, Admin: d.org.Admins[0].Public()}); !errors.Is(err, wire.ErrForged) {
		t.Errorf("an unsigned dismissal: %v", err)
	}
	if err := dismiss(d.org.Admins[0]); err != nil || len(d.Open()) > 0 {
		t.Errorf("an admin's dismissal: %v", err)
	}
	returning := wire.Key{4}
	d.LinkUp(returning)
	_ = d.Receive(0, source, Request{Tally: r.Tally})
	d.Board = NewBoard(d)
	_ = d.Receive(0, source, r)
	if want := []wire.Key{feed, spare, returning, source, source}; !slices.Equal(d.told, want) {
		t.Errorf("it told %v, want %v", d.told, want)
	}
}

func TestARestoredDelegateLearnsWhichUsesAreGone(t *testing.T) {
	hub, desk := newDevice(), newDevice()
	for use := range 3 {
		if err := hub.Receive(0, source, hub.request(use, "")); err != nil {
			t.Fatal(err)
		}
	}
	hub.Step(roster.RequestLifetime)
	again := of(chaintest.Warrant(hub.ledger.Roster(), roster.Change{Remove: []wire.Key{{9}}}, 0, noon.Add(20*time.Minute)))
	if err := desk.Receive(0, source, again); err != nil {
		t.Fatal(err)
	}
	if err := hub.Receive(roster.RequestLifetime, source, again); err == nil || len(hub.sent[source]) != 1 {
		t.Fatalf("the hub says %v, and answers %+v", err, hub.sent[source])
	}
	answer := hub.sent[source][0]
	forged := *answer.Change
	forged.Reason = "altered"
	if _ = desk.Receive(0, feed, Request{&forged, answer.Tally}); len(desk.Open()) != 1 {
		t.Fatal("a forged answer ends a request")
	}
	_ = desk.Receive(0, feed, answer)
	if g, _ := desk.ledger.Roster().Delegation(chaintest.Helpdesk.Public()); len(desk.Open()) > 0 || g.NextUse(desk.Taken()...) != 3 {
		t.Errorf("%d are open, and %v are taken", len(desk.Open()), desk.Taken())
	}
}

// While a device has no room for another report, the tools and webhooks know of a stalled removal only from the board.
func TestARemovalThatHasLapsedStaysInSightUntilItIsAnswered(t *testing.T) {
	d := newDevice()
	stolen := d.org.Key("clinic-1-device-1")
	theft, falseAlarm := d.removal(0, stolen), d.removal(1, d.org.Key("clinic-2-device-1"))
	if err := errors.Join(d.Receive(0, source, theft), d.Receive(0, source, falseAlarm), d.Receive(0, source, d.request(2, ""))); err != nil {
		t.Fatal(err)
	}
	if d.Step(roster.RequestLifetime); len(d.Open()) > 0 || len(d.Lapsed()) != 2 {
		t.Fatalf("%d are open, and %d have lapsed", len(d.Open()), len(d.Lapsed()))
	}
	dismissal, _ := reports.Dismiss(d.org.Scope, d.org.Admins[0], falseAlarm.Tally.Change)
	if err := d.Dismiss(0, dismissal); err != nil || len(d.Lapsed()) != 1 || d.Lapsed()[0].Tally.Change != theft.Tally.Change {
		t.Errorf("%v, and %+v have lapsed", err, d.Lapsed())
	}
	if _, err := d.ledger.Add(d.org.Removal([]wire.Key{stolen}, d.org.Admins...)); err != nil || len(d.Lapsed()) > 0 {
		t.Errorf("%v, and %+v have lapsed", err, d.Lapsed())
	}
}

func TestADismissalThatComesBeforeItsRequestEndsIt(t *testing.T) {
	d := newDevice()
	r := d.request(0, "")
	dismiss := func(by wire.Signer, id wire.Hash) error {
		dismissal, _ := reports.Dismiss(d.org.Scope, by, id)
		return d.Dismiss(0, dismissal)
	}
	if _ = dismiss(chaintest.Helpdesk, r.Tally.Change); len(d.told) > 0 {
		t.Error("it takes the word of a delegate whose request that may not be")
	}
	if err := errors.Join(dismiss(d.org.Admins[0], r.Tally.Change), dismiss(d.org.Admins[0], r.Tally.Change)); err != nil || len(d.told) != 2 {
		t.Errorf("%v, and it told %v", err, d.told)
	}
	if err := d.Receive(0, source, r); !errors.Is(err, wire.ErrReplayed) || len(d.Open()) > 0 {
		t.Errorf("the request comes: %v", err)
	}
	for i := range maxUnheard {
		if err := dismiss(d.org.Admins[0], wire.Hash{1, byte(i)}); errors.Is(err, chain.ErrQuota) != (i == maxUnheard-1) {
			t.Errorf("dismissal %d: %v", i, err)
		}
	}
}
