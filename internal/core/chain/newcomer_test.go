package chain_test

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// One admin votes, takes that back and retires. The other's vote says that it had heard the withdrawal, which a newcomer never gets.
func TestANewcomerPrefersAServingAdminsVoteToARetiredOnes(t *testing.T) {
	for first := range 2 {
		o := chaintest.New(chaintest.Spec{Admins: 9, Devices: chaintest.Clinics(4, 3)})
		retired, serving := o.Admins[7+first], o.Admins[8-first]
		loser := o.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}}, chain.Body{Changes: []roster.Change{o.Change(roster.Change{Suffix: "lost.internal"})}})
		later := must(chain.SignVote(o.Scope, serving, loser.Header, nil, chain.Serial{Admin: retired.Public(), Serial: 1}))
		d := newDevice(t, o, laptop)
		d.take(records(o.Vote(loser.Entry, retired), chain.Record{Entry: loser.Entry, Votes: []chain.Vote{later}}))
		d.change(o, roster.Change{DropAdmins: []wire.Key{retired.Public()}})
		if got := d.Node(loser.Hash).Backers(); !slices.Equal(got, []wire.Key{serving.Public()}) {
			t.Errorf("it is backed by %v, and not %v", got, serving.Public())
		}
	}
}
