package check

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"qmesh/internal/proof/lab/record"
)

// A landing is a proposal in the final log, with the position that its proposer had seen.
type landing struct {
	*proposal
	base, position uint64
	id             string
	follows        []string
}

// saw reports whether the proposer knew that another proposal would land first.
func (l landing) saw(o landing) bool { return o.position <= l.base || slices.Contains(l.follows, o.id) }

// landings follows the manual's rules for concurrent changes. It goes by positions, as the product does not.
type landings []landing

// land notes a proposal, and returns it with those that landed before it and that its proposer had not seen.
func (all *landings) land(p *proposal, entry *record.Event, merges bool) (own landing, rivals landings) {
	own = landing{proposal: p, base: entry.Position, position: entry.Position}
	for id, base := range entry.Bases {
		if merges && slices.ContainsFunc(p.ids, func(printed string) bool { return sameID(printed, id) }) {
			own.base, own.id, own.follows = base, id, entry.Follows[id]
		}
	}
	rivals = slices.DeleteFunc(slices.Clone(*all), own.saw)
	*all = append(*all, own)
	return own, rivals
}

// taken returns all that some of the proposals take away.
func (all landings) taken(takes func(*proposal) []string) (gone []string) {
	for _, o := range all {
		gone = append(gone, takes(o.proposal)...)
	}
	return gone
}

// edit returns a device's profile after an edit, which grants nothing that a rival took from the device.
func (all landings) edit(p *proposal, device string, old profile) profile {
	of := func(list func(*proposal) []string) []string {
		return all.taken(func(o *proposal) []string {
			if o.word(0) != "edit" || !slices.Contains(o.from(1), device) {
				return nil
			}
			return list(o)
		})
	}
	join := without(p.join, of(func(o *proposal) []string { return without(o.leave, o.join...) })...)
	tag := without(p.tag, of(func(o *proposal) []string { return without(o.untag, o.tag...) })...)
	return profile{with(without(old.networks, p.leave...), join...), with(without(old.tags, p.untag...), tag...)}
}

// settle returns a proposal less what its rivals overrule. Of rules it knows only one that is added and removed in the same words.
func (all landings) settle(own landing) *proposal {
	p := *own.proposal
	keep := 2 // the words before what is granted
	if p.word(0) == "rules" {
		keep = 3
	}
	switch {
	case p.word(0) == "set" && len(p.words) == 3:
		p.words = []string{"set", p.word(1), all.strictest(own)}
	case p.word(1) == "add" && len(p.words) > keep && slices.Contains([]string{"voucher", "admin", "rules"}, p.word(0)):
		gone := all.taken(func(o *proposal) []string {
			switch {
			case o.word(0) != p.word(0) || keep == 3 && o.word(2) != p.word(2):
				return nil
			case o.word(1) == "remove":
				return o.from(keep)
			}
			return without(o.replace, o.from(keep)...)
		})
		p.words = slices.Concat(p.words[:keep], without(p.from(keep), gone...))
	}
	return &p
}

// strictest returns the strictest of the concurrent values for a setting that no proposer had seen and replaced.
func (all landings) strictest(own landing) string {
	same := append(slices.DeleteFunc(slices.Clone(all), func(o landing) bool { return o.word(0) != "set" || o.word(1) != own.word(1) }), own)
	same = slices.DeleteFunc(slices.Clone(same), func(o landing) bool {
		return o.proposal != own.proposal && slices.ContainsFunc(same, func(later landing) bool { return later.saw(o) })
	})
	return slices.MaxFunc(same, func(a, b landing) int { return cmp.Compare(a.strictness(), b.strictness()) }).word(2)
}

func (p *proposal) strictness() float64 {
	n, _ := strconv.ParseFloat(p.word(2), 64) // "default" is 0
	switch p.word(1) {
	case "lease":
		lease, _ := time.ParseDuration(p.word(2))
		return -lease.Seconds()
	case "m":
		return cmp.Or(n, 2.5)
	}
	return n
}

// succeed gives a new device the place of the one that its add replaces.
func (w *world) succeed(r *regime, p *proposal, heir *device) {
	for _, old := range w.named(p.replace) {
		had, has := r.profile(old), r.profile(heir)
		r.setProfile(heir, profile{with(had.networks, has.networks...), with(had.tags, has.tags...)})
		if !slices.Contains(p.Args, "--voucher=false") && w.vouchedLast(old) {
			r.setVouchers(with(r.vouchers, heir.Name))
		}
		r.rules = maps.Clone(r.rules)
		rename := strings.NewReplacer("device:"+old.Name+" ", "device:"+heir.Name+" ", "device:"+old.Name+",", "device:"+heir.Name+",")
		for network, rules := range r.rules {
			r.rules[network] = nil
			for _, rule := range rules {
				r.rules[network] = append(r.rules[network], rename.Replace(rule))
			}
		}
	}
}

// vouchedLast reports whether a removed device was a voucher until then.
func (w *world) vouchedLast(d *device) bool {
	c := w.change(d, true)
	return c != nil && c.entry != nil && w.regimeAt(c.entry.Position-1).vouches(d)
}
