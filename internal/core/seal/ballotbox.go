package seal

import (
	"maps"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// votesKept bounds the votes held from each voucher. Honest ones have a few
// under way when entries queue.
const votesKept = 16

// A motion is one phase of one ballot.
type motion struct {
	phase  chain.Phase
	ballot chain.Ballot
}

type signature struct {
	sig      wire.Sig
	verified bool
}

// A ballotBox holds votes until they make a quorum. Nothing is verified before
// then, and then all at once, so the votes past Q cost no verification.
type ballotBox struct {
	votes map[motion]map[wire.Key]signature
	cast  map[wire.Key][]motion // oldest first
}

func (t *ballotBox) has(m motion, voucher wire.Key) bool {
	_, ok := t.votes[m][voucher]
	return ok
}

// add records a vote, and returns how many the motion has.
func (t *ballotBox) add(m motion, voucher wire.Key, sig wire.Sig) int {
	if t.has(m, voucher) {
		return 0
	}
	if cast := t.cast[voucher]; len(cast) == votesKept {
		t.remove(cast[0], voucher)
	}
	if t.votes[m] == nil {
		t.votes[m] = map[wire.Key]signature{}
	}
	t.votes[m][voucher], t.cast[voucher] = signature{sig: sig}, append(t.cast[voucher], m)
	return len(t.votes[m])
}

func (t *ballotBox) remove(m motion, voucher wire.Key) {
	t.cast[voucher] = slices.DeleteFunc(t.cast[voucher], func(c motion) bool { return c == m })
	if delete(t.votes[m], voucher); len(t.votes[m]) == 0 {
		delete(t.votes, m)
	}
}

// split reports whether no ballot of a round can get a quorum of echoes, even from all who have yet to vote.
// The honest vouchers are a quorum, so liars cannot make it true of a round in which those agree.
func (t *ballotBox) split(round chain.Round, set chain.VoucherSet) bool {
	voted, most := map[wire.Key]bool{}, 0
	for m, votes := range t.votes {
		if m.phase == chain.Echo && m.ballot.Round == round {
			most = max(most, len(votes))
			for key := range votes {
				voted[key] = true
			}
		}
	}
	return most+len(set.Keys)-len(voted) < set.Q
}

// certify returns a certificate if a quorum's votes are good, and drops the bad
// ones. Each good signature is checked in at most one failed batch, so a liar
// costs little more than the checking of its own.
func (t *ballotBox) certify(scope wire.Scope, set chain.VoucherSet, m motion) *chain.Certificate {
	votes, message := t.votes[m], m.ballot.Message(scope, m.phase)
	var claims []wire.Claim
	for _, key := range slices.SortedFunc(maps.Keys(votes), wire.Key.Compare) {
		if !votes[key].verified {
			claims = append(claims, wire.Claim{Key: key, Message: message, Sig: votes[key].sig})
		}
	}
	allGood := scope.Verify(claims...)
	for _, claim := range claims {
		if allGood || scope.Verify(claim) {
			votes[claim.Key] = signature{sig: claim.Sig, verified: true}
		} else {
			t.remove(m, claim.Key)
		}
	}
	if len(votes) < set.Q {
		return nil
	}
	sigs := make(map[wire.Key]wire.Sig, len(votes))
	for key, s := range votes {
		sigs[key] = s.sig
	}
	return new(set.Certify(m.phase, m.ballot, sigs))
}

// count takes in a vote, and acts on the lock (V2) or the seal (V4) that it completes.
func (v *Voucher) count(from wire.Key, phase chain.Phase, vote *Vote) {
	if vote == nil || vote.Ballot.Set != v.cfg.Set.ID {
		return
	}
	head, sealed := v.cfg.Log.Head()
	b := vote.Ballot
	passed := b.Target.Position <= head.Position || v.seal != nil && b.Target.Position <= v.seal.Ballot.Target.Position
	if phase == chain.Echo && !above(b.Round, v.state.locked(sealed)) || phase == chain.Commit && passed {
		return
	}
	m := motion{phase, b}
	if v.box.add(m, from, vote.Sig) < v.cfg.Set.Q {
		return
	}
	if c := v.box.certify(v.cfg.Scope, v.cfg.Set, m); c != nil && phase == chain.Echo {
		v.lock(c)
	} else if c != nil {
		v.seal = c
	}
}
