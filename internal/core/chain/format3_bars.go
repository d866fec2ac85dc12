package chain

import (
	"slices"

	"qmesh/internal/base/wire"
)

// Bars returns the keys that some orders remove by themselves, apart from those that are
// barred already, and the orders that show it. It needs no ledger, so any goroutine may call it.
// It checks no signature until it has counted a quorum, and stops at the first bad one.
func (m *Mandate) Bars(scope wire.Scope, orders []Order, barred func(wire.Key) bool) (keys []wire.Key, proof []Order, err error) {
	return m.bars(scope, orders, barred, noFloor)
}

// BarsIn is Bars for a bundle's orders. A smaller, former quorum counts only where their sender has obeyed it.
func (m *Mandate) BarsIn(scope wire.Scope, b Bundle, barred func(wire.Key) bool) (keys []wire.Key, proof []Order, err error) {
	return m.bars(scope, b.Orders, barred, b.floor())
}

func (m *Mandate) bars(scope wire.Scope, orders []Order, barred func(wire.Key) bool, least floor) (keys []wire.Key, proof []Order, err error) {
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
		judge := m.from(least(key))
		shares := judge.sharesAgainst(key, orders, naming[key])
		var sigs []Signature
		for _, part := range shares {
			sigs = append(sigs, part.sigs...)
			fresh := slices.DeleteFunc(part.sigs, func(s Signature) bool { return slices.ContainsFunc(verified[part.order], s.equal) })
			if len(fresh) == 0 {
				continue
			}
			if err := verifyOrder(scope, RemovalID(orders[part.order].Keys), fresh); err != nil {
				return nil, nil, err
			}
			verified[part.order] = append(verified[part.order], fresh...)
		}
		if judge.quorum(sigs, key) != nil {
			keys = append(keys, key)
		}
	}
	for i, sigs := range verified {
		if len(sigs) > 0 && slices.ContainsFunc(orders[i].Keys, func(key wire.Key) bool { return has(keys, key) }) {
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

// maxVersions bounds how many of one admin's signatures against a key are tried.
const maxVersions = 8

// sharesAgainst picks signatures from the orders that name a key, or none if their admins are too few.
// What the signatures say of withdrawals is weighed only once they are verified.
func (m *Mandate) sharesAgainst(key wire.Key, orders []Order, naming []int) (shares []share) {
	signers, plain := make([]Signature, 0, 8), make([]Signature, 0, 8)
	versions := map[wire.Key]int{}
	for _, i := range naming {
		part := share{order: i, sigs: make([]Signature, 0, len(orders[i].Sigs))}
		for _, s := range orders[i].Sigs {
			repeats := s.plain() && Order{Sigs: plain}.SignedBy(s.Admin)
			if s.named() || repeats || versions[s.Admin] == maxVersions || !m.mayRemove(s.Admin, key) {
				continue
			}
			versions[s.Admin]++
			part.sigs, signers = append(part.sigs, s), append(signers, s.alone())
			if s.plain() {
				plain = append(plain, s)
			}
		}
		if shares = append(shares, part); len(part.sigs) > 0 && m.quorum(plain, key) != nil {
			return shares
		}
	}
	if m.quorum(signers, key) == nil {
		return nil
	}
	return shares
}

// Bar shuts out keys whose orders the caller has seen complete. They stay barred even
// if those orders were lost with the power, or the admins have changed since.
func (l *Ledger) Bar(keys []wire.Key) News {
	l.bar(keys)
	return l.takeNews()
}
