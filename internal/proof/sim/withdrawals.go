package sim

import (
	"slices"
	"strings"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// The promises on what a signature counts for.
const (
	// StillMeant: no device or tool makes up a quorum with a signature that it has heard withdrawn, or with a retired admin's.
	StillMeant Promise = "still-meant"
	// Abandoned: withdrawals reach every device, and what nobody backs then waits on none.
	Abandoned Promise = "abandoned"
	// Foreseen: no admin votes for a lower quorum without being shown the removals that it completes.
	Foreseen Promise = "foreseen"
)

// intentions is what the admins have taken back, by the oracle's own account.
type intentions struct {
	// no holds the withdrawal that is an admin's last word on a key or a change, if that is no.
	no map[opinion]chain.Withdrawal
	// takenBack holds the withdrawal of an admin's vote on an entry.
	takenBack map[opinion]chain.Withdrawal
	// whole holds the keys and entries for which some party has had a quorum.
	whole map[[32]byte]bool
	// shown holds the keys that an admin was told a change would cut off.
	shown map[opinion]bool
	// byHand holds the keys that an admin has signed against past its tool.
	byHand map[opinion]bool
	// timely holds the keys that have passed checkInTime.
	timely map[wire.Key]bool
	// approvers holds the admins who have signed an approval of each change.
	approvers map[wire.Hash][]wire.Key
}

type opinion struct {
	admin   wire.Key
	subject [32]byte
}

func newIntentions() intentions {
	return intentions{map[opinion]chain.Withdrawal{}, map[opinion]chain.Withdrawal{}, map[[32]byte]bool{}, map[opinion]bool{}, map[opinion]bool{}, map[wire.Key]bool{}, map[wire.Hash][]wire.Key{}}
}

// secondThoughts has some admins start a removal or a change and then take it back, and one more sign it after all.
func (w *world) secondThoughts() {
	c := w.plainChange()
	if victim := w.victim(); victim != nil && w.Removals && w.chance(0.7) {
		victim.stolen, c = true, roster.Change{Remove: []wire.Key{victim.key}}
	}
	p, admins := signer.Proposal{Change: c, Stolen: true}, some(w, w.admins, (*admin).present)
	visit := func(a *admin, decide func(*signer.Session)) {
		if at := a.desk(); at != nil && a.serves(at) {
			_ = a.sit(at, func(s *signer.Session) signer.Options { decide(s); return signer.Options{} })
			w.wait(w.span(w.Pace))
		}
	}
	early := admins[:min(len(admins), w.oracle.head().roster.Authority().K-1)]
	for _, a := range early {
		visit(a, func(s *signer.Session) { a.want(s, p) })
	}
	revive := w.keepStale()
	for _, a := range filter(early, func(*admin) bool { return w.chance(0.8) }) {
		visit(a, func(s *signer.Session) {
			if item, err := s.Prepare(p); err == nil {
				w.say("%s takes back %s", a.name, item.Summary)
				s.Reject(item)
			}
		})
	}
	for _, a := range filter(admins, func(*admin) bool { return w.chance(0.3) }) {
		visit(a, func(s *signer.Session) { a.want(s, p) })
	}
	revive()
}

// keepStale puts aside what one device holds now: switched off, as a backup or as a file. It returns what brings that back.
func (w *world) keepStale() (revive func()) {
	n := one(w, w.nodes, func(n *node) bool { return n.usable() && !n.mayVouch })
	switch way := w.rng.IntN(4); {
	case n == nil:
	case way == 0:
		w.say("%s is switched off", n.name)
		n.crash()
		return n.start
	case way == 1 && w.OldDisks:
		n.backup = n.durable.Backup()
		return func() {
			if n.up() && !n.mayVouch {
				w.loseDisk(n)
			}
		}
	case way == 2:
		f := w.keepExport(n)
		return func() {
			if to := one(w, w.nodes, (*node).awake); to != nil {
				to.open(f)
			}
		}
	}
	return func() {}
}

// collude hands a device every signature that was ever given against a key, withdrawn or
// not, and new ones by the admins whom that device knows to be retired.
func (w *world) collude() {
	o := &w.oracle
	victim := one(w, w.nodes, func(n *node) bool { return len(o.condemned[n.key]) > 0 })
	at := one(w, w.nodes, func(n *node) bool { return n.usable() && n.view.Head == o.head().Hash })
	if victim == nil || at == nil {
		return
	}
	var orders []chain.Order
	for _, s := range some(w, o.signatures[victim.key], func(*signature) bool { return true }) {
		orders = append(orders, s.order)
	}
	for _, a := range w.admins {
		if last := o.lastInOffice(a.key()); last != nil && last != o.head() {
			late := a.byHand(last.Node, victim)
			counts := o.begunUnder(last, victim.key)
			if o.certifies() {
				counts = o.open(last)
			}
			if orders = append(orders, late.Orders...); counts {
				o.signed(late, "the retired "+a.name)
			}
		}
	}
	w.say("someone gives %s %d signatures against %s", at.name, len(orders), victim.name)
	for _, order := range orders {
		for _, key := range order.Keys {
			given := func(admin wire.Key) bool {
				return slices.ContainsFunc(orders, func(order chain.Order) bool { return slices.Contains(order.Keys, key) && order.SignedBy(admin) })
			}
			o.whole[key] = o.whole[key] || len(filter(o.condemned[key], given)) >= o.leastQuorum()
		}
	}
	b, ever := chain.Bundle{Orders: orders}, at.ledger().JudgesEver()
	for _, base := range ever.Open {
		if c := removal.Certify(orders, ever, base); c != nil && o.certifies() {
			b.Removals = append(b.Removals, c)
		}
	}
	at.take(b.Encode())
}

// spoke records an admin's withdrawals as they leave it.
func (o *oracle) spoke(words []chain.Withdrawal, who string) {
	for _, word := range words {
		o.w.say("%s says %d (renews: %v) on %v and the changes %.4s", who, word.Serial, word.Renews, o.w.nameAll(word.Keys), word.Changes)
		o.w.seen["withdrawals"]++
		for _, key := range word.Keys {
			o.note(word, key, func(e *entry) bool { return slices.Contains(e.Removes, key) })
		}
		for _, id := range word.Changes {
			o.note(word, id, func(e *entry) bool { return slices.Contains(e.IDs, id) })
		}
	}
}

func (o *oracle) note(word chain.Withdrawal, subject [32]byte, holds func(*entry) bool) {
	if last, ok := o.no[opinion{word.Admin, subject}]; ok && last.Serial >= word.Serial {
		return // it is being sent again
	}
	o.no[opinion{word.Admin, subject}] = word
	for _, e := range o.order {
		if holds(e) && slices.Contains(e.voters, word.Admin) && e.Header.Slot.Compare(word.Through) <= 0 {
			o.takenBack[opinion{word.Admin, e.Hash}] = word
		}
	}
}

// heardNo reports whether a ledger holds an admin's newest word in some table, and that word is no.
// An admin whose record was restored may have said two things, and is not held to either.
func (o *oracle) heardNo(l *chain.Ledger, table map[opinion]chain.Withdrawal, admin wire.Key, subject [32]byte) bool {
	word, ok := table[opinion{admin, subject}]
	restored := o.w.Backups && admin == o.w.admins[o.w.Admins-1].key()
	return ok && !word.Renews && !restored && slices.ContainsFunc(l.Withdrawals(), func(held chain.Withdrawal) bool { return held.Sig == word.Sig })
}

// checkBar judges the first party to have a quorum against a key. Any other may have had it from that one.
// began is the party's head when its step began: one step can complete an order, and then accept a signer's retirement.
func (o *oracle) checkBar(l *chain.Ledger, began wire.Hash, key wire.Key, who string) {
	if !o.timely[key] {
		o.timely[key] = true
		o.checkInTime(o.entries[l.Head().Hash], key, who)
	}
	if o.whole[key] {
		return
	}
	o.whole[key] = true
	m := l.Format3()
	// A former quorum is enough only if it saves an entry that was its to judge.
	needs := m.Authority.K
	for _, h := range m.Outgoing {
		saves := func(n *chain.Node) bool { return n.Quorate() && n.Judges().K == h.K && slices.Contains(n.Removes, key) }
		if slices.ContainsFunc(l.Nodes(), saves) {
			needs = min(needs, h.K)
		}
	}
	for _, n := range l.Nodes() {
		meant := filter(n.Votes, func(v chain.Vote) bool { return !o.heardNo(l, o.no, v.Admin, key) })
		if o.certifies() && len(meant) >= n.Judges().K && slices.Contains(n.Removes, key) {
			return
		}
	}
	// In format 3 a signature on several keys stands whole if it is part of a complete order against one. A reseat has its own rules.
	_, logged := l.Roster().Removed(key)
	entangled := l.Certificates(key) == nil && slices.ContainsFunc(l.OrdersFor(key), func(order chain.Order) bool {
		return slices.ContainsFunc(order.Keys, func(other wire.Key) bool { return other != key && o.whole[other] })
	})
	willing := filter(o.condemned[key], func(admin wire.Key) bool { return !o.heardNo(l, o.no, admin, key) || o.racedALowerQuorum(admin, key) })
	if e := o.entries[began]; e != nil && len(filter(willing, e.roster.Authority().IsAdmin)) >= e.roster.Authority().K {
		return
	}
	// Where one signature is a quorum, one made past the tool is an order that arrives whole.
	if m.Authority.K == 1 && slices.ContainsFunc(m.Authority.Admins, func(a roster.Admin) bool { return o.byHand[opinion{a.Key, key}] }) {
		return
	}
	meant := filter(willing, m.Authority.IsAdmin)
	excused := logged || entangled || o.w.plans.disaster
	if len(meant) < needs && slices.Contains(l.Unlogged(), key) && !excused {
		o.w.fail(StillMeant, "%s bars %s, and knows that only %v mean it", who, o.w.names[key], o.w.nameAll(meant))
	}
}

// checkCounts judges what a device has made of the signatures that it holds.
func (o *oracle) checkCounts(n *node) {
	l := n.ledger()
	began := l.Head().Hash
	if n.view != nil {
		began = n.view.Head
	}
	for _, key := range l.BarredKeys() {
		o.checkBar(l, began, key, n.name)
	}
	o.checkVotes(l, n.name)
}

// checkVotes judges the first party to have a quorum on an entry.
func (o *oracle) checkVotes(l *chain.Ledger, who string) {
	for _, held := range l.Nodes() {
		h := &held.Header
		plain := len(h.Drops)+len(h.Convicts) == 0 && !h.Reseat
		if !plain || !held.Quorate() || held.Needs() == 1 || o.whole[held.Hash] {
			continue
		}
		o.whole[held.Hash] = true
		meant := filter(held.Votes, func(v chain.Vote) bool { return !o.heardNo(l, o.takenBack, v.Admin, held.Hash) })
		if len(meant) < held.Needs() && !o.decided(o.entries[held.Hash]) {
			o.w.fail(StillMeant, "%s has a quorum on %s, and knows that only %d mean it", who, o.entries[held.Hash].name, len(meant))
		}
	}
}

// decided reports whether an entry was saved before, or holds a removal or a change that had a quorum elsewhere.
func (o *oracle) decided(e *entry) bool {
	return e.saved || o.accepted(e) || slices.ContainsFunc(e.Removes, func(key wire.Key) bool { return o.whole[key] }) ||
		slices.ContainsFunc(o.order, func(other *entry) bool {
			shares := slices.ContainsFunc(other.IDs, func(id wire.Hash) bool { return slices.Contains(e.IDs, id) })
			return other != e && shares && len(other.voters) >= other.Needs()
		})
}

// checkSitting judges what an honest admin's tool has signed, given the ledger that it read.
// before is the slot of its last vote until then.
func (o *oracle) checkSitting(a *admin, read *chain.Ledger, b chain.Bundle, before chain.Slot) {
	if len(read.Orders())+len(b.Orders) == 0 {
		return
	}
	l := read.Clone()
	_, _ = l.Add(b) // the device judges it
	for _, key := range l.BarredKeys() {
		o.checkBar(l, read.Head().Hash, key, a.name+"'s tool")
	}
	for _, order := range b.Orders {
		for _, key := range order.Keys {
			if order.SignedBy(a.key()) && !l.Barred(key) && o.heardNo(l, o.no, a.key(), key) {
				o.w.fail(StillMeant, "%s sends a signature against %s that it has taken back", a.name, o.w.names[key])
			}
		}
	}
	for _, r := range b.Records {
		if e := o.entries[r.Entry.Header.Hash()]; len(r.Votes) == 1 && r.Votes[0].Admin == a.key() && e.Header.Slot.Compare(before) > 0 {
			o.checkForeseen(a, read, e)
		}
	}
}

func (o *oracle) checkForeseen(a *admin, l *chain.Ledger, e *entry) {
	after := e.roster.Authority()
	if after.K >= e.Judges().K || o.decided(e) || e.Header.Reseat || a.backup != nil {
		return
	}
	for _, r := range l.Removals() {
		known := o.shown[opinion{a.key(), r.Key}] || slices.Contains(o.condemned[r.Key], a.key()) || l.Barred(r.Key)
		if !known && len(filter(r.Signers, after.IsAdmin)) >= after.K {
			o.w.fail(Foreseen, "%s votes for %s, unaware that it cuts off %s", a.name, e.name, o.w.names[r.Key])
		}
	}
}

// show notes the devices that an admin's prompt says will be cut off.
func (o *oracle) show(a *admin, item signer.Item) {
	for _, key := range item.Change().Remove { // an admin who is retiring approves a removal without signing it
		o.shown[opinion{a.key(), key}] = true
	}
	for _, n := range o.w.nodes {
		if slices.ContainsFunc(item.Details, func(line string) bool {
			return strings.HasPrefix(line, "cut off ") && strings.Contains(line, n.key.Short())
		}) {
			o.shown[opinion{a.key(), n.key}] = true
			o.w.seen["removals foreseen"]++
		}
	}
}

// checkApprovals checks that a quorum has consented to each change that honest tools have voted into the log.
// A cheat's vote stands for its approval.
func (o *oracle) checkApprovals(e *entry) {
	for _, id := range e.IDs {
		consents := func(a *admin) bool { return a.cheat || slices.Contains(a.wanted, id) }
		if n := len(filter(o.w.admins, consents)); len(o.approvers[id]) > 0 && n < o.leastQuorum() {
			o.w.fail(Approved, "change %s landed in %s, and only %d admins approved it", id.Short(), e.name, n)
		}
	}
}

// checkAbandoned checks, after healing, that the devices at one head come to hold the
// same withdrawals, and then list no change that all its signers have taken back.
func (w *world) checkAbandoned() {
	if len(w.oracle.no) == 0 {
		return
	}
	var odd *node
	var linked []*node
	same := func() bool {
		linked = filter(w.members(), func(n *node) bool { return n.view.Known(n.key) && n.view.Head == w.oracle.head().Hash })
		for _, odd = range linked {
			if !slices.EqualFunc(odd.ledger().Withdrawals(), linked[0].ledger().Withdrawals(), func(x, y chain.Withdrawal) bool { return x.Sig == y.Sig }) {
				return false
			}
		}
		return true
	}
	if !w.waitFor(2*cutOffLimit, same) {
		w.fail(Abandoned, "%s and %s hold different withdrawals", odd.name, linked[0].name)
	}
	for _, n := range linked {
		for _, item := range signer.Survey(n.ledger()).Waiting {
			if c := item.Change(); !item.Reseat && !c.Seat && w.oracle.disowned(n.ledger(), &c) {
				w.fail(Abandoned, "%s lists %q, which nobody backs", n.name, item.Summary)
			}
		}
	}
}

// disowned reports whether a ledger has heard every admin who ever signed a change take it back.
func (o *oracle) disowned(l *chain.Ledger, c *roster.Change) bool {
	if c.OnlyRemoves() {
		key := c.Remove[0]
		return len(c.Remove) == 1 && !o.whole[key] && !o.w.plans.disaster &&
			!slices.ContainsFunc(o.condemned[key], func(admin wire.Key) bool { return !o.heardNo(l, o.no, admin, key) })
	}
	id := c.ID()
	holders := filter(o.order, func(e *entry) bool { return slices.Contains(e.IDs, id) })
	revives := func(e *entry) bool { // it stands for a change that a quorum has signed
		return len(e.voters) >= e.Needs() && slices.ContainsFunc(e.Changes, func(old roster.Change) bool { return new(chain.Revive(old, &e.Header)).ID() == id })
	}
	return len(holders) > 0 && !slices.ContainsFunc(o.order, revives) && !slices.ContainsFunc(holders, func(e *entry) bool {
		backs := func(admin wire.Key) bool { return !o.heardNo(l, o.no, admin, id) }
		return e.Header.Reseat || max(len(e.voters), len(o.approvers[id])) >= e.Needs() || slices.ContainsFunc(slices.Concat(e.voters, o.approvers[id]), backs)
	})
}
