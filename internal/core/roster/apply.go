package roster

import (
	"fmt"
	"net/netip"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/secret"
)

// Apply returns the roster after one entry's changes. It never fails: each
// part of a change that cannot take effect as written is skipped or settled the
// same way on every device, and is reported, so that a tool can refuse the
// proposal before anyone signs. Each problem is a [*Problem].
func (r *Roster) Apply(changes ...Change) (next *Roster, problems []error) {
	return r.Continue(r.Authority(), changes...)
}

// Continue is Apply for the rest of an entry, whose earlier changes have made r.
// A change of admins is measured from judges, the admins who sign that entry.
func (r *Roster) Continue(judges *Authority, changes ...Change) (next *Roster, problems []error) {
	next, problems = r.continueOnce(judges, changes)
	return next, withoutClosings(problems, changes)
}

// Enter is Apply with every problem that the entry must note, including those that lose nothing.
func (r *Roster) Enter(changes ...Change) (next *Roster, problems []error) {
	return r.continueOnce(r.Authority(), changes)
}

// Replay is a quicker Apply for changes whose outcome is known: it reports whether they give the roster with a root.
// It takes for granted that what they add is new, and checks only the outcome. If that differs, use Apply.
func (r *Roster) Replay(root wire.Hash, changes ...Change) (next *Roster, ok bool) {
	d := r.newDraft()
	d.replaying = true
	if next, _ = d.applyAll(r.Authority(), changes); next.root != root {
		return nil, false
	}
	return next, true
}

// Reflects reports whether r is already as a change would make it, if no concurrent change overruled any part.
func (r *Roster) Reflects(c Change) bool {
	d := r.newDraft()
	d.revised, c.Seen = c.Seen > 0, 0
	after, _ := d.applyAll(r.Authority(), []Change{c})
	return after.Root() == r.Root()
}

func (r *Roster) newDraft() *draft {
	d := &draft{Roster: new(*r), parent: r, authority: *r.Authority(), work: entryBudget, ends: map[Expiry]int{}, moves: map[string]int{}}
	d.settings.Pools, d.recent, d.edited = slices.Clone(d.settings.Pools), nil, map[string]Network{}
	return d
}

func (d *draft) applyAll(judges *Authority, changes []Change) (next *Roster, problems []error) {
	skipped := Cancelled(changes)
	for d.change = range changes {
		if skipped[d.change] {
			d.report("the whole change", ErrCancelled)
		} else {
			d.apply(&changes[d.change], judges)
		}
	}
	followSubnets := d.watchSubnets(&Change{})
	d.giveAliases(d.parent)
	followSubnets()
	d.boundSealers()
	d.settings.Authority = new(d.authority)
	d.commit()
	d.inheritVoucherIndex()
	return d.Roster, d.problems
}

// A draft is a roster under change. It replaces slices that it shares with
// its parent, and never writes into them.
type draft struct {
	*Roster
	parent    *Roster
	authority Authority
	// editedVoucher is set once the record of one of the parent's vouchers has changed.
	editedVoucher bool
	// ownsTraces and ownsPlaces are set once it has copied the parent's, so that it may append to them.
	ownsTraces, ownsPlaces bool
	// leavesHints is set while so many members are removed that taking their hints away would copy nearly
	// every bucket. A hint that leads to nobody costs a search one leaf, and is gone once the roster is read again.
	leavesHints bool
	// dirty holds the Manifest's parts that commit has to hash.
	dirty    [Parts]bool
	problems []error
	// ends holds what commit has yet to add to the multiset of expiries.
	ends map[Expiry]int
	// moves holds what it has yet to add to the count of each home.
	moves map[string]int
	// change is the place of the change in hand.
	change int
	work   budget
	// revised means that members are edited as by a change with a revision, though this one has none.
	revised bool
	// replaying means that the caller checks the root, so that refusals which are rare and costly need not be looked for.
	replaying bool
	// resumable holds the pairs that were ended concurrently with the change in hand.
	resumable []endedPair
}

