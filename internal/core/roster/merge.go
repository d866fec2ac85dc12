package roster

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"qmesh/internal/base/wire"
)

// Two changes are concurrent if neither's proposer had seen the other saved.
// They give the same access in either order: what one takes away the other does
// not grant, and of two values for one setting the stricter holds. For that the
// roster keeps the latest changes' precedents: what each took away or set.

// Limits on the precedents, in changes and in the items that they list.
const (
	MaxPrecedents     = 256
	maxPrecedentItems = 16384
)

// The reasons why a change does not do as it says, because of a concurrent one.
const (
	ErrOverruled wire.Refusal = "overruled"
	// ErrOverrules marks what a change takes away besides what it lists.
	ErrOverrules wire.Refusal = "overrules"
)

var (
	errOverruled = fmt.Errorf("%w: a change that waited at the same time is stricter; wait until that is saved, or reject it, and propose this afresh", ErrOverruled)
	errForgotten = fmt.Errorf("%w: too much has been taken away since this was proposed to tell what it would give back; propose it afresh once what waits is accepted", ErrOverruled)
	errManyEdits = fmt.Errorf("%w: too many changes of rules in one entry", ErrLimit)
	errOverrules = fmt.Errorf("%w: it cancels what a change that waited at the same time allowed", ErrOverrules)
)

// Nowhere is the network of a device that concurrent changes took out of all others. It starts closed.
const Nowhere = "no-network"

// A budget bounds the comparisons that merging may take. Past an edit's, it takes away whatever
// it has yet to compare. Past an entry's, nothing more is granted and no more rules are edited.
type budget int

// Replacing the longest list of rules with another takes about 2 million.
const entryBudget, editBudget budget = 1 << 26, 1 << 23

func (b *budget) spend(n int) (spent bool) {
	*b -= budget(n)
	return *b < 0
}

// Revision returns the Seen of a change that is proposed when r is accepted. It is 0 in format 1.
func (r *Roster) Revision() uint64 {
	if r.Format() < 2 {
		return 0
	}
	return r.settings.Revision + 1
}

// Merges reports whether a revision makes any difference to the change.
func (c *Change) Merges() bool {
	editsRules := slices.ContainsFunc(c.Networks, func(e NetworkEdit) bool { return e.EditsRules() })
	addsPhone := slices.ContainsFunc(c.Add, func(m Member) bool { return m.Phone() }) // whose gateway may be replaced
	return editsRules || addsPhone || len(c.Edit)+len(c.AddVouchers)+len(c.AddAdmins) > 0 || precedentOf(c, true).items() > 0
}

// UndoNonce is the nonce of the change that undoes the one with an id.
func UndoNonce(id wire.Hash) [8]byte {
	h := wire.Digest("undo/1", id)
	return [8]byte(h[:8])
}

// A merge is one change with a revision on its way into a draft.
type merge struct {
	*draft
	seen uint64
	// rivals holds the precedents of the concurrent changes, oldest first.
	rivals []rival
	// blind stands for those that the roster no longer holds. Forgotten means that it hides the matter in hand.
	blind     blindSpot
	forgotten bool
	// guessed means that some part of the change could not be compared with all its rivals.
	guessed *bool
}

// A rival is a precedent, with the revision that it made.
type rival struct {
	*Change
	revision uint64
	// edits, in byMember, holds those of one member.
	edits []MemberEdit
}

// merge returns what is left of c beside the concurrent changes that landed
// first, with its edits to rules done, and makes it a precedent for those to come.
func (d *draft) merge(c *Change) *Change {
	m, written := merge{draft: d, seen: c.Seen, guessed: new(bool)}, c
	if c.Seen > 0 {
		m.findRivals(c)
		c = d.Forward(c)
	}
	d.resumable = m.resumable()
	rest, precedent := *c, precedentOf(c, d.mergesExactly())
	for i, edit := range c.Networks {
		if edit.EditsRules() {
			precedent.Networks = append(precedent.Networks, m.on(rulesTopic(edit.Name)).editRules(&c.Networks[i]))
		}
	}
	if c.Seen == 0 {
		return c
	}
	rest.Edit = slices.Clone(c.Edit)
	of := m.byMember(rest.Edit)
	for i, e := range rest.Edit {
		of(e.Key).member(&rest.Edit[i])
	}
	m.authority(&rest)
	m.delegation(&rest)
	m.hubs(&rest)
	if precedent.items() > 0 {
		precedent.Nonce, precedent.Follows = UndoNonce(written.ID()), c.Follows
		precedent.Revives, precedent.FirstLogged = c.Revives, c.FirstLogged
		d.remember(precedent)
	}
	return &rest
}

