package check

import (
	"slices"
	"time"
)

// add takes in the findings for other devices. Both list the same removals, additions, windows
// and faults, unless one of them lacked some machine's events, and then the run fails anyway.
func (f *Findings) add(o *Findings) {
	f.Missing = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.Missing, o.Missing))))
	pairwise(f.Verdicts, o.Verdicts, (*Verdict).add)
	f.Figures.add(&o.Figures)
}

func pairwise[T any](into, from []T, add func(*T, T)) {
	for i := range min(len(into), len(from)) {
		add(&into[i], from[i])
	}
}

func (v *Verdict) add(o Verdict) {
	v.Cases, v.Breaches = v.Cases+o.Cases, v.Breaches+o.Breaches
	v.Evidence = append(v.Evidence, o.Evidence[:min(len(o.Evidence), maxEvidence-len(v.Evidence))]...)
}

// add leaves alone what machine 0 works out from the events that all machines give it: loads, peaks, effort and most of each window.
func (f *Figures) add(o *Figures) {
	f.Start.add(o.Start)
	f.Phases.add(o.Phases)
	f.Silences = longestOf(append(f.Silences, o.Silences...))
	f.Joins, f.Fetches, f.CatchUps = append(f.Joins, o.Joins...), append(f.Fetches, o.Fetches...), append(f.CatchUps, o.CatchUps...)
	f.Recoveries, f.Losses = append(f.Recoveries, o.Recoveries...), append(f.Losses, o.Losses...)
	for name, times := range o.Commands {
		f.Commands[name] = append(f.Commands[name], times...)
	}
	for size, times := range o.Transfers {
		f.Transfers[size] = append(f.Transfers[size], times...)
	}
	for name, worst := range o.CutOffOf {
		f.CutOffOf[name] = worse(f.CutOffOf[name], worst)
	}
	f.Probes.add(o.Probes)
	f.Overall.add(o.Overall)
	pairwise(f.Removals, o.Removals, (*Removal).add)
	pairwise(f.Adds, o.Adds, func(took *time.Duration, other time.Duration) { *took = max(*took, other) })
	pairwise(f.Faults, o.Faults, func(a *Aftermath, other Aftermath) { a.add(other.Slowest) })
	pairwise(f.Windows, o.Windows, func(x *Window, other Window) {
		x.Idle = x.Idle && other.Idle
		x.Probes.add(other.Probes)
	})
}

func (p *Probes) add(o Probes) { p.Sent, p.Lost = p.Sent+o.Sent, p.Lost+o.Lost }

func (r *Removal) add(o Removal) {
	if o.Last != "" && o.Time >= r.Time {
		r.Time, r.Last = o.Time, o.Last
	}
	r.Light, r.Entry, r.Rough = max(r.Light, o.Light), max(r.Entry, o.Entry), r.Rough || o.Rough
	for way, n := range o.Ways {
		r.Ways[way] += n
	}
	r.Unfinished, r.Victims, r.Reached = r.Unfinished+o.Unfinished, r.Victims+o.Victims, r.Reached+o.Reached
	r.Each, r.Stragglers = append(r.Each, o.Each...), lastOf(append(r.Stragglers, o.Stragglers...))
	r.Spare = max(r.Spare, o.Spare)
	r.Unlogged = lastOf(append(r.Unlogged, o.Unlogged...))
	for site, took := range o.Sites {
		r.reach(site, took)
	}
}

func (s *Slowest) add(o Slowest) {
	*s = Slowest{worse(s.CutOff, o.CutOff), worse(s.BusyCutOff, o.BusyCutOff), worse(s.Flows, o.Flows)}
}

func worse(a, b Worst) Worst {
	if a == (Worst{}) || b.Time > a.Time {
		return b
	}
	return a
}
