package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/challenge"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
)

// awaitsTheAdmins checks that a restored voucher has no lease until a quorum has signed at it.
func (d *device) awaitsTheAdmins() {
	m := d.m
	if m.Helper(); m.run(time.Minute, d.leased) {
		m.Fatal("it has a lease before the admins have signed")
	}
	d.vouchWith(chaintest.Child(m.org.Head, m.org.Add(newcomer("new"))))
	m.await("it has a lease", 10*time.Second, d.leased)
}

func TestVouchersThatAreRestoredTogetherWaitForTheAdmins(t *testing.T) {
	for _, c := range []struct{ restored, of int }{{2, 2}, {2, 3}, {3, 3}, {3, 4}, {7, 7}} {
		t.Run(fmt.Sprint(c.restored, " of ", c.of), func(t *testing.T) {
			m := newMesh(t, c.of, 2)
			gateways, _ := m.clinics(c.of, 1)
			for _, g := range gateways[:c.restored] {
				g.restore(g.disk.Backup())
			}
			m.link(gateways[0], gateways[1:]...)
			gateways[0].awaitsTheAdmins()
			m.await("all seal and renew", time.Minute, every(func(d *device) bool { return d.atHead() && d.leased() }, gateways...))
		})
	}
}

// voteInTurn has some admins vote for n at this device, each by a command.
func (d *device) voteInTurn(n *chain.Node, cast time.Time, admins ...wire.Signer) {
	for _, admin := range admins {
		v, err := chain.SignVote(d.m.org.Scope, admin, n.Header, []wire.Hash{chain.TimeMark(cast.Unix())})
		if err != nil {
			d.m.Fatal(err)
		}
		d.take(records(chain.Record{Entry: n.Entry, Votes: []chain.Vote{v}}))
	}
}

// opener returns an entry that passes over all that waits.
func (m *mesh) opener(listed ...*chain.Node) *chain.Node {
	hashes := lists.Map(listed, func(n *chain.Node) wire.Hash { return n.Hash })
	return m.org.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Lists: hashes}, chain.Body{Changes: []roster.Change{m.org.Add(newcomer("new"))}})
}

func TestAQuorumDoesNotEndorseALogThatMayLackASealedEntry(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	admins, lost := m.org.Admins, chaintest.Child(m.org.Head, m.org.Add(newcomer("lost")))
	g.voteInTurn(lost, g.time().Wall, admins[0])
	g.attendedBy(admins[:5]...)
	g.voteInTurn(m.opener(lost), g.time().Wall, admins[:5]...)
	if m.run(time.Minute, g.leased) || g.view.Position > 0 || !g.warns("another entry") || !g.warns(": admin6, admin7, admin8, admin9") {
		t.Fatalf("the four absent admins may have saved the other entry, and it is at %d and warns %q", g.view.Position, g.VoucherWarnings(g.time()))
	}
	g.attendedBy(admins[5])
	m.await("a sixth admin has shown that they did not", 10*time.Second, g.leased)
}

func TestAnEntryBehindOneThatWasNeverSavedIsNoRival(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	admins, typo, then := m.org.Admins, chaintest.Child(m.org.Head, m.org.Add(newcomer("typo"))), g.time().Wall.Add(-time.Hour)
	g.voteInTurn(typo, then, admins[8])
	queued := chaintest.Child(typo, m.org.Add(newcomer("queued")))
	g.voteInTurn(queued, then, admins[:5]...)
	g.attendedBy(admins[:5]...)
	g.voteInTurn(m.opener(queued), g.time().Wall, admins[:5]...)
	m.await("it has a lease", 10*time.Second, g.leased)
}

func TestARestoredVoucherThatOthersLeaseStaysUnprovenThroughARestart(t *testing.T) {
	m := newMesh(t, 3, 2)
	gateways, _ := m.clinics(3, 1)
	g := gateways[0]
	m.tamper = func(_, to *device, body []byte) []byte {
		kind, payload, _ := replica.Unframe(body)
		if message, _ := wire.Decode[replica.VoucherMessage](payload); to == g && kind == replica.KindVoucher && message.Seal != nil {
			return nil
		}
		return body
	}
	g.restore(g.disk.Backup())
	m.link(g, gateways[1:]...)
	m.await("it has a lease", time.Minute, g.leased)
	m.run(2*time.Second, nil)
	if m.restart(g); !slices.Contains(g.Recovering(g.time()), g.key) {
		t.Error("it has forgotten that it may lack votes")
	}
}

