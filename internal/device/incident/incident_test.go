package incident

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/receipt"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/visits"
)

const stolen, gatherer = "clinic-1-device-1", "clinic-1-gateway"

// gather returns the evidence of a ledger, with a receipt from each of some devices.
func gather(t testing.TB, org *chaintest.Org, l *chain.Ledger, devices ...string) Evidence {
	key := org.Key(stolen)
	report, err := reports.Sign(org.Scope, org.Signer("clinic-2-device-1"), reports.Claim{Device: key, Reason: "left on the bus", Time: 1e12})
	if err != nil {
		t.Fatal(err)
	}
	e := Evidence{Device: key, Log: l.Export(true).Encode(), Reports: []reports.Report{report}, Time: 1e12 + 9000}
	for _, name := range devices {
		s, err := receipt.Sign(org.Scope, org.Signer(name), key, receipt.Times{Barred: 1e12 + 5000, Last: 1e12 + 4990, Started: 1})
		if err != nil {
			t.Fatal(err)
		}
		e.Receipts = append(e.Receipts, s)
	}
	return e
}

// decided returns evidence with something of every kind.
func decided(t testing.TB, org *chaintest.Org) Evidence {
	e := gather(t, org, org.Ledger(), others...)
	keys := []wire.Key{e.Device}
	dismissal, err := reports.Dismiss(org.Scope, org.Admins[2], e.Reports[0].Claim.ID())
	if err != nil {
		t.Fatal(err)
	}
	e.Dismissals = []reports.Dismissal{dismissal}
	e.Suspensions = []account.Suspension{{Device: stolen, Key: e.Device, By: []string{"admin1"}, Reason: "lost", From: 1e12, Until: 1e12 + 1, End: account.Removed}}
	e.Decision = account.Decision{
		Time: 1e12, Certificate: chain.RemovalCertificate{org.Order(keys, org.Admins[:2]...)},
		Withdrawals: []chain.Withdrawal{org.Withdrawal(org.Admins[2], chain.Withdrawal{Serial: 1, Keys: keys})},
	}
	return e
}

func examine(t testing.TB, org *chaintest.Org, e Evidence, by string) (*Account, []byte, error) {
	sealed, err := e.Seal(org.Scope, org.Signer(by))
	if err != nil {
		t.Fatal(err)
	}
	a, err := Examine(sealed, org.Scope.Log)
	return a, sealed, err
}

// theft removes a device, and then the membership changes.
func theft() *chaintest.Org {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	org.Append(org.Add(chaintest.Device{Name: "early", Networks: []string{"clinic-1"}}))
	removal := org.Remove(stolen)
	removal.Reason = "stolen\nReceipts"
	org.Append(removal)
	org.Append(org.Add(chaintest.Device{Name: "spare", Networks: []string{"clinic-1"}}))
	org.Append(org.Remove("clinic-2-device-1"))
	return org
}

var others = []string{gatherer, "clinic-1-device-2", "clinic-2-gateway", "clinic-2-device-2"}

func TestOnlyThoseWhoWereMembersOweAReceipt(t *testing.T) {
	org := theft()
	a, _, err := examine(t, org, gather(t, org, org.Ledger(), others...), gatherer)
	if err != nil || a.Complete || !slices.Equal(a.Missing, []string{"early"}) || !strings.Contains(a.Text(), "INCOMPLETE") {
		t.Fatalf("%+v, %v", a, err)
	}
	whole, _, err := examine(t, org, gather(t, org, org.Ledger(), append(others, "early")...), gatherer)
	if err != nil || !whole.Complete || whole.Entry != 2 || !whole.SignersUnknown || len(whole.Signers) != 0 || fmt.Sprint(whole.Joined, whole.Left) != "[spare] [clinic-2-device-1]" {
		t.Fatalf("%+v, %v", whole, err)
	}
	for _, want := range []string{`"stolen\nReceipts"`, `from clinic-2-device-1  "left on the bus"`, "01:46:45.000  2001-09-09 01:46:44.990"} {
		if !strings.Contains(whole.Text(), want) {
			t.Errorf("it lacks %s:\n%s", want, whole.Text())
		}
	}
	if !whole.Supersedes(a) || a.Supersedes(whole) {
		t.Error("a record may replace a fuller one")
	}
}

func TestOnlyTheFirstOfTwoChangesThatWaitedTogetherCounts(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	add, addAgain := org.Add(chaintest.Device{Name: "early", Networks: []string{"clinic-1"}}), org.Add(chaintest.Device{Name: "early", Networks: []string{"clinic-2"}})
	org.Append(add)
	remove, removeAgain := org.Remove(stolen), org.Remove(stolen)
	remove.Reason, removeAgain.Reason = "stolen", "replaced"
	org.Append(remove)
	org.Append(removeAgain)
	org.Append(addAgain)
	a, _, err := examine(t, org, gather(t, org, org.Ledger(), append(others, "clinic-2-device-1")...), gatherer)
	if err != nil || a.Entry != 2 || a.Reason != "stolen" || a.Complete || !slices.Equal(a.Missing, []string{"early"}) {
		t.Errorf("%+v, %v", a, err)
	}
}

