package account

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

const phone = "clinic-1-device-1"

// A device takes bundles as a replica does, one a second.
type device struct {
	*chaintest.Org
	t      *testing.T
	ledger *chain.Ledger
	disk   store.Memory
	now    int64
	keys   []wire.Key
	serial uint64
}

// newDevice has five admins, of whom three remove the phone and one suspends it.
func newDevice(t *testing.T) *device { return newDeviceIn(t, 0) }

func newDeviceIn(t *testing.T, format uint64) *device {
	org := chaintest.New(chaintest.Spec{Format: format, Seed: 1, Admins: 5, Devices: chaintest.Clinics(2, 3)})
	keys := []wire.Key{org.Key(phone)}
	org.Append(org.Change(roster.Change{
		Edit:       []roster.MemberEdit{{Key: keys[0], Tag: []string{"phone"}}},
		Quarantine: &roster.Quarantine{Signatures: 1, Tags: []string{"phone"}, Most: 3},
	}))
	return &device{Org: org, t: t, ledger: org.Ledger(), keys: keys}
}

func (d *device) must(err error) {
	if d.t.Helper(); err != nil {
		d.t.Fatal(err)
	}
}

func (d *device) take(b chain.Bundle) {
	d.t.Helper()
	news, err := d.ledger.Add(b)
	d.must(err)
	d.now++
	notes, err := Note(&d.disk, d.ledger, news, time.Unix(d.now, 0))
	d.must(err)
	d.disk.Write(notes)
}

func (d *device) sign(admins ...wire.Signer) {
	d.take(chain.Bundle{Orders: []chain.Order{d.Order(d.keys, admins...)}})
}

func (d *device) say(renews bool, admin wire.Signer) {
	d.serial++
	w := chain.Withdrawal{Serial: d.serial, Keys: d.keys, Renews: renews, Opposes: d.ledger.Accusers(d.keys[0])}
	d.take(chain.Bundle{Withdrawals: []chain.Withdrawal{d.Withdrawal(admin, w)}})
}

// logged has the last three admins log the removal, and returns its account from notes that have been exported.
func (d *device) logged() Removal {
	c := d.Remove(phone)
	record := d.Vote(chaintest.Child(d.Head, c).Entry, d.Admins[2:]...)
	data, err := Export(&d.disk)
	d.must(err)
	notes, err := Import(data)
	d.must(err)
	decision, err := ReadDecision(notes, d.keys[0])
	d.must(err)
	return Logged(&c, record.Votes, d.Head.Mandate(), d.Head.Roster, d.keys[0], decision)
}

func (d *device) want(r Removal, want string) {
	d.t.Helper()
	if got := fmt.Sprintf("signed %v withdrew %v late %v rejected %v", r.Names(), r.Withdrew, r.TooLate, r.Rejected); got != want {
		d.t.Errorf("%s, want %s", got, want)
	}
}

func TestTheAccountIsTheSameBeforeAndAfterTheLog(t *testing.T) {
	d := newDevice(t)
	d.sign(d.Admins[4])
	d.say(false, d.Admins[3])
	d.say(false, d.Admins[4])
	d.sign(d.Admins[:2]...)
	d.want(Now(d.ledger, d.keys[0]), "signed [admin1 admin2] withdrew [admin5] late [] rejected [admin4]")
	d.sign(d.Admins[2])
	const want = "signed [admin1 admin2 admin3] withdrew [admin5] late [] rejected [admin4]"
	d.want(Now(d.ledger, d.keys[0]), want)
	r := d.logged()
	if d.want(r, want); r.CutOff.Unix() != d.now {
		t.Errorf("it was cut off at %d, not %v", d.now, r.CutOff)
	}
}

func TestAWithdrawalThatLostItsRaceIsTold(t *testing.T) {
	d := newDevice(t)
	d.sign(d.Admins[:3]...)
	d.say(false, d.Admins[0])
	d.want(d.logged(), "signed [admin1 admin2 admin3] withdrew [admin1] late [admin1] rejected []")
	d.say(true, d.Admins[0])
	d.want(d.logged(), "signed [admin1 admin2 admin3] withdrew [] late [] rejected []")
}