func TestNoVoteWakesAVoucherWhateverItsDate(t *testing.T) {
	for _, vouchers := range []int{1, 3} {
		for _, age := range []time.Duration{time.Hour, 0, -10 * time.Second, -10 * time.Minute} {
			m := newMesh(t, vouchers, 3)
			gateways, laptops := m.clinics(vouchers, 3)
			g := gateways[0]
			for _, d := range gateways[:min(vouchers, 2)] {
				d.restore(d.disk.Backup())
			}
			m.link(g, slices.Concat(gateways[1:], laptops)...)
			first := chaintest.Child(m.org.Head, m.org.Add(newcomer("new")))
			laptops[0].voteInTurn(first, g.time().Wall.Add(-age), m.org.Admins[:5]...)
			m.run(time.Minute, nil)
			g.voteInTurn(chaintest.Child(first, m.org.Add(newcomer("newer"))), g.time().Wall.Add(-age), m.org.Admins[:5]...)
			if m.run(11*time.Minute, g.leased) || g.view.Position > 0 {
				t.Errorf("votes that are %v old have woken one of %d", age, vouchers)
			}
		}
	}
}

func TestOneSittingAtALaptopWakesEveryVoucher(t *testing.T) {
	m := newMesh(t, 7, 3)
	gateways, laptops := m.clinics(7, 3)
	for i, g := range gateways {
		g.restore(g.disk.Backup())
		m.link(g, gateways[max(i-1, 0):i]...) // a line, so that news must be passed on
	}
	m.run(time.Second, nil)
	near, far := laptops[0], laptops[1]
	m.link(near, gateways[0])
	if m.run(time.Second, nil); len(far.Challenges(far.time(), wire.Key{})) != 7 {
		t.Fatalf("the laptop holds %d challenges", len(far.Challenges(far.time(), wire.Key{})))
	}
	far.vouchWith(chaintest.Child(m.org.Head, m.org.Add(newcomer("new"))))
	m.await("all seal and renew", 20*time.Second, every(func(d *device) bool { return d.atHead() && d.leased() }, gateways...))
	if m.run(time.Second, nil); len(far.Challenges(far.time(), wire.Key{})) > 0 {
		t.Error("admins are still asked")
	}
}

func TestAnswersThatWereLostOnTheWayAreSentAgain(t *testing.T) {
	m := newMesh(t, 1, 2)
	gateways, laptops := m.clinics(1, 2)
	g := gateways[0]
	g.restore(g.disk.Backup())
	m.link(g, laptops...)
	m.run(time.Second, nil)
	m.isolate(g)
	laptops[0].attendedBy(m.org.Admins[:5]...)
	m.tamper = nil
	laptops[0].approveInTurn(chaintest.Child(m.org.Head, m.org.Add(newcomer("new"))), g.time().Wall)
	m.await("it has a lease", 10*time.Second, g.leased)
}

func TestAnAnswerCountsOnlyOnceTheVoucherHasWhatItsAdminHasSeen(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	backup, lost := g.disk.Backup(), chaintest.Child(m.org.Head, m.org.Add(newcomer("lost")))
	rival := m.opener(lost)
	m.org.Append(lost.Changes...)
	g.restore(backup)
	g.answeredBy(challenge.Testimony{Seen: m.org.Head.Header.Slot}, m.org.Admins[0])
	g.attendedBy(m.org.Admins[1:5]...)
	if g.voteInTurn(rival, g.time().Wall, m.org.Admins[1:6]...); m.run(time.Minute, g.leased) || !g.warns("an export of it: admin1") {
		t.Fatalf("it is at %d, and warns %q", g.view.Position, g.VoucherWarnings(g.time()))
	}
	g.take(m.org.History())
	next := m.org.Head.Extend(chain.Header{Slot: chain.Slot{Term: 2}, Lists: []wire.Hash{rival.Hash}}, chain.Body{Changes: rival.Changes})
	g.voteInTurn(next, g.time().Wall, m.org.Admins[:5]...)
	m.await("it has a lease", 10*time.Second, g.leased)
}

