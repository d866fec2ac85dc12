package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/proof/lab/record"
)

// together is how close two faults must be to count as striking at once.
const together = time.Second

// maxFaultRows is how many faults the text of a report lists. It keeps the worst.
const maxFaultRows = 12

// A Worst is the longest of some delays.
type Worst struct {
	Time time.Duration `json:"time"`
	// Device is where it was, and Peer the removed device or the flow's sender.
	Device string `json:"device"`
	Peer   string `json:"peer"`
	// From is when it began, since the start.
	From time.Duration `json:"from"`
}

// Slowest holds the worst delays of a part of the run. One is zero if there was nothing to time.
type Slowest struct {
	CutOff     Worst `json:"cut_off,omitzero"`
	BusyCutOff Worst `json:"busy_cut_off,omitzero"`
	Flows      Worst `json:"flows,omitzero"`
}

// An Aftermath is one fault or its undoing, and the worst delays from then until the next.
type Aftermath struct {
	At   time.Duration `json:"at"`
	Verb string        `json:"verb"`
	On   []string      `json:"on,omitzero"`
	Slowest

	during period
	limits record.Limits
}

func (w *world) aftermaths() []Aftermath {
	var all []Aftermath
	for _, e := range w.events[record.Faulted] {
		f := e.Fault
		if !w.disturbs(e) {
			continue
		}
		// One step on many devices is recorded once for each.
		i := slices.IndexFunc(all, func(a Aftermath) bool {
			return a.Verb == f.Verb && a.limits == f.Limits && e.At.Sub(a.during.from) < together
		})
		if i < 0 {
			i, all = len(all), append(all, Aftermath{At: e.At.Sub(w.run.from), Verb: f.Verb, during: period{e.At, forever}, limits: f.Limits})
		}
		all[i].On = append(all[i].On, f.On...)
	}
	for i := range all {
		a := &all[i]
		if next := slices.IndexFunc(all, func(b Aftermath) bool { return b.At >= a.At+together }); next >= 0 {
			a.during.to = all[next].during.from
		}
		a.Slowest = w.slowest(a.during)
	}
	return all
}

// disturbs reports whether a fault is one of the run's, other than a theft or its end.
func (w *world) disturbs(e *record.Event) bool {
	theft := e.Fault.Effect == record.Stolen ||
		e.Fault.Effect == record.Behaving && !slices.ContainsFunc(w.named(e.Fault.On), func(d *device) bool { return d.honest(e.At) })
	return !theft && w.run.from <= e.At && e.At < w.run.to
}

func (w *world) asWorst(d delay) Worst {
	return Worst{Time: d.time(), Device: d.at.Name, Peer: d.other.Name, From: d.from.Sub(w.run.from)}
}

// slowest returns the worst of the delays that overlap a period, each in its whole length.
func (w *world) slowest(during period) Slowest {
	worst := func(delays []delay, onlyBusy bool) (worst Worst) {
		for _, d := range delays {
			counts := d.from < during.to && d.to >= during.from && (d.busy || !onlyBusy)
			if counts && d.time() >= worst.Time {
				worst = w.asWorst(d)
			}
		}
		return worst
	}
	s := Slowest{CutOff: worst(w.delays.cutOffs, false), BusyCutOff: worst(w.delays.cutOffs, true), Flows: worst(w.delays.flows, false)}
	if i := slices.IndexFunc(w.delays.timed, func(d delay) bool { return periods{d.period}.touch(during) }); s.Flows == (Worst{}) && i >= 0 {
		s.Flows = Worst{Device: w.delays.timed[i].at.Name, Peer: w.delays.timed[i].other.Name}
	}
	return s
}

func (w *world) cutOffOf() map[string]Worst {
	worst := map[string]Worst{}
	for _, d := range w.delays.cutOffs {
		if d.time() >= worst[d.other.Name].Time {
			worst[d.other.Name] = w.asWorst(d)
		}
	}
	return worst
}

// A Peak is the most memory that any daemon had held by a sample that limits it.
type Peak struct {
	Label  string `json:"label"`
	Device string `json:"device"`
	Bytes  uint64 `json:"bytes"`
	// PSS is what that daemon held at the time.
	PSS uint64 `json:"pss"`

	limit uint64
}

