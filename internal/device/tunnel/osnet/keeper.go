package osnet

import (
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

	fence     Fence
	extent    *bart.Lite
	local     Neighbourhood
	situation Situation
	plan      Plan
	problems  []string
	// unsurveyed is true while local may be out of date, and unplanned while plan may be.
	unsurveyed, unplanned bool
	surveyErr             error
	stirred, surveyed     time.Time
}

func (k *keeper) follow(f Fence) {
	f.Proofs = nil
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
			k.local = local
		}
		k.surveyErr, k.unsurveyed, k.unplanned = err, err != nil, true
	}
	if servers := nameServers(); !slices.Equal(servers, k.local.NameServers) {
		k.local.NameServers, k.unplanned = servers, true
	}
}

// enforce returns what stands in the mesh's way. Each call tries again what has failed.
func (k *keeper) enforce(s Situation) []Obstacle {
	if k.unplanned || k.problems != nil || !reflect.DeepEqual(s, k.situation) {
		k.situation, k.plan, k.unplanned = s, NewPlan(k.fence, k.local, s), false
		if k.surveyErr != nil {
			k.plan.warn("cannot list the local networks: %v", k.surveyErr)
		}
		k.problems = k.host.apply(k.plan)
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
