package reports

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

const nurse, phone = "clinic-1-device-1", "clinic-1-device-2"

// A device is a Book and its Host, with links to two peers.
type device struct {
	*Book
	org       *chaintest.Org
	barred    map[wire.Key]bool
	disk      map[wire.Hash][]byte
	sent      map[wire.Key][]Message
	dismissed int
	// more holds its other links.
	more []wire.Key
}

var peer, otherPeer = wire.Key{1}, wire.Key{2}

func (d *device) Links() []wire.Key           { return append([]wire.Key{peer, otherPeer}, d.more...) }
func (d *device) Send(to wire.Key, m Message) { d.sent[to] = append(d.sent[to], m) }
func (d *device) Dismissed(Entry)             { d.dismissed++ }

func (d *device) Store(id wire.Hash, e *Entry) {
	if d.disk[id] = wire.Encode(e); e == nil {
		delete(d.disk, id)
	}
}

func newDevice() *device {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 10)})
	d := &device{org: org, barred: map[wire.Key]bool{}, disk: map[wire.Hash][]byte{}}
	d.restart()
	return d
}

func (d *device) restart() {
	var stored []*Entry
	for data := range maps.Values(d.disk) {
		e, _ := wire.Decode[Entry](data)
		stored = append(stored, &e)
	}
	d.sent = map[wire.Key][]Message{}
	d.Book = Open(d.org.Scope, d, Facts{Roster: d.org.Head.Roster, Barred: func(key wire.Key) bool { return d.barred[key] }, Past: d.org.Ledger().Predecessors()}, stored)
}

func (d *device) report(by, on string, time int) Report {
	r, _ := Sign(d.org.Scope, d.org.Signer(by), Claim{Device: d.org.Key(on), Time: int64(time)})
	return r
}

func (d *device) hear(reports ...Report) error { return d.Receive(peer, Message{Reports: reports}) }

func (d *device) dismissal(by string, r Report) Message {
	dismissal, _ := Dismiss(d.org.Scope, d.org.Signer(by), r.Claim.ID())
	return Message{Dismissals: []Dismissal{dismissal}}
}

func want(t *testing.T, err, want error) {
	if t.Helper(); !errors.Is(err, want) {
		t.Errorf("got %v, want %v", err, want)
	}
}

func TestOnlyAMembersOwnReportOnAMemberIsTaken(t *testing.T) {
	d := newDevice()
	forged := d.report(nurse, phone, 1)
	forged.Claim.Reason = "sold"
	want(t, d.hear(forged), wire.ErrForged)
	want(t, d.hear(d.report("stranger", phone, 1)), roster.ErrNotMember)
	want(t, d.hear(d.report(nurse, "stranger", 1)), roster.ErrNotMember)
	want(t, d.hear(make([]Report, maxList+1)...), wire.ErrOversized)
	for reason, refusal := range map[string]error{
		strings.Repeat("x", MaxReason+1): wire.ErrOversized, "a\x1b[2J": wire.ErrMalformed, "a\u202eb": wire.ErrMalformed, "\xff": wire.ErrMalformed,
	} {
		r := d.report(nurse, phone, 1)
		r.Claim.Reason = reason
		r.Sig, _ = d.org.Signer(nurse).Sign(wire.Message(d.org.Scope, "report/1", r.Claim))
		want(t, d.hear(r), refusal)
	}
	if len(d.Waiting())+len(d.disk)+len(d.sent) > 0 {
		t.Errorf("it kept or passed on %v", d.Waiting())
	}
}

func TestAReportersQuotaOutlastsIt(t *testing.T) {
	d := newDevice()
	for i := range Quota {
		want(t, d.hear(d.report(phone, nurse, i)), nil)
	}
	want(t, d.hear(d.report(phone, nurse, Quota)), ErrQuota)
	honest := d.report(nurse, "clinic-1-device-3", 0)
	want(t, d.hear(honest), nil)
	d.barred[d.org.Key(phone)] = true
	before := d.Waiting()
	d.restart()
	want(t, d.hear(d.report(phone, nurse, Quota)), ErrQuota)
	if len(before) != Quota+1 || !slices.Equal(d.Waiting(), before) {
		t.Errorf("the removal changed what waits from %v to %v", before, d.Waiting())
	}
	for i := range Quota {
		want(t, d.Receive(peer, d.dismissal("admin1", d.report(phone, nurse, i))), nil)
	}
	_, err := d.File(d.org.Signer(phone), Claim{Device: d.org.Key(nurse), Time: Quota})
	want(t, err, roster.ErrNotMember)
	want(t, d.hear(before...), nil) // from a peer that has missed the dismissals
	if d.restart(); !slices.Equal(d.Waiting(), []Report{honest}) {
		t.Errorf("a removed device's dismissed reports still wait: %v", d.Waiting())
	}
}

func TestAReportOutlivesItsReporter(t *testing.T) {
	d, late := newDevice(), newDevice()
	theft := d.report(nurse, phone, 1)
	want(t, d.hear(theft), nil)
	for _, at := range []*device{d, late} {
		at.org.Append(at.org.Remove(nurse))
		at.barred[at.org.Key(nurse)] = true
		at.restart()
	}
	want(t, late.hear(d.Waiting()...), nil)
	if !slices.Equal(late.Waiting(), []Report{theft}) {
		t.Errorf("%v are open, and %v at a device that was off", d.Waiting(), late.Waiting())
	}
}

