package chain_test

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// motionAfter makes a motion that leaves the laptop as the only voucher.
func motionAfter(o *chaintest.Org, parent *chain.Node) *chain.Node {
	replace := o.Change(roster.Change{DropVouchers: parent.Roster.Authority().Vouchers, AddVouchers: keys(o, laptop)})
	return parent.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Reseat: true}, chain.Body{Changes: []roster.Change{replace}})
}

func TestReseat(t *testing.T) {
	for name, votes := range map[string]int{"after a saved entry": 5, "after one that it adopts": 1} {
		t.Run(name, func(t *testing.T) {
			o := newOrg()
			d, away, near := newDevice(t, o, laptop), newDevice(t, o, tablet), newDevice(t, o, tablet)
			stuck := chaintest.Child(o.Head, o.Change(roster.Change{AddVouchers: keys(o, phone)}))
			motion := motionAfter(o, stuck)
			confirmation := motion.Confirmation()
			d.take(records(o.Vote(stuck.Entry, o.Admins[:votes]...), o.Vote(motion.Entry, o.Admins[:6]...), o.Vote(confirmation.Entry, o.Admins[:5]...)))
			if len(d.Sets()) != 1 {
				t.Fatal("six votes carried a motion")
			}
			d.take(records(o.Vote(motion.Entry, o.Admins[6])))
			ballot, _ := d.Ballot(d.Node(confirmation.Hash))
			if sets := d.Sets(); len(sets) != 2 || ballot.Set != sets[1].ID || ballot.Target != confirmation.Ref() {
				t.Fatalf("ballot %+v", ballot)
			}
			if _, ok := d.Ballot(d.Node(stuck.Hash)); ok != (votes == 5) {
				t.Errorf("the old vouchers may seal the entry with %d votes: %v", votes, ok)
			}
			d.refuse(chain.Bundle{Seals: []chain.Certificate{*o.Certify(chain.Commit, motion)}}, chain.ErrMissing)
			d.restart()
			d.seal(o, confirmation.Entry)
			d.restart()
			away.take(d.Export(false))
			near.catchUp(d, 1<<20)
			fresh := emptyDevice(t, o, laptop, chain.Pin{})
			fresh.catchUp(d, 1<<20)
			_, err := chain.VerifyHistory(fresh.Export(true), nil, nil)
			if err != nil || away.Head().Hash != confirmation.Hash {
				t.Errorf("a device that was away is at %v; the audit says %v", away.Head().Ref(), err)
			}
		})
	}
}

// Whoever forges a reseat has the keys of its vouchers, so only admins' votes stand in the way.
func TestForgedReseatsAreRefused(t *testing.T) {
	o := newOrg()
	ordinary := chaintest.Child(o.Head, addition(o, "x"))
	var takeover roster.Change
	accomplices := []wire.Signer{o.Admins[0], o.Admins[1], o.Admins[2], o.Admins[3]}
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		accomplices = append(accomplices, o.Signer(name))
		takeover.AddAdmins = append(takeover.AddAdmins, roster.Admin{Key: o.Signer(name).Public(), Name: name})
	}
	packed := chaintest.Child(o.Head, o.Change(takeover))
	dropped := chaintest.Child(packed, o.Change(roster.Change{DropAdmins: []wire.Key{
		o.Admins[4].Public(), o.Admins[5].Public(), o.Admins[6].Public(), o.Admins[7].Public(), o.Admins[8].Public(),
	}}))
	motion, usurped := motionAfter(o, o.Head), motionAfter(o, dropped)
	recall := o.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Reseat: true, Recall: true}, chain.Body{})
	step := chain.Header{Slot: chain.Slot{Term: 1, Step: 1}, Reseat: true}
	type signed struct {
		*chain.Node
		by []wire.Signer
	}
	for name, entries := range map[string][]signed{
		"an unconfirmed motion":     {{motion, o.Admins}},
		"six on the motion":         {{motion, o.Admins[:6]}, {motion.Confirmation(), o.Admins}},
		"four on the confirmation":  {{motion, o.Admins}, {motion.Confirmation(), o.Admins[:4]}},
		"an ordinary child":         {{motion, o.Admins}, {chaintest.Child(motion, addition(o, "y")), o.Admins}},
		"a confirmed recall":        {{recall, o.Admins}, {recall.Confirmation(), o.Admins}},
		"a confirmation that edits": {{motion, o.Admins}, {motion.Extend(step, chain.Body{Changes: []roster.Change{addition(o, "z")}}), o.Admins}},
		"a confirmation of no motion": {
			{ordinary, o.Admins}, {ordinary.Extend(chain.Header{Slot: chain.Slot{Step: 2}, Reseat: true}, chain.Body{}), o.Admins},
		},
		"four admins and their own keys": {
			{packed, accomplices[:4]}, {dropped, accomplices}, {usurped, accomplices}, {usurped.Confirmation(), accomplices},
		},
	} {
		t.Run(name, func(t *testing.T) {
			var all []chain.Record
			var steps []chain.Step
			for i, e := range entries {
				r := o.Vote(e.Entry, e.by...)
				if i == len(entries)-1 {
					r.Seal = o.Certify(chain.Commit, e.Node)
				}
				if all = append(all, r); e.Header.IsAuthority() {
					steps = append(steps, chain.Step{Header: e.Header, Votes: r.Votes, Seal: r.Seal, Mandate: *e.Mandate()})
				}
			}
			d := newDevice(t, o, tablet)
			if _, _, err := d.offer(records(all...)); err == nil || d.Head().Hash != o.Head.Hash {
				t.Errorf("as entries: at %v, with error %v", d.Head().Ref(), err)
			}
			if _, _, err := newDevice(t, o, tablet).offer(chain.Bundle{Checkpoint: &chain.Checkpoint{Steps: steps}}); err == nil {
				t.Error("taken as the steps of a checkpoint")
			}
			if _, err := chain.VerifyHistory(chain.Bundle{Log: o.Scope.Log, Past: slices.Concat(o.Records, all)}, nil, nil); err == nil {
				t.Error("the audit passes")
			}
		})
	}
}

// The vouchers may be destroyed just after they admit a device, which then holds the only copy of the head.
func TestANewcomerServesThoseWhoAreBehind(t *testing.T) {
	o := cheapOrg()
	behind := newDevice(t, o, tablet)
	o.Fill(40, 0)
	newcomer := emptyDevice(t, o, laptop, chain.Pin{})
	newcomer.take(newDevice(t, o, phone).Answer(newcomer.Want(), 1<<20))
	if behind.catchUp(newcomer, 1<<20); behind.Head().Hash != o.Head.Hash {
		t.Errorf("still at %v", behind.Head().Ref())
	}
}
