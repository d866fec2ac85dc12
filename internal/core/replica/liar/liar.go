// Package liar makes a voucher lie, from outside the product's code. Only the
// lab, the simulator and tests import it.
package liar

import (
	"sync"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/receipt"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/seal"
	"qmesh/internal/core/secret"
)

// A Liar holds a real voucher's key. It is safe for concurrent use.
type Liar struct {
	scope wire.Scope
	key   wire.Signer

	mu     sync.Mutex
	signed map[voted]bool
}

type voted struct {
	to     wire.Key
	ballot chain.Ballot
}

// New returns a liar that signs with key.
func New(scope wire.Scope, key wire.Signer) *Liar {
	return &Liar{scope: scope, key: key, signed: map[voted]bool{}}
}

// Reply returns the most harmful messages to send back to the sender of body.
// If handled is true, keep body from the voucher's honest replica. The liar:
//
//   - grants any nonce with age 0, and answers any confirmation, naming no head and no order
//   - echoes and commits whatever ballot each peer shows it, so it backs every rival
//   - tells a voucher that has restarted that there is no lock
//   - gives a false group secret, and withholds receipts while claiming to have had the order for ages
func (l *Liar) Reply(from wire.Key, body []byte) (replies [][]byte, handled bool) {
	m := Open(body)
	var lie replica.VoucherMessage
	switch {
	case m.Lease != nil && m.Lease.Ask != nil:
		lie.Lease = &lease.Message{Answer: &lease.Answer{Nonce: *m.Lease.Ask, Frontier: l.genesis()}}
	case m.Lease != nil && m.Lease.Request != nil:
		grants, err := lease.Sign(l.scope, l.key, []lease.Nonce{m.Lease.Request.Nonce}, 0, l.genesis())
		if err != nil {
			return nil, true
		}
		lie.Lease = &lease.Message{Reply: &grants[0]}
	case m.Seal != nil:
		return l.flatter(from, m.Seal), true
	case m.Secret != nil && m.Secret.Want != 0:
		lie.Secret = &secret.Message{Give: &secret.Secret{1}}
	case m.Receipt != nil && m.Receipt.Canvass != nil:
		lie.Receipt = &receipt.Message{Batch: &receipt.Batch{Barred: m.Receipt.Canvass.Barred, Held: 1 << 60}}
	default:
		return nil, false
	}
	return [][]byte{lie.Frame()}, true
}

func (l *Liar) genesis() lease.Frontier { return lease.NewFrontier(0, l.scope.Log, nil) }

// flatter agrees with a report. It repeats itself only when polled, so that two liars fall silent.
func (l *Liar) flatter(from wire.Key, r *seal.Report) (replies [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	base := seal.Report{Set: r.Set, Top: r.Top, Answer: r.Poll}
	for _, vote := range []*seal.Vote{r.Echo, r.Commit} {
		if vote == nil || l.signed[voted{from, vote.Ballot}] && r.Poll == nil {
			continue
		}
		l.signed[voted{from, vote.Ballot}] = true
		lie := base
		lie.Echo, lie.Commit = l.vote(vote.Ballot, chain.Echo), l.vote(vote.Ballot, chain.Commit)
		replies = append(replies, replica.VoucherMessage{Seal: &lie}.Frame())
	}
	if len(replies) == 0 && r.Poll != nil {
		replies = append(replies, replica.VoucherMessage{Seal: &base}.Frame())
	}
	return replies
}

func (l *Liar) vote(b chain.Ballot, phase chain.Phase) *seal.Vote {
	sig, err := l.key.Sign(b.Message(l.scope, phase))
	if err != nil {
		return nil
	}
	return &seal.Vote{Ballot: b, Sig: sig}
}
