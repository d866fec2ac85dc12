package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
)

// An item is a short name for one thing held above the accepted head: an entry,
// a vote, an approval, a signature on an order, an order's effect on one key, a proof or a withdrawal.
// It only says what to send, and nothing is trusted because of it.
type item uint64

func itemOf(kind byte, a, b [32]byte) item {
	sum := sha256.Sum256(slices.Concat([]byte{kind}, a[:], b[:]))
	return item(binary.BigEndian.Uint64(sum[:]))
}

func entryItem(entry wire.Hash) item { return itemOf('e', entry, wire.Hash{}) }
func barItem(key wire.Key) item      { return itemOf('b', key, wire.Hash{}) }
func proofItem(p chain.Proof) item   { return itemOf('p', p.Admin, wire.Hash{}) }

// decidersItem stands for a certificate that names those who decided its removal. A peer may hold only one that votes made.
func decidersItem(c chain.RemovalCertificate) item { return itemOf('d', c.Keys()[0], wire.Hash{}) }

// listItem stands for a long list of keys, and massItem for the bars on all the keys of a long certificate.
func listItem(list wire.Hash) item  { return itemOf('l', list, wire.Hash{}) }
func massItem(keys []wire.Key) item { return itemOf('m', listID(keys), wire.Hash{}) }

func voteItem(v chain.Vote) item {
	return signatureItem('v', v.Entry, v.Admin, chain.Signature{Heard: v.Heard}.Version())
}

// signatureItem tells apart an admin's signatures on one thing, since one may fit a quorum that another does not.
func signatureItem(kind byte, on wire.Hash, admin wire.Key, version wire.Hash) item {
	if version != (wire.Hash{}) {
		on = wire.Digest("holdings/1", []wire.Hash{on, version})
	}
	return itemOf(kind, on, admin)
}

// A digest stands for a head and its items.
type digest [12]byte

// holdings is what the ledger holds above its head, in the terms of a summary.
type holdings struct {
	valid   bool
	pending chain.Bundle
	// orders holds the items of each of pending.Orders.
	orders []orderItems
	// withdrawals holds the item of each of pending.Withdrawals, and quorate says which of pending.Records are.
	withdrawals []item
	quorate     []bool
	// tallies holds the items of each of pending.Tallies.
	tallies [][]item
	// lists holds the long lists that the orders name, and masses the keys of each long certificate.
	lists  map[wire.Hash][]wire.Key
	masses map[item][]wire.Key
	listing
	// outcomes is the part that light devices follow.
	outcomes listing
	// repairs holds what some summaries were answered with: see repairsFor.
	repairs map[wire.Hash][]*outgoing
}

type orderItems struct {
	complete bool
	items    []item
}

// holdings is worked out when first needed after a change, off an order's path.
func (r *Replica) holdings() *holdings {
	h := &r.held
	if h.valid || r.ledger.Empty() {
		return h
	}
	*h = holdings{valid: true, pending: r.ledger.Pending()}
	if untraced := r.ledger.Untraced(); len(untraced) > 0 && r.historyIsLost() { // so that every admin is told of them
		h.pending.Records = append(h.pending.Records, untraced...)
	}
	for i := range h.pending.Records {
		rec := &h.pending.Records[i]
		hash := rec.Entry.Header.Hash()
		h.items, h.quorate = append(h.items, entryItem(hash)), append(h.quorate, r.ledger.Node(hash).Quorate())
		for _, v := range rec.Votes {
			h.items = append(h.items, voteItem(v))
		}
	}
	for _, t := range h.pending.Tallies {
		named := r.nameTally(t)
		h.tallies, h.items = append(h.tallies, named), append(h.items, named...)
	}
	unlogged := setOf(r.ledger.Unlogged())
	for _, o := range h.pending.Orders {
		named := r.nameOrder(o, unlogged)
		h.orders, h.items = append(h.orders, named), append(h.items, named.items...)
	}
	h.nameLists()
	h.nameWithdrawals()
	outcomes := r.nameOutcomes(h)
	h.listing, h.outcomes = r.list(append(h.items, outcomes...)), r.list(outcomes)
	return h
}

// historyIsLost reports whether each voucher that this device is linked to has failed to give it the old entries that it wants.
func (r *Replica) historyIsLost() bool {
	a := r.ledger.Roster().Authority()
	lost := len(a.Vouchers) == 1 && a.IsVoucher(r.self)
	for _, l := range r.links {
		if a.IsVoucher(l.peer) {
			if l.dryFor == 0 {
				return false
			}
			lost = true
		}
	}
	return lost
}

// A listing is some items in order, and their digest.
type listing struct {
	items  []item
	digest digest
}