func TestADismissalOutlastsARestartAndAnswersAReplay(t *testing.T) {
	d := newDevice()
	r := d.report(nurse, phone, 1)
	want(t, d.hear(r), nil)
	want(t, d.Receive(peer, d.dismissal(nurse, r)), wire.ErrForged)
	borrowed := d.dismissal("admin1", r)
	borrowed.Dismissals[0].Admin = d.org.Key("admin2")
	want(t, d.Receive(peer, borrowed), wire.ErrForged)
	for range 2 {
		want(t, d.Receive(peer, d.dismissal("admin1", r)), nil)
	}
	if d.dismissed != 1 || len(d.sent[otherPeer]) != 1 || len(d.sent[peer]) > 0 {
		t.Errorf("it announced %d dismissals, and sent %v", d.dismissed, d.sent)
	}
	d.restart()
	want(t, d.hear(r), nil)
	if len(d.Waiting()) > 0 || fmt.Sprint(d.sent) != fmt.Sprint(map[wire.Key][]Message{peer: {d.dismissal("admin1", r)}}) {
		t.Errorf("after a replay %v wait, and it sent %v", d.Waiting(), d.sent)
	}
	if reports, dismissals := d.About(r.Claim.Device); len(reports) != 1 || len(dismissals) != 1 {
		t.Errorf("the evidence is %v and %v", reports, dismissals)
	}
}

func TestADismissalIsKeptWhileItsReportCouldReturn(t *testing.T) {
	d := newDevice()
	for i := range MaxDismissed {
		r := d.report(nurse, phone, i)
		want(t, errors.Join(d.hear(r), d.Receive(peer, d.dismissal("admin1", r))), nil)
	}
	d.restart()
	first := d.report(nurse, phone, 0)
	if want(t, d.hear(first), nil); len(d.Waiting()) > 0 || fmt.Sprint(d.sent[peer]) != fmt.Sprint([]Message{d.dismissal("admin1", first)}) {
		t.Errorf("after a replay %v wait, and it answered %v", d.Waiting(), d.sent[peer])
	}
	want(t, d.hear(d.report(nurse, "clinic-1-device-3", 0)), ErrQuota)

	d.barred[d.org.Key(phone)] = true
	d.Update(d.facts)
	if reports, _ := d.About(d.org.Key(phone)); len(d.disk) != MaxClosed || reports[0].Claim.Time != MaxDismissed-MaxClosed {
		t.Errorf("once the device is removed it stores %d, from number %d", len(d.disk), reports[0].Claim.Time)
	}
	want(t, d.hear(d.report(nurse, "clinic-1-device-3", 0)), nil)
}

func TestOpenReportsAreRepeatedEverMoreRarely(t *testing.T) {
	d := newDevice()
	first, err := d.File(d.org.Signer(nurse), Claim{Device: d.org.Key(phone), Time: 1})
	want(t, err, nil)
	if again, _ := d.File(d.org.Signer(nurse), Claim{Device: d.org.Key(phone), Time: 2}); again != first {
		t.Error("one member has two reports open on one device")
	}
	var times []time.Duration
	for now := time.Duration(0); now < 2*time.Hour; now = d.Step(now) {
		times = append(times, now)
	}
	if got := fmt.Sprint(times); got != "[0s 4s 20s 1m24s 5m40s 22m44s 1h22m44s]" || len(d.sent[peer]) != len(times) {
		t.Errorf("it sent %d messages, at %s", len(d.sent[peer]), got)
	}
	d.LinkUp(peer)
	if d.Step(83 * time.Minute); len(d.sent[peer]) != len(d.sent[otherPeer])+1 {
		t.Error("a new link did not get the report at once")
	}
	d.barred[first.Claim.Device] = true
	if d.Update(d.facts); d.Step(84*time.Minute) != pace.Never {
		t.Error("it still repeats a report on a removed device")
	}
}

func TestANewReportIsNotClosedByTheDismissalOfAnEarlierOne(t *testing.T) {
	d := newDevice()
	file := func(reason string, at time.Duration) (Report, error) {
		return d.File(d.org.Signer("clinic-1-device-1"), Claim{Device: d.org.Key("clinic-1-device-2"), Reason: reason, Time: at.Milliseconds()})
	}
	first, _ := file("mislaid", time.Hour)
	if again, err := file("mislaid", time.Hour+time.Second); err != nil || again != first {
		t.Errorf("a command that was run twice made two reports: %v", err)
	}
	stolen, _ := file("stolen", time.Hour+2*time.Second)
	later, _ := file("mislaid", 2*time.Hour)
	_, err := file("once more", 3*time.Hour)
	want(t, err, ErrQuota)
	want(t, d.Receive(peer, d.dismissal("admin1", first)), nil)
	if open := d.Waiting(); len(open) != 2 || open[0] != stolen || open[1] != later {
		t.Errorf("open: %+v", open)
	}
}

