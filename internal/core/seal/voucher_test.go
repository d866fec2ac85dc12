package seal

import (
	"errors"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

func (w *world) mustAccept(t *testing.T, e *entry, limit time.Duration) {
	t.Helper()
	if !w.Until(limit, func() bool { return w.accepted(e) }) {
		t.Fatalf("entry %v is not accepted everywhere within %v", e.Ref, limit)
	}
}

func dropCommits(_, _ *node, r *Report) bool { return r != nil && r.Commit != nil }
func dropNothing(_, _ *node, _ *Report) bool { return false }

func TestExactlyAQuorumSealsAndOneFewerDoesNot(t *testing.T) {
	w := newWorld(1, 140, 6, 0)
	w.Run(time.Second)
	for _, n := range w.honest[73:] {
		n.voucher = nil
	}
	e := w.save(w.entries[0], chain.Slot{Step: 1}, w.honest...)
	if w.Run(time.Minute); w.honest[0].head == e {
		t.Fatal("73 of 140 made a seal")
	}
	w.honest[73].start()
	w.mustAccept(t, e, 30*time.Second)
}

func TestNothingLeavesBeforeItIsOnDisk(t *testing.T) {
	w := newWorld(1, 3, 0, 0)
	w.Run(time.Second)
	w.honest[0].full = true
	w.mustAccept(t, w.save(w.entries[0], chain.Slot{Step: 1}, w.honest...), 5*time.Second)
	for m, votes := range w.votes {
		if _, voted := votes[w.honest[0].key]; voted {
			t.Errorf("a voucher with a full disk sent %v", m)
		}
	}
}

// A seal may exist that nobody has seen. The lock behind it must outlive every disk, lost one at a time.
func TestALockSurvivesTheLossOfEveryDiskInTurn(t *testing.T) {
	w := newWorld(1, 4, 1, 0)
	w.Run(time.Second)
	w.lost = func(_, _ *node, r *Report) bool {
		if r != nil {
			r.Commit = nil
		}
		return false
	}
	locked := w.save(w.entries[0], chain.Slot{Step: 1}, w.honest...)
	w.Run(time.Second)
	for _, n := range w.honest {
		// Nobody tells it anything that it does not ask for.
		w.lost = func(from, _ *node, r *Report) bool {
			if r == nil {
				return true
			}
			r.Echo, r.Commit = nil, nil
			return from != n && r.Answer == nil
		}
		n.wipe()
		n.start()
		w.Run(time.Second)
	}
	w.lost = dropNothing
	for _, n := range w.honest {
		n.learn(locked) // from the devices that are not vouchers
	}
	w.save(w.entries[0], chain.Slot{Term: 1}, w.honest...)
	w.mustAccept(t, locked, time.Minute)
}

// The others have nothing to vote on, and so no polls of their own whose answers would bring the lock.
func TestALockThatOneVoucherHoldsIsSealedInAFreeze(t *testing.T) {
	w := newWorld(1, 4, 1, 0)
	w.Run(time.Second)
	w.lost = func(_, to *node, _ *Report) bool { return to != w.honest[0] }
	e := w.save(w.entries[0], chain.Slot{Step: 1}, w.honest...)
	w.Run(time.Second)
	w.frozen = true
	for _, n := range w.honest {
		n.step()
	}
	w.Run(time.Second)
	w.lost = dropNothing
	w.mustAccept(t, e, time.Minute)
}

// The others have no lock to report, because they have sealed it.
func TestAnEmptyDiskCatchesUpBeforeItVotes(t *testing.T) {
	w := newWorld(1, 4, 1, 0)
	w.mustAccept(t, w.save(w.entries[0], chain.Slot{Step: 1}, w.honest...), time.Second)
	w.lost = func(_, _ *node, r *Report) bool { return r == nil }
	amnesiac, before := w.honest[0], len(w.motions)
	amnesiac.wipe()
	amnesiac.start()
	w.save(w.entries[0], chain.Slot{Term: 1}, amnesiac)
	if w.Run(time.Minute); len(w.motions) != before {
		t.Errorf("it voted for %v", w.motions[before:])
	}
}

func TestAMinorityDoesNotClimb(t *testing.T) {
	w := newWorld(1, 7, 2, 0)
	w.Run(time.Second)
	w.lost = func(from, to *node, _ *Report) bool { return (index(from.key) < 4) != (index(to.key) < 4) }
	e := w.save(w.entries[0], chain.Slot{Step: 1}, w.honest...)
	if w.Run(time.Hour); len(w.motions) != 1 {
		t.Errorf("with no quorum, the vouchers voted on %d ballots", len(w.motions))
	}
	w.lost = dropNothing
	w.mustAccept(t, e, pollLimit+time.Second)
}

// Two of four vouchers cannot fetch the newer entry, until the rounds have come to last half a minute.
func TestARoundWhoseEchoesHaveSplitIsNotWaitedOut(t *testing.T) {
	for stall := 10 * time.Minute; stall < 10*time.Minute+maxPatience*patience; stall += 5 * time.Second {
		w := newWorld(1, 4, 1, 0)
		w.Run(time.Second)
		w.lost = func(_, _ *node, r *Report) bool { return r == nil }
		w.save(w.entries[0], chain.Slot{Step: 1}, w.honest[:2]...)
		e := w.save(w.entries[0], chain.Slot{Term: 1}, w.honest[2:]...)
		if w.Run(stall); w.accepted(e) {
			t.Fatal("the echoes did not split")
		}
		w.lost = dropNothing
		for _, n := range w.honest {
			n.learn(e)
		}
		w.mustAccept(t, e, splitPatience*patience+time.Second)
	}
}

func TestVouchersWhoseRoundsAreFarApartMeet(t *testing.T) {
	w := newWorld(1, 2, 0, 0)
	w.Run(time.Second)
	first := w.save(w.entries[0], chain.Slot{Step: 1})
	w.honest[0].accept(first, chain.Round{Slot: first.slot})
	w.honest[1].accept(first, chain.Round{Slot: chain.Slot{Term: 5}, Retry: 1})
	w.mustAccept(t, w.save(first, chain.Slot{Step: 2}, w.honest...), 30*time.Second)
}

func TestAForgottenEchoIsNotContradicted(t *testing.T) {
	w := newWorld(1, 7, 2, 0)
	w.Run(time.Second)
	w.lost = func(_, _ *node, r *Report) bool { return r == nil }
	amnesiac := w.honest[0]
	w.save(w.entries[0], chain.Slot{Step: 1}, amnesiac)
	w.Run(time.Second)
	amnesiac.wipe()
	amnesiac.start()
	rival := w.save(w.entries[0], chain.Slot{Step: 1}, amnesiac)
	w.Run(time.Second)
	if w.votes[motion{chain.Echo, chain.Ballot{Set: w.set.ID, Round: chain.Round{Slot: rival.slot}, Target: rival.Ref}}] != nil {
		t.Error("it echoed two entries in one round")
	}
}

// Two vouchers lock on an entry, and the third echoes a rival above it and so may not commit.
func TestARetryFreesALockThatCannotBeCommitted(t *testing.T) {
	w := newWorld(1, 4, 1, 1)
	w.Run(5 * time.Second)
	odd := w.honest[2]
	w.lost = func(from, to *node, r *Report) bool { return to == odd || dropCommits(from, to, r) }
	locked := w.save(w.entries[0], chain.Slot{Step: 1}, w.honest...)
	w.Run(time.Second)
	w.save(w.entries[0], chain.Slot{Term: 1}, odd)
	w.Run(100 * time.Millisecond)
	w.lost = dropNothing
	w.mustAccept(t, locked, 30*time.Second)
	if odd.sealed.Retry == 0 {
		t.Errorf("sealed in round %v, with no retry", odd.sealed)
	}
}

// A retry takes the voucher past the slot of an entry that was still on its way.
func TestAnEntryBelowARetryIsStillSealed(t *testing.T) {
	w := newWorld(1, 3, 0, 0)
	w.Run(time.Second)
	first := w.save(w.entries[0], chain.Slot{Step: 1})
	for _, n := range w.honest {
		n.accept(first, chain.Round{Slot: chain.Slot{Term: 5}, Retry: 1})
	}
	w.mustAccept(t, w.save(first, chain.Slot{Step: 2}, w.honest...), 10*time.Second)
}

func TestLiarsCannotStartOrSteerARetry(t *testing.T) {
	w := newWorld(1, 7, 2, 2)
	w.Run(5 * time.Second)
	for _, n := range w.honest {
		for _, liar := range w.liars {
			n.receive(liar, Report{Top: chain.Round{Slot: chain.Slot{Term: 1 << 60}, Retry: 1}})
		}
	}
	e := w.save(w.entries[0], chain.Slot{Step: 1}, w.honest...)
	w.mustAccept(t, e, time.Second)
	if got := w.honest[0].sealed; got != (chain.Round{Slot: e.slot}) {
		t.Errorf("sealed in round %v", got)
	}
}

func TestRefusals(t *testing.T) {
	w := newWorld(1, 4, 1, 1)
	v, liar := w.honest[0].voucher, w.liars[0]
	b := chain.Ballot{Set: w.set.ID, Round: chain.Round{Retry: 1}, Target: chain.Ref{Position: 1}}
	short := w.set.Certify(chain.Echo, b, map[wire.Key]wire.Sig{liar: w.sign(liar, motion{chain.Echo, b}).Sig})
	for want, err := range map[wire.Refusal]error{
		wire.ErrStranger:    v.Receive(0, wire.Key{9, 9}, &Report{}),
		wire.ErrUnderSigned: v.Receive(0, liar, &Report{Lock: &short}),
		wire.ErrMalformed:   v.Receive(0, liar, &Report{Lock: &chain.Certificate{Phase: chain.Commit, Ballot: b}}),
		wire.ErrForged:      v.Receive(0, liar, &Report{Yours: &Vote{Ballot: b}}),
	} {
		if !errors.Is(err, want) || v.dirty {
			t.Errorf("got %v, want %v and no change", err, want)
		}
	}
	if _, err := Open(Config{Stored: []byte{0xa1}}); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("opening a torn record: %v", err)
	}
}