func (r *Replica) list(items []item) listing {
	slices.Sort(items)
	items = slices.Compact(items)
	items = items[:min(len(items), maxItems)]
	sum := wire.Digest("holdings/1", struct {
		Head  wire.Hash
		Items []item
	}{r.ledger.Head().Hash, items})
	return listing{items, digest(sum[:])}
}

// nameLists gives a long certificate one item, so that a summary stays small however many keys it removes.
func (h *holdings) nameLists() {
	if !anyOrder(h.pending, isLong) {
		return
	}
	h.lists, h.masses = map[wire.Hash][]wire.Key{}, map[item][]wire.Key{}
	for _, o := range lists.Filter(slices.Concat(h.pending.Orders, slices.Concat(h.pending.Removals...)), isLong) {
		id := listID(o.Keys)
		h.lists[id], h.items = o.Keys, append(h.items, listItem(id))
	}
	for _, c := range h.pending.Removals {
		if keys := c.Keys(); len(keys) > longList {
			h.masses[massItem(keys)] = keys
		}
	}
}

// inMass reports whether one of some long certificates removes a key.
func (h *holdings) inMass(key wire.Key, counts func(item) bool) bool {
	for mass, keys := range h.masses {
		if _, found := slices.BinarySearchFunc(keys, key, wire.Key.Compare); found && counts(mass) {
			return true
		}
	}
	return false
}

// bars reports whether some items show that their holder has barred a key.
func (h *holdings) bars(items []item, key wire.Key) bool {
	return h.inMass(key, func(mass item) bool { return among(items, mass) }) || among(items, barItem(key))
}

// nameTally names each approval of an undecided change. Once the change is decided, it no longer
// matters which of an admin's approvals a device holds, or whether it holds a withdrawn one.
func (r *Replica) nameTally(t chain.Tally) (items []item) {
	if _, decided := r.ledger.Tally(t.Change); decided {
		for _, admin := range r.ledger.Willing(t.Change) {
			items = append(items, itemOf('d', t.Change, admin))
		}
		return append(items, itemOf('d', t.Change, wire.Key{}))
	}
	return approvalItems(t)
}

func approvalItems(t chain.Tally) []item {
	return lists.Map(t.Approvals, func(a chain.Approval) item { return itemOf('a', t.Change, sha256.Sum256(a.Sig[:])) })
}

// nameOrder names a complete order by the keys that it bars, so that it does
// not matter which quorum signed it, and any other by its signatures.
func (r *Replica) nameOrder(o chain.Order, unlogged map[wire.Key]struct{}) orderItems {
	var items []item
	for _, key := range o.Keys {
		if _, ok := unlogged[key]; ok {
			items = append(items, barItem(key))
		} else if _, logged := r.ledger.Roster().Removed(key); !logged {
			items = nil
			break
		}
	}
	if len(items) > 0 {
		return orderItems{complete: true, items: items}
	}
	keys := wire.Digest("holdings/1", o.Keys)
	for _, s := range o.Sigs {
		items = append(items, signatureItem('s', keys, s.Admin, s.Version()))
	}
	return orderItems{items: items}
}

func among(sorted []item, it item) bool {
	_, ok := slices.BinarySearch(sorted, it)
	return ok
}

// with returns some sorted items and one more.
func with(sorted []item, it item) []item {
	sorted = sorted[:min(len(sorted), maxItems-1)]
	i, _ := slices.BinarySearch(sorted, it)
	return slices.Concat(sorted[:i], []item{it}, sorted[i:])
}

func exceeds(ours, theirs []item) bool {
	return slices.ContainsFunc(ours, func(it item) bool { return !among(theirs, it) })
}

func (h *holdings) has(it item) bool { return among(h.items, it) }

// A packer fills a bundle up to a budget. The first object always fits.
type packer struct {
	chain.Bundle
	budget int
}

func pack[T any](p *packer, into *[]T, object T) bool {
	if p.budget <= 0 {
		return false
	}
	if p.budget -= len(wire.Encode(object)); p.budget < 0 && !p.Empty() {
		return false
	}
	*into = append(*into, object)
	return true
}

