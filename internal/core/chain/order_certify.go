package chain

import (
	"fmt"
	"maps"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/removal/format3"
)

// This file says what a ledger does with removals' certificates. It obeys and passes on every one that is valid.
// It makes one only by the present admins' quorum, out of signatures that it does not know to be withdrawn.
// It does both in any format, so that a device which has missed the switch still follows the others.

// A heldCertificate is kept until its keys are logged, even while it is not valid: the head may only be passing by. Never change one.
type heldCertificate struct {
	RemovalCertificate
	id              wire.Hash
	keys            []wire.Key
	valid, deciding bool
}

func (l *Ledger) weigh(c RemovalCertificate, id wire.Hash) *heldCertificate {
	return &heldCertificate{RemovalCertificate: c, id: id, keys: c.Keys(), valid: c.ValidUnder(l.judgesFor(c)), deciding: c.Deciding()}
}

// certifies reports whether the log has left format 3's rule for orders.
func (l *Ledger) certifies() bool { return l.head.Header.Format >= CertificateFormat }

// Judges returns the authorities that may remove a device.
func (l *Ledger) Judges() *removal.Judges { return l.judges }

// JudgesEver returns judges for whom no authority is closed. They tell whether a certificate was ever valid.
func (l *Ledger) JudgesEver() *removal.Judges {
	return &removal.Judges{Open: l.Authorities(), Unnamed: l.judges.Unnamed}
}

// FastJudge returns what judges removals at the head without the ledger.
func (l *Ledger) FastJudge() *Judge {
	if l.certifies() {
		return &Judge{judges: l.judges}
	}
	return &Judge{judges: l.judges, legacy: l.head.mandate.Format3()}
}

// Authorities returns all that the accepted log has had, newest first.
func (l *Ledger) Authorities() (all []*removal.Authority) {
	last := l.head.mandate
	for end, earlier := range l.Predecessors() {
		all, last = append(all, removal.Installed(end, last.Authority)), earlier
	}
	return append(all, removal.Installed(0, last.Authority))
}

// A tenure is all that the Judges depend on.
type tenure struct {
	format, admins, closedBy uint64
	kept                     int
}

// reviewJudges brings the judges up to date with the head. The switch closes the authorities before its own, and
// signatures of format 3 count as naming that one.
func (l *Ledger) reviewJudges() {
	now := tenure{l.head.Header.Format, l.head.admins.Position, l.Roster().ClosedBy(), len(l.Roster().KeptOpen())}
	if now == l.tenure {
		return
	}
	all, switched := l.Authorities(), heldStep{position: maxPosition, judgedBy: l.head.admins.Position}
	for _, step := range slices.Backward(l.disk.steps.all) {
		if step.format >= CertificateFormat {
			switched = step
		}
	}
	l.tenure, l.judges = now, &removal.Judges{Open: removal.Open(all, max(now.closedBy, switched.judgedBy), l.Roster().KeptOpen()...)}
	if l.switchedAt = switched.position; !l.certifies() {
		l.judges.Open = format3.Open(all)
	}
	for _, a := range all {
		if switched.position > 0 && a.Position == switched.judgedBy {
			l.judges.Unnamed = a
		}
	}
}

// shedAtTheSwitch keeps the switch from completing a removal. Signatures of format 3 name no quorum, and the log forgets at the
// switch which of them were withdrawn before the quorum fell. So the ledger drops those that were too few, and would now be enough.
// Any that are still meant come again, from its peers or with their admins' next commands.
func (l *Ledger) shedAtTheSwitch() {
	lapsed := map[wire.Hash]bool{}
	for key, ids := range l.book.naming {
		unnamed := lists.Filter(l.meantAgainst(key), Signature.Unnamed)
		if !l.Barred(key) && len(removal.SignersOf(unnamed)) >= l.judges.Present().K {
			maps.Copy(lapsed, lists.Set(ids))
		}
	}
	for _, id := range sortedKeys(lapsed) {
		o := l.book.orders[id]
		l.store(id, Order{Keys: o.Keys, Sigs: lists.Filter(o.Sigs, Signature.Named)})
		l.news.Uncounted = true
	}
}

