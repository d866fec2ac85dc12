package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"qmesh/internal/proof/lab/record"
)

// A phase is one thing that every device waits for.
type phase int

const (
	spawned phase = iota
	loaded
	firstLease
	allLeased
	calmBar
	calmSpare
	calmEntry
	faultyBar
	faultySpare
	faultyEntry
	bulkyBar
	bulkySpare
	bulkyEntry
	returnBar
	returnSpare
	longestSilence
)

var phaseNames = [...]string{
	"start: first process to each", "start: process to ready", "start: ready to lease", "start: first process to lease",
	"calm: signature to bar", "calm: the same, with cores to spare", "calm: signature to entry",
	"faults: signature to bar", "faults: the same, with cores to spare", "faults: signature to entry",
	"bulk: signature to bar", "bulk: the same, with cores to spare", "bulk: signature to entry",
	"missed: return to bar", "missed: the same, with cores to spare",
	"each flow's longest silence",
}

// A Class is the devices of one role, behind one kind of uplink, in one phase.
type Class struct {
	Phase  phase
	Role   record.Role
	Uplink string
}

// Phases says where the time went. It is made of sums, so its size does not grow with the devices.
type Phases map[Class]Histogram

func (p Phases) of(c Class) Histogram {
	if p[c] == nil {
		p[c] = Histogram{}
	}
	return p[c]
}

// uplink names the kind of a device's uplink, by its line of the scenario.
func (d *device) uplink() string { return strings.TrimRight(d.Site, "0123456789") }

func (p Phases) at(phase phase, d *device) Histogram { return p.of(Class{phase, d.Role, d.uplink()}) }

func (p Phases) add(o Phases) {
	for class, h := range o {
		p.of(class).add(h)
	}
}

// write gives each phase for all the devices, for each role, and for each kind of uplink if a role has several.
func (p Phases) write(row row) {
	sums, uplinks := Phases{}, map[Class]int{}
	for c, h := range p {
		role := Class{Phase: c.Phase, Role: c.Role}
		sums.of(Class{Phase: c.Phase}).add(h)
		if c.Role != "" {
			sums.of(role).add(h)
			sums[c], uplinks[role] = h, uplinks[role]+1
		}
	}
	for _, c := range slices.SortedFunc(maps.Keys(sums), func(a, b Class) int {
		return cmp.Or(cmp.Compare(a.Phase, b.Phase), cmp.Compare(slices.Index(record.Roles, a.Role), slices.Index(record.Roles, b.Role)), cmp.Compare(a.Uplink, b.Uplink))
	}) {
		switch {
		case c.Role == "":
			row(phaseNames[c.Phase], "%s", sums[c])
		case c.Phase == spawned:
		case c.Uplink == "":
			row("  "+string(c.Role), "%s", sums[c])
		case c.Phase != loaded && c.Phase != allLeased && uplinks[Class{Phase: c.Phase, Role: c.Role}] > 1:
			row("    "+c.Uplink, "%s", sums[c])
		}
	}
}

// maxSilences is how many of the longest a report names.
const maxSilences = 10

// silences notes the longest of each flow, and returns the longest of those.
func (w *world) silences(phases Phases) (longest []Worst) {
	type ends struct{ at, other *device }
	worst := map[ends]delay{}
	for _, d := range w.delays.timed {
		worst[ends{d.at, d.other}] = delay{at: d.at, other: d.other}
	}
	for _, d := range w.delays.flows {
		if d.length() > worst[ends{d.at, d.other}].length() {
			worst[ends{d.at, d.other}] = d
		}
	}
	for _, d := range worst {
		if phases.at(longestSilence, d.other).note(d.length(), 0, Shares{}); d.length() > 0 {
			longest = append(longest, w.asWorst(d))
		}
	}
	return longestOf(longest)
}

func longestOf(all []Worst) []Worst {
	slices.SortFunc(all, func(a, b Worst) int {
		return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(a.Device, b.Device), cmp.Compare(a.Peer, b.Peer))
	})
	return slices.Clone(all[:min(len(all), maxSilences)])
}

// SlowestFirst names the last devices of the removals and of the start, and the ends of the longest silences.
func (f Figures) SlowestFirst() (names []string) {
	var all []Straggler
	for _, r := range f.Removals {
		all = append(append(all, r.Stragglers...), r.Unlogged[:min(len(r.Unlogged), 1)]...)
	}
	for _, s := range f.Silences[:min(len(f.Silences), 2)] {
		all = append(all, Straggler{Device: s.Device, Time: s.Time}, Straggler{Device: s.Peer, Time: s.Time})
	}
	all = append(all, f.Start.Stragglers[:min(len(f.Start.Stragglers), 2)]...)
	slices.SortStableFunc(all, func(a, b Straggler) int { return cmp.Compare(b.Time, a.Time) })
	for _, s := range all {
		if !slices.Contains(names, s.Device) {
			names = append(names, s.Device)
		}
	}
	return names
}

// Breakdown says where the time went, and why the last devices were last.
func (r Report) Breakdown() string {
	return tabulate(func(row row) {
		r.Phases.write(row)
		for _, s := range r.Silences {
			row("  to "+s.Device, "%s from %s, at %.1fs", brief(s.Time), s.Peer, s.From.Seconds())
		}
		for _, name := range slices.Sorted(maps.Keys(r.Commands)) {
			row("qmesh "+name, "%s", histogramOf(r.Commands[name]))
		}
		for _, size := range slices.Sorted(maps.Keys(r.Transfers)) {
			row(fmt.Sprintf("transfers of %d bytes", size), "%s", histogramOf(r.Transfers[size]))
		}
		for _, s := range r.stretches {
			s.write(row)
		}
		row("last to start", "%d never got a lease", r.Start.Unleased)
		writeStragglers(row, r.Start.Stragglers)
		for _, x := range r.Removals {
			var ways []string
			for _, way := range slices.Sorted(maps.Keys(x.Ways)) {
				ways = append(ways, fmt.Sprint(x.Ways[way], " ", way))
			}
			row("removal of "+x.Device, "at %.3fs, %s: %s; with cores to spare last %s; light is at most %s; entry last %s",
				x.At.Seconds(), x.setting(), histogramOf(x.Each), brief(x.Spare), brief(x.Light), brief(x.Entry))
			row("  came", "%s", strings.Join(ways, ", "))
			writeStragglers(row, slices.Concat(x.Stragglers, x.Unlogged))
		}
	})
}

func writeStragglers(row row, stragglers []Straggler) {
	for _, s := range stragglers {
		row("  "+s.Device, "%s: %s", brief(s.Time), strings.Join(s.Doing, ", "))
		for _, why := range s.Why {
			row("", "  %s", why)
		}
	}
}
