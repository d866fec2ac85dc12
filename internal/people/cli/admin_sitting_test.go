package cli

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
)

// A ledgerService is a device with nothing but a ledger.
type ledgerService struct {
	api.Service
	*chain.Ledger
}

func (l ledgerService) Export(context.Context, api.What) ([]byte, error) {
	return l.Snapshot().Encode(), nil
}

func (l ledgerService) Import(_ context.Context, data []byte) (api.Outcome, error) {
	b, err := chain.DecodeBundle(data)
	if err == nil {
		_, err = l.Add(b)
	}
	return api.Outcome{}, err
}

func TestABadSignatureNeverLeavesASitting(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	device, name := ledgerService{Ledger: org.Ledger()}, chaintest.AdminName(1)
	keyFile := filepath.Join(t.TempDir(), name)
	_, err := device.Add(chain.Bundle{Records: []chain.Record{org.Vote(chaintest.Child(org.Head, org.Remove("clinic-1-device-1")).Entry, org.Admins[0])}})
	if err := errors.Join(err, adminkey.Write(keyFile, name, chaintest.Key(1, name))); err != nil {
		t.Fatal(err)
	}
	s, err := newApp(Env{}).sit(t.Context(), device, keyFile)
	if err != nil {
		t.Fatal(err)
	}
	if err := s.key.Update(s.log, func(r *signer.Record) error {
		r.Orders = []chain.Order{{Keys: []wire.Key{org.Key("clinic-2-device-1")}, Sigs: []chain.Signature{{Admin: s.key.Public()}}}}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	waiting, _ := s.routine()
	result, _, err := s.sign(t.Context(), decision{approve: waiting}, signer.Options{})
	if err != nil || len(result.Bundle.Orders) != 1 || len(result.Bundle.Records) != 1 || !device.Nodes()[0].Saved {
		t.Fatalf("sent %d orders and %d votes: %v", len(result.Bundle.Orders), len(result.Bundle.Records), err)
	}
	if record, err := s.key.Record(s.log); err != nil || len(record.Votes) != 1 || len(record.Orders) != 2 {
		t.Errorf("the record is not that of one round: %v", err)
	}
}

// One signature covers both changes of the entry, so a first approval of one casts no vote, and a second passes the other.
func TestProposingAChangeThatSharesItsEntryJoinsIt(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 5, Devices: chaintest.Clinics(1, 3)})
	device, name := ledgerService{Ledger: org.Ledger()}, chaintest.AdminName(1)
	keyFile, wanted := filepath.Join(t.TempDir(), name), roster.Change{Suffix: "wanted.internal"}
	shared := chaintest.Child(org.Head, org.Change(roster.Change{Lease: time.Hour}), org.Change(wanted))
	_, err := device.Add(chain.Bundle{Records: []chain.Record{org.Vote(shared.Entry, org.Admins[0])}})
	if err := errors.Join(err, adminkey.Write(keyFile, name, chaintest.Key(1, name))); err != nil {
		t.Fatal(err)
	}
	for _, wantVote := range []bool{false, true} {
		var out strings.Builder
		s, err := newApp(Env{Stdin: strings.NewReader("y\n"), Stdout: &out, Stderr: &out}).sit(t.Context(), device, keyFile)
		if err != nil {
			t.Fatal(err)
		}
		if err := s.propose(t.Context(), signer.Proposal{Change: wanted}); err != nil {
			t.Fatalf("%v\n%s", err, &out)
		}
		if voted := slices.ContainsFunc(device.Nodes(), func(n *chain.Node) bool { return n.Voted(s.key.Public()) }); voted != wantVote {
			t.Fatalf("voted: %v\n%s", voted, &out)
		}
	}
}

