package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/seal"
)

// awaitsTheAdmins checks that a restored voucher has no lease until a quorum has signed at it.
func (d *device) awaitsTheAdmins() {
	m := d.m
	if m.Helper(); m.run(time.Minute, d.leased) {
		m.Fatal("it has a lease before the admins have signed")
	}
	d.approveInTurn(chaintest.Child(m.org.Head, m.org.Add(newcomer("new"))), d.time().Wall)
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
func (m *mesh) opener() *chain.Node {
	return m.org.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}}, chain.Body{Changes: []roster.Change{m.org.Add(newcomer("new"))}})
}

func TestAQuorumDoesNotEndorseALogThatMayLackASealedEntry(t *testing.T) {
	for name, age := range map[string]time.Duration{"a right clock": time.Hour, "a clock that resumed from the backup": 0} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 1, 2)
			g := m.start(gateway(1))
			g.restore(g.disk.Backup())
			admins, lost, fresh := m.org.Admins, chaintest.Child(m.org.Head, m.org.Add(newcomer("lost"))), m.opener()
			g.voteInTurn(lost, g.time().Wall.Add(-age), admins[0])
			g.voteInTurn(fresh, g.time().Wall, admins[:5]...)
			if m.run(time.Minute, g.leased) || g.view.Position > 0 || !strings.Contains(fmt.Sprint(g.VoucherWarnings(g.time())), "another entry") {
				t.Fatalf("the four absent admins may have saved the other entry, and it is at %d and warns %q", g.view.Position, g.VoucherWarnings(g.time()))
			}
			g.voteInTurn(chaintest.Child(fresh, m.org.Add(newcomer("newer"))), g.time().Wall, admins[5])
			m.await("a sixth admin has shown that they did not", 10*time.Second, g.leased)
		})
	}
}

func TestAnEntryBehindOneThatWasNeverSavedIsNoRival(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	admins, typo, then := m.org.Admins, chaintest.Child(m.org.Head, m.org.Add(newcomer("typo"))), g.time().Wall.Add(-time.Hour)
	g.voteInTurn(typo, then, admins[8])
	g.voteInTurn(chaintest.Child(typo, m.org.Add(newcomer("queued"))), then, admins[:5]...)
	g.voteInTurn(m.opener(), g.time().Wall, admins[:5]...)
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

func TestAQuorumAtALaptopWakesASoleVoucherOnlyWithTheWordOfItsDevices(t *testing.T) {
	for name, c := range map[string]struct {
		laptops, off, restored int
		age, untouched, behind time.Duration
		wakes                  bool
	}{
		"all answer":                     {laptops: 4, restored: 1, age: 2 * time.Second, untouched: 4 * time.Second, wakes: true},
		"the votes precede the restore":  {laptops: 4, age: 10 * time.Second, untouched: 4 * time.Second},
		"the copy has lain ready":        {laptops: 4, age: 10 * time.Second, untouched: time.Hour},
		"its clock has resumed":          {laptops: 4, behind: time.Hour},
		"one is off":                     {laptops: 4, off: 1, age: 2 * time.Second, untouched: 4 * time.Second},
		"two date votes since the start": {laptops: 4, off: 2, restored: 1, wakes: true},
		"half are restored":              {laptops: 4, restored: 2, age: 2 * time.Second, untouched: 4 * time.Second},
		"there is only one":              {laptops: 1},
		"the votes are stale":            {laptops: 4, age: 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 1, c.laptops+1)
			gateways, laptops := m.clinics(1, c.laptops+1)
			g, on := gateways[0], laptops[:c.laptops-c.off]
			g.untouched, g.behind = c.untouched, c.behind
			g.restore(g.disk.Backup())
			for _, d := range laptops[1:][:c.restored] {
				d.restore(d.disk.Backup())
			}
			m.isolate(append([]*device{g}, on...)...)
			m.link(g, on...)
			on[0].approveInTurn(chaintest.Child(m.org.Head, m.org.Add(newcomer("new"))), g.time().Wall.Add(-c.age))
			if m.run(time.Minute, g.leased) != c.wakes || m.run(time.Second, g.atHead) != c.wakes {
				t.Errorf("leased is %t, and sealed is %t", g.leased(), g.atHead())
			}
		})
	}
}