func TestARemovalThatIsNotLoggedHasARecord(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	l := org.Ledger()
	for signers, want := range []error{wire.ErrUnderSigned, nil} {
		if _, err := l.Add(chain.Bundle{Orders: []chain.Order{org.Order([]wire.Key{org.Key(stolen)}, org.Admins[signers])}}); err != nil {
			t.Fatal(err)
		}
		if a, _, err := examine(t, org, gather(t, org, l, gatherer), gatherer); !errors.Is(err, want) || err == nil && (a.Entry != 0 || len(a.Signers) != 2) {
			t.Errorf("with %d signers: %+v, %v", signers+1, a, err)
		}
	}
}

func TestARecordKeepsADismissalAfterItsAdminRetires(t *testing.T) {
	org := theft()
	before, _, err := examine(t, org, decided(t, org), gatherer)
	org.Append(org.Change(roster.Change{DropAdmins: []wire.Key{org.Admins[2].Public()}}))
	after, _, afterErr := examine(t, org, decided(t, org), gatherer)
	if err := errors.Join(err, afterErr); err != nil || after.Reports[0].DismissedBy != "admin3" || !after.Supersedes(before) {
		t.Errorf("%+v, %v", after, err)
	}
}

func TestARecordListsADeviceWhoseOwnRemovalIsNotLogged(t *testing.T) {
	org := theft()
	l := org.Ledger()
	if _, err := l.Add(chain.Bundle{Orders: []chain.Order{org.Order([]wire.Key{org.Key("early")}, org.Admins[:2]...)}}); err != nil {
		t.Fatal(err)
	}
	if a, _, err := examine(t, org, gather(t, org, l, others...), gatherer); err != nil || fmt.Sprint(a.Left) != "[clinic-2-device-1 early]" {
		t.Errorf("%+v, %v", a, err)
	}
}

func TestAGathererCanInventNothing(t *testing.T) {
	org := theft()
	for name, forge := range map[string]func(*Evidence){
		"a time":    func(e *Evidence) { e.Receipts[1].Times.Last-- },
		"a receipt": func(e *Evidence) { e.Receipts[0].Key = org.Key("early") },
		"a report":  func(e *Evidence) { e.Reports[0].Claim.Reason = "sold" },
		"a dismissal": func(e *Evidence) {
			e.Dismissals = decided(t, org).Dismissals
			e.Dismissals[0].Admin = org.Admins[0].Public()
		},
		"a reason": func(e *Evidence) { e.Log = []byte(strings.Replace(string(e.Log), "stolen\n", "broken\n", 1)) },
		"a signer": func(e *Evidence) {
			e.Decision.Orders = []chain.Order{org.Order([]wire.Key{e.Device}, org.Admins[:2]...)}
			e.Decision.Orders[0].Sigs[1].Admin = org.Admins[2].Public()
		},
		"an order, out of one on another device": func(e *Evidence) {
			e.Decision.Orders = []chain.Order{org.Order([]wire.Key{org.Key("early")}, org.Admins[1:]...)}
		},
		"a certificate by too few": func(e *Evidence) {
			e.Decision.Certificate = chain.RemovalCertificate{org.Order([]wire.Key{e.Device}, org.Admins[2])}
		},
		"a certificate, out of one on another device": func(e *Evidence) {
			e.Decision.Certificate = chain.RemovalCertificate{org.Order([]wire.Key{org.Key("early")}, org.Admins[1:]...)}
		},
		"a withdrawal": func(e *Evidence) {
			e.Decision.Withdrawals = []chain.Withdrawal{org.Withdrawal(org.Admins[0], chain.Withdrawal{Serial: 1, Keys: []wire.Key{e.Device}})}
			e.Decision.Withdrawals[0].Admin = org.Admins[1].Public()
		},
		"a line, in a suspension": func(e *Evidence) { e.Suspensions = []account.Suspension{{Key: e.Device, By: []string{"a\nDecision"}}} },
		"a removal":               func(e *Evidence) { e.Device, e.Receipts, e.Reports = org.Key("early"), nil, nil },
	} {
		e := gather(t, org, org.Ledger(), others...)
		forge(&e)
		if _, _, err := examine(t, org, e, gatherer); err == nil {
			t.Errorf("it invented %s", name)
		}
	}
	_, sealed, err := examine(t, org, decided(t, org), gatherer)
	if _, foreign := Examine(sealed, wire.Hash{1}); err != nil || !errors.Is(foreign, wire.ErrForeign) {
		t.Errorf("with nothing invented: %v; as another log's: %v", err, foreign)
	}
	for _, by := range []string{stolen, "admin1"} {
		if _, _, err := examine(t, org, gather(t, org, org.Ledger(), others...), by); !errors.Is(err, wire.ErrForged) {
			t.Errorf("gathered by %s: %v", by, err)
		}
	}
}