func (m *merge) findRivals(c *Change) {
	s := &m.settings
	if i := slices.IndexFunc(s.Precedents, func(p *Change) bool { return p.Nonce == c.Nonce && c.Nonce != [8]byte{} }); i >= 0 {
		s.Precedents = slices.Clone(s.Precedents)
		s.Precedents[i] = &Change{} // c undoes it
	}
	unseen, held := s.Revision-min(c.Seen-1, s.Revision), uint64(len(s.Precedents))
	known := min(unseen, held)
	m.blind = m.blindSpotOf(unseen - known)
	followed, revision := nonces(c.Follows), s.Revision-known
	m.rivals = slices.Grow(m.rivals, int(known))
	for _, p := range s.Precedents[held-known:] {
		if m.among(p, followed) || p.FirstLogged > 0 && p.FirstLogged <= c.Base {
			p = &Change{}
		}
		revision++
		m.rivals = append(m.rivals, rival{Change: p, revision: revision})
	}
}

// among reports whether a precedent has one of some nonces, under any of its change's ids.
func (m *merge) among(p *Change, nonces map[[8]byte]bool) bool {
	if nonces[p.Nonce] {
		return true
	}
	const hashing = 64 // an id costs as much as that many comparisons
	return len(nonces) > 0 && !m.work.spend(hashing*len(p.Revives)) && slices.ContainsFunc(p.Revives, func(id wire.Hash) bool { return nonces[UndoNonce(id)] })
}

// nonces returns the nonces that the precedents of some changes have.
func nonces(ids []wire.Hash) map[[8]byte]bool {
	all := map[[8]byte]bool{}
	for _, id := range ids {
		all[UndoNonce(id)] = true
	}
	return all
}

// precedentOf returns what c takes away or sets, apart from rules. Only an exact one has the panel and standbys' retirements.
func precedentOf(c *Change, exact bool) *Change {
	p := &Change{
		Seen: c.Seen, Lease: c.Lease, M: c.M, Quorum: c.Quorum, Suffix: c.Suffix, Quarantine: c.Quarantine,
		DropVouchers: amend(c.DropVouchers, c.AddVouchers, nil), DropAdmins: c.DropAdmins, Revoke: c.Revoked(),
		DropHubs: amend(c.DropHubs, HubKeys(c.listings()), nil), AddHubs: c.listings(),
	}
	if exact && c.Panel != nil && len(*c.Panel) <= MaxPanel {
		p.Panel = c.Panel
	}
	added := make([]wire.Key, len(c.AddAdmins))
	for i, admin := range c.AddAdmins {
		added[i] = admin.Key
	}
	p.DropAdmins = amend(p.DropAdmins, added, nil)
	for _, e := range c.Edit {
		if !exact || !e.retires() {
			e.Standby = nil
		}
		e = MemberEdit{
			Key: e.Key, Via: e.Via, Expires: e.Expires, Owner: e.Owner, Standby: e.Standby,
			Leave: amend(e.Leave, e.Join, nil), Untag: amend(e.Untag, e.Tag, nil), DropRoutes: amend(e.DropRoutes, e.AddRoutes, nil),
		}
		if e.items() > 0 {
			p.Edit = append(p.Edit, e)
		}
	}
	return p
}

func (e *MemberEdit) items() int {
	return len(e.Leave) + len(e.Untag) + len(e.DropRoutes) + countTrue(e.Via != wire.Key{}, e.Expires != 0, e.Owner != nil)
}

func (e *MemberEdit) empty() bool { return len(e.Join)+len(e.Tag)+len(e.AddRoutes)+e.items() == 0 }