func TestAdminsWithNothingNewToSignWakeAVoucherByAttending(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	attend := func(signers ...wire.Signer) (last seal.Attendance, err error) {
		challenge, _ := g.Challenge()
		for _, signer := range signers {
			var voted []wire.Hash
			for _, n := range g.Ledger().Nodes() {
				if n.Voted(signer.Public()) {
					voted = append(voted, n.Hash)
				}
			}
			last, _ = seal.Attend(m.org.Scope, signer, challenge, voted...)
			err = errors.Join(err, g.TakeAttendance(g.time(), last))
		}
		g.drain()
		return last, err
	}
	admins, saved, then := m.org.Admins, chaintest.Child(m.org.Head, m.org.Add(newcomer("saved"))), g.time().Wall.Add(-time.Hour)
	g.voteInTurn(saved, then, admins[:5]...)
	earlier, _ := attend(admins[:4]...)
	if _, err := attend(wire.KeyFromSeed([32]byte{1})); err == nil || m.run(time.Minute, g.leased) {
		t.Fatal("a stranger has attended, or four admins have woken it")
	}
	m.restart(g)
	g.voteInTurn(chaintest.Child(saved, m.org.Add(newcomer("lost"))), then, admins[0])
	if _, err := attend(admins[:5]...); err != nil || m.run(time.Minute, g.leased) {
		t.Fatalf("the four absent admins may have saved the next entry, and leased is %t: %v", g.leased(), err)
	}
	if g.TakeAttendance(g.time(), earlier) == nil {
		t.Error("it takes an answer from before its restart")
	}
	_, _ = attend(admins[5])
	m.await("it has a lease", 10*time.Second, g.leased)
}

func TestAVoteThatWasTakenBackMayHaveCountedBeforeARestore(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	admins, lost := m.org.Admins, chaintest.Child(m.org.Head, m.org.Add(newcomer("lost")))
	word, _ := chain.SignWithdrawal(m.org.Scope, admins[0], chain.Withdrawal{Serial: 1, Changes: lost.IDs, Through: lost.Header.Slot})
	g.take(chain.Bundle{Withdrawals: []chain.Withdrawal{word}})
	g.voteInTurn(m.opener(), g.time().Wall, admins[:5]...)
	wakes := func(admin wire.Signer, voted ...wire.Hash) bool {
		challenge, _ := g.Challenge()
		a, _ := seal.Attend(m.org.Scope, admin, challenge, voted...)
		if err := g.TakeAttendance(g.time(), a); err != nil {
			t.Fatal(err)
		}
		g.drain()
		return m.run(time.Minute, g.leased)
	}
	if m.run(time.Minute, g.leased) || wakes(admins[0], lost.Hash) {
		t.Fatal("it has a lease, though the four absent admins may have saved the other entry")
	}
	if !wakes(admins[5]) {
		t.Error("it has no lease, though a sixth admin has shown that they did not")
	}
}

func TestAdminsWhoRaceAfterAttendingLeaveNoDoubt(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	admins, beaten := m.org.Admins[:5], chaintest.Child(m.org.Head, m.org.Add(newcomer("beaten")))
	attend := func(admin wire.Signer, voted ...wire.Hash) {
		challenge, _ := g.Challenge()
		a, _ := seal.Attend(m.org.Scope, admin, challenge, voted...)
		if err := g.TakeAttendance(g.time(), a); err != nil {
			t.Fatal(err)
		}
	}
	for _, admin := range admins {
		attend(admin)
	}
	g.voteInTurn(beaten, g.time().Wall, admins[0])
	attend(admins[0], beaten.Hash)
	g.voteInTurn(m.opener(), g.time().Wall, admins...)
	m.await("it has a lease", 10*time.Second, g.leased)
}