func TestWithoutACompleteOrderTheSignersAreUnknown(t *testing.T) {
	d := newDevice(t)
	if r := d.logged(); !r.SignersUnknown || len(r.Signers) > 0 {
		t.Errorf("it names %v, who only logged it", r.Names())
	}
	n := chaintest.Child(d.Head, d.Remove(phone))
	for _, record := range []chain.Record{d.Sealed(n), d.Vote(n.Entry, d.Admins[2:]...)} {
		d := newDevice(t)
		d.take(chain.Bundle{Records: []chain.Record{record}})
		if r := d.logged(); !r.SignersUnknown {
			t.Errorf("from the entry alone it names %v", r.Names())
		}
	}
	short := Decision{Version: version, Orders: []chain.Order{d.Order(d.keys, d.Admins[0], d.Admins[1], d.Signer("stranger"))}}
	d.disk.Write(store.Batch{decisionPrefix + d.keys[0].String(): wire.Encode(short)})
	if r := d.logged(); !r.SignersUnknown || len(r.Signers) > 0 {
		t.Errorf("it names %v, who only logged it", r.Names())
	}
}

func TestEachSuspensionIsNotedUpToTheLimit(t *testing.T) {
	d := newDevice(t)
	for range MaxSuspensions + 5 {
		d.sign(d.Admins[0])
		d.say(false, d.Admins[0])
		d.say(true, d.Admins[0])
	}
	d.sign(d.Admins[0])
	began := d.now
	d.sign(d.Admins[1])
	d.say(false, d.Admins[0])
	if got := Now(d.ledger, d.keys[0]).StillSigned(); got != phone+" is still suspended, by the signature of admin2" {
		t.Error(got)
	}
	d.sign(d.Admins[2:4]...)

	all, err := Suspensions(&d.disk)
	d.must(err)
	list := all[1]
	if len(list) != MaxSuspensions {
		t.Fatalf("%d are kept", len(list))
	}
	if s := list[0]; s.End != Released || s.Until != s.From+1000 || !slices.Equal(s.Withdrew, []string{"admin1"}) {
		t.Errorf("the oldest is %+v", s)
	}
	if s := list[len(list)-1]; s.End != Removed || s.From.Time().Unix() != began || s.Until.Time().Unix() != d.now || fmt.Sprint(s.By) != "[admin1 admin2]" {
		t.Errorf("the newest is %+v", s)
	}
}

func TestAnEntryTakesEffectWhenItIsAccepted(t *testing.T) {
	d := newDevice(t)
	n := chaintest.Child(d.Head, d.Change(roster.Change{Edit: []roster.MemberEdit{{Key: d.keys[0], Untag: []string{"phone"}}}}))
	for _, record := range []chain.Record{d.Vote(n.Entry, d.Quorum(n)...), d.Sealed(n)} {
		if at, err := Accepted(&d.disk, n.Header.Position); err != nil || !at.IsZero() {
			t.Fatalf("it is not sealed, and took effect at %v (%v)", at, err)
		}
		d.now += 20
		d.take(chain.Bundle{Records: []chain.Record{record}})
	}
	if at, err := Accepted(&d.disk, n.Header.Position); err != nil || at.Unix() != d.now {
		t.Errorf("it took effect at %d, not %v (%v)", d.now, at, err)
	}
	if carried, _, err := Carried(&d.disk, &n.Header, &n.Changes[0]); carried || err != nil {
		t.Errorf("its own voters decided it (%v)", err)
	}
}

func TestACarriedChangeWasDecidedByThoseWhoSavedIt(t *testing.T) {
	d := newDevice(t)
	c := d.Change(roster.Change{Edit: []roster.MemberEdit{{Key: d.keys[0], Untag: []string{"phone"}}}})
	saved := chaintest.Child(d.Head, c)
	thaw := saved.Header
	thaw.Convicts = []wire.Key{d.Admins[2].Public()}
	if carried, votes, err := Carried(&d.disk, &thaw, &c); !carried || votes != nil || err != nil {
		t.Errorf("with no note: %v, %v, %v", carried, votes, err)
	}
	record := d.Vote(saved.Entry, d.Admins[:3]...)
	d.take(chain.Bundle{Records: []chain.Record{record}})
	if carried, votes, err := Carried(&d.disk, &thaw, &c); !carried || !slices.Equal(wire.Encode(votes), wire.Encode(d.ledger.Node(saved.Hash).Votes)) || len(votes) != 3 || err != nil {
		t.Errorf("with a note: %v, %v, %v", carried, votes, err)
	}
}

