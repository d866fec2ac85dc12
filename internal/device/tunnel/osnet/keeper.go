package osnet

import (
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/gaissmai/bart"
)

// longestTrust is how long the kernel's silence is taken to mean that nothing has changed.
const longestTrust = time.Minute

// A keeper holds the machine to a plan, for the daemon or in its place. It does real work only when something has changed.
type keeper struct {
	host  *host
	names *names

	fence Fence
	// standing widens the fence until the log has caught up with it.
	standing   standing
	departures departures
	extent     *bart.Lite
	local      Neighbourhood
	situation  Situation
	plan       Plan
	problems   []string
	// unsurveyed is true while local may be out of date, and unplanned while plan may be.
	unsurveyed, unplanned bool
	surveyErr             error
	stirred, surveyed     time.Time
}

// takeOver begins with what the last process left.
func (k *keeper) takeOver(f Fence) {
	k.standing, k.departures = k.host.standing(), departures{}
	k.follow(f)
}

func (k *keeper) follow(f Fence) {
	f = k.standing.widen(f)
	f.Learned = Learned{}
	if k.extent == nil || !reflect.DeepEqual(f, k.fence) {
		k.fence, k.extent, k.unsurveyed = f, f.extent(), true
	}
}

// look brings the neighbourhood up to date.
func (k *keeper) look() {
	if k.host.stirred() {
		k.stirred, k.unsurveyed = time.Now(), true
	}
	if k.unsurveyed || time.Since(k.surveyed) > longestTrust || !guarded { // only Linux announces changes
		k.surveyed = time.Now()
		local, err := k.host.survey(k.extent)
		if err == nil {
			local.NameServers, local.Leased, local.ByHand = k.local.NameServers, k.local.Leased, k.local.ByHand
			local.Search, local.Forwards = k.local.Search, k.local.Forwards
			k.local = local
		}
		k.surveyErr, k.unsurveyed, k.unplanned = err, err != nil, true
	}
	servers, search, err := resolverSettings()
	if err != nil { // what was last known stands
		return
	}
	was := k.local
	k.local.NameServers, k.local.Search, k.local.Forwards = servers, search, forwards()
	k.local.Leased, k.local.ByHand = byOrigin(slices.DeleteFunc(slices.Clone(servers), func(a netip.Addr) bool { return !k.extent.Contains(a) }))
	k.unplanned = k.unplanned || !reflect.DeepEqual(was, k.local)
}

// keep returns what still holds of what was learned.
func (k *keeper) keep(was Learned) Learned {
	now := Learned{Proofs: keepProofs(was.Proofs, k.local), Homes: keepHomes(was.Homes, k.fence.Served, k.local)}
	k.departures.lose(was.Proofs, now.Proofs)
	now.NameServers = k.clinicsServers(was.NameServers, now.Proofs)
	now.Answered = k.clinicsServers(was.Answered, nil)
	return now
}

// clinicsServers returns those of the machine's name servers that are known to be a clinic's, or are on a proved link.
func (k *keeper) clinicsServers(known []netip.Addr, proofs []Proof) (servers []netip.Addr) {
	for _, server := range k.local.NameServers {
		proved := slices.ContainsFunc(proofs, func(p Proof) bool { return p.Hosts.Contains(server) })
		if proved || slices.Contains(known, server) {
			servers = append(servers, server)
		}
	}
	return servers
}

// enforce returns what stands in the mesh's way. Each call tries again what has failed.
func (k *keeper) enforce(s Situation) []Obstacle {
	if k.unplanned || k.problems != nil || k.departures.pending() || !reflect.DeepEqual(s, k.situation) {
		k.situation, k.plan, k.unplanned = s, NewPlan(k.fence, k.local, s), false
		if k.surveyErr != nil {
			k.plan.warn("cannot list the local networks: %v", k.surveyErr)
		}
		problems := k.departures.follow(k.plan, k.local, k.extent)
		k.problems = append(problems, k.host.apply(k.plan)...)
		k.names.follow(k.plan, k.host.generation())
	}
	obstacles := slices.Clone(k.plan.Obstacles)
	for _, text := range k.problems {
		obstacles = append(obstacles, Obstacle{Text: text})
	}
	return obstacles
}

func (k *keeper) pause() time.Duration {
	return min(max(time.Since(k.stirred), shortestPause), longestPause)
}
