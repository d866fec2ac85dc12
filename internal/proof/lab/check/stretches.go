package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/proof/lab/record"
)

// A stretch is what the machines and the roles used from the start, or from one labelled sample, until the next.
type stretch struct {
	label string
	// machines holds each second's load of each machine.
	machines []*record.Load
	roles    map[record.Role]*roleUse

	during period
}

type roleUse struct {
	seconds []record.Usage
	// samples are those that open the stretch, and orders counts what they received until the next.
	samples []*record.Event
	orders  []uint64
}

func (s *stretch) role(role record.Role) *roleUse {
	if s.roles[role] == nil {
		s.roles[role] = new(roleUse)
	}
	return s.roles[role]
}

func (w *world) stretches() (all []*stretch) {
	if len(w.events[record.Started]) == 0 {
		return nil
	}
	open := func(label string, at record.Time) *stretch {
		if i := slices.IndexFunc(all, func(s *stretch) bool { return s.label == label }); i >= 0 {
			return all[i]
		}
		if len(all) > 0 {
			all[len(all)-1].during.to = at
		}
		all = append(all, &stretch{label: label, roles: map[record.Role]*roleUse{}, during: period{at, forever}})
		return all[len(all)-1]
	}
	open("the start", w.events[record.Started][0].At)
	open("the first step", w.run.from)
	last := map[*device]*record.Sample{}
	for _, e := range w.events[record.Sampled] {
		d := w.byName[e.Device]
		if d == nil {
			continue
		}
		use := open(e.Sample.Label, min(e.At, w.run.to)).role(d.Role)
		use.samples = append(use.samples, e)
		if before := last[d]; before != nil && before.Orders <= e.Sample.Orders {
			use = open(before.Label, 0).role(d.Role)
			use.orders = append(use.orders, e.Sample.Orders-before.Orders)
		}
		last[d] = e.Sample
	}
	for _, e := range w.events[record.Loaded] {
		if i := slices.IndexFunc(all, func(s *stretch) bool { return periods{s.during}.hold(e.At) }); i >= 0 && e.Load != nil {
			all[i].machines = append(all[i].machines, e.Load)
			for _, u := range e.Load.Roles {
				use := all[i].role(u.Role)
				use.seconds = append(use.seconds, u)
			}
		}
	}
	return all
}

func (s *stretch) write(row row) {
	var sum record.Load
	var full float64
	for _, l := range s.machines {
		sum.Cores, sum.Stolen, sum.Disk, sum.Memory = sum.Cores+l.Cores, sum.Stolen+l.Stolen, sum.Disk+l.Disk, max(sum.Memory, l.Memory)
		if l.Cores > saturated {
			full++
		}
	}
	percent := 100 / float64(max(len(s.machines), 1))
	row("from "+s.label, "machines %.0f%% busy (%.1f%% stolen), full %.0f%% of the time, some process on disk %.0f%%, memory at most %.0f%%",
		percent*sum.Cores, percent*sum.Stolen, percent*full, percent*sum.Disk, 100*sum.Memory)
	for _, role := range record.Roles {
		if use := s.roles[role]; use != nil {
			use.writeSeconds(row, "  "+string(role))
			use.writeSamples(row, fmt.Sprintf("  %s's memory", role))
		}
	}
}

func (use *roleUse) writeSeconds(row row, name string) {
	if len(use.seconds) == 0 {
		return
	}
	var sum record.Usage
	for _, u := range use.seconds {
		sum.Age, sum.Running, sum.Runnable = sum.Age+u.Age, sum.Running+u.Running, sum.Runnable+u.Runnable
		sum.Sent, sum.Written, sum.Resident = sum.Sent+u.Sent, sum.Written+u.Written, max(sum.Resident, u.Resident)
	}
	cores := func(used, in time.Duration) float64 { return used.Seconds() / in.Seconds() }
	busiest := slices.MaxFunc(use.seconds, func(a, b record.Usage) int { return cmp.Compare(cores(a.Running, a.Age), cores(b.Running, b.Age)) })
	row(name, "runs %.4f cores, waits for %.4f, sends %.0f kbit/s, writes %.0f kB/s; at most %d MiB of its own; busiest second %.2f cores, waiting for %.2f %s",
		cores(sum.Running, sum.Age), cores(sum.Runnable, sum.Age), float64(sum.Sent)/125/sum.Age.Seconds(), float64(sum.Written)/1000/sum.Age.Seconds(),
		sum.Resident>>20, cores(busiest.Running, busiest.Age), cores(busiest.Runnable, busiest.Age), busiest.Device)
}

func (use *roleUse) writeSamples(row row, name string) {
	n := len(use.samples)
	if n == 0 {
		return
	}
	byPSS := slices.SortedFunc(slices.Values(use.samples), func(a, b *record.Event) int { return cmp.Compare(a.Sample.PSS, b.Sample.PSS) })
	byPeak := slices.SortedFunc(slices.Values(use.samples), func(a, b *record.Event) int { return cmp.Compare(a.Sample.Peak, b.Sample.Peak) })
	text := fmt.Sprintf("PSS median %.1f MiB, most %d (%s); peak so far median %d, most %d (%s)", float64(byPSS[n/2].Sample.PSS)/(1<<20),
		byPSS[n-1].Sample.PSS>>20, byPSS[n-1].Device, byPeak[n/2].Sample.Peak>>20, byPeak[n-1].Sample.Peak>>20, byPeak[n-1].Device)
	if orders := slices.Sorted(slices.Values(use.orders)); len(orders) > 0 {
		text += fmt.Sprintf("; copies of orders received: median %d, most %d", orders[len(orders)/2], orders[len(orders)-1])
	}
	row(name, "%s", text)
}
