//go:build linux

package swarm

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/swarm/board"
)

// A fault takes devices away by one verb, and brings them back by another.
type fault struct{ from, until scenario.Verb }

var (
	killing = fault{scenario.Kill, scenario.Start}
	pausing = fault{scenario.Pause, scenario.Resume}
	cutting = fault{scenario.Partition, scenario.Heal}
)

// outages returns, for each device, when it is under any of some faults. They may overlap.
func outages(plan *scenario.Plan, faults ...fault) [][]board.Outage {
	all := make([][]board.Outage, len(plan.Devices))
	for _, f := range faults {
		since := map[string]time.Duration{}
		end := func(names []string, at time.Duration) {
			for _, name := range names {
				if from, under := since[name]; under {
					i := plan.Device(name).Index
					all[i] = append(all[i], board.Outage{From: from, Until: at})
					delete(since, name)
				}
			}
		}
		for _, s := range plan.Steps {
			for _, name := range s.On {
				if _, under := since[name]; s.Do == f.from && !under {
					since[name] = s.At
				}
			}
			if s.Do == f.until {
				end(s.On, s.At)
			}
		}
		end(slices.Collect(maps.Keys(since)), board.Forever)
	}
	return all
}

// parted returns the devices that some step may part from their neighbours on the LAN.
func parted(plan *scenario.Plan) map[string]bool {
	var names []string
	for _, s := range plan.Steps {
		if slices.Contains([]scenario.Verb{scenario.Kill, scenario.Partition, scenario.Move}, s.Do) {
			names = append(names, s.On...)
		}
	}
	return lists.Set(names)
}

// playable accepts a thief's steps, though there is no tunnel for it to send through.
func playable(plan *scenario.Plan) error {
	if slices.ContainsFunc(plan.Devices, func(d scenario.Device) bool { return d.Joining || d.Off || d.Behind > 0 }) {
		return errors.New("a swarm has no devices that are joining, off or behind")
	}
	verbs := []scenario.Verb{
		scenario.Remove, scenario.Steal, scenario.Behave, scenario.Sample, scenario.Kill, scenario.Start, scenario.Pause, scenario.Resume,
	}
	removals, down := 0, outages(plan, killing, pausing)
	for _, s := range plan.Steps {
		switch {
		case !s.Rewires() && !slices.Contains(verbs, s.Do):
			return fmt.Errorf("a swarm cannot play the step %s", s.Do)
		case s.Do == scenario.Partition && (len(s.From) > 0 || s.OneWay), s.Do == scenario.Heal && len(s.On) == 0:
			return errors.New("in a swarm, a partition cuts some devices off from all the others, and a heal names them")
		case s.Do != scenario.Remove:
		case removals == board.MaxRemovals:
			return fmt.Errorf("a swarm has at most %d removals", board.MaxRemovals)
		case len(s.Approvals) < plan.Quorum:
			return fmt.Errorf("in a swarm, the removal at %v needs a quorum of approvals", s.At)
		case len(down[desk(plan, s).Index]) > 0:
			return fmt.Errorf("in a swarm, %s cannot be killed or paused, since a removal is signed there", desk(plan, s).Name)
		default:
			removals++
		}
	}
	return nil
}

// deciding returns the approval that completes a removal's quorum.
func deciding(plan *scenario.Plan, s scenario.Step) (place string, at time.Duration) {
	quorum := scenario.Step{At: s.At, Approvals: s.Approvals[:plan.Quorum]}
	return quorum.Approvals[plan.Quorum-1].Place, quorum.End()
}

func desk(plan *scenario.Plan, s scenario.Step) *scenario.Device {
	place, _ := deciding(plan, s)
	return plan.Device(place)
}