func TestAChangeThatHadItsQuorumInAQueueWasDecidedByThose(t *testing.T) {
	d := newDevice(t)
	grant := d.Change(roster.Change{Edit: []roster.MemberEdit{{Key: d.keys[0], Tag: []string{"imaging"}}}})
	ahead := chaintest.Child(d.Head, d.Change(roster.Change{Suffix: "typo.internal"}))
	queued, logged := chaintest.Child(ahead, grant), chaintest.Child(d.Head, grant)
	d.take(chain.Bundle{Records: []chain.Record{d.Vote(ahead.Entry, d.Admins[4])}})
	d.take(chain.Bundle{Records: []chain.Record{d.Vote(queued.Entry, d.Admins[3])}})
	d.take(chain.Bundle{Withdrawals: []chain.Withdrawal{d.Withdrawal(d.Admins[3], chain.Withdrawal{Serial: 1, Changes: []wire.Hash{grant.ID()}, Through: queued.Header.Slot})}})
	d.take(chain.Bundle{Records: []chain.Record{d.Vote(queued.Entry, d.Admins[:3]...)}})
	carried, votes, err := Carried(&d.disk, &logged.Header, &grant)
	backed := func(v chain.Vote) bool { return v.Entry == queued.Hash && v.Admin != d.Admins[3].Public() }
	if !carried || len(votes) != 3 || !lists.Every(votes, backed) || err != nil {
		t.Errorf("it gave %v, %v, %v", carried, votes, err)
	}
}

func TestAChangeThatAThawDecidesHasItsVotersWhereTheyWereSeen(t *testing.T) {
	for _, seen := range []bool{true, false} {
		d := newDevice(t)
		grant := d.Change(roster.Change{Edit: []roster.MemberEdit{{Key: d.keys[0], Tag: []string{"imaging"}}}})
		for _, suffix := range []string{"one.internal", "two.internal"} {
			d.take(chain.Bundle{Records: []chain.Record{d.Vote(chaintest.Child(d.Head, d.Change(roster.Change{Suffix: suffix})).Entry, d.Admins[4])}})
		}
		thaw, err := d.ledger.Draft(chain.Proposal{Parent: d.Head.Hash, Term: 1, Proofs: d.ledger.Proofs(), Changes: []roster.Change{grant}})
		d.must(err)
		if seen {
			d.take(chain.Bundle{Records: []chain.Record{d.Vote(thaw, d.Admins[0])}})
		}
		d.take(chain.Bundle{Records: []chain.Record{d.Vote(thaw, d.Admins[:3]...)}})
		if !d.ledger.Node(thaw.Header.Hash()).Saved || len(thaw.Header.Convicts) == 0 {
			t.Fatal("no thaw is saved")
		}
		if carried, _, err := Carried(&d.disk, &thaw.Header, &grant); carried == seen || err != nil {
			t.Errorf("with seen %t, carried is %t: %v", seen, carried, err)
		}
	}
}

func TestCatchingUpKeepsTheDecidersOfWhatWasLoggedBefore(t *testing.T) {
	d := newDevice(t)
	d.now = time.Now().Unix()
	d.sign(d.Admins[:3]...)
	record := d.Sealed(chaintest.Child(d.Head, d.Remove(phone)))
	d.take(chain.Bundle{Records: []chain.Record{d.Vote(record.Entry, d.Admins[0])}})
	d.take(chain.Bundle{Records: []chain.Record{d.Append(d.ledger.Node(record.Entry.Header.Hash()).Changes...)}})
	d.Fill(200, 0)
	d.take(d.Checkpoint())
	d.want(d.logged(), "signed [admin1 admin2 admin3] withdrew [] late [] rejected []")
}

func TestAWordThatComesWithTheOrderKeepsItsTime(t *testing.T) {
	d := newDevice(t)
	d.take(chain.Bundle{
		Orders:      []chain.Order{d.Order(d.keys, d.Admins[:3]...)},
		Withdrawals: []chain.Withdrawal{d.Withdrawal(d.Admins[4], chain.Withdrawal{Serial: 1, Keys: d.keys})},
	})
	if r := d.logged(); r.CutOff.Unix() != d.now {
		t.Errorf("it was cut off at %d, not %v", d.now, r.CutOff)
	}
}

func TestAQuorumThatACheckpointPassedOverIsNotKnownToHaveDecided(t *testing.T) {
	for _, jumps := range []bool{false, true} {
		d := newDevice(t)
		n := chaintest.Child(d.Head, d.Change(roster.Change{Suffix: "late.internal"}))
		d.take(chain.Bundle{Records: []chain.Record{d.Vote(n.Entry, d.Admins[2:]...)}})
		news := chain.Bundle{Records: []chain.Record{d.Accept(n)}}
		if d.Fill(200, 0); jumps {
			news = d.Checkpoint()
		}
		d.take(news)
		if skipped, err := Skipped(&d.disk, n.Hash); skipped != jumps || err != nil {
			t.Errorf("with a checkpoint %t, skipped is %t: %v", jumps, skipped, err)
		}
	}
}