func TestAnApprovalArrivesThoughAChangeOfAdminsOvertakesIt(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 9, Devices: chaintest.Clinics(1, 3)})
	device, dir := ledgerService{Ledger: org.Ledger()}, t.TempDir()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for i := range 5 {
		name := chaintest.AdminName(i)
		must(adminkey.Write(filepath.Join(dir, name), name, chaintest.Key(1, name)))
	}
	// begin starts an admin's command, and returns the rest of it.
	begin := func(admin int, c roster.Change) func() error {
		s, err := newApp(Env{}).sit(t.Context(), device, filepath.Join(dir, chaintest.AdminName(admin)))
		must(err)
		item, err := s.prepare(signer.Proposal{Change: c})
		must(err)
		return func() error {
			s.loaded = time.Now() // so that it does not look again
			_, _, err := s.signCaughtUp(t.Context(), decision{approve: []signer.Item{item}}, signer.Options{})
			return err
		}
	}
	retirement, suffix := roster.Change{DropAdmins: []wire.Key{org.Admins[0].Public()}, AddAdmins: []roster.Admin{org.Admin("heir")}}, roster.Change{Suffix: "wanted.internal"}
	for admin := range 4 {
		must(begin(admin, retirement)())
	}
	must(begin(0, suffix)())
	must(begin(4, retirement)())
	overtaken := begin(1, suffix)
	saved := device.Nodes()[slices.IndexFunc(device.Nodes(), func(n *chain.Node) bool { return n.Saved })]
	_, err := device.Add(chain.Bundle{Records: []chain.Record{{Entry: saved.Entry, Votes: saved.Votes, Seal: org.Certify(chain.Commit, saved)}}})
	must(errors.Join(err, overtaken()))
	for _, n := range device.Nodes() {
		for i, id := range n.IDs {
			if _, held := device.Approval(org.Admins[1].Public(), id); held && n.Changes[i].Suffix != "" {
				return
			}
		}
	}
	t.Error("the device does not hold the approval")
}

// A lossyService refuses the first signatures that it is given.
type lossyService struct {
	ledgerService
	refuse func() error
}

func (l *lossyService) Import(ctx context.Context, data []byte) (api.Outcome, error) {
	if refuse := l.refuse; refuse != nil {
		l.refuse = nil
		return api.Outcome{}, refuse()
	}
	return l.ledgerService.Import(ctx, data)
}

// The device goes back to an old disk during the command, so the second round can place nothing either.
func TestAnApprovalThatNoRoundPublishesFails(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})
	old, name := org.Ledger(), chaintest.AdminName(0)
	org.Fill(2, 0)
	device, keyFile := &lossyService{ledgerService: ledgerService{Ledger: org.Ledger()}}, filepath.Join(t.TempDir(), name)
	device.refuse = func() error {
		device.Ledger = old
		return chain.ErrMissing
	}
	if err := adminkey.Write(keyFile, name, chaintest.Key(1, name)); err != nil {
		t.Fatal(err)
	}
	s, err := newApp(Env{}).sit(t.Context(), device, keyFile)
	if err != nil {
		t.Fatal(err)
	}
	item, err := s.prepare(signer.Proposal{Change: roster.Change{Suffix: "wanted.internal"}})
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := s.signInTime(t.Context(), decision{approve: []signer.Item{item}}, signer.Options{}); !errors.Is(err, chain.ErrMissing) || len(old.Nodes()) > 0 {
		t.Errorf("the device holds %d entries, and the command says: %v", len(old.Nodes()), err)
	}
}

func TestARemovalAtAFullDeviceIsNamedBeforeTheCommandFails(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})
	name, thief := chaintest.AdminName(0), []wire.Key{org.Key("clinic-1-device-1")}
	device, keyFile := &lossyService{ledgerService{Ledger: org.Ledger()}, func() error { return api.ErrUnsaved }}, filepath.Join(t.TempDir(), name)
	if err := adminkey.Write(keyFile, name, chaintest.Key(1, name)); err != nil {
		t.Fatal(err)
	}
	var stdout, stderr strings.Builder
	s, err := newApp(Env{Stdin: strings.NewReader("y\n"), Stdout: &stdout, Stderr: &stderr}).sit(t.Context(), device, keyFile)
	if err != nil {
		t.Fatal(err)
	}
	err, id := s.propose(t.Context(), signer.Proposal{Change: roster.Change{Remove: thief}}), signer.ID(&roster.Change{Remove: thief}).Short()
	if !errors.Is(err, api.ErrUnsaved) || stdout.String() != id+"\n" || !strings.Contains(stderr.String(), "order incomplete, signed by 1 of 2") {
		t.Errorf("it prints %q and %q, and ends with: %v", &stdout, &stderr, err)
	}
}