// items measures a precedent.
func (c *Change) items() int {
	n := len(c.Follows) + len(c.Revives) + len(c.DropVouchers) + len(c.DropAdmins) + len(c.Revoke) + countTrue(c.Lease != 0, c.M != nil, c.Quorum != nil, c.Suffix != "", c.Quarantine != nil, c.Panel != nil)
	n += c.hubItems()
	for i := range c.Edit {
		n += c.Edit[i].items()
	}
	for _, e := range c.Networks {
		n += 1 + len(e.Allow) + len(e.Revoke) + len(e.Keep)
	}
	return n
}

func countTrue(facts ...bool) (n int) {
	for _, fact := range facts {
		if fact {
			n++
		}
	}
	return n
}

func (d *draft) remember(precedent *Change) {
	all := append(slices.Clip(d.settings.Precedents), precedent)
	first, items := latest(all, MaxPrecedents, maxPrecedentItems, (*Change).items)
	d.work.spend(items)
	d.trace(all[:first])
	d.settings.Precedents, d.settings.Revision = all[first:], d.settings.Revision+1
}

// overruled says why part of the change is not done.
func (m *merge) overruled() error {
	if *m.guessed {
		return errForgotten
	}
	return errOverruled
}

// inDoubt reports whether some comparisons with the rivals cannot be made.
func (m *merge) inDoubt(comparisons int) bool {
	doubt := m.forgotten || m.work.spend(comparisons)
	*m.guessed = *m.guessed || doubt
	return doubt
}

// anyRival reports whether a concurrent change is as described, or may have been.
func (m *merge) anyRival(is func(*Change) bool) bool {
	if m.forgotten {
		return m.inDoubt(0)
	}
	return slices.ContainsFunc(m.rivals, func(p rival) bool { return m.inDoubt(1+p.items()) || is(p.Change) })
}

// granted returns those of some grants that are not taken away, and the others.
func granted[T any](grants []T, taken func(T) bool) (kept, lost []T) {
	for _, grant := range grants {
		if taken(grant) {
			lost = append(lost, grant)
		} else {
			kept = append(kept, grant)
		}
	}
	return kept, lost
}

// takes reports whether a concurrent change has an edit of one member that is as described, or may have had.
func (m *merge) takes(key wire.Key, kind topic, is func(MemberEdit) bool) bool {
	return m.about(key, kind).anyRival(func(p *Change) bool {
		return slices.ContainsFunc(p.Edit, func(e MemberEdit) bool { return e.Key == key && is(e) })
	})
}

// byMember returns a function that gives the merge as it concerns the member in one of some edits. Its rivals
// hold only their edits of that member, so that the work does not grow with the other edits.
func (m *merge) byMember(edits []MemberEdit) func(wire.Key) *merge {
	if !m.mergesExactly() {
		return func(wire.Key) *merge { return m }
	}
	index := sync.OnceValue(func() map[wire.Key][]rival {
		rivals := make(map[wire.Key][]rival, len(edits))
		for i := range edits {
			rivals[edits[i].Key] = nil
		}
		for _, p := range m.rivals {
			m.work.spend(len(p.Edit))
			for _, e := range p.Edit {
				own, asked := rivals[e.Key]
				if !asked {
					continue
				}
				if len(own) == 0 || own[len(own)-1].revision != p.revision {
					own = append(own, p)
				}
				last := &own[len(own)-1]
				last.edits, rivals[e.Key] = append(last.edits, e), own
			}
		}
		return rivals
	})
	return func(key wire.Key) *merge {
		narrow := *m
		if m.work.spend(0) {
			narrow.blind.total = true
			return &narrow
		}
		narrow.rivals = slices.Clone(index()[key])
		m.work.spend(len(narrow.rivals))
		for i, p := range narrow.rivals {
			narrow.rivals[i].Change = &Change{Nonce: p.Nonce, Seen: p.Seen, Follows: p.Follows, Revives: p.Revives, Edit: p.edits}
		}
		return &narrow
	}
}

