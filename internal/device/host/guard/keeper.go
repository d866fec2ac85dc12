package guard

import (
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/gaissmai/bart"

	"qmesh/internal/device/host/hostconf"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/osdns"
	"qmesh/internal/network/netmon"
)

// longestTrust is how long the kernel's silence is taken to mean that nothing has changed.
const longestTrust = time.Minute

// A keeper holds the machine to a plan, for the daemon or in its place. It does real work only when something has changed.
type keeper struct {
	host  *host
	names *osdns.Manager

	fence netplan.Fence
	// leftover widens the fence until the log has caught up with it.
	leftover   netplan.Leftover
	departures departures
	extent     *bart.Lite
	local      netplan.Neighbourhood
	situation  netplan.Situation
	plan       netplan.Plan
	problems   []string
	// unscanned is true while local may be out of date, and unplanned while plan may be.
	unscanned, unplanned bool
	scanErr              error
	stirred, scanned     time.Time
}

// takeOver begins with what the last process left.
func (k *keeper) takeOver(f netplan.Fence) {
	k.leftover, k.departures = k.host.leftover(), departures{}
	k.follow(f)
}

// raise puts up what needs no process to keep it, and closes the host.
func (k *keeper) raise(f netplan.Fence, settings hostconf.Settings) error {
	k.takeOver(f)
	k.look()
	f.Proofs = nil
	k.enforce(netplan.Situation{Learned: k.keep(f.Learned), Settings: settings})
	if err := k.host.close(); len(k.problems) == 0 {
		return err
	}
	return errors.New(strings.Join(k.problems, "; "))
}

func (k *keeper) follow(f netplan.Fence) {
	f = k.leftover.Widen(f)
	f.Learned = netplan.Learned{}
	if k.extent == nil || !reflect.DeepEqual(f, k.fence) {
		k.fence, k.extent, k.unscanned = f, f.Extent(), true
	}
}

// look brings the neighbourhood up to date.
func (k *keeper) look() {
	if k.host.stirred() {
		k.stirred, k.unscanned = time.Now(), true
	}
	if k.unscanned || time.Since(k.scanned) > longestTrust || !onLinux {
		k.scanned = time.Now()
		local, err := k.host.scan(k.extent)
		if err == nil {
			local.NameServers, local.Search, local.Forwards = k.local.NameServers, k.local.Search, k.local.Forwards
			k.local = local
		}
		k.scanErr, k.unscanned, k.unplanned = err, err != nil, true
	}
	servers, search, err := netmon.Resolvers()
	if err != nil { // what was last known stands
		return
	}
	was := k.local
	servers = slices.DeleteFunc(servers, netip.Addr.Is6) // the mesh has no addresses there
	k.local.NameServers, k.local.Search, k.local.Forwards = servers, search, forwards()
	k.unplanned = k.unplanned || !reflect.DeepEqual(was, k.local)
}

// keep returns what still holds of what was learned.
func (k *keeper) keep(was netplan.Learned) netplan.Learned {
	now := was
	now.Proofs = keepProofs(was.Proofs, k.local)
	now.Places = keepPlaces(was.Places, now.Proofs)
	now.LastProofs = keepLastProofs(was, now.Proofs)
	k.departures.lose(was.Proofs, now.Proofs)
	return now
}

// enforce returns what stands in the mesh's way. Each call tries again what has failed.
func (k *keeper) enforce(s netplan.Situation) []netplan.Obstacle {
	s.MACs = hopMACs(k.fence, s.Proofs, k.local)
	if k.unplanned || k.problems != nil || k.departures.pending() || !reflect.DeepEqual(s, k.situation) {
		k.situation, k.plan, k.unplanned = s, netplan.New(k.fence, k.local, s), false
		if k.scanErr != nil {
			k.plan.Warnings = append(k.plan.Warnings, fmt.Sprintf("cannot list the local networks: %v", k.scanErr))
		}
		problems := k.departures.follow(k.plan, k.local, k.extent)
		k.problems = slices.Concat(problems, k.host.apply(k.plan), k.departures.finish())
		k.names.Follow(k.plan, k.host.generation())
	}
	obstacles := slices.Clone(k.plan.Obstacles)
	for _, text := range k.problems {
		obstacles = append(obstacles, netplan.Obstacle{Text: text})
	}
	return obstacles
}

func (k *keeper) pause() time.Duration {
	return min(max(time.Since(k.stirred), shortestPause), longestPause)
}
