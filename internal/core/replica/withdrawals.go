package replica

import (
	"cmp"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/view"
)

// spreadWithdrawals sends new withdrawals over every link at once, and so ahead of any later
// signature. They are rare, and each one that is late may cost somebody a device.
func (r *Replica) spreadWithdrawals(from wire.Key, news chain.News) {
	tell := func(words []chain.Withdrawal, hears func(*link) bool) {
		if len(words) == 0 {
			return
		}
		body := Frame(KindWithdrawals, wire.Encode(words))
		for _, l := range r.links {
			if l.member && hears(l) {
				r.push(l, body, maxPush)
			}
		}
	}
	fresh := news.Fresh.Withdrawals
	tell(slices.DeleteFunc(slices.Clone(fresh), r.ledger.Idle), func(l *link) bool { return l.peer != from })
	if from == r.self { // an idle date goes one step, so that it is not lost with an admin's laptop
		tell(lists.Filter(fresh, r.ledger.Idle), func(l *link) bool { return l.following || r.ledger.Roster().Authority().IsVoucher(l.peer) })
	}
	// A batch that gathered signatures from before and after could add up to a quorum.
	if news.Uncounted {
		r.spreadWithheld()
		if !r.batch.Empty() {
			r.pushBatch(wire.Key{})
		}
	}
}

func (r *Replica) receiveWithdrawals(from wire.Key, list []chain.Withdrawal) error {
	_, err := r.add(from, chain.Bundle{Withdrawals: list})
	return err
}

// nameWithdrawals puts the shortest first, so that one admin's long ones keep no others waiting.
func (h *holdings) nameWithdrawals() {
	slices.SortStableFunc(h.pending.Withdrawals, func(a, b chain.Withdrawal) int {
		return cmp.Compare(len(a.Keys)+len(a.Changes), len(b.Keys)+len(b.Changes))
	})
	for _, w := range h.pending.Withdrawals {
		h.withdrawals = append(h.withdrawals, itemOf('w', w.ID(), wire.Hash{}))
	}
	h.items = append(h.items, h.withdrawals...)
}

// withdrawalsBeyond returns a message with about budget bytes of the withdrawals that a peer lacks, or nil.
func (h *holdings) withdrawalsBeyond(theirs []item, budget int) []byte {
	p := packer{budget: budget}
	for i, it := range h.withdrawals {
		if !among(theirs, it) {
			pack(&p, &p.Withdrawals, h.pending.Withdrawals[i])
		}
	}
	if p.Empty() {
		return nil
	}
	return Frame(KindWithdrawals, wire.Encode(p.Withdrawals))
}

func (r *Replica) reportQuarantine(news chain.News) {
	report := func(kind view.Kind, keys []wire.Key, what string) {
		for _, key := range keys {
			name := r.ledger.Roster().Label(key)
			r.emit(view.Event{Kind: kind, Key: key, Device: name, Detail: name + what})
		}
	}
	report(view.Quarantined, news.Suspended, " is suspended while its removal waits")
	report(view.Released, news.Released, " is no longer suspended")
}

func (r *Replica) reportTooLate(news chain.News) {
	members := r.ledger.Roster()
	for _, o := range news.TooLate {
		var names []string
		for _, admin := range members.Authority().Admins {
			if slices.Contains(o.Admins, admin.Key) {
				names = append(names, admin.Name)
			}
		}
		slices.Sort(names)
		e := view.Event{Kind: view.TooLate, Hash: o.Change, Detail: "change " + o.Change.Short() + " got its quorum"}
		if o.Key != (wire.Key{}) {
			e.Key, e.Device, e.Detail = o.Key, members.Label(o.Key), "its order was completed"
		}
		e.Detail += " although " + strings.Join(names, ", ") + " withdrew, and stands"
		r.emit(e)
	}
}