func TestAForgedVoteMakesNoQuorum(t *testing.T) {
	w := newWorld(1, 4, 1, 1)
	m := motion{chain.Commit, chain.Ballot{Set: w.set.ID, Target: chain.Ref{Position: 1}}}
	votes := ballotBox{votes: map[motion]map[wire.Key]signature{}, cast: map[wire.Key][]motion{}}
	for _, key := range w.set.Keys[1:w.set.Q] {
		votes.add(m, key, w.sign(key, m).Sig)
	}
	last := w.set.Keys[0]
	if votes.add(m, last, wire.Sig{}); votes.certify(w.scope, w.set, m) != nil {
		t.Fatal("it was counted")
	}
	if votes.add(m, last, w.sign(last, m).Sig); votes.certify(w.scope, w.set, m) == nil {
		t.Error("the true vote was not")
	}
}

func FuzzReport(f *testing.F) {
	b := chain.Ballot{Set: wire.Hash{1}, Round: chain.Round{Retry: 1}, Target: chain.Ref{Position: 1}}
	f.Add(wire.Encode(Report{Echo: &Vote{Ballot: b}, Commit: &Vote{Ballot: b}, Poll: &Nonce{}, Yours: &Vote{Ballot: b}}))
	f.Add(wire.Encode(Report{Lock: &chain.Certificate{Phase: chain.Echo, Ballot: b, Signers: []byte{7}, Sigs: make([]wire.Sig, 3)}}))
	f.Add(wire.Encode(state{Version: stateVersion, Echoes: []chain.Ballot{b}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeState(data)
		r, err := wire.Decode[Report](data)
		if err != nil {
			return
		}
		w := newWorld(1, 4, 1, 1)
		w.Run(5 * time.Second)
		for _, n := range w.honest {
			n.receive(w.liars[0], r)
		}
		w.mustAccept(t, w.save(w.entries[0], chain.Slot{Step: 1}, w.honest...), 5*time.Second)
	})
}