func TestAdminsWithNothingNewToSignWakeAVoucherByAttending(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	admins, saved, then := m.org.Admins, chaintest.Child(m.org.Head, m.org.Add(newcomer("saved"))), g.time().Wall.Add(-time.Hour)
	g.voteInTurn(saved, then, admins[:5]...)
	g.attendedBy(admins[:3]...)
	earlier, _ := g.testify(admins[5], challenge.Testimony{})
	if _, err := g.testify(wire.KeyFromSeed([32]byte{1}), challenge.Testimony{}); err == nil || m.run(time.Minute, g.leased) {
		t.Fatal("a stranger has attended, or four admins have woken it")
	}
	m.restart(g)
	g.voteInTurn(chaintest.Child(saved, m.org.Add(newcomer("lost"))), then, admins[0])
	if g.attendedBy(admins[:5]...); m.run(time.Minute, g.leased) {
		t.Fatal("it has a lease, though the four absent admins may have saved the next entry")
	}
	if g.Answer(g.time(), earlier) == nil {
		t.Error("it takes an answer from before its restart")
	}
	g.attendedBy(admins[5])
	m.await("it has a lease", 10*time.Second, g.leased)
}

func TestAVoteThatWasTakenBackMayHaveCountedBeforeARestore(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	admins, lost := m.org.Admins, chaintest.Child(m.org.Head, m.org.Add(newcomer("lost")))
	word, _ := chain.SignWithdrawal(m.org.Scope, admins[0], chain.Withdrawal{Serial: 1, Changes: lost.IDs, Through: lost.Header.Slot})
	g.take(chain.Bundle{Withdrawals: []chain.Withdrawal{word}})
	g.answeredBy(challenge.Testimony{Voted: votesFor(lost)}, admins[0])
	g.attendedBy(admins[1:5]...)
	if g.voteInTurn(m.opener(), g.time().Wall, admins[:5]...); m.run(time.Minute, g.leased) {
		t.Fatal("it has a lease, though the four absent admins may have saved the other entry")
	}
	g.attendedBy(admins[5])
	m.await("a sixth admin has shown that they did not", 10*time.Second, g.leased)
}

func TestAdminsWhoRaceAfterAttendingLeaveNoDoubt(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	admins, beaten := m.org.Admins[:5], chaintest.Child(m.org.Head, m.org.Add(newcomer("beaten")))
	g.attendedBy(admins...)
	g.voteInTurn(beaten, g.time().Wall, admins[0])
	if _, err := g.testify(admins[0], challenge.Testimony{Voted: votesFor(beaten)}); !errors.Is(err, wire.ErrReplayed) {
		t.Errorf("it is asked again: %v", err)
	}
	g.voteInTurn(m.opener(beaten), g.time().Wall, admins...)
	m.await("it has a lease", 10*time.Second, g.leased)
}

func TestAnAdminWhoseRecordIsOldTooIsNoWitness(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	admins, fresh := m.org.Admins, m.opener()
	g.forgottenBy(admins[0])
	g.attendedBy(admins[1:5]...)
	if g.voteInTurn(fresh, g.time().Wall, admins[:5]...); m.run(time.Minute, g.leased) {
		t.Fatal("it has a lease, though that admin and the four absent ones may have saved an entry")
	}
	g.attendedBy(admins[5])
	m.await("a sixth admin has shown that they did not", 10*time.Second, g.leased)
}

// vouchWith has a quorum answer the challenges that a device holds, and then vote for an entry.
func (d *device) vouchWith(n *chain.Node) {
	d.attendedBy(d.m.org.Quorum(n)...)
	d.approveInTurn(n, d.time().Wall)
}

