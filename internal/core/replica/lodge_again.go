package replica

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// Checks repair the loss of an order, but say nothing of a signature, and links stall where a flood loses most of their packets.
// So the device at which a signature was made repeats it in datagrams. All such devices choose the same hubs, by the key that
// is to go, so the signatures meet there even if no hub can reach another.

const (
	// The repeats are at least lodgeGap apart, slow down as they age, and end after lodgeFor.
	lodgeGap, lodgeFor = time.Second, 2 * time.Minute
	// They come lodgeHaste times as often while hubs that they need are silent, since a flood may be taking nine in ten.
	lodgeHaste = 8
	// They are for the newest mostLodged keys, and leave out an import that names more, which is no theft's.
	mostLodged = 8
)

// A lodging is a key that was signed against here, at some time. The next repeat is due at another.
type lodging struct {
	key       wire.Key
	since, at time.Duration
}

// lodgings holds them, oldest first.
type lodgings []lodging

func (all *lodgings) add(now time.Duration, keys []wire.Key) {
	if keys = lists.SortedSet(keys); len(keys) > mostLodged {
		return
	}
	*all = slices.DeleteFunc(*all, func(l lodging) bool { return lists.Has(keys, l.key) })
	for _, key := range keys {
		*all = append(*all, lodging{key, now, now + lodgeGap})
	}
	*all = slices.Delete(*all, 0, max(0, len(*all)-mostLodged))
}

func (all lodgings) dueAt() time.Duration {
	at := Never
	for _, l := range all {
		at = min(at, l.at)
	}
	return at
}

// takeDue returns the keys whose repeats are, and forgets those that are over.
func (all *lodgings) takeDue(now time.Duration, barred func(wire.Key) bool) (due []wire.Key) {
	*all = slices.DeleteFunc(*all, func(l lodging) bool { return now-l.since > lodgeFor || barred(l.key) })
	for i, l := range *all {
		if l.at <= now {
			due, (*all)[i].at = append(due, l.key), now+max(lodgeGap, (now-l.since)/8)
		}
	}
	return due
}

// hasten brings a key's next repeat forward. All the keys share the quicker pace.
func (all lodgings) hasten(now time.Duration, key wire.Key) {
	l := &all[slices.IndexFunc(all, func(l lodging) bool { return l.key == key })]
	l.at = min(l.at, now+(l.at-now)*time.Duration(len(all))/lodgeHaste)
}

func (r *Replica) lodgeAgain() {
	for _, key := range r.lodged.takeDue(r.now.Boot, r.isBarred) {
		b := r.waitingAgainst(key)
		if b.Empty() {
			continue
		}
		body, members := r.pushMessage(b).whole, r.ledger.Roster()
		hubs := members.AnchorsAmong(key, r.v.around.Hubs)
		if m := members.Authority().M(); len(hubs) < m { // a flood makes hubs seem silent
			silent := members.AnchorsAmong(key, r.v.around.SilentHubs)
			if hubs = append(hubs, silent...); len(silent) > 0 {
				r.lodged.hasten(r.now.Boot, key)
			}
			hubs = append(hubs, lists.Without(members.Anchors(key), hubs)...)
		}
		hubs = slices.DeleteFunc(hubs, r.isBarred)
		for _, hub := range lists.Without(hubs[:min(len(hubs), members.Authority().M())], []wire.Key{r.self}) {
			r.sendDirect(hub, body)
		}
	}
}

// waitingAgainst reads the signatures from the ledger, so it has none that was withdrawn meanwhile. Their entry goes with them, as at first.
func (r *Replica) waitingAgainst(key wire.Key) chain.Bundle {
	const budget = 4 << 10
	p := packer{budget: budget}
	for _, o := range lists.Filter(r.ledger.OrdersFor(key), func(o chain.Order) bool { return len(o.Keys) <= mostLodged }) {
		pack(&p, &p.Orders, o)
	}
	if p.Empty() {
		return p.Bundle
	}
	for _, record := range r.holdings().pending.Records {
		if n := r.ledger.Node(record.Entry.Header.Hash()); n != nil && slices.Contains(n.Removes, key) {
			pack(&p, &p.Records, record)
		}
	}
	return p.Bundle
}
