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
	if words := r.pressing(news.Fresh.Withdrawals); len(words) > 0 {
		r.unsyncedWords++
		r.afterSync(func() { r.unsyncedWords-- })
		body := &outgoing{whole: Frame(KindWithdrawals, wire.Encode(words))}
		for _, l := range r.links {
			if l.member && l.peer != from {
				r.push(l, body, maxPush)
			}
		}
	}
	// A batch that gathered signatures from before and after could add up to a quorum.
	if news.Uncounted {
		r.spreadWithheld()
		if !r.batch.Empty() {
			r.pushBatch(wire.Key{})
		}
	}
}

// pressing leaves out of some words the idle dates, which are pushed like the signatures that they date.
func (r *Replica) pressing(words []chain.Withdrawal) []chain.Withdrawal {
	return slices.DeleteFunc(slices.Clone(words), r.ledger.Idle)
}

func (r *Replica) receiveWithdrawals(from wire.Key, list []chain.Withdrawal) error {
	news, err := r.add(from, chain.Bundle{Withdrawals: list})
	r.spread(from, chain.News{Fresh: chain.Bundle{Withdrawals: news.Fresh.Withdrawals}}, pushed)
	return err
}

// nameWithdrawals puts the shortest first, so that one admin's long ones keep no others waiting.
func (h *holdings) nameWithdrawals() {
	lists.SortStable(h.pending.Withdrawals, func(a, b chain.Withdrawal) int {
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
