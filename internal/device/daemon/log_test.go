package daemon

import (
	"errors"
	"testing"
	"testing/iotest"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/access"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/device/api"
	"qmesh/internal/people/audit"
)

// historian opens a voucher that holds a log of 100 entries.
func historian(t *testing.T) *Daemon {
	const name = "clinic-1-gateway"
	org, dir := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(2, 2)}), t.TempDir()
	org.Fill(99, 4)
	id := store.Identity{Name: name, Seed: chaintest.KeySeed(1, name), Invitation: store.Invitation{Log: org.Scope.Log}}
	if err := create(dir, id, org.History().Encode()); err != nil {
		t.Fatal(err)
	}
	d, err := open(Config{Dir: dir}, diskPatience)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	return d
}

func TestHistoryReadBesideTheReplicaIsTheReplicas(t *testing.T) {
	t.Parallel()
	d := historian(t)
	want, err := ask(d, func(r *replica.Replica, now clock.Time) ([]byte, error) { return r.Export(now, replica.History) })
	if b, bad := chain.DecodeBundle(want); bad != nil || b.AddAcceptances(d.id.Key(), d.acceptanceTimes(b)) != nil {
		t.Fatal(err, bad)
	} else {
		want = b.Encode()
	}
	file, size, ok := d.history()
	if err != nil || !ok || size != len(want) {
		t.Fatalf("%d bytes of %d, whole: %v, error: %v", size, len(want), ok, err)
	}
	if err := iotest.TestReader(file, want); err != nil {
		t.Errorf("%.200v", err)
	}
}

func TestAVoucherGivesTheEntriesThatItKeptBeforeAGap(t *testing.T) {
	t.Parallel()
	const name = "clinic-1-gateway"
	org, dir := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(2, 2)}), t.TempDir()
	org.Fill(7, 0)
	id := store.Identity{Name: name, Seed: chaintest.KeySeed(1, name), Invitation: store.Invitation{Log: org.Scope.Log}}
	if err := create(dir, id, org.History().Encode()); err != nil {
		t.Fatal(err)
	}
	d, err := open(Config{Dir: dir}, diskPatience)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	org.Fill(200, 0)
	if _, err := d.Import(t.Context(), org.Ledger().Export(false).Encode()); err != nil {
		t.Fatal(err)
	}
	entries, err := d.Log(t.Context(), api.LogQuery{Older: true})
	if err != nil || len(entries) < 9 || entries[0].Position != 0 || entries[7].Position != 7 || entries[8].Position < 100 {
		t.Fatalf("%d entries: %v", len(entries), err)
	}
	data, err := d.Export(t.Context(), api.Beginning)
	if err != nil {
		t.Fatal(err)
	}
	b, err := chain.DecodeBundle(data)
	if err != nil {
		t.Fatal(err)
	}
	if h, err := chain.OpenBeginning(b, nil); err != nil || len(h.Entries) != 8 || h.Whole() {
		t.Errorf("its beginning does not open: %v", err)
	}

	d.keepBase(d.keepBase(0))
	if _, err := d.Import(t.Context(), chain.Bundle{Log: org.Scope.Log, Records: []chain.Record{org.Append(org.Remove("clinic-1-device-1"))}}.Encode()); err != nil {
		t.Fatal(err)
	}
	question, later := access.Question{Target: name}, time.Now().Add(30*24*time.Hour)
	if a, err := audit.AccessAtVoucher(t.Context(), d, question, audit.Period{From: later, Until: later}); err != nil || a.Position != org.Head.Header.Position {
		t.Errorf("long after the gap: %+v, %v", a, err)
	}
	if _, err := audit.AccessAtVoucher(t.Context(), d, question, audit.Period{From: time.Now(), Until: time.Now()}); !errors.Is(err, access.ErrPastAGap) {
		t.Errorf("within a lease of the gap: %v", err)
	}
}

func TestAnAuditReportsDamageToTheLedger(t *testing.T) {
	t.Parallel()
	for name, audit := range map[string]func(*Daemon) error{
		"log":     func(d *Daemon) error { _, err := d.Log(t.Context(), api.LogQuery{}); return err },
		"history": func(d *Daemon) error { _, err := d.Export(t.Context(), api.History); return err },
	} {
		d := historian(t)
		d.db.Write(store.Batch{"cr\x00\x00\x00\x00\x00\x00\x00\x05": []byte("not entry 5")}, 0)
		if err := audit(d); !errors.Is(err, wire.ErrDamaged) || !errors.Is(d.replica.Ledger().Err(), wire.ErrDamaged) {
			t.Errorf("%s gave %v, and the ledger has %v", name, err, d.replica.Ledger().Err())
		}
	}
}

func TestVotersDoNotStandInForApprovalsThatWereWithheld(t *testing.T) {
	for format, named := range map[uint64]int{3: 2, 4: 0} {
		org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Format: format, Devices: chaintest.Clinics(2, 2)})
		record := org.Append(org.Add(chaintest.Device{Name: "new", Networks: []string{"clinic-1"}}))
		record.Tallies = nil
		if got := deciders(t, org, record); len(got) != named {
			t.Errorf("format %d names %v", format, got)
		}
	}
}

// The third vote may have been cast unasked.
func TestVotesPastTheQuorumNameNoDecidersInFormat3(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Format: 3, Devices: chaintest.Clinics(2, 2)})
	record := org.Append(org.Add(chaintest.Device{Name: "new", Networks: []string{"clinic-1"}}))
	if named := deciders(t, org, org.Vote(record.Entry, org.Admins...)); len(named) != 0 {
		t.Errorf("it names %v", named)
	}
}

// deciders returns those of an entry's first change, as a device that has no notes gives them.
func deciders(t *testing.T, org *chaintest.Org, record chain.Record) []string {
	l := org.Ledger()
	narrator, err := NewNarrator(l.Roster(), l.Predecessors(), new(store.Memory))
	if err != nil {
		t.Fatal(err)
	}
	judges, _ := l.MandateAt(record.Entry.Header.Admins)
	e, err := narrator.Describe(record, judges, func(func(chain.Record) bool) {})
	if err != nil {
		t.Fatal(err)
	}
	return e.Changes[0].Deciders
}