// grants leaves out of an edit the networks, tags and routes that a concurrent change takes away, and returns them.
func (m *merge) grants(e *MemberEdit) (lost MemberEdit) {
	lost.Key = e.Key
	e.Join, lost.Join = granted(e.Join, func(name string) bool {
		return m.takes(e.Key, networkTopic(name), func(o MemberEdit) bool { return slices.Contains(o.Leave, name) })
	})
	e.Tag, lost.Tag = granted(e.Tag, func(name string) bool {
		return m.takes(e.Key, tagTopic(name), func(o MemberEdit) bool { return slices.Contains(o.Untag, name) })
	})
	whole := e.Standby != nil && m.mergesExactly() // a standby stands by for all of its gateway's routes or for none
	e.AddRoutes, lost.AddRoutes = granted(e.AddRoutes, func(route netip.Prefix) bool {
		return m.takes(e.Key, routesTopic, func(o MemberEdit) bool { return slices.Contains(o.DropRoutes, route) || whole && len(o.DropRoutes) > 0 })
	})
	return lost
}

func (m *merge) member(e *MemberEdit) {
	lost := m.grants(e)
	rival := func(p *Change) MemberEdit {
		if i := slices.IndexFunc(p.Edit, func(o MemberEdit) bool { return o.Key == e.Key }); i >= 0 {
			return p.Edit[i]
		}
		return MemberEdit{}
	}
	now, _ := m.Place(e.Key)
	e.Via, lost.Via = strictest(m.about(e.Key, gatewayTopic), e.Via, now.Via, m.compareGateways, func(p *Change) wire.Key { return rival(p).Via })
	e.Expires, lost.Expires = strictest(m.about(e.Key, expiryTopic), e.Expires, cmp.Or(now.Expires, Never), cmp.Compare, func(p *Change) Expiry { return rival(p).Expires })
	e.Owner, lost.Owner = strictest(m.about(e.Key, ownerTopic), e.Owner, &now.Owner, compareOwners, func(p *Change) *string { return rival(p).Owner })
	m.noteLost(lost)
}

func (m *merge) noteLost(lost MemberEdit) {
	if !lost.empty() {
		m.note("device "+m.Label(lost.Key), Change{Edit: []MemberEdit{lost}}, m.overruled())
	}
}

func (m *merge) authority(c *Change) {
	var lost Change
	now := &m.draft.authority
	c.AddVouchers, lost.AddVouchers = granted(c.AddVouchers, func(key wire.Key) bool {
		return m.about(key, voucherTopic).anyRival(func(p *Change) bool { return slices.Contains(p.DropVouchers, key) })
	})
	c.AddAdmins, lost.AddAdmins = granted(c.AddAdmins, func(a Admin) bool {
		return m.about(a.Key, adminTopic).anyRival(func(p *Change) bool { return slices.Contains(p.DropAdmins, a.Key) })
	})
	c.Lease, lost.Lease = strictest(m.on(leaseTopic), c.Lease, now.Lease, cmp.Compare, func(p *Change) time.Duration { return p.Lease })
	c.Suffix, lost.Suffix = strictest(m.on(suffixTopic), c.Suffix, m.Suffix(), strings.Compare, func(p *Change) string { return p.Suffix })
	c.Quarantine, lost.Quarantine = strictest(m.on(quarantineTopic), c.Quarantine, new(m.Quarantine()),
		func(a, b *Quarantine) int { return a.Compare(*b) }, func(p *Change) *Quarantine { return p.Quarantine })
	if m.mergesExactly() {
		c.Panel, lost.Panel = strictest(m.on(panelTopic), c.Panel, new(m.Panel()), comparePanels, func(p *Change) *[]wire.Key { return m.seatable(p.Panel) })
	}
	c.M, lost.M = strictest(m.on(mTopic), c.M, &now.WantM, func(a, b *int) int { return m.rankM(*b) - m.rankM(*a) },
		func(p *Change) *int { return m.attainable(p.M, now.WantM, len(now.Vouchers)) })
	c.Quorum, lost.Quorum = strictest(m.on(quorumTopic), c.Quorum, &now.WantK, func(a, b *int) int { return cmp.Compare(*b, *a) },
		func(p *Change) *int { return m.attainable(p.Quorum, now.WantK, len(now.Admins)) })
	if lost.Quorum != nil && c.Quorum != nil && *c.Quorum == now.WantK {
		c.Quorum = nil // so that it cannot stop the change's own retirements
	}
	if len(lost.AddVouchers)+len(lost.AddAdmins)+lost.items() > 0 {
		m.note("settings", lost, m.overruled())
	}
}

