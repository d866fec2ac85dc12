package replica

import (
	"errors"
	"maps"
	"time"

	"qmesh/internal/chain"
	"qmesh/internal/wire"
)

// Peers are limited by the processor time that they cost, as estimated from
// the size and fate of their messages. Honest traffic is cheap by this measure
// even in a burst, because a signature that verifies is charged to nobody.
const (
	costOfMessage = 50 * time.Microsecond
	costOfByte    = 20 * time.Nanosecond
	// A refused message may have been all signatures, each checked in vain.
	costOfRefusal     = time.Millisecond
	costOfRefusedByte = 600 * time.Nanosecond
	costOfAnswer      = time.Millisecond

	// A member may use one part in memberShare of a processor, and a stranger
	// one in strangerShare. Either may borrow against the next maxDebt.
	memberShare   = 10
	strangerShare = 100
	maxDebt       = 20 * time.Second
)

// limits holds the time by which each peer will have paid for what it has used.
type limits struct {
	paidAt map[wire.Key]time.Duration
}

// account returns the key that pays for a message. Keys are free, so strangers
// share one account for the offers that nobody asked for.
func (r *Replica) account(from wire.Key, kind Kind) wire.Key {
	if kind == KindPush && !r.known(from) {
		return wire.Key{}
	}
	return from
}

func (r *Replica) limited(from wire.Key, kind Kind) bool {
	return r.paidAt[r.account(from, kind)] > r.now.Boot+maxDebt
}

func (r *Replica) charge(from wire.Key, kind Kind, size int, err error) {
	cost := costOfMessage + time.Duration(size)*costOfByte
	switch {
	case err == nil && kind == KindAnswer:
		return
	case err != nil && !errors.Is(err, wire.ErrReplayed) && !errors.Is(err, chain.ErrMissing):
		cost += costOfRefusal + time.Duration(size)*costOfRefusedByte
	}
	r.bill(r.account(from, kind), cost)
}

func (r *Replica) bill(account wire.Key, cost time.Duration) {
	if r.known(account) {
		cost *= memberShare
	} else {
		cost *= strangerShare
	}
	if r.paidAt == nil {
		r.paidAt = map[wire.Key]time.Duration{}
	}
	// The debt is capped, so that one bad message cannot silence a peer for long.
	r.paidAt[account] = min(max(r.paidAt[account], r.now.Boot)+cost, r.now.Boot+2*maxDebt)
}

// forgive drops the accounts that are paid up.
func (l *limits) forgive(now time.Duration) {
	maps.DeleteFunc(l.paidAt, func(_ wire.Key, at time.Duration) bool { return at <= now })
	if len(l.paidAt) == 0 {
		l.paidAt = nil
	}
}
