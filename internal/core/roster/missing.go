package roster

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// Missing returns the part of a change that has no effect while some devices are no members. It keeps the change's revision.
func (c *Change) Missing(absent map[wire.Key]bool) Change {
	part := Change{Base: c.Base, Seen: c.Seen, Follows: c.Follows, Made: c.Made, Reason: c.Reason}
	if c.Warrant != nil { // no warrant would cover a part
		return part
	}
	part.AddVouchers = lists.Filter(c.AddVouchers, func(key wire.Key) bool { return absent[key] })
	part.AddHubs = lists.Filter(c.AddHubs, func(h Hub) bool { return absent[h.Key] })
	if part.Add = lists.Filter(c.Add, func(m Member) bool { return absent[m.Via] }); len(part.Add) > 0 {
		part.Replaces, part.Replacements = c.Replaces, c.Replacements
	}
	for _, e := range c.Edit {
		switch {
		case absent[e.Key], absent[e.Via] && c.Seen == 0:
			part.Edit = append(part.Edit, e)
		case absent[e.Via], e.Standby != nil && absent[e.Standby.Gateway]: // editMember has taken away all the same
			part.Edit = append(part.Edit, MemberEdit{Key: e.Key, Join: e.Join, Tag: e.Tag, AddRoutes: e.AddRoutes, Via: e.Via, Standby: e.Standby, Owner: e.Owner})
		}
	}
	return part
}

// Yielding returns what is left of a Missing part beside a change that was made after it: nothing on
// a device which that adds afresh, and nothing on a network, tag, route, gateway, end, voucher or hub that it names.
// The edit of a device that it replaces passes to the successor, less what that is given.
func (c *Change) Yielding(later *Change) Change {
	afresh, heirs := map[wire.Key]bool{}, map[wire.Key][]Member{}
	for _, m := range later.Add {
		old := later.Replaced(m.Key)
		afresh[m.Key], heirs[old] = true, append(heirs[old], m)
	}
	rest := *c
	rest.AddVouchers = lists.Filter(c.AddVouchers, func(key wire.Key) bool {
		return !afresh[key] && !slices.Contains(later.AddVouchers, key) && !slices.Contains(later.DropVouchers, key)
	})
	relisted := lists.Set(slices.Concat(later.DropHubs, HubKeys(later.AddHubs)))
	rest.AddHubs = lists.Filter(c.AddHubs, func(h Hub) bool { return !afresh[h.Key] && !relisted[h.Key] })
	rest.Edit = nil
	for _, e := range c.Edit {
		dropped := afresh[e.Key]
		if len(heirs[e.Key]) == 1 && later.Warrant == nil {
			m := heirs[e.Key][0]
			e = e.yielding(MemberEdit{Join: m.Networks, Tag: m.Tags, AddRoutes: m.Routes, Via: m.Via, Expires: m.Expires})
			if e.Key = m.Key; m.Owner != "" {
				e.Owner = nil
			}
		}
		for _, newer := range later.Edit {
			if newer.Key == e.Key {
				e = e.yielding(newer)
			}
		}
		if !dropped && len(e.Join)+len(e.Tag)+len(e.AddRoutes)+e.items() > 0 {
			rest.Edit = append(rest.Edit, e)
		}
	}
	if rest.Add = lists.Filter(c.Add, func(m Member) bool { return !afresh[m.Key] }); len(rest.Add) == 0 {
		rest.Replaces, rest.Replacements = wire.Key{}, nil
	}
	return rest
}

func (e *MemberEdit) yielding(newer MemberEdit) MemberEdit {
	rest := *e
	networks, tags, routes := slices.Concat(newer.Leave, newer.Join), slices.Concat(newer.Untag, newer.Tag), slices.Concat(newer.DropRoutes, newer.AddRoutes)
	rest.Leave, rest.Join = amend(e.Leave, networks, nil), amend(e.Join, networks, nil)
	rest.Untag, rest.Tag = amend(e.Untag, tags, nil), amend(e.Tag, tags, nil)
	rest.DropRoutes, rest.AddRoutes = amend(e.DropRoutes, routes, nil), amend(e.AddRoutes, routes, nil)
	if newer.Via != (wire.Key{}) {
		rest.Via = wire.Key{}
	}
	if newer.Expires != 0 {
		rest.Expires = 0
	}
	if newer.Owner != nil {
		rest.Owner = nil
	}
	return rest
}