// rankM puts the default, which is at most 3, just below the number that it stands for. Before MergeFormat that counts as 3.
func (d *draft) rankM(m int) int {
	if m != 0 || !d.mergesExactly() {
		return cmp.Or(2*m, 5)
	}
	byDefault := d.authority
	byDefault.WantM = 0
	return 2*byDefault.M() - 1
}

// attainable returns a rival's threshold, or nil if that was void because there are too few to meet it.
func (m *merge) attainable(threshold *int, inForce, among int) *int {
	if m.Format() >= MergeFormat && threshold != nil && *threshold > among && *threshold != inForce {
		return nil
	}
	return threshold
}

// strictest returns the value that a setting takes: the first in some order among a
// change's own and the concurrent ones that nobody has knowingly replaced. It also
// returns its own if that lost. The zero value sets nothing. In doubt, the present value stands for the concurrent ones.
func strictest[T comparable](m *merge, own, present T, order func(T, T) int, of func(*Change) T) (value, lost T) {
	var unset T
	if own == unset {
		return unset, unset
	}
	if m.inDoubt(len(m.rivals)) {
		if m.mergesExactly() && order(own, present) <= 0 {
			return own, unset
		}
		return unset, own
	}
	value, replaced := own, m.seen
	followed := map[[8]byte]bool{}
	for _, p := range slices.Backward(m.rivals) {
		if theirs := of(p.Change); theirs != unset {
			if p.revision >= replaced && !m.among(p.Change, followed) && order(theirs, value) < 0 {
				value, lost = theirs, own
			}
			replaced = max(replaced, p.Seen)
			maps.Copy(followed, nonces(p.Follows))
			m.work.spend(len(p.Follows))
		}
	}
	return value, lost
}

// editMember is edit for a change with a revision. What it takes away is taken, even
// if a concurrent change has made the rest impossible or left no other network.
func (d *draft) editMember(edit MemberEdit) error {
	if edit.retires() && d.mergesExactly() {
		retired := d.retire(edit.Key, edit.Standby.Gateway)
		edit.DropRoutes, edit.Standby = nil, nil
		return cmp.Or(d.editMember(edit), retired)
	}
	old, ok := d.Member(edit.Key)
	if !ok {
		d.editPlace(edit)
		return d.edit(edit)
	}
	err := d.edit(somewhere(old, edit))
	if err != nil {
		edit = MemberEdit{Key: edit.Key, Leave: edit.Leave, Untag: edit.Untag, DropRoutes: edit.DropRoutes, Expires: edit.Expires}
		_ = d.edit(somewhere(old, edit)) // which has less than a member that was admitted
	}
	now, _ := d.Member(edit.Key)
	if now.In(Nowhere) && !old.In(Nowhere) {
		err = cmp.Or(err, fmt.Errorf("%w: a device needs a network, and this leaves it in %s, where it reaches nothing", ErrInvalid, Nowhere))
	}
	return cmp.Or(err, d.checkGateway(edit.Via))
}

// somewhere makes an edit leave a member in Nowhere exactly if it is in no other network.
func somewhere(m *Member, edit MemberEdit) MemberEdit {
	edit.Leave = append(slices.Clip(edit.Leave), Nowhere)
	if len(amend(m.Networks, edit.Leave, edit.Join)) == 0 {
		edit.Join = []string{Nowhere}
	}
	return edit
}

// checkGateway reports a phone that has been put behind a removed gateway, where it is cut off.
func (d *draft) checkGateway(via wire.Key) error {
	if via != (wire.Key{}) && d.isRemoved(via) {
		return fmt.Errorf("%w: the phone's gateway, so the phone is cut off until it is moved", ErrRemoved)
	}
	return nil
}
