package chain

import (
	"bytes"
	"crypto/sha256"
	"sync"

	"qmesh/internal/base/wire"
)

// RememberOrders returns a scope that does not check again a signature on a removal order which it
// has lately found good. Those who share it pay once for each, and at the deciding moment only for the last.
func RememberOrders(scope wire.Scope) wire.Scope {
	m := &orderMemo{scope: scope, newer: map[wire.Hash]struct{}{}}
	return wire.Scope{Log: scope.Log, Scheme: m.verify}
}

// remembered is how many of the newest signatures a memo is sure to hold: a quorum's on each of 100 removals.
const remembered = 512

// orderLabels starts every message that removal.Message returns.
var orderLabels = []byte("qmesh/order/")

type orderMemo struct {
	scope wire.Scope

	mu           sync.Mutex
	newer, older map[wire.Hash]struct{}
}

func (m *orderMemo) verify(claims []wire.Claim) bool {
	var unknown []wire.Claim
	sums := make([]wire.Hash, 0, 8)
	for _, c := range claims {
		if bytes.HasPrefix(c.Message, orderLabels) {
			sum := sha256.Sum256(append(append(append(make([]byte, 0, 256), c.Key[:]...), c.Sig[:]...), c.Message...))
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
		if len(m.newer) == remembered {
			m.newer, m.older = map[wire.Hash]struct{}{}, m.newer
		}
		m.newer[sum] = struct{}{}
	}
	return true
}

func (m *orderMemo) holds(sum wire.Hash) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, newer := m.newer[sum]
	_, older := m.older[sum]
	return newer || older
}
