package chain_test

import (
	"errors"
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// This is expected to fail, and so passes only while the fault shows.
// A device leaves out of its snapshot a deciding vote that is not on its disk yet. The entries behind that one then lack a voter with a quota.
func TestASnapshotWithAQueueBehindAnEntryThatIsOverQuotaStillFailsToLoad(t *testing.T) {
	o := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 2)})
	n := chaintest.Child(o.Head, o.Change(roster.Change{AddAdmins: []roster.Admin{o.Admin("newcomer")}}))
	b := o.Checkpoint()
	b.Records = append(b.Records, o.Vote(n.Entry, o.Admins[0]))
	for _, name := range []string{"first", "second", "third"} {
		n = chaintest.Child(n, addition(o, name))
		b.Records = append(b.Records, o.Vote(n.Entry, o.Signer("newcomer")))
	}
	if _, err := chain.Load(b, nil); !errors.Is(err, chain.ErrMissing) {
		t.Fatalf("the snapshot now gives %v: take this out of the known issues", err)
	}
}
