package plot

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/record"
)

// bins is how many slices of time a lane has.
const bins = 360

// A section is a group of lanes.
type section int

const (
	faults section = iota
	commands
	announcements
	traffic
	trouble
)

var sections = []string{"Faults (devices struck)", "Admins' commands", "What daemons announced", "Traffic", "What no fault explains"}

// A lane counts one kind of thing in each slice of time.
type lane struct {
	section
	name, colour string
	first        record.Time
	counts       [bins]float64
	total        float64
}

// A spell is a fault that lasts.
type spell struct {
	verb string
	from record.Time
}

// An ailment is one device's kind of lasting fault, named by the effect that ends it.
type ailment struct {
	device string
	cure   record.Effect
}

// started stands for a daemon's start, which ends its being down.
const started record.Effect = "started"

var cures = map[record.Effect]record.Effect{
	record.Down: started, record.Paused: record.Resumed, record.Suspended: record.Resumed, record.Cut: record.Healed, record.DiskFull: record.DiskFreed,
	record.Stolen: record.Behaving, record.Misbehaving: record.Behaving, record.Flooding: record.Behaving,
}

type timeline struct {
	zero   record.Time
	length time.Duration
	lanes  map[string]*lane
	ailing map[ailment][]spell
	stolen map[string]record.Time
}

func (t *timeline) bin(at record.Time) int {
	return int(math.Floor(float64(at-t.zero) / float64(t.length) * bins))
}

func (t *timeline) lane(s section, name, colour string, from record.Time) *lane {
	if t.lanes[name] == nil {
		t.lanes[name] = &lane{section: s, name: name, colour: colour, first: from}
	}
	t.lanes[name].first = min(t.lanes[name].first, from)
	return t.lanes[name]
}

// add spreads n things evenly from one time to another. A fault is one thing all along.
func (t *timeline) add(s section, name, colour string, from, to record.Time, n float64) {
	first, last := max(t.bin(from), 0), min(t.bin(to), bins-1)
	if first > last || n == 0 {
		return
	}
	l := t.lane(s, name, colour, from)
	if l.total += n; s != faults {
		n /= float64(last - first + 1)
	}
	for i := first; i <= last; i++ {
		l.counts[i] += n
	}
}

func (t *timeline) cure(a ailment, at record.Time) {
	for _, s := range t.ailing[a] {
		t.add(faults, s.verb, orange, s.from, at, 1)
	}
	delete(t.ailing, a)
}

func (t *timeline) fault(at record.Time, f *record.Fault) {
	on := f.On
	if f.Machines != nil {
		on = []string{fmt.Sprint(f.Machines)}
	}
	for a := range t.ailing {
		if f.Effect == record.Healed && a.cure == record.Healed && len(on) == 0 && !strings.HasPrefix(a.device, "[") {
			t.cure(a, at)
		}
	}
	for _, name := range on {
		switch cure, lasts := cures[f.Effect]; {
		case lasts:
			t.ailing[ailment{name, cure}] = append(t.ailing[ailment{name, cure}], spell{f.Verb, at})
		case slices.Contains(slices.Collect(maps.Values(cures)), f.Effect):
			t.cure(ailment{name, f.Effect}, at)
		case f.Effect != record.DiskLost && f.Effect != record.DiskTorn: // the same step has put the daemon down
			t.add(faults, f.Verb, orange, at, at, 1)
		}
		if f.Effect == record.Stolen {
			t.stolen[name] = cmp.Or(t.stolen[name], at)
		}
	}
}

// heard divides a run of probes at the theft of their sender.
func (t *timeline) heard(e record.Event) {
	first, count, theft := e.Span.FirstSent, float64(e.Span.Count()), t.stolen[e.Peer]
	if theft == 0 {
		t.add(traffic, "probes delivered", green, first, e.At, count)
		return
	}
	before := math.Round(count * float64(max(theft-first, 0)) / float64(max(e.At-first, 1)))
	t.add(traffic, "probes delivered", green, first, theft, before)
	t.add(traffic, "thieves' probes delivered", red, max(first, theft), e.At, count-before)
}

