package signer_test

import (
	"fmt"
	"slices"
	"testing"

	"qmesh/internal/chain"
	"qmesh/internal/chain/chaintest"
	"qmesh/internal/roster"
	"qmesh/internal/signer"
	"qmesh/internal/wire"
)

// The tool signs a recall without asking its owner, so those votes must count for no other entry.
func TestARecallAdoptsNothing(t *testing.T) {
	w := newWorld(t, 9, 0)
	o, away := w.org, w.mesh.Clone()
	thief, takeover := []wire.Signer{w.key(1)}, roster.Change{}
	for i := range 40 {
		name := fmt.Sprint("puppet", i)
		thief, takeover.AddAdmins = append(thief, o.Signer(name)), append(takeover.AddAdmins, o.Admin(name))
	}
	packed := chaintest.Child(o.Head, o.Change(takeover))
	motion := packed.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Reseat: true}, chain.Body{Changes: []roster.Change{o.Change(roster.Change{
		Quorum: new(25), DropVouchers: o.Head.Roster.Authority().Vouchers, AddVouchers: []wire.Key{o.Key("clinic-1-device-1")},
	})}})
	recall := motion.Extend(chain.Header{Slot: chain.Slot{Term: 2}, Reseat: true, Recall: true}, chain.Body{})
	records := []chain.Record{o.Vote(packed.Entry, thief[0]), o.Vote(motion.Entry, thief...), o.Vote(recall.Entry, thief[0])}
	_, err := w.mesh.Add(chain.Bundle{Records: records})
	w.must(err)
	for admin := 2; admin <= 5; admin++ {
		_ = w.finish(w.begin(admin, w.mesh), w.mesh, signer.Options{})
	}
	if records[2] = w.mesh.Node(recall.Hash).Record(); len(records[2].Votes) != 5 {
		t.Fatalf("the four should have signed the recall\n%s", w)
	}

	// The thief goes on alone, and shows the result to a device as a checkpoint and to an auditor as a history.
	records[2].Votes = slices.Concat(records[2].Votes, o.Vote(recall.Entry, thief[1:]...).Votes)
	again := recall.Extend(chain.Header{Slot: chain.Slot{Term: 3}, Reseat: true}, chain.Body{})
	records = append(records, o.Vote(again.Entry, thief...), o.Vote(again.Confirmation().Entry, thief...))
	records[4].Seal = o.Certify(chain.Commit, again.Confirmation())
	c := &chain.Checkpoint{Head: &records[4], Manifest: again.Roster.Manifest(), Trail: chain.Trail{Hashes: o.Head.Hash[:]}}
	for i, n := range []*chain.Node{packed, motion, recall, again, again.Confirmation()} {
		c.Steps = append(c.Steps, chain.Step{Header: n.Header, Votes: records[i].Votes, Seal: records[i].Seal, Mandate: *n.Mandate()})
		if i < 4 {
			c.Trail.Hashes = slices.Concat(c.Trail.Hashes, n.Hash[:])
		}
	}
	for i := range roster.Parts {
		c.Parts = append(c.Parts, roster.Part{Index: i, Data: again.Roster.Part(i)})
	}
	if _, err := away.Add(chain.Bundle{Checkpoint: c}); wire.Reason(err) != wire.ErrUnderSigned {
		t.Errorf("a device now has %d admins, and says: %v", len(away.Roster().Authority().Admins), err)
	}
	history := chain.Bundle{Log: o.Scope.Log, Past: slices.Concat(o.Records, records)}
	if _, err := chain.VerifyHistory(history, o.Scope.Scheme, nil); wire.Reason(err) != wire.ErrUnderSigned {
		t.Errorf("the audit says: %v", err)
	}
}
