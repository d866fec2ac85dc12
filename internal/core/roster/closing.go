package roster

import (
	"errors"
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// The log releases a withdrawn subnet, unless the same change gives its numbers to someone. So a closing asks to trade some
// routes for every address. No gateway may route that, and an edit that fails still takes away what it names. Every release
// of SubnetFormat therefore withdraws the routes, keeps their subnets closed, and notes that the rest was not done.

var everyAddress = netip.PrefixFrom(netip.IPv4Unspecified(), 0)

// Closing returns the edit that withdraws a gateway's routes, and releases none. It must be its change's only edit.
func Closing(gateway wire.Key, routes []netip.Prefix) MemberEdit {
	return MemberEdit{Key: gateway, DropRoutes: routes, AddRoutes: []netip.Prefix{everyAddress}}
}

// Closes reports whether Closing made an edit.
func (e *MemberEdit) Closes() bool {
	return len(e.DropRoutes) > 0 && e.items() == len(e.DropRoutes) && len(e.Join)+len(e.Tag) == 0 &&
		slices.Equal(e.ownRoutes(), []netip.Prefix{everyAddress})
}

// OfClosing reports whether a note on a change is the one that every closing leaves, so that nothing is lost.
func (n Note) OfClosing(c *Change) bool {
	closing := c.Seen > 0 && len(c.Edit) == 1 && c.Edit[0].Closes()
	return closing && len(n.Part.Edit) == 1 && slices.Equal(n.Part.Edit[0].AddRoutes, c.Edit[0].AddRoutes)
}

func withoutClosings(problems []error, changes []Change) []error {
	return slices.DeleteFunc(problems, func(err error) bool {
		p, ok := errors.AsType[*Problem](err)
		return ok && p.OfClosing(&changes[p.Change])
	})
}

// ReleasesForAPredecessor reports whether a change only releases subnets that a gateway had closed before it got an heir.
// It must have no revision, with which the log would pass it on to that heir.
func (r *Roster) ReleasesForAPredecessor(c *Change) bool {
	if len(c.Edit) != 1 || r.Carrier(c.Edit[0].Key) == c.Edit[0].Key {
		return false
	}
	e := c.Edit[0]
	closed := func(hosts netip.Prefix) bool {
		return slices.ContainsFunc(r.Closed(), Vacancy{Subnet: hosts, Gateway: e.Key}.Same)
	}
	return len(e.AddRoutes) == 0 && len(e.DropRoutes) > 0 && lists.Every(e.DropRoutes, closed)
}

// Hosted returns the subnets whose LANs a gateway or its standby can prove: its routes, and those that it or a predecessor has left closed at its clinic.
func (r *Roster) Hosted(m *Member) []netip.Prefix {
	m = r.Principal(m)
	hosted := slices.Clip(m.Routes)
	for _, v := range r.Vacancies() {
		here := !v.Released && len(v.Networks) > 0 && m.In(v.Networks[0])
		if here && r.Carrier(v.Gateway) == m.Key {
			hosted = append(hosted, v.Subnet)
		}
	}
	return hosted
}
