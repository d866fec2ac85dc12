package account

import (
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

// The first three admins decide a removal, and the last three log it. The device then skips ahead by a checkpoint.
func TestOnlyApprovalsNameTheDeciders(t *testing.T) {
	for _, approvalsCame := range []bool{false, true} {
		d := newDeviceIn(t, 4)
		d.now = time.Now().Unix()
		n := chaintest.Child(d.Head, d.Remove(phone))
		for _, admin := range d.Admins[2:] {
			d.take(chain.Bundle{Records: []chain.Record{d.Vote(n.Entry, admin)}})
		}
		want := "signed []"
		if approvalsCame {
			d.sign(d.Admins[:3]...)
			want = "signed [admin1 admin2 admin3]"
		}
		d.Accept(n)
		d.Fill(200, 0)
		d.take(d.Checkpoint())
		r := d.logged()
		if d.want(r, want+" withdrew [] late [] rejected []"); r.SignersUnknown == approvalsCame || r.CutOff.IsZero() {
			t.Errorf("with approvals %t: %+v", approvalsCame, r)
		}
	}
}

func TestEachKeyOfALargeRemovalKeepsItsSignersAndObjector(t *testing.T) {
	d := newDeviceIn(t, 4)
	for i := range 1000 {
		d.keys = append(d.keys, wire.Key(wire.Digest("test", i)))
	}
	d.keys = lists.SortedSet(d.keys)
	d.sign(d.Admins[0])
	d.say(false, d.Admins[4])
	d.sign(d.Admins[:3]...)
	read, c := Decisions(&d.disk), d.Remove(phone)
	for _, key := range d.keys {
		decision, err := read(key)
		d.must(err)
		d.want(Logged(&c, nil, d.Head.Mandate(), d.Head.Roster, key, decision), "signed [admin1 admin2 admin3] withdrew [] late [] rejected [admin5]")
		if t.Failed() {
			return
		}
	}
	if data, _ := Export(&d.disk); len(data) > 400*len(d.keys) {
		t.Errorf("the notes take %d bytes", len(data))
	}
}

// Before format 4 any admin's tool votes, unasked, for what a quorum has voted for.
func TestVotesAfterTheQuorumDoNotDecideAChange(t *testing.T) {
	d := newDeviceIn(t, 3)
	c := d.Add(chaintest.Device{Name: "new", Networks: []string{"clinic-1"}})
	n := chaintest.Child(d.Head, c)
	d.take(chain.Bundle{Records: []chain.Record{d.Vote(n.Entry, d.Admins[:3]...)}})
	d.take(chain.Bundle{Records: []chain.Record{d.Vote(n.Entry, d.Admins[3:]...)}})
	d.take(chain.Bundle{Records: []chain.Record{d.Accept(n)}})
	if carried, by, err := Carried(&d.disk, &n.Header, &c); !carried || len(by) != 3 {
		t.Errorf("all the voters stand for its deciders (%t), or %d do: %v", !carried, len(by), err)
	}
}