// lapsedAtTheSwitch is shedAtTheSwitch for the signatures that come with the votes on an entry of format 3.
func (l *Ledger) lapsedAtTheSwitch(n *Node) bool {
	return l.certifies() && n.judges.Authority.K > l.judges.Present().K && !n.Quorate()
}

// Certificates returns valid certificates against those of some keys that have one and are not logged.
func (l *Ledger) Certificates(keys ...wire.Key) (all []RemovalCertificate) {
	seen := map[*heldCertificate]bool{}
	for _, key := range keys {
		if held := l.book.certified[key]; held != nil && held.valid && !seen[held] {
			seen[held], all = true, append(all, held.RemovalCertificate)
		}
	}
	return all
}

// Against returns what removes some of Unlogged: their certificates, or else their orders of format 3.
func (l *Ledger) Against(keys []wire.Key) Bundle {
	uncertified := lists.Filter(keys, func(key wire.Key) bool { return l.book.certified[key] == nil || !l.book.certified[key].valid })
	return Bundle{Removals: l.Certificates(keys...), Orders: l.OrdersFor(uncertified...)}
}

// certifying returns the signatures in a key's certificate.
func (l *Ledger) certifying(key wire.Key) []Signature {
	if held := l.book.certified[key]; held != nil && held.valid {
		return SignaturesIn(held.RemovalCertificate)
	}
	return nil
}

// Reason returns the reason that the signers give for an unlogged removal, if any.
func (l *Ledger) Reason(key wire.Key) string {
	for _, sigs := range [][]Signature{l.certifying(key), Concurring(l.meantAgainst(key))} {
		if s, ok := removal.StatedReason(sigs); ok {
			return s.Reason.Text
		}
	}
	return ""
}

// SharedReason returns the Reason of some keys, if they all have the same.
func (l *Ledger) SharedReason(keys []wire.Key) (reason string) {
	for i, key := range keys {
		alike := i > 0 && l.book.certified[key] == l.book.certified[keys[i-1]] && slices.Equal(l.book.naming[key], l.book.naming[keys[i-1]])
		switch {
		case i == 0:
			reason = l.Reason(key)
		case reason == "" || !alike && l.Reason(key) != reason:
			return ""
		}
	}
	return reason
}

// quorumFor returns Removal.Needs.
func (l *Ledger) quorumFor(key wire.Key) int {
	present, sigs := l.judges.Present(), Concurring(l.meantAgainst(key))
	later := lists.Filter(sigs, func(s Signature) bool { return s.Named() && s.Under.Position > present.Position })
	if 2*len(later) <= len(sigs) {
		return present.K
	}
	return max(present.K, RemovalCertificate{{Sigs: later}}.Under().K)
}

// lacks reports whether a certificate against a key would be news: its first, or the first that names its deciders.
func (l *Ledger) lacks(key wire.Key, deciding bool) bool {
	if held := l.book.certified[key]; held != nil && held.valid {
		return deciding && !held.deciding
	}
	return (deciding || !has(l.book.unlogged, key)) && !l.logged(key) // an order of format 3 may have come first
}

func (l *Ledger) gains(c RemovalCertificate) bool {
	deciding := c.Deciding()
	return slices.ContainsFunc(c.Keys(), func(key wire.Key) bool { return l.lacks(key, deciding) })
}

// addRemovals takes the certificates that are valid now, and returns those that the rest of their bundle may make so.
func (l *Ledger) addRemovals(all []RemovalCertificate, v *verdict) (later []RemovalCertificate) {
	if l.Empty() {
		return all
	}
	for i := 0; i < len(all) && !v.hopeless(); i++ {
		if err := l.addRemoval(all[i]); wire.Reason(err) == ErrMissing || wire.Reason(err) == ErrRetired {
			v.wasted, later = v.wasted+v.lap(), append(later, all[i])
		} else {
			v.note(err)
		}
	}
	return later
}