// testify has an admin answer the challenges that a device holds. Seen is the device's head unless it is set.
func (d *device) testify(admin wire.Signer, t challenge.Testimony) (challenge.Answer, error) {
	if t.Seen == (chain.Slot{}) {
		t.Seen = d.Ledger().Head().Header.Slot
	}
	a, _ := t.Sign(d.m.org.Scope, admin, challenge.Nonces(d.Challenges(d.time(), admin.Public())))
	defer d.drain()
	return a, d.Answer(d.time(), a)
}

func votesFor(entries ...*chain.Node) []challenge.Vote {
	return lists.Map(entries, func(n *chain.Node) challenge.Vote { return challenge.Vote{Slot: n.Header.Slot, Entry: n.Hash} })
}

func (d *device) answeredBy(t challenge.Testimony, admins ...wire.Signer) {
	for _, admin := range admins {
		if _, err := d.testify(admin, t); err != nil {
			d.m.Fatal(err)
		}
	}
}

// attendedBy has some admins answer, each naming its votes that the device holds.
func (d *device) attendedBy(admins ...wire.Signer) {
	for _, admin := range admins {
		voted := lists.Filter(d.Ledger().Nodes(), func(n *chain.Node) bool { return n.Voted(admin.Public()) })
		d.answeredBy(challenge.Testimony{Voted: votesFor(voted...)}, admin)
	}
}

// forgottenBy has some admins answer from recovered records.
func (d *device) forgottenBy(admins ...wire.Signer) {
	d.answeredBy(challenge.Testimony{Recovered: true}, admins...)
}

func TestOneOfTwoVouchersDoesNotProveTheOtherAlone(t *testing.T) {
	m := newMesh(t, 2, 3)
	gateways, laptops := m.clinics(2, 3)
	g, restored, kept := gateways[0], laptops[0], laptops[1]
	m.isolate(g, gateways[1], restored)
	g.restore(g.disk.Backup())
	restored.restore(restored.disk.Backup())
	if m.link(g, gateways[1], restored); m.run(time.Minute, g.leased) {
		t.Fatal("it has a lease on the word of a voucher that may have been stolen and replaced")
	}
	m.isolate(g, gateways[1], kept)
	g.awaitsTheAdmins()
}

// forgetsATheft restores a voucher from before a removal. Only a device that is then off knows of that, and it meets the thief and a stale device.
func (d *device) forgetsATheft(stolen, knows, stale *device) {
	m, backup := d.m, d.disk.Backup()
	m.isolate(d, knows)
	d.take(m.order(stolen.name))
	m.await("the laptop bars it", time.Minute, func() bool { return knows.view.IsBarred(stolen.key) })
	knows.crash()
	d.restore(backup)
	m.isolate(d, stolen, stale)
	m.link(d, stolen, stale)
}

func TestAStolenVoucherAndAStaleLaptopDoNotProveARestoredOne(t *testing.T) {
	m := newMesh(t, 2, 2)
	gateways, laptops := m.clinics(2, 2)
	if gateways[0].forgetsATheft(gateways[1], laptops[0], laptops[1]); m.run(time.Minute, gateways[0].leased) {
		t.Error("it serves the thief")
	}
}

func TestRestoredVouchersThatStartLateNeedAnswersOfTheirOwn(t *testing.T) {
	m := newMesh(t, 3, 2)
	gateways, _ := m.clinics(3, 1)
	first := gateways[0]
	m.isolate(first)
	first.restore(first.disk.Backup())
	signed := chaintest.Child(m.org.Head, m.org.Add(newcomer("new")))
	first.attendedBy(m.org.Admins[:5]...)
	first.voteInTurn(signed, first.time().Wall, m.org.Admins[:5]...)
	m.run(time.Minute, nil)
	for _, g := range gateways[1:] {
		g.restore(g.disk.Backup())
	}
	m.tamper = nil
	m.link(first, gateways[1:]...)
	if m.run(time.Minute, first.leased) || !first.warns("other restored ones still wait") {
		t.Fatalf("the others may have sealed more since, and leased is %t, with the warnings %q", first.leased(), first.VoucherWarnings(first.time()))
	}
	first.attendedBy(m.org.Admins[:5]...)
	m.await("all renew", time.Minute, every((*device).leased, gateways...))
}

