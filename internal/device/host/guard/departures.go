package guard

import (
	"fmt"
	"slices"

	"github.com/gaissmai/bart"

	"qmesh/internal/device/host/netplan"
)

// departures stops the answers of flows that were begun on a link as it no longer is. They would go to whoever has those
// addresses now. A machine that is still there takes its flow up again with its next packet, and a new proof does so for all.
type departures struct {
	// present are the networks whose machines may have begun flows with this one, and left those that have gone since.
	present, left []netplan.Network
	// unproved are those of them to which packets may still be queued.
	unproved []netplan.Network
}

// lose notes the proofs whose links have shown signs of a move.
func (d *departures) lose(was, now []netplan.Proof) {
	for _, p := range was {
		if !slices.ContainsFunc(now, func(kept netplan.Proof) bool { return kept.Hosts == p.Hosts && kept.Link == p.Link }) {
			d.left, d.unproved = append(d.left, p.Network()), append(d.unproved, p.Network())
		}
	}
}

func (d *departures) pending() bool { return len(d.left) > 0 }

func (d *departures) follow(plan netplan.Plan, n netplan.Neighbourhood, extent *bart.Lite) (problems []string) {
	present := slices.DeleteFunc(slices.Clone(n.Networks), func(local netplan.Network) bool { return !local.Attached() && !extent.LookupPrefix(local.Prefix) })
	for _, was := range d.present {
		if !slices.Contains(present, was) && extent.OverlapsPrefix(was.Prefix) {
			d.left = append(d.left, was)
		}
	}
	if d.present = present; !d.pending() {
		return nil
	}
	if err := endFlows(plan, d.left); err != nil {
		return []string{fmt.Sprintf("cannot end the flows of a network that this machine has left: %v", err)}
	}
	d.left = nil
	return nil
}

// finish comes once the guards have closed the networks.
func (d *departures) finish() (problems []string) {
	if len(d.unproved) == 0 {
		return nil
	}
	if err := dropQueued(d.unproved...); err != nil {
		return []string{fmt.Sprintf("cannot drop the packets for a network that this machine has left: %v", err)}
	}
	d.unproved = nil
	return nil
}
