package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/timing"
)

// A loneWay leads from one laptop to one hub.
type loneWay struct {
	hubs, devices int
	// hubCutOff has the hub's site cut off, and not the laptop's. Two more hubs are then dead.
	hubCutOff, onlyTCP bool
}

// inTime opens the way just after the laptop has tried it, which is the worst moment, and reports whether an order crosses it within the Promise.
func (c loneWay) inTime(t *testing.T) bool {
	t.Parallel()
	w := settled(t, c.hubs, append(slices.Repeat([]int{1}, c.hubs), c.devices)...)
	laptop, hub, cut, late := w.plain(c.hubs), w.sites[0][0], c.hubs, w.plain(c.hubs)
	if c.hubCutOff {
		cut, late = 0, hub
		w.sites[2][0].off, w.sites[3][0].off = true, true
	}
	tries := 0
	w.drops = func(from, to *device, s Send) bool {
		if fits := c.onlyTCP && s.Way >= Wide || !c.onlyTCP && s.Way == Direct; fits && from == laptop && to == hub {
			tries++
		}
		through := tries > 1 && (from == laptop && to == hub || from == hub && to == laptop)
		return (from.site == cut) != (to.site == cut) && !through
	}
	order := w.sites[1][0].sign()
	for end := w.Now() + Promise; tries == 0; w.pass(rtt) {
		if w.Now() > end {
			return false
		}
	}
	w.pass(Promise)
	return late.v.IsBarred(order)
}

func TestOneLaptopsWayToOneHubIsFoundInTime(t *testing.T) {
	for _, hubCutOff := range []bool{false, true} {
		for _, onlyTCP := range []bool{false, true} {
			c := loneWay{hubs: 14, devices: 70, hubCutOff: hubCutOff, onlyTCP: onlyTCP}
			t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
				if !c.inTime(t) {
					t.Error("the order came late")
				}
			})
		}
	}
}

func TestAWayByUDPIsFoundInTimeAmongMorePairsThanCanKnock(t *testing.T) {
	if !(loneWay{hubs: 30, devices: 70}).inTime(t) {
		t.Error("the order came late")
	}
}

// A NAT keeps an entry for two minutes, and a knock tries two ports.
func TestASiteWithTooManyPairsToKnockKeepsToItsNAT(t *testing.T) {
	t.Parallel()
	const hubs, mostEntries = 40, 5200
	w := settled(t, hubs, append(slices.Repeat([]int{1}, hubs), 100)...)
	w.drops = crossing(hubs)
	w.pass(time.Minute)
	entries := map[[2]*device]int{}
	w.count(2*time.Minute, func(from, to *device, s Send) bool {
		if pair := [2]*device{from, to}; crossing(hubs)(from, to, s) && from.site == hubs {
			if entries[pair] = max(entries[pair], 1); s.Way >= Wide {
				entries[pair] = 3
			}
		}
		return false
	})
	total := 0
	for _, n := range entries {
		total += n
	}
	if len(entries) < 99*hubs || total > mostEntries {
		t.Errorf("%d pairs took %d entries", len(entries), total)
	}
}

// butForKnocks lets one knock follow each look that counts, and counts any other.
func butForKnocks(counts func(from, to *device, s Send) bool) func(from, to *device, s Send) bool {
	spent := map[[2]*device]bool{}
	return func(from, to *device, s Send) bool {
		pair := [2]*device{from, to}
		follows := s.Way == Knock && !spent[pair] // the first look may have come before the count began
		spent[pair] = s.Way != Direct
		return !follows && counts(from, to, s)
	}
}

func TestTheRoutesAreToldWhileADeviceOfALargeMeshSearchesForItsSite(t *testing.T) {
	t.Parallel()
	const hubs = 6
	w := settled(t, hubs, append(slices.Repeat([]int{1}, hubs), 20)...)
	laptop := w.plain(hubs)
	var absent roster.Change
	for i := range timing.LargeMesh {
		name := fmt.Sprint("absent", i)
		key := wire.Key(wire.Digest("test/1", name))
		absent.Add = append(absent.Add, roster.Member{Key: key, Tunnel: wire.TunnelKey(key), Name: name, Networks: []string{"site0"}})
	}
	laptop.v.Roster, _ = w.roster.Apply(absent)
	for _, lost := range []bool{false, true, false} {
		if w.drops = nil; lost {
			w.drops = crossing(hubs)
		}
		if w.pass(Promise); laptop.told.Enlisted != lost {
			t.Errorf("the site is lost: %v, but the routes are told: %v", lost, !lost)
		}
	}
}
