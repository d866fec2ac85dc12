package chain

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"qmesh/internal/wire"
)

// Bars returns the keys that some orders remove by themselves, apart from those that are
// barred already, and the orders that show it. It needs no ledger, so any goroutine may call it.
// It checks no signature until it has counted a quorum, and stops at the first bad one.
func (m *Mandate) Bars(scope wire.Scope, orders []Order, barred func(wire.Key) bool) (keys []wire.Key, proof []Order, err error) {
	signers := map[wire.Key]bool{}
	for _, o := range orders {
		if err := o.checkShape(); err != nil {
			return nil, nil, err
		}
		for _, s := range o.Sigs {
			signers[s.Admin] = true
		}
	}
	if len(signers) < m.leastQuorum() {
		return nil, nil, nil
	}
	naming := map[wire.Key][]int{}
	for i, o := range orders {
		for _, key := range o.Keys {
			if !barred(key) {
				naming[key] = append(naming[key], i)
			}
		}
	}
	verified := make([][]Signature, len(orders))
	for _, key := range sortedKeys(naming) {
		quorum := m.quorumAgainst(key, orders, naming[key])
		for _, part := range quorum {
			fresh := slices.DeleteFunc(part.sigs, func(s Signature) bool { return slices.Contains(verified[part.order], s) })
			if len(fresh) == 0 {
				continue
			}
			if err := verifyOrder(scope, RemovalID(orders[part.order].Keys), fresh); err != nil {
				return nil, nil, err
			}
			verified[part.order] = append(verified[part.order], fresh...)
		}
		if len(quorum) > 0 {
			keys = append(keys, key)
		}
	}
	for i, sigs := range verified {
		if len(sigs) > 0 {
			proof = append(proof, Order{Keys: orders[i].Keys, Sigs: sigs})
		}
	}
	return keys, proof, nil
}

// A share is what one order adds to a quorum.
type share struct {
	order int
	sigs  []Signature
}

// quorumAgainst picks one signature for each admin from the orders that name a key,
// or none if they are too few.
func (m *Mandate) quorumAgainst(key wire.Key, orders []Order, naming []int) (quorum []share) {
	var signers []wire.Key
	for _, i := range naming {
		part := share{order: i}
		for _, s := range orders[i].Sigs {
			if m.mayRemove(s.Admin, key) && !slices.Contains(signers, s.Admin) {
				signers, part.sigs = append(signers, s.Admin), append(part.sigs, s)
			}
		}
		if quorum = append(quorum, part); m.removes(signers, key) {
			return quorum
		}
	}
	return nil
}

func (o Order) checkShape() error {
	counted := len(o.Sigs) > 0 && len(o.Sigs) <= maxOrderSigs
	if !counted || len(o.Keys) == 0 || !ascending(o.Keys) {
		return fmt.Errorf("%w: a removal order holds keys, in order, and 1 to %d signatures", wire.ErrMalformed, maxOrderSigs)
	}
	if len(o.Keys) > MaxOrderList {
		return fmt.Errorf("%w: a removal order names at most %d keys, so that it fits a message", wire.ErrOversized, MaxOrderList)
	}
	return nil
}

// Bar shuts out keys whose orders the caller has seen complete. They stay barred even
// if those orders were lost with the power, or the admins have changed since.
func (l *Ledger) Bar(keys []wire.Key) News {
	l.bar(keys)
	return l.takeNews()
}

// RememberOrders returns a scope that does not check again a signature on a removal order which it
// has lately found good. Those who share it pay once for each, and at the deciding moment only for the last.
func RememberOrders(scope wire.Scope) wire.Scope {
	m := &orderMemo{scope: scope, prefix: orderMessage(scope, wire.Hash{})}
	m.prefix = m.prefix[:len(m.prefix)-hashSize]
	return wire.Scope{Log: scope.Log, Scheme: m.verify}
}

type orderMemo struct {
	scope  wire.Scope
	prefix []byte // of what every order signs

	mu   sync.Mutex
	good [256]wire.Hash // by their first byte
}

func (m *orderMemo) verify(claims []wire.Claim) bool {
	var unknown []wire.Claim
	var sums []wire.Hash
	for _, c := range claims {
		if bytes.HasPrefix(c.Message, m.prefix) {
			sum := sha256.Sum256(slices.Concat(c.Key[:], c.Sig[:], c.Message))
			if m.holds(sum) {
				continue
			}
			sums = append(sums, sum)
		}
		unknown = append(unknown, c)
	}
	if !m.scope.Verify(unknown...) {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, sum := range sums {
		m.good[sum[0]] = sum
	}
	return true
}

func (m *orderMemo) holds(sum wire.Hash) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.good[sum[0]] == sum
}
