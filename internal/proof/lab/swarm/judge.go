//go:build linux

package swarm

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/swarm/lockstep"
)

const (
	// promise is the longest cut-off that the product allows itself.
	promise = 30 * time.Second
	// mostLate is more than the lockstep clock should let any timer be.
	mostLate = 4 * lockstep.Slack
)

// checkPhases sees that each phase has a label of its own, and that each limit has something to judge.
func checkPhases(plan *scenario.Plan) error {
	labels := []string{firstPhase}
	for _, s := range plan.Steps {
		if s.Do != scenario.Sample {
			continue
		}
		if slices.Contains(labels, s.Label) {
			return fmt.Errorf("two phases are called %.40q", s.Label)
		}
		labels = append(labels, s.Label)
	}
	if unknown := lists.Without(slices.Sorted(maps.Keys(plan.Swarm.Phases)), labels); len(unknown) > 0 {
		return fmt.Errorf("'swarm' has limits for %.40q, which is neither %q nor the label of a sample step", unknown[0], firstPhase)
	}
	removing := map[string]bool{}
	for _, s := range removals(plan) {
		_, at := deciding(plan, s)
		removing[labels[phaseAt(plan, at)]] = true
	}
	for _, label := range labels {
		if limits := plan.Swarm.Phases[label]; !removing[label] && (limits.CutOff > 0 || limits.HubCopies > 0) {
			return fmt.Errorf("the phase %.40q has no removal for its 'cut_off' or 'hub_copies'; one counts where its deciding approval falls", label)
		}
	}
	if plan.Limits.CutOff > 0 && len(removing) == 0 {
		return errors.New("the scenario has no removal for its 'cut_off'")
	}
	return nil
}

func (r *Report) problem(format string, args ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, args...))
}

// over notes a figure that passes its limit, if that is set.
func (r *Report) over(what, unit string, figure, limit float64) {
	if limit > 0 && figure > limit {
		r.problem("%s: %.6g %s, and the limit is %.6g", what, figure, unit, limit)
	}
}

// judge adds the problems.
func (r *Report) judge(plan *scenario.Plan) {
	r.over("the figures are void, because a timer ran late", "s", r.Late.Seconds(), mostLate.Seconds())
	if r.Dropped > 0 {
		r.problem("the figures are void, because this machine dropped %d datagrams; raise net.core.rmem_max to 4194304", r.Dropped)
	}
	if r.Leases.Lacked > 0 {
		r.problem("%d devices never had a lease", r.Leases.Lacked)
	}
	limits := plan.Swarm
	r.over("the last lease", "s", r.Leases.Last.Seconds(), limits.LastLease.Seconds())
	for i, removal := range r.Removals {
		what := fmt.Sprintf("removal %d", i+1)
		if removal.Barred.Lacked > 0 {
			r.problem("%s: %d connected devices never barred its keys", what, removal.Barred.Lacked)
		}
		set := lists.Without([]time.Duration{promise, removal.Within, plan.Limits.CutOff, limits.Phases[removal.Phase].CutOff}, []time.Duration{0})
		r.over(what+", at "+removal.Barred.Slowest, "s", removal.Barred.Last.Seconds(), slices.Min(set).Seconds())
	}
	if len(r.Hubs) == 0 {
		return
	}
	largest := r.largestHub()
	r.over("the memory of "+largest.Name, "MiB", float64(largest.Peak>>20), float64(limits.HubMiB))
	for _, phase := range r.Phases {
		for _, m := range measures {
			r.over(fmt.Sprintf("a hub in %q", phase.Label), m.unit, mean(phase.each(m)), m.limit(limits.Phases[phase.Label]))
		}
	}
}

func (r *Report) largestHub() Hub {
	return slices.MaxFunc(r.Hubs, func(a, b Hub) int { return cmp.Compare(a.Peak, b.Peak) })
}

// A measure is one figure of a hub's work in a phase.
type measure struct {
	unit     string
	decimals int
	of       func(Work, Phase) float64
	limit    func(scenario.PhaseLimits) float64
}

var measures = []measure{
	{"cores", 2,
		func(w Work, p Phase) float64 { return w.Processor.Seconds() / max(p.Until-p.From, 1).Seconds() },
		func(l scenario.PhaseLimits) float64 { return l.HubCores }},
	{"messages", 0,
		func(w Work, _ Phase) float64 { return float64(w.Messages) },
		func(l scenario.PhaseLimits) float64 { return float64(l.HubMessages) }},
	{"kB", 0,
		func(w Work, _ Phase) float64 { return float64(w.Bytes) / 1000 },
		func(l scenario.PhaseLimits) float64 { return float64(l.HubKB) }},
	{"copies of an order", 0,
		func(w Work, p Phase) float64 { return float64(w.Copies) / float64(max(p.Removals, 1)) },
		func(l scenario.PhaseLimits) float64 { return float64(l.HubCopies) }},
}

// each returns a measure for each hub.
func (p Phase) each(m measure) []float64 {
	return lists.Map(p.Hubs, func(w Work) float64 { return m.of(w, p) })
}

func mean(figures []float64) (sum float64) {
	for _, figure := range figures {
		sum += figure
	}
	return sum / float64(len(figures))
}
