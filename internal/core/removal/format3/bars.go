package format3

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
)

// Bars returns the keys that some orders remove by themselves, apart from those that are
// barred already, and the orders that show it. It needs no ledger, so any goroutine may call it.
// It checks no signature until it has counted a quorum, and stops at the first bad one.
func (r *Rule) Bars(scope wire.Scope, orders []removal.Order, barred func(wire.Key) bool) (keys []wire.Key, proof []removal.Order, err error) {
	return r.Follows(scope, orders, Qualifier{}, barred)
}

// Follows is Bars for another device's orders. A smaller, former quorum counts only where that device has obeyed it.
func (r *Rule) Follows(scope wire.Scope, orders []removal.Order, q Qualifier, barred func(wire.Key) bool) (keys []wire.Key, proof []removal.Order, err error) {
	signers := map[wire.Key]bool{}
	for _, o := range orders {
		if err := o.CheckShape(); err != nil {
			return nil, nil, err
		}
		for _, s := range o.Sigs {
			signers[s.Admin] = true
		}
	}
	if len(signers) < r.LeastQuorum() {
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
	verified := make([][]removal.Signature, len(orders))
	for _, key := range lists.SortedKeys(naming) {
		judge := r.from(q.Floor(key))
		shares := judge.sharesAgainst(key, orders, naming[key])
		var sigs []removal.Signature
		for _, part := range shares {
			sigs = append(sigs, part.sigs...)
			fresh := slices.DeleteFunc(part.sigs, func(s removal.Signature) bool { return slices.ContainsFunc(verified[part.order], s.Equal) })
			if len(fresh) == 0 {
				continue
			}
			if err := removal.VerifySignatures(scope, removal.ID(orders[part.order].Keys), fresh); err != nil {
				return nil, nil, err
			}
			verified[part.order] = append(verified[part.order], fresh...)
		}
		if judge.Quorum(sigs, key) != nil {
			keys = append(keys, key)
		}
	}
	for i, sigs := range verified {
		if len(sigs) > 0 && slices.ContainsFunc(orders[i].Keys, func(key wire.Key) bool { return lists.Has(keys, key) }) {
			proof = append(proof, removal.Order{Keys: orders[i].Keys, Sigs: sigs})
		}
	}
	return keys, proof, nil
}

// A share is what one order adds to a quorum.
type share struct {
	order int
	sigs  []removal.Signature
}

// maxVersions bounds how many of one admin's signatures against a key are tried.
const maxVersions = 8

// sharesAgainst picks signatures from the orders that name a key, or none if their admins are too few.
// What the signatures say of withdrawals is weighed only once they are verified.
func (r *Rule) sharesAgainst(key wire.Key, orders []removal.Order, naming []int) (shares []share) {
	signers, plain := make([]removal.Signature, 0, 8), make([]removal.Signature, 0, 8)
	versions := map[wire.Key]int{}
	for _, i := range naming {
		part := share{order: i, sigs: make([]removal.Signature, 0, len(orders[i].Sigs))}
		for _, s := range orders[i].Sigs {
			repeats := s.Plain() && removal.Order{Sigs: plain}.SignedBy(s.Admin)
			if s.Named() || repeats || versions[s.Admin] == maxVersions || !r.MayRemove(s.Admin, key) {
				continue
			}
			versions[s.Admin]++
			part.sigs, signers = append(part.sigs, s), append(signers, s.Alone())
			if s.Plain() {
				plain = append(plain, s)
			}
		}
		if shares = append(shares, part); len(part.sigs) > 0 && r.Quorum(plain, key) != nil {
			return shares
		}
	}
	if r.Quorum(signers, key) == nil {
		return nil
	}
	return shares
}