func (t *timeline) take(e record.Event) {
	switch e.Kind {
	case record.Faulted:
		t.fault(e.At, e.Fault)
	case record.Ran:
		if e.Command.Admin != "" {
			t.add(commands, "qmesh "+e.Command.Args[0], purple, e.Command.Began, e.At, 1)
		}
	case record.Started:
		t.cure(ailment{e.Device, started}, e.At)
		t.cure(ailment{e.Device, record.Resumed}, e.At)
		fallthrough
	case record.Barred, record.Accepted, record.Frozen, record.Thawed, record.Lapsed, record.Leased:
		t.add(announcements, string(e.Kind), blue, e.At, e.At, 1)
	case record.Heard:
		t.heard(e)
	case record.Transferred:
		if e.Transfer.Error == "" {
			t.add(traffic, "transfers done", green, e.At, e.At, 1)
		} else {
			t.add(traffic, "transfers refused or cut", grey, e.At, e.At, 1)
		}
	case record.Crashed:
		t.add(trouble, "crashes", red, e.At, e.At, 1)
	case record.Failed:
		t.add(trouble, "failed steps", red, e.At, e.At, 1)
	}
}

// Timeline draws what the lab did, what the daemons announced and how the traffic fared.
func Timeline(r *record.Record, report check.Report) []byte {
	t := timeline{length: time.Second, lanes: map[string]*lane{}, ailing: map[ailment][]spell{}, stolen: map[string]record.Time{}}
	for _, e := range r.Events {
		if e.Kind == record.Began && t.zero == 0 {
			t.zero = e.At
		} else if e.Kind == record.Ended {
			t.length = max(t.length, e.At.Sub(t.zero))
		}
	}
	for _, e := range r.Events {
		t.take(e)
	}
	for a := range t.ailing {
		t.cure(a, t.zero.Add(t.length))
	}
	const losses = "lost probes or transfers"
	t.lane(trouble, losses, red, t.zero) // an empty lane says that there were none
	for _, at := range report.Losses {
		t.add(trouble, losses, red, t.zero.Add(at), t.zero.Add(at), 1)
	}
	title := report.Scenario + ": timeline"
	if r.Partial {
		title += fmt.Sprintf(" of machine %d, with the losses of all", r.Machine)
	}
	return t.draw(title, report)
}

func (t *timeline) draw(title string, report check.Report) []byte {
	const left, right, top, row = 190.0, width - 75.0, 70.0, 22.0
	lanes := slices.SortedFunc(maps.Values(t.lanes), func(a, b *lane) int {
		return cmp.Or(cmp.Compare(a.section, b.section), cmp.Compare(a.first, b.first), cmp.Compare(a.name, b.name))
	})
	headings := slices.CompactFunc(slices.Clone(lanes), func(a, b *lane) bool { return a.section == b.section })
	bottom := top + row*float64(len(lanes)+len(headings))
	c := newCanvas(bottom+50, title, caption(report)+" Each lane has its own scale.")
	seconds, tick := t.length.Seconds(), 0.0
	steps(1, func(step float64) bool {
		tick = step
		return seconds/step > 14
	})
	for s := 0.0; s <= seconds; s += tick {
		x := left + (right-left)*s/seconds
		c.line(faint, 1, 1, x, top, x, bottom)
		c.text(x, top-5, "middle", fmt.Sprint(s))
		c.text(x, bottom+16, "middle", fmt.Sprint(s))
	}
	c.text((left+right)/2, bottom+37, "middle", "seconds since the scenario began")
	c.heading(width-15, top+row-5, "end", "total")
	base := top
	for _, l := range lanes {
		if base += row; slices.Contains(headings, l) {
			c.heading(20, base-5, "start", sections[l.section])
			base += row
		}
		c.line(faint, 1, 1, left, base, right, base)
		c.text(left-10, base-5, "end", l.name)
		c.text(width-15, base-5, "end", fmt.Sprintf("%.0f", l.total))
		peak := slices.Max(l.counts[:])
		for bin, n := range l.counts {
			if height := math.Max((row-5)*n/peak, 2); n > 0 {
				c.box(left+(right-left)*float64(bin)/bins, base-height, (right-left)/bins+0.4, height, l.colour)
			}
		}
	}
	return c.finish()
}