func (w *world) peaks() (peaks []Peak) {
	for _, limit := range w.events[record.Capped] {
		p := Peak{Label: limit.Text, limit: limit.Bytes}
		for _, e := range w.events[record.Sampled] {
			if s := e.Sample; s.Label == p.Label && s.Peak > p.Bytes {
				p.Device, p.Bytes, p.PSS = e.Device, s.Peak, s.PSS
			}
		}
		peaks = append(peaks, p)
	}
	return peaks
}

// judgeLimits: the figures keep to what the scenario allows, and a limit on the whole run had something to time.
func (w *world) judgeLimits(f *Figures, v *Verdict) {
	hold := func(when string, limits record.Limits, s Slowest, needed bool) {
		for _, row := range []struct {
			name, what string
			limit      time.Duration
			worst      Worst
		}{
			{"cut_off", "to cut off", limits.CutOff, s.CutOff},
			{"busy_cut_off", "to cut off", limits.BusyCutOff, s.BusyCutOff},
			{"flows", "to hear again from", limits.Flows, s.Flows},
		} {
			switch x := row.worst; {
			case row.limit == 0 || x == Worst{} && !needed:
			case x == Worst{}:
				v.breach("%s has a limit, and the run gave it nothing to time", row.name)
			case x.Time > row.limit:
				v.breach("%s%s took %s %s %s, from %.3fs; %s is %v", when, x.Device, millis(x.Time), row.what, x.Peer, x.From.Seconds(), row.name, row.limit)
			default:
				v.Cases++
			}
		}
	}
	hold("", w.Limits, f.Overall, true)
	for _, a := range f.Faults {
		hold(fmt.Sprintf("after %s at %.3fs, ", a.Verb, a.At.Seconds()), a.limits, a.Slowest, false)
	}
	for _, e := range w.events[record.Deadline] {
		hold("", record.Limits{CutOff: e.Span.Lasted}, Slowest{CutOff: f.CutOffOf[e.Text]}, true)
	}
	for _, p := range f.Peaks {
		switch {
		case p.Bytes == 0:
			v.breach("sample %q has a limit on memory, and no reading of it", p.Label)
		case p.Bytes > p.limit:
			v.breach("%s had held %d MiB by sample %q; peak_mib is %d", p.Device, p.Bytes>>20, p.Label, p.limit>>20)
		default:
			v.Cases++
		}
	}
	for _, e := range w.events[record.Budgeted] {
		windows := f.Windows
		switch i := slices.IndexFunc(windows, func(x Window) bool { return x.Label == e.Text }); {
		case i < 0:
			v.breach("sample %q has a limit, and no later sample of a non-voucher to compare with", e.Text)
		case windows[i].UplinkBytes > e.Bytes:
			v.breach("%d KB crossed the uplink of %s after sample %q; uplink_kb is %d", windows[i].UplinkBytes/1000, windows[i].Uplink, e.Text, e.Bytes/1000)
		default:
			v.Cases++
		}
	}
}

func (s Slowest) String() string {
	var parts []string
	for i, x := range []Worst{s.CutOff, s.BusyCutOff, s.Flows} {
		if x != (Worst{}) {
			parts = append(parts, fmt.Sprintf("%s %s (%s)", []string{"cut-off", "when busy", "flows"}[i], millis(x.Time), x.Device))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "nothing to time")
}

func (f Figures) writeFaults(row row) {
	longest := func(a Aftermath) time.Duration { return max(a.CutOff.Time, a.Flows.Time) }
	shown := slices.SortedStableFunc(slices.Values(f.Faults), func(a, b Aftermath) int { return cmp.Compare(longest(b), longest(a)) })
	shown = shown[:min(len(shown), maxFaultRows)]
	slices.SortStableFunc(shown, func(a, b Aftermath) int { return cmp.Compare(a.At, b.At) })
	for _, a := range shown {
		on := strings.Join(a.On[:min(len(a.On), 1)], "")
		if len(a.On) > 1 {
			on += fmt.Sprintf(" +%d", len(a.On)-1)
		}
		row(fmt.Sprintf("%.1fs %s %s", a.At.Seconds(), a.Verb, on), "%s", a.Slowest)
	}
	if f.Overall != (Slowest{}) {
		row(fmt.Sprintf("worst through %d faults", len(f.Faults)), "%s", f.Overall)
	}
}