func (d *draft) apply(written *Change, parent *Authority) {
	c := d.spend(written)
	d.note("format", Change{Format: c.Format}, d.changeFormat(c.Format))
	defer d.watchSubnets(c)()
	d.checkHubs(c)
	asked := c
	c = d.withoutUnlisted(d.merge(c))
	defer d.reportUnlike(d.pairs, c)
	for _, edit := range c.Networks {
		part := NetworkEdit{Name: edit.Name, Range: edit.Range, Rules: edit.Rules}
		d.note(fmt.Sprintf("network %.70q", edit.Name), Change{Networks: []NetworkEdit{part}}, d.editNetwork(edit))
	}
	d.leavesHints = len(c.Remove) > 2*buckets
	for i, key := range c.Remove {
		if err := d.remove(key); err != nil {
			d.note("device "+key.Short(), Change{Remove: c.Remove[i : i+1]}, err)
		}
	}
	d.leavesHints = false
	for i, m := range c.Add {
		old, add := c.Replaced(m.Key), d.add
		if old != (wire.Key{}) {
			add = func(m Member) error { return d.replace(old, m, c.Warrant != nil) }
		}
		if err := add(m); err != nil {
			d.note(fmt.Sprintf("device %.70q", m.Name), Change{Add: c.Add[i : i+1], Replaces: old}, err)
		}
	}
	edit := d.edit
	if c.Seen > 0 || d.revised {
		edit = d.editMember
	}
	handed, followEnds := d.handedOver(c, asked), d.watchPairs(c)
	for i, e := range c.Edit {
		d.note("device "+e.Key.Short(), Change{Edit: c.Edit[i : i+1]}, edit(e))
	}
	d.takeBack(handed)
	followEnds()
	d.note("vouchers", Change{AddVouchers: c.AddVouchers, DropVouchers: c.DropVouchers, M: c.M}, d.changeVouchers(c))
	d.changeHubs(c)
	d.note("admins", Change{AddAdmins: c.AddAdmins, DropAdmins: c.DropAdmins, Quorum: c.Quorum}, d.changeAdmins(c, parent))
	for _, desk := range c.Desks {
		d.report("desk", d.addDesk(desk))
	}
	if len(c.KeepOpen) > 0 {
		d.settings.KeptOpen = slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.settings.KeptOpen, c.KeepOpen))))
	}
	d.logReleases(c.Releases)
	if c.Close {
		d.settings.ClosedBy = max(d.settings.ClosedBy, c.Base)
	}
	d.report("sealers", d.changeSeats(c.Seats, parent))
	d.note("lease", Change{Lease: c.Lease}, d.changeLease(c.Lease))
	d.note("quarantine", Change{Quarantine: c.Quarantine}, d.changeQuarantine(c.Quarantine))
	d.note("panel", Change{Panel: c.Panel}, d.changePanel(c.Panel))
	d.note("suffix", Change{Suffix: c.Suffix}, d.changeSuffix(c.Suffix))
	d.note("delegation", Change{Delegate: c.Delegate}, d.changeDelegations(c, written))
	d.report("group secret", d.rotate(c.Secret))
}

func (d *draft) rotate(e *secret.Envelope) error {
	if e == nil {
		return nil
	}
	if err := e.Check(); err != nil {
		return err
	}
	d.settings.Rotations = secret.Rotate(d.settings.Rotations, *e)
	return nil
}

func (d *draft) editNetwork(edit NetworkEdit) error {
	if edit.Rules != nil {
		if err := checkRules(*edit.Rules); err != nil {
			return err
		}
	}
	if edit.Name != "" || edit.Rules != nil {
		if err := d.createNetworks(edit.Name); err != nil {
			return err
		}
	}
	if edit.Rules != nil {
		d.edited[edit.Name] = Network{Name: edit.Name, Rules: *edit.Rules}
	}
	if edit.Range == (netip.Prefix{}) {
		return nil
	}
	if len(d.settings.Pools) >= MaxNetworks {
		return fmt.Errorf("%w: more than %d address ranges", ErrLimit, MaxNetworks)
	}
	if err := checkPrefix(edit.Range); err != nil {
		return err
	}
	if err := d.checkFree(edit.Range, func(*Member) bool { return true }); err != nil {
		return err
	}
	d.settings.Pools = append(d.settings.Pools, newPool(edit.Range, edit.Name))
	return nil
}

// checkFree refuses a subnet that overlaps a pool, or a route of a rival router.
func (d *draft) checkFree(subnet netip.Prefix, rival func(*Member) bool) error {
	for _, pool := range d.settings.Pools {
		if pool.Range.Overlaps(subnet) {
			return fmt.Errorf("%w: %s overlaps the overlay range %s", ErrTaken, subnet, pool.Range)
		}
	}
	for _, m := range d.routers {
		if rival(m) && slices.ContainsFunc(m.Routes, subnet.Overlaps) {
			return fmt.Errorf("%w: %s overlaps a route through %s", ErrTaken, subnet, m.Name)
		}
	}
	return nil
}
