package chain_test

import (
	"fmt"
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// A device leaves out of its snapshot a deciding vote that is not on its disk yet. The entries behind that one then lack a voter with a quota.
func TestASnapshotLoadsWithoutTheEntriesBehindOneThatIsOverQuota(t *testing.T) {
	o := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 2)})
	n := chaintest.Child(o.Head, o.Change(roster.Change{AddAdmins: []roster.Admin{o.Admin("newcomer")}}))
	b := o.Checkpoint()
	b.Records = append(b.Records, o.Vote(n.Entry, o.Admins[0]))
	for _, name := range []string{"first", "second", "third"} {
		n = chaintest.Child(n, addition(o, name))
		b.Records = append(b.Records, o.Vote(n.Entry, o.Signer("newcomer")))
	}
	if l, err := chain.Load(b, nil); err != nil || len(l.Nodes()) != 2 {
		t.Fatal(err)
	}
	b.Records = append(b.Records[:len(b.Records)-2], b.Records[len(b.Records)-1])
	if _, err := chain.Load(b, nil); err == nil {
		t.Fatal("a snapshot with a gap was loaded")
	}
}

func TestASnapshotKeepsSavedEntriesThatWerePassedByLongAgo(t *testing.T) {
	o := chaintest.New(chaintest.Spec{Seed: 1, Admins: 9, Devices: chaintest.Clinics(1, 2), Cheap: true})
	o.Fill(3, 0)
	l, landed := o.Ledger(), addition(o, "landed")
	first := chaintest.Child(o.Head, addition(o, "first"))
	second := chaintest.Child(first, landed)
	third := chaintest.Child(second, addition(o, "third"))
	add := func(records ...chain.Record) {
		if _, err := l.Add(chain.Bundle{Records: records}); err != nil {
			t.Fatal(err)
		}
	}
	for _, n := range []*chain.Node{first, second, third} {
		add(o.Vote(n.Entry, o.Quorum(n)...))
	}
	add(o.Accept(o.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}}, chain.Body{Changes: []roster.Change{landed}})))
	for i := range chain.Recent + 10 {
		add(o.Append(addition(o, fmt.Sprint("later-", i))))
	}
	shown, err := chain.Load(l.Snapshot(), o.Scope.Scheme)
	if err != nil {
		t.Fatal(err)
	}
	if held, loaded := len(l.Stranded()), len(shown.Stranded()); held != 2 || loaded != 2 {
		t.Errorf("of two saved entries, the device holds %d and a tool sees %d", held, loaded)
	}
}

func TestAnExportHoldsASavedEntryWhoseFateItsDeviceCannotTell(t *testing.T) {
	o := chaintest.New(chaintest.Spec{Seed: 1, Admins: 9, Devices: chaintest.Clinics(1, 2), Cheap: true})
	dark, voucher := o.Ledger(), o.Ledger()
	saved := chaintest.Child(o.Head, addition(o, "saved"))
	add := func(l *chain.Ledger, b chain.Bundle) {
		if _, err := l.Add(b); err != nil {
			t.Fatal(err)
		}
	}
	add(dark, chain.Bundle{Records: []chain.Record{o.Vote(saved.Entry, o.Quorum(saved)...)}})
	add(voucher, chain.Bundle{Records: []chain.Record{o.Accept(o.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}}, chain.Body{}))}})
	for i := range 100 {
		add(voucher, chain.Bundle{Records: []chain.Record{o.Append(addition(o, fmt.Sprint("later-", i)))}})
	}
	add(dark, voucher.Export(false))
	_, err := voucher.Add(dark.Export(false))
	if len(voucher.Stranded()) != 1 {
		t.Errorf("the file lacks the saved entry: %v", err)
	}
}