func TestSavedRivalsAreSealedOnceNoDeviceHasAcceptedOne(t *testing.T) {
	m := newMesh(t, 1, 3)
	gateways, laptops := m.clinics(1, 3)
	g, admins := gateways[0], m.org.Admins
	g.restore(g.disk.Backup())
	m.link(g, laptops...)
	then := g.time().Wall.Add(-time.Hour)
	first := chaintest.Child(m.org.Head, m.org.Add(newcomer("new")))
	second := m.org.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Lists: []wire.Hash{first.Hash}}, chain.Body{Changes: first.Changes})
	g.voteInTurn(first, then, admins[:5]...)
	g.voteInTurn(second, then, admins[:5]...)
	if g.attendedBy(admins[:5]...); m.run(time.Minute, g.leased) || !g.warns("afresh later: new (") {
		t.Fatal("it has a lease, though the new device may have accepted either")
	}
	m.isolate(g, laptops[0])
	if g.take(m.order("new")); m.run(time.Minute, g.leased) {
		t.Fatal("it has a lease, though a laptop that is off may have accepted either")
	}
	m.tamper = nil
	m.await("it has a lease", 10*time.Second, g.leased)
}

func TestWhatAKeyKeepsServesABackupOfAnyAge(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	m.org.Fill(200, 0)
	d := m.start(laptop(1, 1))
	kept, err := d.Export(d.time(), replica.Accepted)
	if err == nil {
		_, err = g.Import(g.time(), kept)
	}
	if g.drain(); err != nil || !g.atHead() {
		t.Errorf("it is at %d: %v", g.view.Position, err)
	}
}

func TestAVoucherWhoseDiskOnlyRefusedWritesNeedsOnlyAQuorum(t *testing.T) {
	for _, restoredToo := range []bool{false, true} {
		m := newMesh(t, 3, 2)
		gateways, _ := m.clinics(3, 1)
		g := gateways[0]
		gateways[2].crash()
		if g.crash(); restoredToo {
			g.markRestored()
		}
		g.disk.Write(replica.MarkOutrun(g.disk))
		g.disk.Sync()
		if g.boot(); !g.view.Restored {
			t.Error("it serves before it has renewed")
		}
		if m.link(g, gateways[1]); m.run(time.Minute, g.leased) == restoredToo {
			t.Errorf("restored too is %t, and so is leased", restoredToo)
		}
	}
}

func TestAnEntryThatOnlyARecoveredRecordNamesIsStillInDoubt(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	lost := chaintest.Child(m.org.Head, m.org.Add(newcomer("lost")))
	g.answeredBy(challenge.Testimony{Voted: votesFor(lost), Recovered: true}, m.org.Admins[:5]...)
	g.attendedBy(m.org.Admins[5:]...)
	if g.voteInTurn(m.opener(), g.time().Wall, m.org.Admins[4:]...); m.run(time.Minute, g.leased) {
		t.Error("it has a lease")
	}
}

func TestNoConvictIsAwaitedBeforeTheDevicesAreAsked(t *testing.T) {
	m := newMesh(t, 1, 3)
	gateways, laptops := m.clinics(1, 3)
	g, convict, honest := gateways[0], m.org.Admins[0], m.org.Admins[1:]
	g.restore(g.disk.Backup())
	m.link(g, laptops...)
	then := g.time().Wall.Add(-time.Hour)
	rival := func(lease time.Duration) *chain.Node {
		return chaintest.Child(m.org.Head, m.org.Change(roster.Change{Lease: lease}))
	}
	g.voteInTurn(rival(time.Hour), then, m.org.Admins[:5]...)
	g.voteInTurn(rival(2*time.Hour), then, convict)
	g.voteInTurn(rival(3*time.Hour), then, m.org.Admins[5:]...)
	g.attendedBy(honest...)
	m.await("it waits only for a thaw", 10*time.Second, func() bool { return g.view.Frozen && len(g.Challenges(g.time(), wire.Key{})) == 0 })
}

