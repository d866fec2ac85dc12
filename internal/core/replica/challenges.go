package replica

import (
	"fmt"
	"io"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/challenge"
)

// challengeHost is the replica as its board of challenges sees it.
type challengeHost struct{ r *Replica }

func (h challengeHost) Ledger() *chain.Ledger { return h.r.ledger }

func (h challengeHost) Links() []wire.Key { return h.r.members() }

func (h challengeHost) Send(to wire.Key, m challenge.Message) {
	if h.r.v.member(to) {
		h.r.send(to, Frame(KindChallenge, wire.Encode(m)))
	}
}

// Challenges returns those of restored vouchers that an admin's tool should answer, or for the zero key all that are open.
func (r *Replica) Challenges(now clock.Time, admin wire.Key) []challenge.Challenge {
	return r.v.challenges.Open(now.Boot, admin)
}

// Answer takes an admin's answer from a local command, and sends it on to the vouchers that asked.
func (r *Replica) Answer(now clock.Time, a challenge.Answer) error {
	r.begin(now)
	defer r.finish()
	return r.receiveChallenges(r.self, challenge.Message{Answer: &a})
}

func (r *Replica) receiveChallenges(from wire.Key, m challenge.Message) error {
	if r.ledger.Empty() {
		return ErrNoLog
	}
	if r.v.challenges.Asking() {
		r.v.soon()
	}
	return r.v.challenges.Receive(r.now.Boot, from, m)
}

// stepChallenge keeps this device's challenge out for as long as it waits for a proof.
func (v *vouching) stepChallenge() time.Duration {
	r, board := v.r, v.challenges
	var err error
	switch waits := v.awaitsProof(); {
	case waits && !board.Asking():
		var nonce wire.Hash
		if _, err = io.ReadFull(r.cfg.Rand, nonce[:]); err == nil {
			board.Ask(r.now.Boot, nonce)
		}
	case !waits && board.Asking():
		err = board.End(r.now.Boot)
	}
	wake := Never
	if err == nil {
		wake, err = board.Step(r.now.Boot)
	}
	if err != nil {
		r.problem(fmt.Errorf("asking the admins after a restore: %w", err))
	}
	return wake
}