// urgentBeyond returns the messages with the orders that bar or suspend a key, and the proofs, that a peer lacks.
// logged holds the orders in the entries that it lacks.
func (r *Replica) urgentBeyond(theirs []item, logged []chain.Order) []chain.Bundle {
	unbarred := func(key wire.Key) bool { return !r.holdings().bars(theirs, key) }
	b := r.ledger.Against(lists.Filter(r.ledger.Unlogged(), unbarred))
	for _, o := range lists.Filter(logged, func(o chain.Order) bool { return slices.ContainsFunc(o.Keys, unbarred) }) {
		r.addLogged(&b, o)
	}
	b.Removals = lists.Filter(b.Removals, func(c chain.RemovalCertificate) bool { return !among(theirs, massItem(c.Keys())) })
	lacked := func(o chain.Order) bool { return exceeds(r.nameOrder(o, nil).items, theirs) }
	b.Proofs = lists.Filter(r.holdings().pending.Proofs, func(p chain.Proof) bool { return !among(theirs, proofItem(p)) })
	return r.urgentMessages(b, lists.Filter(r.ledger.SuspendingOrders(r.ledger.Suspended()), lacked))
}

// addLogged adds to a bundle what removes the keys of an accepted entry, given the order in its votes.
func (r *Replica) addLogged(b *chain.Bundle, voted chain.Order) {
	if !voted.Named() {
		b.Orders = append(b.Orders, voted)
	}
	certificates, err := account.Certificates(r, voted)
	if b.Removals = append(b.Removals, certificates...); err != nil {
		r.problem(err)
	}
}

// urgentMessages keeps signatures that only suspend apart from complete orders, which a peer that is behind must obey too.
func (r *Replica) urgentMessages(b chain.Bundle, suspending []chain.Order) []chain.Bundle {
	messages := append(inMessages(b), inMessages(chain.Bundle{Orders: suspending})...)
	for i := range messages {
		messages[i].Log = r.cfg.Scope.Log
		messages[i] = r.ledger.Stating(messages[i])
	}
	return messages
}

// inMessages splits orders and proofs into as few bundles as fit a message each.
// The orders against a key are best kept together, since only then do they outweigh a withdrawal.
func inMessages(b chain.Bundle) (bundles []chain.Bundle) {
	const budget = MaxMessage - 1<<10
	const mostCertificates = 2 * alwaysSent // since none bars a key until its whole message has come
	p := packer{budget: budget}
	flush := func() {
		if !p.Empty() {
			bundles, p = append(bundles, p.Bundle), packer{budget: budget}
		}
	}
	for _, c := range b.Removals {
		if len(wire.Encode(c)) > budget { // its signers padded their lists, which add up again at the reader
			b.Orders = slices.Concat(b.Orders, c)
			continue
		}
		for len(p.Removals) == mostCertificates || !pack(&p, &p.Removals, c) {
			flush()
		}
	}
	flush() // a device that cannot read format 4 would refuse the orders along with a certificate
	for _, o := range b.Orders {
		for !pack(&p, &p.Orders, o) {
			flush()
		}
	}
	for _, proof := range b.Proofs {
		for !pack(&p, &p.Proofs, proof) {
			flush()
		}
	}
	flush()
	return bundles
}

// packBeyond packs what a peer lacks: orders and proofs, and then, if entries is
// true, the entries and votes, parents first, and the approvals.
func (h *holdings) packBeyond(p *packer, theirs []item, entries bool) {
	unbarred := func(key wire.Key) bool { return !h.bars(theirs, key) && h.bars(h.items, key) }
	for _, c := range h.pending.Removals {
		if c.Deciding() && !among(theirs, decidersItem(c)) || slices.ContainsFunc(c.Keys(), unbarred) {
			pack(p, &p.Removals, c)
		}
	}
	for _, complete := range []bool{true, false} {
		for i, o := range h.orders {
			if o.complete == complete && exceeds(o.items, theirs) {
				pack(p, &p.Orders, h.pending.Orders[i])
			}
		}
	}
	for _, proof := range h.pending.Proofs {
		if !among(theirs, proofItem(proof)) {
			pack(p, &p.Proofs, proof)
		}
	}
	for i := 0; entries && i < len(h.pending.Records) && p.budget > 0; i++ {
		rec := h.pending.Records[i]
		if !among(theirs, entryItem(rec.Entry.Header.Hash())) {
			pack(p, &p.Records, rec)
			continue
		}
		// A quorum's votes go together, in case the peer has heard one of them withdrawn.
		lacking := lists.Filter(rec.Votes, func(v chain.Vote) bool { return !among(theirs, voteItem(v)) })
		if len(lacking) > 0 && h.quorate[i] {
			lacking = rec.Votes
		}
		for _, v := range lacking {
			pack(p, &p.Votes, v)
		}
	}
	for i, items := range h.tallies {
		if entries && exceeds(items, theirs) {
			pack(p, &p.Tallies, h.pending.Tallies[i])
		}
	}
}

func setOf(keys []wire.Key) map[wire.Key]struct{} {
	if len(keys) == 0 {
		return nil
	}
	set := make(map[wire.Key]struct{}, len(keys))
	for _, key := range keys {
		set[key] = struct{}{}
	}
	return set
}
