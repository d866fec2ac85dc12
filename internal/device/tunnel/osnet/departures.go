package osnet

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gaissmai/bart"
)

// doubtFor is how long a link whose proof has ended may take to be proved again.
const doubtFor = time.Minute

// departures ends the flows that were begun on a link as it no longer is. Their answers would go to whoever has those addresses now.
//
// A machine that is still there takes such a flow up again with its next packet, unless NAT has led it to a published port.
// So those of a proved link are only held up at first, and ended if the link is not proved again.
type departures struct {
	// present are the networks whose machines may have begun flows with this one, and left those that have gone since.
	present, left []Network
	// doubted holds the networks that have lost their proofs, and when.
	doubted map[Network]time.Time
}

// lose notes the proofs whose links have shown signs of a move.
func (d *departures) lose(was, now []Proof) {
	for _, p := range was {
		if slices.ContainsFunc(now, func(kept Proof) bool { return kept.Hosts == p.Hosts && kept.Link == p.Link }) {
			continue
		}
		if d.doubted == nil {
			d.doubted = map[Network]time.Time{}
		}
		d.left, d.doubted[p.network()] = append(d.left, p.network()), time.Now()
	}
}

func (d *departures) pending() bool { return len(d.left)+len(d.doubted) > 0 }

// follow fills in Plan.Doubted.
func (d *departures) follow(plan *Plan, n Neighbourhood, extent *bart.Lite) (problems []string) {
	present := slices.DeleteFunc(slices.Clone(n.Networks), func(local Network) bool { return !local.attached() && !extent.LookupPrefix(local.Prefix) })
	for _, was := range d.present {
		if !slices.Contains(present, was) && extent.OverlapsPrefix(was.Prefix) {
			d.left = append(d.left, was)
		}
	}
	d.present = present
	end := func(networks []Network, published bool) (spared, ok bool) {
		spared, err := endFlows(*plan, networks, published)
		if err != nil {
			problems = []string{fmt.Sprintf("cannot end the flows of a network that this machine has left: %v", err)}
		}
		return spared, err == nil
	}
	if len(d.left) > 0 {
		if spared, ok := end(d.left, false); ok {
			maps.DeleteFunc(d.doubted, func(was Network, _ time.Time) bool { return !spared && slices.Contains(d.left, was) })
			d.left = nil
		}
	}
	for was, since := range d.doubted {
		over := slices.ContainsFunc(plan.Proved, func(now Network) bool { return now.Prefix == was.Prefix && now.Link.Index == was.Link.Index })
		if !over && time.Since(since) > doubtFor {
			_, over = end([]Network{was}, true)
		}
		if over {
			delete(d.doubted, was)
		} else {
			plan.Doubted = append(plan.Doubted, was.Prefix)
		}
	}
	slices.SortFunc(plan.Doubted, narrowestFirst)
	return problems
}