func TestVotesFromElsewhereAreDatedByTheWitnessesClock(t *testing.T) {
	for _, behind := range []time.Duration{0, time.Hour} {
		m := newMesh(t, 3, 2)
		gateways, _ := m.clinics(3, 1)
		for _, g := range gateways[:2] {
			g.behind = behind
			g.restore(g.disk.Backup())
		}
		m.link(gateways[2], gateways[:2]...)
		m.run(5*time.Second, nil)
		gateways[2].approveInTurn(chaintest.Child(m.org.Head, m.org.Add(newcomer("new"))), gateways[0].time().Wall)
		if woke := m.run(time.Minute, gateways[0].leased); woke != (behind == 0) {
			t.Errorf("with votes and clocks that are %v old, leased is %t", behind, woke)
		}
	}
}

func TestAnAdminWhoseRecordIsOldTooIsNoWitness(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	admins, fresh := m.org.Admins, m.opener()
	_, _ = g.Forgot(g.time(), admins[0].Public())
	g.drain()
	m.run(time.Second, nil)
	m.restart(g)
	if g.voteInTurn(fresh, g.time().Wall, admins[:5]...); m.run(time.Minute, g.leased) {
		t.Fatal("it has a lease, though that admin and the four absent ones may have saved an entry")
	}
	g.attendedBy(admins[5])
	m.await("a sixth admin has shown that they did not", 10*time.Second, g.leased)
}