func TestAnyChangeToTheFileIsCaught(t *testing.T) {
	org := theft()
	a, sealed, err := examine(t, org, gather(t, org, org.Ledger(), others...), gatherer)
	if err != nil {
		t.Fatal(err)
	}
	file := string(Write(a, sealed))
	if _, err := Read(strings.ReplaceAll(file, "\n", "\r\n"), org.Scope.Log); err != nil {
		t.Fatalf("as mail delivers it: %v", err)
	}
	unsigned, _ := wire.DecodeStored[Evidence]("an incident", sealed, version-1)
	unsigned.Sig = wire.Sig{}
	if _, err := Read(string(Write(a, wire.Encode(unsigned))), wire.Hash{}); !errors.Is(err, wire.ErrForged) {
		t.Errorf("without the gatherer's signature: %v", err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for try := range 300 {
		at := random.IntN([]int{len(a.Text()), len(file)}[try%2])
		altered := []string{file[:at] + string(file[at]^1) + file[at+1:], file[:at] + file[at+1:], file[:at] + "x" + file[at:], file[:at], file + "x"}[try%5]
		if _, err := Read(altered, wire.Hash{}); err == nil {
			t.Fatalf("a change of kind %d at byte %d passed", try%5, at)
		}
	}
}

func TestALastPacketFromBeforeAGapIsOnlyABound(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Format: roster.LatestFormat, Devices: chaintest.Clinics(2, 3)})
	org.Append(org.Remove(stolen))
	e := gather(t, org, org.Ledger(), gatherer)
	restored, err := receipt.Sign(org.Scope, org.Signer("clinic-2-gateway"), e.Device, receipt.Times{Barred: 1e12 + 5000, Last: 1e12, Started: 1e12 + 4000})
	if err != nil {
		t.Fatal(err)
	}
	e.Receipts = append(e.Receipts, restored)
	a, _, err := examine(t, org, e, gatherer)
	if err != nil {
		t.Fatal(err)
	}
	if text := a.Text(); strings.Count(text, "or later, but not since") != 1 || a.Receipts[0].OrLater || !a.Receipts[1].OrLater {
		t.Error(text)
	}
}

func TestRecordsOfTheFirstVersionStillVerify(t *testing.T) {
	for name, reason := range map[string]string{"v1-logged.txt": "stolen\nReceipts", "v1-unlogged.txt": "second"} {
		file, err := os.ReadFile("testdata/" + name)
		if err != nil {
			t.Fatal(err)
		}
		if a, err := Read(string(file), wire.Hash{}); err != nil || a.Reason != reason {
			t.Errorf("%s: %+v, %v", name, a, err)
		}
	}
}

// BenchmarkRead verifies the record of a whole co-op, with every device's receipt.
func BenchmarkRead(b *testing.B) {
	devices := chaintest.Clinics(140, 70)
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 9, Devices: devices})
	org.Append(org.Remove(stolen))
	var names []string
	for _, d := range devices {
		if d.Name != stolen {
			names = append(names, d.Name)
		}
	}
	e := gather(b, org, org.Ledger(), names...)
	for _, name := range names {
		s, _ := visits.Statement{Gaps: []visits.Gap{{Until: 1e12}, {Cause: visits.Stopped, From: 1e12, Until: 1e12}}}.Sign(org.Scope, org.Signer(name), e.Device)
		e.Visits = append(e.Visits, s)
	}
	a, sealed, err := examine(b, org, e, gatherer)
	if err != nil || !a.Complete {
		b.Fatal(err)
	}
	file := string(Write(a, sealed))
	for b.Loop() {
		if _, err := Read(file, org.Scope.Log); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(file))/1e6, "file-MB")
}

func TestARecordThatProvesLessReplacesNoOther(t *testing.T) {
	org := theft()
	old, _, _ := examine(t, org, gather(t, org, org.Ledger(), others...), gatherer)
	for what, times := range map[string]receipt.Times{
		"no last packet":  {Barred: 1e12 + 5000, Started: 1},
		"a later cut-off": {Barred: 1e12 + 9000, Last: 1e12 + 4990, Started: 1},
		"no times":        {},
	} {
		e := gather(t, org, org.Ledger(), others...)
		e.Receipts[1], _ = receipt.Sign(org.Scope, org.Signer(others[1]), e.Device, times)
		if poorer, _, err := examine(t, org, e, gatherer); err != nil || poorer.Supersedes(old) {
			t.Errorf("a receipt with %s replaces one that has it: %v", what, err)
		}
	}
	e := gather(t, org, org.Ledger(), others...)
	e.Reports[0], _ = reports.Sign(org.Scope, org.Signer(gatherer), reports.Claim{Device: e.Device, Reason: "another", Time: 1e12})
	if other, _, err := examine(t, org, e, gatherer); err != nil || other.Supersedes(old) || !old.Supersedes(old) {
		t.Errorf("another report replaces the first: %v", err)
	}
}