func (l *Ledger) addRemoval(c RemovalCertificate) error {
	if err := c.CheckShape(); err != nil {
		return err
	}
	if !l.gains(c) {
		return wire.ErrReplayed
	}
	if !l.certifies() && !slices.ContainsFunc(c, Order.Named) { // nothing shows that the log has switched, and its neighbours may read only orders
		return fmt.Errorf("%w: a removal's certificate needs format %d of the log", ErrMissing, CertificateFormat)
	}
	if err := c.Verify(l.scope, l.judgesFor(c)); err != nil {
		return err
	}
	if l.uphold(c); l.isAhead(c) { // the few of its signers that the head knows would look like an order that waits
		l.keepStepsFor(c)
		return nil
	}
	// Its approvals count by themselves too: against the other keys on their lists, or if its authority is closed before it is logged.
	var named []wire.Key
	for _, o := range c {
		id := RemovalID(o.Keys)
		o.Sigs = lists.Filter(o.Sigs, func(s Signature) bool { return s.Approves() && l.takes(id, s) && l.standing(s.Admin, o.Keys) == nil })
		if len(o.Sigs) > 0 {
			l.join(id, o)
			named = append(named, o.Keys...)
		}
	}
	l.certify(named)
	return nil
}

// uphold keeps a valid certificate, bars its keys, and queues it to be passed on.
func (l *Ledger) uphold(c RemovalCertificate) {
	held := l.weigh(c, c.ID())
	l.disk.put(certificateKey(held.id), c.Encode())
	l.fileCertificate(held)
	outdone := func(earlier RemovalCertificate) bool { return slices.Equal(earlier.Keys(), held.keys) }
	l.news.Fresh.Removals = append(slices.DeleteFunc(l.news.Fresh.Removals, outdone), c)
	if urgent := &l.news.Urgent; !lists.Every(held.keys, l.Barred) || slices.ContainsFunc(urgent.Removals, outdone) {
		urgent.Removals = append(slices.DeleteFunc(urgent.Removals, outdone), c)
	}
	l.bar(held.keys)
}

// fileCertificate enters a certificate wherever it is the best held, and forgets those that are then the best for no key.
func (l *Ledger) fileCertificate(held *heldCertificate) {
	doubtful := map[*heldCertificate]bool{held: true}
	var complete []wire.Key
	for _, key := range held.keys {
		old := l.book.certified[key]
		if better := old == nil || held.valid && l.lacks(key, held.deciding); better && !l.logged(key) {
			doubtful[old], l.book.certified[key], complete = true, held, append(complete, key)
		}
	}
	if held.valid {
		l.book.unlogged = sortedSet(append(complete, l.book.unlogged...))
	}
	for old := range doubtful {
		if old != nil && !slices.ContainsFunc(old.keys, func(key wire.Key) bool { return l.book.certified[key] == old }) {
			l.disk.delete(certificateKey(old.id))
		}
	}
}

// refileCertificates judges again those that were held at an earlier head.
func (l *Ledger) refileCertificates(certified map[wire.Key]*heldCertificate) {
	byID := map[wire.Hash]RemovalCertificate{}
	for _, held := range certified {
		byID[held.id] = held.RemovalCertificate
	}
	for _, id := range sortedKeys(byID) {
		l.fileCertificate(l.weigh(byID[id], id))
	}
}

// certify makes a certificate against each of some keys that the held signatures allow. Keys on the same lists are tried once.
func (l *Ledger) certify(keys []wire.Key) {
	var tried []wire.Hash
	for _, key := range keys {
		if naming := l.book.naming[key]; !slices.Equal(naming, tried) && l.lacks(key, true) {
			tried = naming
			if c := l.makeCertificate(key); c != nil && l.gains(c) {
				l.uphold(c)
			}
		}
	}
}