// attendedBy has some admins answer the challenge, each naming its votes that the device holds.
func (d *device) attendedBy(admins ...wire.Signer) {
	for _, admin := range admins {
		var voted []wire.Hash
		for _, n := range d.Ledger().Nodes() {
			if n.Voted(admin.Public()) {
				voted = append(voted, n.Hash)
			}
		}
		challenge, _ := d.Challenge()
		a, _ := seal.Attend(d.m.org.Scope, admin, challenge, voted...)
		if err := d.TakeAttendance(d.time(), a); err != nil {
			d.m.Fatal(err)
		}
		d.drain()
	}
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

func TestRestoredVouchersThatStartLateFollowTheNextChange(t *testing.T) {
	m := newMesh(t, 3, 2)
	gateways, _ := m.clinics(3, 1)
	first := gateways[0]
	m.isolate(first)
	first.restore(first.disk.Backup())
	signed := chaintest.Child(m.org.Head, m.org.Add(newcomer("new")))
	first.voteInTurn(signed, first.time().Wall, m.org.Admins[:5]...)
	m.run(time.Minute, nil)
	for _, g := range gateways[1:] {
		g.restore(g.disk.Backup())
	}
	m.tamper = nil
	m.link(first, gateways[1:]...)
	if m.run(time.Minute, first.leased) || !strings.Contains(fmt.Sprint(first.VoucherWarnings(first.time())), "one more change") {
		t.Fatalf("the others may have sealed more since, and leased is %t, with the warnings %q", first.leased(), first.VoucherWarnings(first.time()))
	}
	first.voteInTurn(chaintest.Child(signed, m.org.Add(newcomer("newer"))), first.time().Wall, m.org.Admins[:5]...)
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
	if g.attendedBy(admins[:5]...); m.run(time.Minute, g.leased) {
		t.Fatal("it has a lease, though the new device may have accepted either")
	}
	m.isolate(g, laptops[0])
	if g.take(m.order("new")); m.run(time.Minute, g.leased) {
		t.Fatal("it has a lease, though a laptop that is off may have accepted either")
	}
	m.tamper = nil
	m.await("it has a lease", 10*time.Second, g.leased)
}

func TestRestoredVouchersTellEachOtherWhoseRecordIsOld(t *testing.T) {
	m := newMesh(t, 3, 2)
	gateways, _ := m.clinics(3, 1)
	for i, g := range gateways {
		if g.restore(g.disk.Backup()); i == 0 {
			_, _ = g.Forgot(g.time(), m.org.Admins[0].Public())
			g.drain()
		}
	}
	m.link(gateways[1], gateways[0], gateways[2])
	m.run(10*time.Second, nil)
	gateways[1].voteInTurn(m.opener(), gateways[1].time().Wall, m.org.Admins[:5]...)
	if m.run(time.Minute, gateways[1].leased) {
		t.Error("it has a lease, though that admin and the four absent ones may have saved an entry")
	}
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

func TestAVoteSaysThatItsRecordIsOldToAVoucherThatHeardOfNoRecovery(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	admins, fresh := m.org.Admins, m.opener()
	v, _ := chain.SignVote(m.org.Scope, admins[0], fresh.Header, []wire.Hash{chain.TimeMark(g.time().Wall.Unix())}, chain.WithRecoveredMark(nil)...)
	g.take(records(chain.Record{Entry: fresh.Entry, Votes: []chain.Vote{v}}))
	if g.voteInTurn(fresh, g.time().Wall, admins[1:5]...); m.run(time.Minute, g.leased) || g.view.Position > 0 {
		t.Fatal("it has gone on, though that admin and the four absent ones may have saved an entry")
	}
	g.attendedBy(admins[5])
	m.await("a sixth admin has shown that they did not", 10*time.Second, g.leased)
}

// wakesOnOldVotes restores a sole voucher 5 minutes after admins whose clocks are 10 minutes fast have voted at a laptop, which it meets after a while.
func wakesOnOldVotes(t *testing.T, while time.Duration) bool {
	m := newMesh(t, 1, 3)
	gateways, laptops := m.clinics(1, 3)
	g := gateways[0]
	m.isolate(g)
	laptops[0].approveInTurn(chaintest.Child(m.org.Head, m.org.Add(newcomer("new"))), g.time().Wall.Add(10*time.Minute))
	m.run(5*time.Minute, nil)
	g.restore(g.disk.Backup())
	m.run(while, nil)
	m.tamper = nil
	m.link(g, laptops...)
	return m.run(7*time.Minute, g.leased)
}

func TestOldVotesByFastClocksDoNotGrowNew(t *testing.T) {
	if wakesOnOldVotes(t, 0) {
		t.Error("it has a lease")
	}
}

func TestAnEntryThatOnlyARecoveredRecordNamesIsStillInDoubt(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	g.restore(g.disk.Backup())
	lost := chaintest.Child(m.org.Head, m.org.Add(newcomer("lost")))
	for _, admin := range m.org.Admins[:5] {
		challenge, _ := g.Challenge()
		a, _ := seal.Attend(m.org.Scope, admin, challenge, lost.Hash)
		a.Recovered = true
		if err := g.TakeAttendance(g.time(), a); err != nil {
			t.Fatal(err)
		}
	}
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
	m.await("it waits only for a thaw", 10*time.Second, func() bool {
		challenge, _ := g.Challenge()
		return g.view.Frozen && challenge == wire.Hash{}
	})
}

// passOverAfterARecovery has all the admins attend, and sign a rival of an entry that four had voted for. A fifth has been recovered.
func (d *device) passOverAfterARecovery(withdrawn *chain.Node) {
	m := d.m
	_, _ = d.Forgot(d.time(), m.org.Admins[4].Public())
	for _, admin := range m.org.Admins[:4] {
		challenge, _ := d.Challenge()
		a, _ := seal.Attend(m.org.Scope, admin, challenge, withdrawn.Hash)
		if err := d.TakeAttendance(d.time(), a); err != nil {
			m.Fatal(err)
		}
	}
	d.attendedBy(m.org.Admins[4:]...)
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

func TestARecoveryAwaitsNoQuorumThatNeedsAConvict(t *testing.T) {
	m := newMesh(t, 1, 2)
	g, admins := m.start(gateway(1)), m.org.Admins
	g.restore(g.disk.Backup())
	for _, name := range []string{"one", "other"} {
		g.voteInTurn(chaintest.Child(m.org.Head, m.org.Add(newcomer(name))), g.time().Wall.Add(-time.Hour), admins[0])
	}
	g.attendedBy(admins[:5]...)
	for _, admin := range admins[5:8] {
		_, _ = g.Forgot(g.time(), admin.Public())
	}
	if awaited, err := g.Forgot(g.time(), admins[8].Public()); len(awaited) > 0 || err != nil {
		t.Errorf("only four admins can sign, and it awaits %d: %v", len(awaited), err)
	}
}