func TestARetiredAdminDismissesOnlyWhatWasHeldBefore(t *testing.T) {
	d := newDevice()
	follow := func() {
		d.Update(Facts{Roster: d.org.Head.Roster, Barred: d.facts.Barred, Length: d.org.Head.Header.Position + 1, Past: d.org.Ledger().Predecessors()})
	}
	follow()
	falseAlarm, theft := d.report(nurse, phone, 1), d.report(nurse, phone, 2)
	want(t, d.hear(falseAlarm), nil)
	d.org.Append(d.org.Change(roster.Change{DropAdmins: []wire.Key{d.org.Key("admin3")}}))
	follow()
	want(t, d.hear(theft), nil)
	want(t, d.Receive(peer, d.dismissal("admin3", falseAlarm)), nil)
	want(t, d.Receive(peer, d.dismissal("admin3", theft)), wire.ErrForged)
	if open := d.Waiting(); len(open) != 1 || open[0] != theft {
		t.Errorf("%v are open", open)
	}
}

// heardLate returns a device that is linked to two vouchers of five, which is M, and first hears of a report after admin3 has retired.
func heardLate(t *testing.T) (*device, Report) {
	d := newDevice()
	d.org = chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(5, 3)})
	d.org.Append(d.org.Change(roster.Change{DropAdmins: []wire.Key{d.org.Key("admin3")}}))
	d.more = []wire.Key{d.org.Key("clinic-2-gateway"), d.org.Key("clinic-3-gateway")}
	d.restart()
	d.facts.Length = d.org.Head.Header.Position + 1
	r := d.report(nurse, phone, 1)
	want(t, d.hear(r), nil)
	return d, r
}

func TestARetiredAdminsDismissalCountsOnTheWordOfMVouchers(t *testing.T) {
	d, r := heardLate(t)
	own := d.org.Key("clinic-1-gateway")
	d.facts.Self = own
	for _, from := range []wire.Key{peer, otherPeer, own, d.more[0], d.more[0]} {
		want(t, d.Receive(from, d.dismissal("admin3", r)), wire.ErrForged)
	}
	for _, from := range d.more {
		want(t, d.Receive(from, d.dismissal(nurse, r)), wire.ErrForged)
	}
	if want(t, d.Receive(d.more[1], d.dismissal("admin3", r)), nil); len(d.Waiting()) > 0 {
		t.Errorf("%v are open", d.Waiting())
	}
}

func TestARetiredAdminDismissesWhatWasReportedInTheirTime(t *testing.T) {
	reporter, late := newDevice(), newDevice()
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Format: 4, Devices: chaintest.Clinics(5, 3)})
	follow := func(d *device) {
		d.org = org
		d.restart()
		d.facts.Length = org.Head.Header.Position + 1
	}
	file := func(reason string) Report {
		follow(reporter)
		r, err := reporter.File(org.Signer(nurse), Claim{Device: org.Key(phone), Reason: reason})
		want(t, err, nil)
		r, err = wire.Decode[Report](wire.Encode(r))
		want(t, err, nil)
		return r
	}
	falseAlarm := file("mislaid")
	org.Append(org.Change(roster.Change{DropAdmins: []wire.Key{org.Key("admin3")}}))
	theft := file("stolen")
	backdated := theft
	backdated.Claim.Length--

	follow(late)
	want(t, late.hear(falseAlarm, theft), nil)
	want(t, late.hear(backdated), wire.ErrForged)
	want(t, late.Receive(peer, late.dismissal("admin3", falseAlarm)), nil)
	want(t, late.Receive(peer, late.dismissal("admin3", theft)), wire.ErrForged)
	if open := late.Waiting(); !slices.Equal(open, []Report{theft}) {
		t.Errorf("%v are open", open)
	}
}

func TestAReportInFormat3IsAsTheFourthReleaseReadsIt(t *testing.T) {
	d := newDevice()
	d.org = chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Format: 3, Devices: chaintest.Clinics(1, 3)})
	d.restart()
	d.facts.Length = 1
	r, err := d.File(d.org.Signer(nurse), Claim{Device: d.org.Key(phone), Reason: "lost", Time: 7})
	if want(t, err, nil); !slices.Equal(wire.Encode(r.Claim), wire.Encode([]any{d.org.Key(nurse), d.org.Key(phone), "lost", 7})) {
		t.Errorf("it is %x", wire.Encode(r.Claim))
	}
}

func TestADeviceBehindOneVoucherAsksOthersAboutARetiredAdminsDismissal(t *testing.T) {
	d, r := heardLate(t)
	d.more = d.more[:1]
	want(t, d.Receive(d.more[0], d.dismissal("admin3", r)), wire.ErrForged)
	for _, voucher := range d.facts.Roster.Authority().Vouchers {
		if asked := d.sent[voucher]; len(asked) == 1 && slices.Contains(asked[0].Reports, r) {
			_ = d.Receive(voucher, d.dismissal("admin3", r)) // the first is refused too
		}
	}
	if len(d.Waiting()) > 0 {
		t.Errorf("it is open, after %d vouchers were asked", len(d.sent))
	}
}
