package chain_test

import (
	"errors"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// A poll is a change that admin1 has voted for, in an entry that waits.
type poll struct {
	*testing.T
	org  *chaintest.Org
	node *chain.Node
	id   wire.Hash
}

func newPoll(t *testing.T) *poll {
	o := chaintest.New(chaintest.Spec{Admins: 9, Format: chain.ApprovalFormat, Devices: chaintest.Clinics(4, 3)})
	n := chaintest.Child(o.Head, addition(o, "new"))
	return &poll{t, o, n, n.IDs[0]}
}

func (p *poll) device(name string) *device {
	d := newDevice(p.T, p.org, name)
	d.take(records(p.org.Vote(p.node.Entry, p.org.Admins[0])))
	return d
}

// approve gives a device some admins' approvals, one at a time.
func (p *poll) approve(d *device, admins ...int) {
	p.Helper()
	for _, i := range admins {
		d.take(p.approval(i, chain.Approval{}))
	}
}

func (p *poll) approval(admin int, a chain.Approval) chain.Bundle {
	t, err := chain.SignApproval(p.org.Scope, p.org.Admins[admin], p.id, a)
	if err != nil {
		p.Fatal(err)
	}
	return chain.Bundle{Tallies: []chain.Tally{t}}
}

func (p *poll) withdrawal(admin int) chain.Bundle {
	w, err := chain.SignWithdrawal(p.org.Scope, p.org.Admins[admin], chain.Withdrawal{Serial: 1, Changes: []wire.Hash{p.id}})
	if err != nil {
		p.Fatal(err)
	}
	return chain.Bundle{Withdrawals: []chain.Withdrawal{w}}
}

func (p *poll) expect(d *device, approvals int, decided bool) {
	p.Helper()
	d.restart()
	if t, is := d.Tally(p.id); len(t.Approvals) != approvals || is != decided || d.Approved()[p.id] != decided {
		p.Fatalf("%d approvals count (decided: %t), want %d (%t)", len(t.Approvals), is, approvals, decided)
	}
}

func TestFiveApprovalsDecideAChangeThatHasLostItsPlace(t *testing.T) {
	p := newPoll(t)
	d := p.device(laptop)
	p.approve(d, 0, 1, 2, 3)
	d.take(records(p.org.Append(addition(p.org, "rival"))))
	p.expect(d, 4, false)
	p.approve(d, 4)
	p.expect(d, 5, true)
}

func TestOnlyAnAdminsOwnApprovalCounts(t *testing.T) {
	p := newPoll(t)
	d := p.device(laptop)
	for _, alter := range []func(*chain.Approval){
		func(a *chain.Approval) { a.Admin = p.org.Admins[2].Public() },
		func(a *chain.Approval) { a.Made++ },
		func(a *chain.Approval) { a.Under++ },
		func(a *chain.Approval) { a.Heard = nil },
	} {
		b := p.approval(1, chain.Approval{Heard: chain.Heard{{Admin: p.org.Admins[0].Public(), Serial: 1}}})
		alter(&b.Tallies[0].Approvals[0])
		d.refuse(b, wire.ErrForged)
	}
	twice := p.approval(1, chain.Approval{})
	twice.Tallies[0].Approvals = append(twice.Tallies[0].Approvals, twice.Tallies[0].Approvals[0])
	d.refuse(twice, wire.ErrMalformed)
	p.org.Admins = append(p.org.Admins, p.org.Signer("stranger"))
	d.refuse(p.approval(9, chain.Approval{}), wire.ErrReplayed)
	p.id[0]++
	d.refuse(p.approval(1, chain.Approval{}), chain.ErrMissing)
}

func TestAWithdrawnApprovalDecidesNothing(t *testing.T) {
	p := newPoll(t)
	d, asleep := p.device(laptop), p.device(phone)
	p.approve(d, 0, 1, 2, 3)
	p.approve(asleep, 0, 1, 2, 3)
	d.take(p.withdrawal(3))
	d.refuse(p.approval(3, chain.Approval{}), wire.ErrReplayed)
	p.approve(d, 5)
	p.expect(d, 4, false)
	asleep.take(p.approval(4, chain.Approval{Heard: d.HeardOn(p.org.Admins[4].Public(), nil, []wire.Hash{p.id})}))
	p.expect(asleep, 4, false)
}

func TestAQuorumOfApprovalsOutlastsALateWithdrawal(t *testing.T) {
	p := newPoll(t)
	d, dark := p.device(laptop), p.device(phone)
	p.approve(dark, 0, 1, 2, 3, 4)
	d.take(p.withdrawal(3))
	if news := d.take(dark.Pending()); len(news.TooLate) != 1 {
		t.Errorf("the admins are told %+v", news.TooLate)
	}
	dark.take(p.withdrawal(3))
	p.expect(d, 5, true)
	p.expect(dark, 5, true)
}

func TestARetiredOrConvictedAdminsApprovalStopsCounting(t *testing.T) {
	p := newPoll(t)
	d, other := p.device(laptop), p.device(phone)
	p.approve(d, 0, 1, 2, 3, 4)
	p.approve(other, 0, 1, 2, 3, 4)
	other.take(records(p.org.Vote(chaintest.Child(p.org.Head, addition(p.org, "rival")).Entry, p.org.Admins[0])))
	p.expect(other, 4, false)
	d.take(records(p.org.Append(p.org.Change(roster.Change{DropAdmins: []wire.Key{p.org.Admins[4].Public()}}))))
	p.expect(d, 4, false)

	// Where too few others are left for a quorum, a device keeps the convict's approval, and still does not count it.
	p.org = chaintest.New(chaintest.Spec{Admins: 3, K: 3, Format: chain.ApprovalFormat, Devices: chaintest.Clinics(4, 3)})
	p.node = chaintest.Child(p.org.Head, addition(p.org, "new"))
	p.id, d = p.node.IDs[0], p.device(laptop)
	p.approve(d, 0, 1, 2)
	d.take(records(p.org.Vote(chaintest.Child(p.org.Head, addition(p.org, "rival")).Entry, p.org.Admins[0])))
	p.expect(d, 2, false)
}

// Otherwise a device that has missed a withdrawal would decide the change with no new signature to name that.
func TestAnApprovalCountsInNoSmallerQuorumThanItsAdminKnew(t *testing.T) {
	p := newPoll(t)
	d, behind := p.device(laptop), p.device(phone)
	d.take(records(p.org.Append(p.org.Change(roster.Change{Quorum: new(6)}))))
	for i := range 5 {
		d.take(p.approval(i, chain.Approval{Under: 1}))
		behind.take(p.approval(i, chain.Approval{Under: 1}))
	}
	p.expect(behind, 0, false)
	d.take(records(p.org.Append(p.org.Change(roster.Change{Quorum: new(5)}))))
	p.expect(d, 5, false)
	for i := range 5 {
		d.take(p.approval(i, chain.Approval{Under: 2}))
	}
	p.expect(d, 5, true)
}

func TestApprovalsStayWithTheAcceptedEntry(t *testing.T) {
	p := newPoll(t)
	d, near, far := p.device(gateway), newDevice(t, p.org, laptop), emptyDevice(t, p.org, "clinic-2-gateway", chain.Pin{})
	p.approve(d, 4, 5, 6, 7, 8)
	d.take(records(p.org.Accept(p.node)))
	byFile := emptyDevice(t, p.org, phone, chain.Pin{})
	byFile.take(d.Export(false))
	d.take(records(p.org.Append(addition(p.org, "later"))))
	near.catchUp(d, 1<<20)
	far.catchUp(d, 1<<20)
	for i, holder := range []*device{d, near, far, byFile} {
		if r, _ := holder.Record(1); len(r.Tallies) != 1 || len(r.Tallies[0].Approvals) != 5 || len(holder.Pending().Tallies) > 0 {
			t.Errorf("device %d has stored %+v", i, r.Tallies)
		}
	}
	history := d.Export(true)
	if _, err := chain.VerifyHistory(history, nil, nil); err != nil {
		t.Fatal(err)
	}
	history.Past[1].Tallies[0].Approvals[0].Made++
	if _, err := chain.VerifyHistory(history, nil, nil); !errors.Is(err, wire.ErrForged) {
		t.Errorf("with an approval's time altered, the audit gives %v", err)
	}
}
