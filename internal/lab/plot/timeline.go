package plot

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"qmesh/internal/lab/check"
	"qmesh/internal/lab/record"
)

// bins is how many slices of time a lane has.
const bins = 360

// A lane counts one kind of thing in each slice of time.
type lane struct {
	name, colour string
	// rank orders the lanes: faults, commands, the daemons' events, then traffic.
	rank   int
	counts [bins]float64
	total  float64
}

type timeline struct {
	zero   record.Time
	length time.Duration
	lanes  map[string]*lane
}

// add spreads n things evenly from one time to another.
func (t *timeline) add(rank int, name, colour string, from, to record.Time, n float64) {
	bin := func(at record.Time) int { return int(float64(at-t.zero) / float64(t.length) * bins) }
	if to < t.zero || bin(from) >= bins {
		return
	}
	if t.lanes[name] == nil {
		t.lanes[name] = &lane{name: name, colour: colour, rank: rank}
	}
	l, first, last := t.lanes[name], max(bin(from), 0), min(bin(to), bins-1)
	for i := first; i <= last; i++ {
		l.counts[i] += n / float64(last-first+1)
	}
	l.total += n
}

func (t *timeline) take(e record.Event, stolen map[string]bool) {
	switch e.Kind {
	case record.Faulted:
		if e.Fault.Effect != record.DiskLost && e.Fault.Effect != record.DiskTorn { // the same step has put the daemon down
			t.add(0, e.Fault.Verb, orange, e.At, e.At, float64(max(len(e.Fault.On), 1)))
		}
		for _, name := range e.Fault.On {
			stolen[name] = stolen[name] || e.Fault.Effect == record.Stolen
		}
	case record.Ran:
		if e.Command.Admin != "" {
			t.add(1, "qmesh "+e.Command.Args[0], purple, e.Command.Began, e.At, 1)
		}
	case record.Started, record.Barred, record.Accepted, record.Frozen, record.Thawed, record.Lapsed, record.Leased:
		t.add(2, string(e.Kind), blue, e.At, e.At, 1)
	case record.Heard:
		if stolen[e.Peer] {
			t.add(3, "stolen packets accepted", red, e.Span.FirstSent, e.At, float64(e.Span.Count()))
		} else {
			t.add(3, "probes heard", green, e.Span.FirstSent, e.At, float64(e.Span.Count()))
		}
	case record.Transferred:
		if e.Transfer.Error == "" {
			t.add(3, "transfers done", green, e.At, e.At, 1)
		} else {
			t.add(4, "transfers not done", red, e.At, e.At, 1)
		}
	case record.Crashed, record.Failed:
		t.add(4, string(e.Kind), red, e.At, e.At, 1)
	}
}

// Timeline draws what the lab did, what the daemons announced and how the traffic fared.
func Timeline(r *record.Record, report check.Report) []byte {
	t := timeline{length: time.Second, lanes: map[string]*lane{}}
	for _, e := range r.Events {
		if e.Kind == record.Began && t.zero == 0 {
			t.zero = e.At
		} else if e.Kind == record.Ended {
			t.length = max(t.length, e.At.Sub(t.zero))
		}
	}
	stolen := map[string]bool{}
	for _, e := range r.Events {
		t.take(e, stolen)
	}
	for _, at := range report.Losses {
		t.add(4, "losses with no fault", red, t.zero.Add(at), t.zero.Add(at), 1)
	}
	return t.draw(report)
}

func (t *timeline) draw(report check.Report) []byte {
	const left, right, top, row = 175.0, width - 75.0, 70.0, 26.0
	lanes := slices.SortedFunc(maps.Values(t.lanes), func(a, b *lane) int {
		return 2*(a.rank-b.rank) + strings.Compare(a.name, b.name)
	})
	bottom := top + row*float64(len(lanes))
	c := newCanvas(bottom+50, report.Scenario+": timeline", fmt.Sprintf("%d devices, seed %d. Each lane has its own scale; its total is on the right.", report.Devices, report.Seed))
	seconds, tick := t.length.Seconds(), 0.0
	steps(1, func(step float64) bool {
		tick = step
		return seconds/step > 14
	})
	for s := 0.0; s <= seconds; s += tick {
		x := left + (right-left)*s/seconds
		c.line(faint, 1, 1, x, top, x, bottom)
		c.text(x, bottom+16, "middle", fmt.Sprint(s))
	}
	c.text((left+right)/2, bottom+37, "middle", "seconds")
	for i, l := range lanes {
		base, peak := top+row*float64(i+1), slices.Max(l.counts[:])
		c.line(faint, 1, 1, left, base, right, base)
		c.text(left-10, base-6, "end", l.name)
		c.text(right+10, base-6, "start", fmt.Sprintf("%.0f", l.total))
		for bin, n := range l.counts {
			if height := math.Max((row-6)*n/peak, 3); n > 0 {
				c.box(left+(right-left)*float64(bin)/bins, base-height, (right-left)/bins+0.4, height, l.colour, 1)
			}
		}
	}
	return c.finish()
}
