package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// urgentQuiet is how long other work waits after an order arrives, so that the
// order has the processor and the uplink to itself.
const urgentQuiet = 60 * time.Millisecond

// beginQuiet does not prolong a quiet that has begun.
func (r *Replica) beginQuiet() {
	if r.quietUntil <= r.now.Boot {
		r.quietUntil = r.now.Boot + urgentQuiet
	}
}

// deferWork puts off the work that an order causes. stepAt is when r.v was due a turn
// before the order came.
func (r *Replica) deferWork(stepAt time.Duration) {
	r.beginQuiet()
	r.stepAt = min(stepAt, r.quietUntil)
}

// Receive takes a message from an authenticated key, which may be a stranger's.
// An error wraps a wire.Refusal. wire.ErrReplayed is routine: it means that
// another peer was quicker.
func (r *Replica) Receive(now clock.Time, from wire.Key, body []byte) error {
	r.begin(now)
	kind, payload, err := Unframe(body)
	if err == nil && kind == KindUrgent && r.urgent.has(payload) {
		return wire.ErrReplayed
	}
	if refusal := r.admit(from, kind.Unpacked()); refusal != nil {
		return refusal
	}
	r.startMeter()
	if err == nil {
		err = r.dispatch(from, kind, payload)
	}
	r.charge(from, kind.Unpacked(), len(body), err)
	if kind != KindUrgent {
		r.finish()
	}
	return err
}

// admit decides, before any decoding, whether a peer is heard at all.
func (r *Replica) admit(from wire.Key, kind Kind) error {
	l := r.link(from)
	switch {
	case r.isBarred(from):
		return wire.ErrBarred
	case !r.known(from) && (l == nil || !kind.fromStranger(r.syncs(from))):
		return wire.ErrStranger
	case r.limited(from, kind):
		if l != nil {
			r.dropped(l, kind)
		}
		return wire.ErrRateLimited
	}
	return nil
}

// fromStranger reports whether a linked stranger, with or without a pass, may send a message of this kind.
func (k Kind) fromStranger(pass bool) bool {
	switch k {
	case KindDigest, KindSummary, KindPush, KindAnswer, KindSlice, KindPass, KindInterest, KindUnread:
		return true
	case KindUrgent, KindPull, KindWithdrawals, KindVoucher:
		return pass
	default:
		return false
	}
}

func (r *Replica) dispatch(from wire.Key, kind Kind, payload []byte) error {
	switch kind {
	case KindUrgent:
		return r.receiveUrgent(from, payload)
	case KindDigest:
		return r.receiveDigest(from, payload)
	case KindSummary:
		return decodeFor(r.receiveSummary, from, payload)
	case KindPush:
		return decodeFor(r.receivePush, from, payload)
	case KindPull:
		return decodeFor(r.receivePull, from, payload)
	case KindAnswer:
		return decodeFor(r.receiveAnswer, from, payload)
	case KindInterest:
		return r.receiveInterest(from, payload)
	case KindSlice:
		return r.receiveSlice(from, payload)
	case KindWithdrawals:
		return decodeFor(r.receiveWithdrawals, from, payload)
	case KindPass:
		return decodeFor(r.receivePass, from, payload)
	case KindChallenge:
		return decodeFor(r.receiveChallenges, from, payload)
	case KindUrgent | packedKind, KindPush | packedKind, KindAnswer | packedKind:
		return r.receivePacked(from, kind.Unpacked(), payload)
	case KindPush | cutKind, KindAnswer | cutKind:
		return r.receiveCut(from, kind.Unpacked(), payload)
	case KindUnread:
		r.receiveUnread(from, payload)
		return nil
	case KindVoucher:
		r.stepAt = r.now.Boot
		return r.v.receive(r.now, from, payload)
	}
	return fmt.Errorf("%w: no message is of kind %d", wire.ErrMalformed, kind)
}

func decodeFor[T any](handle func(wire.Key, T) error, from wire.Key, payload []byte) error {
	m, err := wire.Decode[T](payload)
	if err != nil {
		return err
	}
	return handle(from, m)
}

// receiveUrgent is the path that cut-off time measures. It verifies and bars,
// and leaves everything else to a later Tick.
func (r *Replica) receiveUrgent(from wire.Key, payload []byte) error {
	b, err := chain.DecodeUrgent(payload)
	if err != nil {
		return err
	}
	stepAt := r.stepAt
	news, lacked, err := r.addAbridged(from, b)
	if lacked != nil {
		r.noteOffer(from, *lacked)
	}
	if !news.Fresh.Empty() {
		r.deferWork(stepAt)
	}
	if err == nil || errors.Is(err, wire.ErrReplayed) {
		r.urgent.add(payload)
	}
	return err
}

func (r *Replica) receivePush(from wire.Key, m push) error {
	before := len(r.next.Urgent)
	news, err := r.offered(from, m.Objects, m.Length)
	if r.fromGateway(from) {
		r.fedAt = r.now.Boot
	} else if news.Pressing() { // the signatures met here, so the sender may hold only its own
		for _, u := range r.next.Urgent[before:] {
			r.send(from, u.Body)
		}
	}
	r.spread(from, news, pushed)
	if l := r.link(from); l != nil {
		l.length = m.Length
		r.stir(l)
		l.unsure = l.unsure || errors.Is(err, chain.ErrMissing)
	}
	return err
}

// offered adds what a peer sent from a log of some length. A stranger may only advance the head.
func (r *Replica) offered(from wire.Key, b chain.Bundle, length uint64) (chain.News, error) {
	b, err := b.Unwrapped()
	if err != nil {
		return chain.News{}, err
	}
	b.Under = max(length, 1) - 1
	if !r.syncs(from) {
		b = chain.Bundle{Log: b.Log, Checkpoint: b.Checkpoint, Records: b.Records, Seals: b.Seals}
		sealed := func(rec chain.Record) bool { return rec.Seal != nil || rec.Entry.Header.Position == 0 }
		if b.Checkpoint == nil && len(b.Seals) == 0 && !slices.ContainsFunc(b.Records, sealed) {
			return chain.News{}, fmt.Errorf("%w: its offer holds no seal", wire.ErrStranger)
		}
	}
	news, _, err := r.addAbridged(from, b)
	return news, err
}

// addAbridged adds as much of a peer's bundle as it can expand, and names a list that it lacks for the rest.
func (r *Replica) addAbridged(from wire.Key, b chain.Bundle) (news chain.News, lacked *wire.Hash, err error) {
	b, _, lacked = r.lists.expand(b)
	if lacked == nil || !b.Empty() {
		news, err = r.add(from, b)
	}
	if lacked != nil && !chain.Grave(err) {
		err = errUnknownList
	}
	return news, lacked, err
}

// recent remembers the last few urgent payloads that were good, so that the
// copies which follow cost one hash each.
type recent struct {
	sums [64]wire.Hash
	next int
}

func (s *recent) has(payload []byte) bool {
	return slices.Contains(s.sums[:], sha256.Sum256(payload))
}

func (s *recent) add(payload []byte) {
	s.sums[s.next] = sha256.Sum256(payload)
	s.next = (s.next + 1) % len(s.sums)
}
