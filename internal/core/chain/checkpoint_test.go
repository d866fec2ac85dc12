package chain_test

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func TestCatchUp(t *testing.T) {
	o := cheapOrg()
	o.Fill(70, 2)
	behind := map[string]*device{
		"device": newDevice(t, o, laptop), "voucher": newDevice(t, o, "clinic-2-gateway"),
		"in pieces": newDevice(t, o, laptop), "by file": newDevice(t, o, laptop),
	}
	o.Append(o.Remove(phone))
	o.Fill(5000, 20)
	behind["new"] = emptyDevice(t, o, laptop, o.Pin())
	behind["new voucher"] = emptyDevice(t, o, "clinic-2-gateway", o.Pin())
	source := newDevice(t, o, gateway)
	for name, d := range behind {
		switch name {
		case "in pieces":
			if _, rounds := d.catchUp(source, 2000); rounds < 10 {
				t.Errorf("a small budget took only %d rounds", rounds)
			}
		case "by file":
			if news := d.take(source.Export(false)); !slices.Equal(news.Barred, keys(o, phone)) {
				t.Errorf("the jump reported %v barred", news.Barred)
			}
		default:
			if verified, _ := d.catchUp(source, 1<<20); verified >= 50 {
				t.Errorf("%s verified %d entries", name, verified)
			}
		}
		if d.restart(); holdings(d.Ledger) != holdings(source.Ledger) || d.Roster().Root() != o.Head.Roster.Root() || d.Wants() {
			t.Errorf("%s stopped at %v", name, d.Head().Ref())
		}
	}
	for _, name := range []string{"voucher", "new voucher"} {
		if _, err := chain.VerifyHistory(behind[name].Export(true), o.Scope.Scheme, nil); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A device that holds only a checkpoint extends the log, and proves it to others.
func TestCheckpointHolderServesOthers(t *testing.T) {
	o := cheapOrg()
	o.Fill(3, 0)
	ancient := newDevice(t, o, tablet)
	o.Fill(100, 0)
	source, joiner, peer := newDevice(t, o, gateway), emptyDevice(t, o, laptop, o.Pin()), newDevice(t, o, phone)
	joiner.take(source.Answer(joiner.Want(), 1<<20))
	for range 50 {
		e := joiner.draft(chain.Proposal{Changes: []roster.Change{o.Change(roster.Change{})}})
		body, _ := e.Open()
		r := o.Append(body.Changes...)
		if r.Entry.Header.Hash() != e.Header.Hash() {
			t.Fatal("the joiner drafts another entry than a full history gives")
		}
		joiner.take(records(r))
		source.take(records(r))
	}
	if peer.catchUp(joiner, 1<<20); peer.Head().Hash != o.Head.Hash {
		t.Error("the peer did not catch up")
	}
	if !joiner.Answer(ancient.Want(), 1<<20).Empty() {
		t.Error("the joiner answered without the hashes to prove it")
	}
	joiner.catchUp(source, 1<<20)
	ancient.catchUp(joiner, 1<<20)
}

// Whoever completed the seal may be barred, so that it can offer a checkpoint and cannot be asked for more.
func TestAJumpKeepsTheSavedEntriesThatItPasses(t *testing.T) {
	for name, c := range map[string]struct {
		skipped, held int
		floor         uint64
	}{
		"all held": {0, 3, 0}, "all but the head": {0, 2, 0}, "one is not held": {0, 1, 3}, "after an earlier jump": {5, 2, 5},
	} {
		t.Run(name, func(t *testing.T) {
			o := cheapOrg()
			o.Fill(c.skipped, 0)
			d := emptyDevice(t, o, gateway, chain.Pin{})
			d.take(o.Checkpoint())
			d.take(records(o.Vote(chaintest.Child(o.Head, addition(o, "loser")).Entry, o.Admins[8])))
			for i, change := range []roster.Change{o.Change(roster.Change{AddVouchers: keys(o, phone)}), addition(o, "a"), addition(o, "b")} {
				if r := o.Append(change); i < c.held {
					r.Seal = nil
					d.take(records(r))
				}
			}
			source := newDevice(t, o, "clinic-2-gateway")
			d.take(chain.Bundle{Checkpoint: source.Export(false).Checkpoint})
			if d.restart(); d.Floor() != c.floor {
				t.Errorf("it holds every entry from %d, want %d", d.Floor(), c.floor)
			}
			if r, _ := d.Record(uint64(c.skipped) + 1); r.Seal == nil {
				t.Error("the authority entry that it held is gone, or has no seal")
			}
			d.catchUp(source, 1<<20)
			if _, err := chain.VerifyHistory(d.Export(true), o.Scope.Scheme, nil); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestOnlyVouchersKeepEverything(t *testing.T) {
	o := cheapOrg()
	voucher, other := newDevice(t, o, gateway), newDevice(t, o, laptop)
	for range chain.Recent + 10 {
		b := records(o.Append(o.Change(roster.Change{})))
		voucher.take(b)
		other.take(b)
	}
	if _, held := other.Record(5); held || other.Floor() != 10 || voucher.Floor() != 0 {
		t.Errorf("floors %d and %d", other.Floor(), voucher.Floor())
	}
	promotion := records(o.Append(o.Change(roster.Change{AddVouchers: keys(o, laptop)})))
	voucher.take(promotion)
	other.take(promotion)
	other.catchUp(voucher, 1<<20)
	if _, err := chain.VerifyHistory(other.Export(true), o.Scope.Scheme, nil); err != nil {
		t.Error(err)
	}
}

func TestAVoucherWithAGapLosesNoEntryToASecondJump(t *testing.T) {
	o := cheapOrg()
	d := newDevice(t, o, gateway)
	jump := func(holdsFrom uint64) {
		o.Fill(100, 0)
		source, top := newDevice(t, o, gateway), o.Head.Header.Position
		for d.Head().Header.Position < top {
			d.take(source.Answer(d.Want(), 1<<20))
		}
		d.take(source.Answer(chain.Want{Head: o.Head.Ref(), Past: chain.Span{From: holdsFrom, To: top}}, 1<<20))
	}
	jump(50)
	jump(101)
	if d.restart(); d.Floor() != 50 {
		t.Errorf("it holds every entry from %d, and once held those from 50", d.Floor())
	}
	d.catchUp(newDevice(t, o, gateway), 1<<20)
	if _, err := chain.VerifyHistory(d.Export(true), o.Scope.Scheme, nil); err != nil {
		t.Error(err)
	}
}

func TestAJumpFetchesNoOldEntryThatNothingWaitsOn(t *testing.T) {
	o := cheapOrg()
	d := newDevice(t, o, laptop)
	o.Fill(100, 0)
	if d.catchUp(newDevice(t, o, gateway), 1<<20); d.Floor() != 100 || d.Wants() {
		t.Errorf("it holds the entries from %d, and wants %+v", d.Floor(), d.Want())
	}
}

func spoilMembers(c *chain.Checkpoint) {
	if c.Manifest != nil {
		c.Manifest[3][0]++
	} else {
		c.Parts[0].Data[1]++
	}
}

func TestBadCheckpoints(t *testing.T) { chaintest.InBothFormats(t, testBadCheckpoints) }

func testBadCheckpoints(t *testing.T, format uint64) {
	spec := newOrg().Spec
	spec.Format = format
	o, fork := chaintest.New(spec), chaintest.New(spec)
	o.Append(addition(o, "ours"))
	fork.Append(addition(fork, "theirs"))
	start := o.History()
	for _, org := range []*chaintest.Org{o, fork} {
		org.Fill(100, 2) // beyond the hashes that a checkpoint brings, so that it needs a proof
		org.Fill(1, 0)
	}
	source := newDevice(t, o, gateway)
	for name, c := range map[string]struct {
		spoil func(*chain.Checkpoint)
		want  wire.Refusal
	}{
		"no seal":          {func(c *chain.Checkpoint) { c.Head.Seal = nil }, wire.ErrUnderSigned},
		"four votes":       {func(c *chain.Checkpoint) { c.Head.Votes = c.Head.Votes[:4] }, wire.ErrUnderSigned},
		"skipped step":     {func(c *chain.Checkpoint) { c.Steps = c.Steps[1:] }, chain.ErrMissing},
		"last step gone":   {func(c *chain.Checkpoint) { c.Steps = c.Steps[:1] }, chain.ErrMissing},
		"unsealed step":    {func(c *chain.Checkpoint) { c.Steps[0].Seal = nil }, wire.ErrUnderSigned},
		"forged step seal": {func(c *chain.Checkpoint) { c.Steps[0].Seal.Sigs[0][40]++ }, wire.ErrForged},
		"forged step vote": {func(c *chain.Checkpoint) { c.Steps[0].Votes[0].Sig[40]++ }, wire.ErrForged},
		"other admins":     {func(c *chain.Checkpoint) { c.Steps[0].Mandate.Authority.K-- }, wire.ErrForged},
		"other members":    {spoilMembers, wire.ErrForged},
		"other part":       {func(c *chain.Checkpoint) { c.Parts = []roster.Part{{Index: -1}} }, wire.ErrMalformed},
		"bad proof":        {func(c *chain.Checkpoint) { c.Proof[0][0]++ }, wire.ErrForged},
		"bad frontier":     {func(c *chain.Checkpoint) { c.Trail.Frontier[0][0]++ }, wire.ErrForged},
		"another branch":   {func(c *chain.Checkpoint) { *c = *fork.Checkpoint().Checkpoint }, chain.ErrFork},
	} {
		t.Run(name, func(t *testing.T) {
			d := emptyDevice(t, o, laptop, chain.Pin{})
			d.take(start)
			b, _ := chain.DecodeBundle(source.Answer(d.Want(), 1<<20).Encode())
			c.spoil(b.Checkpoint)
			d.refuse(b, c.want)
			d.catchUp(source, 1<<20)
		})
	}
	foreign := chaintest.New(chaintest.Spec{Seed: 9, Admins: 1, Devices: chaintest.Clinics(1, 1)}).Checkpoint()
	foreign.Log = o.Scope.Log
	emptyDevice(t, o, laptop, chain.Pin{}).refuse(foreign, wire.ErrForeign)
	joiner := emptyDevice(t, o, laptop, o.Pin())
	joiner.refuse(fork.Checkpoint(), chain.ErrFork)
	joiner.refuse(start, wire.ErrOlder)
	joiner.refuse(records(o.Records[0]), wire.ErrOlder)
}

func TestRemovalsComeFirst(t *testing.T) { chaintest.InBothFormats(t, testRemovalsComeFirst) }

func testRemovalsComeFirst(t *testing.T, format uint64) {
	spec := cheapOrg().Spec
	spec.Format, spec.Devices = format, append(spec.Devices, chaintest.Clinics(50, 10)[300:]...) // too many for one piece
	o := chaintest.New(spec)
	d := newDevice(t, o, laptop)
	o.Append(o.Remove(phone))
	o.Fill(40, 0)
	source := newDevice(t, o, gateway)
	for range 2 {
		d.take(source.Answer(d.Want(), 1))
	}
	if position, missing := d.Progress(); position != 41 || missing == 0 || !d.Barred(o.Key(phone)) {
		t.Errorf("at %d with %d parts to go, barred %v", position, missing, d.BarredKeys())
	}
}

func TestOnlyHolderReturns(t *testing.T) {
	for _, carried := range []bool{true, false} {
		o := cheapOrg()
		holder, saved := newDevice(t, o, laptop), chaintest.Child(o.Head, addition(o, "new"))
		holder.take(records(o.Vote(saved.Entry, o.Admins[:5]...)))
		var body chain.Body
		if carried {
			body.Changes = saved.Changes
		}
		o.Accept(o.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Lists: []wire.Hash{saved.Hash}}, body))
		o.Fill(2*chain.Recent, 0)
		source := newDevice(t, o, gateway)
		holder.catchUp(source, 1<<20)
		holder.restart()
		if offered := len(holder.Pending().Records); carried != (offered == 0) {
			t.Fatalf("carried %v, and the holder offers %d entries", carried, offered)
		}
		if !carried {
			source.take(holder.Pending())
			tool, err := chain.Load(source.Snapshot(), o.Scope.Scheme)
			if err != nil || len(tool.Stranded()) != 1 || tool.Fate(saved.IDs[0], 0, tool.Head().Hash) != chain.Absent {
				t.Errorf("an admin is not shown the lost change: %v", err)
			}
		}
	}
}

func TestVouchersSealOnlyUpToTheirReplacement(t *testing.T) {
	o := newOrg()
	d := newDevice(t, o, laptop)
	change := chaintest.Child(o.Head, o.Change(roster.Change{AddVouchers: keys(o, phone)}))
	child := chaintest.Child(change)
	d.take(records(o.Vote(change.Entry, o.Admins[:5]...), o.Vote(child.Entry, o.Admins[:5]...)))
	if ballot, _ := d.Ballot(d.Node(child.Hash)); ballot.Target != change.Ref() || ballot.Round.Slot != child.Header.Slot {
		t.Errorf("ballot %+v", ballot)
	}
	d.refuse(records(o.Sealed(child)), chain.ErrMissing)
	d.take(chain.Bundle{Locks: []chain.Certificate{*o.Certify(chain.Echo, change)}})
	if d.restart(); d.Lock() == nil {
		t.Error("the lock was lost")
	}
	d.take(records(o.Sealed(change), o.Sealed(child)))
	if d.Lock() != nil {
		t.Error("the old set's lock remains")
	}
}

func TestAuditFindsTampering(t *testing.T) {
	o := newOrg()
	o.Fill(10, 2)
	for name, spoil := range map[string]func(*chain.Bundle){
		"no genesis":   func(b *chain.Bundle) { b.Past = b.Past[1:] },
		"a gap":        func(b *chain.Bundle) { b.Past = slices.Delete(b.Past, 3, 4) },
		"a vote short": func(b *chain.Bundle) { b.Past[3].Votes = b.Past[3].Votes[1:] },
		"no handover":  func(b *chain.Bundle) { b.Past[5].Seal = nil },
		"no seal":      func(b *chain.Bundle) { b.Checkpoint.Head.Seal = nil },
		"another body": func(b *chain.Bundle) { b.Past[3].Entry.Body = b.Past[2].Entry.Body },
	} {
		b := o.History()
		spoil(&b)
		if _, err := chain.VerifyHistory(b, nil, nil); err == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

// BenchmarkCatchUp times both ends of a catch-up at 9,800 members, without a network.
func BenchmarkCatchUp(b *testing.B) {
	for name, behind := range map[string]int{"5000": 5000, "50000": 50000} {
		o := chaintest.New(chaintest.Spec{Admins: 9, Devices: chaintest.Clinics(140, 70)})
		o.Fill(55000-behind, 0)
		old := o.Disk(o.Key(laptop), o.Checkpoint())
		o.Fill(behind, 20)
		source := emptyDevice(b, o, gateway, chain.Pin{})
		source.take(o.Checkpoint())
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				d := emptyDevice(b, o, laptop, chain.Pin{})
				d.disk.Write(old)
				d.Ledger = nil
				d.restart()
				b.StartTimer()
				for d.Head().Hash != o.Head.Hash {
					d.take(source.Answer(d.Want(), 4<<20))
				}
			}
		})
	}
}

func TestAHistoryThatEndsJustBelowWhatIsHeldIsTaken(t *testing.T) {
	o := cheapOrg()
	o.Fill(5, 0)
	backup := newDevice(t, o, gateway).Export(true)
	backup.Past = o.History().Past
	o.Fill(1, 0)
	checkpoint, past := chain.Bundle{Checkpoint: backup.Checkpoint}, chain.Bundle{Past: backup.Past}
	for name, pieces := range map[string][]chain.Bundle{"whole": {backup}, "in pieces": {checkpoint, past}} {
		d := emptyDevice(t, o, gateway, chain.Pin{})
		d.take(o.Checkpoint())
		for _, b := range pieces {
			if _, err := d.Add(b); chain.Grave(err) {
				t.Fatal(err)
			}
		}
		if _, err := chain.VerifyHistory(d.Export(true), o.Scope.Scheme, nil); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
