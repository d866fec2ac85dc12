package roster

import (
	"net/netip"
	"slices"

	"qmesh/internal/base/wire"
)

// SubnetFormat is the first format that follows each subnet through handovers, and so can say that one was released.
// An earlier log looks the same after a release as after a handover and a move to another network.
const SubnetFormat = 6

// A SubnetID names a subnet from its first route until its release. It counts from 1, and is never given out again.
type SubnetID uint32

// A SubnetState says why devices still guard a subnet. A released one has no state: the roster holds its id no more.
type SubnetState uint8

const (
	// Routed subnets are behind their gateway.
	Routed SubnetState = iota
	// Closed subnets have lost their gateway, and wait to be reassigned or released.
	Closed
	// Untraced subnets left their gateway before the switch to SubnetFormat. Each was either released,
	// or handed over and is now one of the subnets that have the same numbers.
	Untraced
)

// A Subnet is some machines that devices must reach through the tunnel or not at all.
type Subnet struct {
	_       struct{} `cbor:",toarray"`
	ID      SubnetID
	Hosts   netip.Prefix
	Gateway wire.Key
	State   SubnetState
	// Absorbed are the subnets whose machines this one took over, as when a route is widened. They last as long as it does.
	Absorbed []SubnetID
}

// A Route is a subnet's numbers at one gateway.
type Route struct {
	_       struct{} `cbor:",toarray"`
	Gateway wire.Key
	Hosts   netip.Prefix
}

// Route returns where the subnet is, or was last known to be.
func (s Subnet) Route() Route { return Route{Gateway: s.Gateway, Hosts: s.Hosts} }

// Route returns the route that left the vacancy.
func (v Vacancy) Route() Route { return Route{Gateway: v.Gateway, Hosts: v.Subnet} }

// IDs returns every id that lasts as long as the subnet.
func (s Subnet) IDs() []SubnetID { return append([]SubnetID{s.ID}, s.Absorbed...) }

// Subnets returns those that nobody has released, by id. There are none before SubnetFormat. The caller must not change the slice.
func (r *Roster) Subnets() []Subnet { return r.settings.Subnets }

// LastSubnet returns the highest id that has been given out.
func (r *Roster) LastSubnet() SubnetID { return r.settings.LastSubnet }

// SubnetsAtSwitch returns the ids that the switch to SubnetFormat gave, for a device that knew its subnets only by their routes.
// A gateway that gave up some numbers, and was later given them again, has two.
func (r *Roster) SubnetsAtSwitch() map[Route][]SubnetID {
	ids := map[Route][]SubnetID{}
	for i, route := range r.settings.FirstSubnets {
		ids[route] = append(ids[route], SubnetID(i+1))
	}
	return ids
}

// ReleasedByName reports whether the admins have released a removed gateway's route that had no id, as when format 1 had forgotten it.
func (r *Roster) ReleasedByName(route Route) bool {
	return slices.Contains(r.settings.ReleasedRoutes, route)
}

// Guards reports whether a subnet that nobody has released has that route.
func (r *Roster) Guards(route Route) bool {
	return slices.ContainsFunc(r.Subnets(), func(s Subnet) bool { return s.Route() == route })
}

// ReleasedSince returns the routes whose subnets an earlier roster had devices guard, and r does not.
func (r *Roster) ReleasedSince(earlier *Roster) (released []Route) {
	if r.Format() < SubnetFormat {
		return nil
	}
	lasting := map[SubnetID]bool{}
	for _, s := range r.Subnets() {
		for _, id := range s.IDs() {
			lasting[id] = true
		}
	}
	for _, s := range earlier.Subnets() {
		if !lasting[s.ID] {
			released = append(released, s.Route())
		}
	}
	for i, route := range r.settings.FirstSubnets {
		if earlier.Format() < SubnetFormat && !lasting[SubnetID(i+1)] {
			released = append(released, route)
		}
	}
	return released
}