// passOverAfterARecovery has all the admins attend, and sign a rival of an entry that four had voted for. A fifth has been recovered.
func (d *device) passOverAfterARecovery(withdrawn *chain.Node) {
	m := d.m
	d.answeredBy(challenge.Testimony{Voted: votesFor(withdrawn)}, m.org.Admins[:4]...)
	d.forgottenBy(m.org.Admins[4])
	d.attendedBy(m.org.Admins[5:]...)
	d.voteInTurn(m.opener(), d.time().Wall, m.org.Admins[:5]...)
}

func TestARecoveredAdminMayHaveCompletedAWithdrawnEntry(t *testing.T) {
	m := newMesh(t, 1, 2)
	gateways, laptops := m.clinics(1, 2)
	g, backup := gateways[0], gateways[0].disk.Backup()
	withdrawn := chaintest.Child(m.org.Head, m.org.Add(newcomer("typo")))
	g.voteInTurn(withdrawn, g.time().Wall, m.org.Admins[:5]...)
	m.await("the laptop accepts it", time.Minute, func() bool { return laptops[0].view.Head == withdrawn.Hash })
	laptops[0].crash()
	g.restore(backup)
	if g.passOverAfterARecovery(withdrawn); m.run(time.Minute, func() bool { return g.view.Position > 0 }) {
		t.Error("it has forked the log")
	}
}

func TestAConvictsAnswerRulesNothingOut(t *testing.T) {
	m := newMesh(t, 1, 2)
	g, admins, fresh := m.start(gateway(1)), m.org.Admins, m.opener()
	g.restore(g.disk.Backup())
	for _, name := range []string{"one", "other"} {
		g.voteInTurn(chaintest.Child(m.org.Head, m.org.Add(newcomer(name))), g.time().Wall, admins[0])
	}
	g.answeredBy(challenge.Testimony{}, admins[:5]...)
	asks := func() bool { return len(g.Challenges(g.time(), wire.Key{})) > 0 }
	if g.voteInTurn(fresh, g.time().Wall, admins[1:6]...); m.run(time.Minute, nil) || !asks() {
		t.Fatal("it is proven, though the convict and the four absent admins may have saved an entry")
	}
	if !g.warns("must be the thaw") {
		t.Errorf("it warns %q", g.VoucherWarnings(g.time()))
	}
	g.attendedBy(admins[5])
	m.await("a sixth admin has shown that they did not", 10*time.Second, func() bool { return !asks() })
}

// The admins have a way on for the entry in doubt, and then save a rival of it in a higher slot.
func TestVouchersThatTheAdminsHaveProvenSealNoRivalOfAnEntryInDoubt(t *testing.T) {
	m := newMesh(t, 4, 2)
	gateways, laptops := m.clinics(4, 2)
	g, late, faulty, stale, holder := gateways[0], gateways[1], gateways[2], gateways[3], laptops[0]
	backups := lists.Map(gateways, func(d *device) *store.Memory { return d.disk.Backup() })
	change := roster.Change{Suffix: "lost.internal"}
	lost := chaintest.Child(m.org.Head, m.org.Change(change))
	rival := m.org.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Lists: []wire.Hash{lost.Hash}}, chain.Body{Changes: lost.Changes})
	m.isolate(g, late, faulty, holder)
	g.voteInTurn(lost, g.time().Wall, m.org.Admins[:5]...)
	m.await("the laptop accepts it", time.Minute, func() bool { return holder.view.Head == lost.Hash })
	holder.crash()
	late.crash()
	faulty.crash()
	g.restore(backups[0])
	g.voteInTurn(lost, g.time().Wall, m.org.Admins[:5]...)
	g.attendedBy(m.org.Admins[:5]...)
	g.voteInTurn(rival, g.time().Wall, m.org.Admins[:5]...)

	m.tamper, faulty.disk, late.disk = nil, backups[2], backups[1]
	late.markRestored()
	faulty.boot()
	late.boot()
	m.link(g, late, faulty, stale)
	if m.run(time.Minute, func() bool { return stale.view.Head == rival.Hash }) || !g.warns("each of these: "+holder.name) {
		t.Fatalf("the log is at %d, and the voucher warns %q", stale.view.Position, g.VoucherWarnings(g.time()))
	}
	g.take(m.order(holder.name))
	m.await("a whole roll call has freed it", time.Minute, g.leased)
}
