package search

import (
	"time"

	"qmesh/internal/network/timing"
)

// While a site is lost, the devices that are no borders look too, in case one has a way out that the borders lack. Each
// pair of such a device and a hub takes entries in the site's NAT, and by TCP a handshake at the hub. Up to fewPairs look both
// ways. More only knock. Past mostPairs a NAT has no room for all their knocks, which then take turns, and past mostByUDP so do their looks.
// Hubs past countedHubs are left out, so that a small site would rather pass its budget than miss the promise.
const fewPairs, mostPairs, mostByUDP, countedHubs = 60, 1600, 4000, 10

// A Crowd is the other devices of a site, but for its gateways, and the hubs that they may all look for.
type Crowd struct{ Neighbours, Hubs int }

// Roomy reports whether a NAT has room for all their looks.
func (c Crowd) Roomy() bool { return c.Neighbours*c.Hubs <= mostPairs }

// RoomyByUDP reports whether it has room for those by UDP.
func (c Crowd) RoomyByUDP() bool { return c.Neighbours*c.Hubs <= mostByUDP }

// looksPerKnock is how many looks at a hub go to one knock, so that a device which must take turns makes one in a Turn.
func (c Crowd) looksPerKnock() int {
	if c.Roomy() || !c.RoomyByUDP() {
		return 1
	}
	return max(1, int(time.Duration(c.Hubs)*c.Turn()/timing.Pass))
}

// Large reports whether they are too many to dial. It takes three of the devices for borders.
func (c Crowd) Large() bool { return (c.Neighbours+1-3)*min(c.Hubs, countedHubs) > fewPairs }

// Turn is the time between one device's looks, if they take turns.
func (c Crowd) Turn() time.Duration {
	return min(time.Duration(c.Neighbours)*timing.CrowdLook, timing.LongestLook)
}

// LeastGap keeps a site that is not lost, and seeks so many devices, to the pace of turns if its NAT has no room for more.
// Over sparePairs are spread out, or they would fill its uplink.
func (c Crowd) LeastGap(sought int) time.Duration {
	const sparePairs = 150
	switch {
	case c.Neighbours*sought <= sparePairs:
		return timing.LookGap
	case Crowd{c.Neighbours, sought}.Roomy():
		return timing.CrowdPass / time.Duration(max(sought, c.Hubs))
	}
	return c.Turn()
}

// looksPerDial is how many looks at a hub go to one by TCP, so that the whole site makes one of those in CrowdDial.
func (c Crowd) looksPerDial() int {
	round := timing.Pass
	if !c.RoomyByUDP() {
		round = time.Duration(c.Hubs) * c.Turn()
	}
	return int(time.Duration(c.Neighbours*c.Hubs)*timing.CrowdDial/round) + 1
}

// MeshRound is how long all members take to try one address, one after another.
func MeshRound(members int) time.Duration { return time.Duration(members) * timing.MemberLook }