// makeCertificate returns one against a key, out of the held signatures and some more, or nil.
// For keys that are barred already it decides nothing, so any signature and any open authority will do.
func (l *Ledger) makeCertificate(key wire.Key, more ...Order) RemovalCertificate {
	orders := slices.Clip(more)
	for _, id := range l.book.naming[key] {
		orders = append(orders, l.book.orders[id])
	}
	if !l.certifies() && !slices.ContainsFunc(orders, Order.Named) {
		return nil
	}
	if l.Barred(key) {
		if c := removal.Certify(orders, l.judges, l.judges.Open...); c != nil && lists.Every(c.Keys(), l.Barred) {
			return c
		}
	}
	if l.passing() || len(SignaturesIn(orders)) < l.judges.Present().K {
		return nil
	}
	serving := removal.Keeping(orders, func(s Signature) bool { return l.head.mandate.isAdmin(s.Admin) && !l.Disqualified(s.Admin) })
	return removal.Certify(l.Unwithdrawn(serving), l.judges, l.judges.Present())
}

// Unwithdrawn returns some orders without the signatures that this ledger has heard taken back.
func (l *Ledger) Unwithdrawn(orders []Order) (meant []Order) {
	for _, o := range orders {
		meant = append(meant, removal.Keeping([]Order{o}, func(s Signature) bool { return !l.tookBack(s.Admin, o.Keys) })...)
	}
	return meant
}

// Signed is OrdersFor one key, with its certificate's signatures first. A device that is behind may need the others too.
func (l *Ledger) Signed(key wire.Key) []Order {
	held := l.Certificates(key)
	if held == nil {
		return l.OrdersFor(key)
	}
	orders := slices.Clone(held[0])
	for _, id := range l.book.naming[key] {
		o, taken := l.book.orders[id], Order{Sigs: SignaturesIn(orders)}
		o.Sigs = lists.Filter(o.Sigs, func(s Signature) bool { return !taken.SignedBy(s.Admin) })
		if i := slices.IndexFunc(orders, func(other Order) bool { return slices.Equal(other.Keys, o.Keys) }); i >= 0 {
			orders[i] = orders[i].With(o.Sigs)
		} else if len(o.Sigs) > 0 && len(o.Keys) <= urgentList {
			orders = append(orders, o)
		}
	}
	return orders
}

// certifyVotes makes a certificate out of a quorum's votes on an entry, so that a saved removal always has one.
func (l *Ledger) certifyVotes(n *Node) {
	if slices.ContainsFunc(n.Removes, func(key wire.Key) bool { return l.lacks(key, false) }) && n.Quorate() {
		if c := removal.Certify(votedOrder(&n.Header, n.judges, n.Removes, n.Votes), l.judges, l.judges.Open...); c != nil {
			l.uphold(c)
		}
	}
}

// votedOrder returns the order in the votes on an entry that removes some keys. It is nil if the header misstates them.
func votedOrder(h *Header, judges *Mandate, keys []wire.Key, votes []Vote) []Order {
	o, under := orderIn(keys, votes), removal.Installed(h.Admins.Position, judges.Authority)
	if list := RemovalID(keys); h.Removes == list {
		return []Order{o}
	} else if h.Removes != removal.StatementID(list, under, 0) {
		return nil
	}
	for i := range o.Sigs {
		o.Sigs[i].Under = under
	}
	return []Order{o}
}

// removesAfter returns the Header.Removes of an entry on a parent, which each vote signs as an order.
func removesAfter(parent *Node, keys []wire.Key) wire.Hash {
	if len(keys) == 0 || parent.Header.Format < CertificateFormat || parent.mandate.Switched {
		return RemovalID(keys)
	}
	return removal.StatementID(RemovalID(keys), removal.Installed(parent.admins.Position, parent.mandate.Authority), 0)
}

// declares reports whether a header may be that of an entry which removes some keys. From format 4 on, only its parent tells for sure.
func (h *Header) declares(keys []wire.Key) bool {
	if h.Format >= CertificateFormat && len(keys) > 0 {
		return h.Removes != wire.Hash{}
	}
	return h.Removes == RemovalID(keys)
}

// Uncertified returns Orders, less those that name only keys which have certificates or are logged.
func (l *Ledger) Uncertified() []Order {
	spent := func(key wire.Key) bool {
		held := l.book.certified[key]
		return held != nil && held.valid && held.deciding || l.logged(key)
	}
	return slices.DeleteFunc(l.Orders(), func(o Order) bool { return lists.Every(o.Keys, spent) })
}
