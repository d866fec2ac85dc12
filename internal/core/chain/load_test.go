package chain_test

import (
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
