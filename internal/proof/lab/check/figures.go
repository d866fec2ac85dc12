package check

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/proof/lab/record"
)

// beforehand is how recently a stolen device's packets must have been getting through.
const beforehand = 2 * time.Second

// Figures are the measurements that a run gives.
type Figures struct {
	Start    Start         `json:"start,omitzero"`
	Loads    []MachineLoad `json:"loads,omitzero"`
	Removals []Removal     `json:"removals,omitzero"`
	// Adds run from the k-th signature until the last connected device has accepted.
	Adds []time.Duration `json:"adds,omitzero"`
	// Joins run from the k-th signature until the new device holds a lease, and Fetches from when its first piece of the log is verified.
	Joins   []time.Duration `json:"joins,omitzero"`
	Fetches []time.Duration `json:"fetches,omitzero"`
	// CatchUps are the returns of devices that were behind.
	CatchUps []CatchUp `json:"catch_ups,omitzero"`
	// Recoveries run from the end of a lapsed device's cut until it hears a non-voucher again.
	Recoveries []time.Duration `json:"recoveries,omitzero"`
	// Commands holds the time of each command that worked, by its first word.
	Commands map[string][]time.Duration `json:"commands,omitzero"`
	// Effort is the most commands that one admin ran for one change.
	Effort int `json:"effort,omitzero"`
	// Transfers holds the time of each that no fault concerned, by its size.
	Transfers map[int64][]time.Duration `json:"-"`
	Probes    Probes                    `json:"probes"`
	// Losses are the moments, since the start, at which due transfers or runs of due probes were lost.
	Losses  []time.Duration `json:"-"`
	Windows []Window        `json:"windows,omitzero"`
	Peaks   []Peak          `json:"peaks,omitzero"`
	// Faults holds what followed each, and Overall the worst of the whole run.
	Faults  []Aftermath `json:"faults,omitzero"`
	Overall Slowest     `json:"overall,omitzero"`
	// CutOffOf holds the worst delay for each removed device.
	CutOffOf map[string]Worst `json:"-"`
	// Phases and Silences are for the Breakdown.
	Phases   Phases  `json:"-"`
	Silences []Worst `json:"silences,omitzero"`
	// Floor is filled in by a benchmark that measures it.
	Floor []time.Duration `json:"floor,omitzero"`
	// DeviceLaps and GatewayLaps are the benchmark's too.
	DeviceLaps  []Lap `json:"-"`
	GatewayLaps []Lap `json:"-"`
}

// A Removal is the cut-off of one device.
type Removal struct {
	Device string `json:"device"`
	// At is when the k-th signature was handed to a daemon, since the start.
	At time.Duration `json:"at"`
	// Time runs from then until the last connected device had barred the key and
	// accepted its last packet. Last is that device.
	Time time.Duration `json:"time"`
	Last string        `json:"last"`
	// Light is the least that Time could be, and Crossed when the order had reached some device of every site.
	// What lies between them is loss, queues and detours, and the rest of Time is LANs and processors.
	Light   time.Duration `json:"light,omitzero"`
	Crossed time.Duration `json:"crossed,omitzero"`
	// Entry is when the last connected device accepted the removal's entry, and Unlogged are the last few to do so.
	Entry    time.Duration `json:"entry,omitzero"`
	Unlogged []Straggler   `json:"unlogged,omitzero"`
	// Troubles names the faults that were in force, and Ways counts the devices by how the order came to them.
	Troubles string         `json:"troubles,omitzero"`
	Ways     map[string]int `json:"ways,omitzero"`
	// Bulk is the size of this removal, or of one just before it, if that has hundreds of keys.
	Bulk int `json:"bulk,omitzero"`
	// Spare is like Time, but leaves out the devices whose machines had no cores to spare.
	Spare time.Duration `json:"spare,omitzero"`
	// Stragglers are the last few devices, the very last first.
	Stragglers []Straggler `json:"stragglers,omitzero"`
	// Each holds the time of each connected device, in rising order.
	Each []time.Duration `json:"-"`
	// Unfinished counts connected devices that never barred the key.
	Unfinished int `json:"unfinished,omitzero"`
	// Victims counts the connected devices that shared a network with it, and
	// Reached those that its packets had been reaching.
	Victims int `json:"victims"`
	Reached int `json:"reached"`
	// Stolen is false if the device obeyed its removal.
	Stolen bool `json:"stolen"`
	// Void is true unless they reached all, or over a lossy network at least half.
	Void bool `json:"void,omitzero"`
	// Rough is true if the network to some victim that they had not reached is lossy, and Sites holds the time of each site's first device.
	Rough bool                     `json:"-"`
	Sites map[string]time.Duration `json:"-"`
}

// A CatchUp runs from the start of a daemon that is behind until it has the history's last entry.
type CatchUp struct {
	Device string        `json:"device"`
	Behind int           `json:"behind"`
	Time   time.Duration `json:"time"`
	// Verified counts the entries that it had verified by its next sample.
	Verified uint64 `json:"verified"`
}

// Probes counts those between devices that no fault concerned.
type Probes struct {
	Sent uint64 `json:"sent"`
	Lost uint64 `json:"lost"`
}

func (w *world) figures() Figures {
	f := Figures{Commands: map[string][]time.Duration{}, Transfers: map[int64][]time.Duration{}, Windows: w.windows(), Peaks: w.peaks(), Loads: w.loads(), Phases: Phases{}}
	f.Start, f.Silences = w.start(f.Phases), w.silences(f.Phases)
	w.returns(f.Phases)
	bulks := w.bulks()
	for _, c := range w.changes {
		for _, n := range c.effort {
			f.Effort = max(f.Effort, n)
		}
		if c.removal {
			f.Removals = append(f.Removals, w.removal(c, bulks, f.Phases)...)
		} else if c.device != nil {
			f.Adds = append(f.Adds, w.add(c)...)
			w.join(c, &f)
		}
	}
	for _, d := range w.own {
		f.CatchUps = append(f.CatchUps, w.catchUp(d)...)
	}
	for _, e := range w.judged(record.Ran) {
		if c := e.Command; c.Exit == 0 {
			f.Commands[c.Args[0]] = append(f.Commands[c.Args[0]], e.At.Sub(c.Began))
		}
	}
	f.Recoveries = w.recoveries()
	f.Faults, f.Overall, f.CutOffOf = w.aftermaths(), w.slowest(always), w.cutOffOf()
	w.countProbes(&f)
	for _, e := range w.dueTransfers() {
		if t := e.Transfer; t.Error == "" {
			f.Transfers[t.Bytes] = append(f.Transfers[t.Bytes], e.At.Sub(t.Began))
		} else if !t.Trial {
			f.Losses = append(f.Losses, e.At.Sub(w.run.from))
		}
	}
	return f
}

// deciding returns the command that can have approved a change and was the last to reach its daemon before t, or nil.
func (w *world) deciding(c *change, t record.Time) (last *record.Event) {
	for _, e := range c.possible {
		if handed := w.handed(e); handed < t && (last == nil || handed >= w.handed(last)) {
			last = e
		}
	}
	return last
}

// connected returns for how long from start d stayed an honest member, running
// and on the same side as origin. It is empty if d was not so at start.
func (w *world) connected(d, origin *device, start record.Time) period {
	gaps := slices.Concat(w.obstacles(d, nil), w.stranded[d.group][origin.group]).gaps(period{start, w.run.to})
	if len(gaps) == 0 || gaps[0].from != start {
		return period{start, start}
	}
	return gaps[0]
}

// decider returns the command that put a removal in force, or nil.
func (w *world) decider(c *change) *record.Event {
	if !c.removal {
		return nil
	}
	first := w.firstBarred(c.device)
	if first == nil {
		return nil
	}
	return w.deciding(c, first.At.Add(w.Skew))
}

func (w *world) removal(c *change, bulks bulks, phases Phases) []Removal {
	command := w.decider(c)
	if command == nil || w.byName[command.Device] == nil {
		return nil
	}
	thief, origin, start := c.device, w.byName[command.Device], w.handed(command)
	r := Removal{Device: thief.Name, At: start.Sub(w.run.from), Stolen: !thief.honest(start), Sites: map[string]time.Duration{}, Troubles: w.troubles(start), Bulk: bulks.ahead(start), Ways: map[string]int{}}
	var all []Straggler
	light := w.light(origin)
	for _, d := range w.own {
		connected := w.connected(d, origin, start)
		if d == thief || connected.length() == 0 {
			continue
		}
		done := forever
		if times := d.barred[thief.Name]; len(times) > 0 {
			done = max(times[0], w.lastHeard(d, thief, connected.to))
		} else if connected.to == w.run.to {
			r.Unfinished++
		}
		took := min(done, connected.to).Sub(start)
		r.Light = max(r.Light, light[d.Site])
		r.reach(d.Site, took)
		w.trace(&r, c, d, connected, took, light[d.Site], phases)
		all = append(all, Straggler{Device: d.Name, Time: took})
		if r.Each = append(r.Each, took); took >= r.Time {
			r.Time, r.Last = took, d.Name
		}
		recent := period{start.Add(-beforehand), start}
		if w.heardIn(d, thief, recent) {
			r.Reached++
			r.Victims++
		} else if d.shares(thief) && !w.troubled(d, thief, recent) {
			r.Victims++
			r.Rough = r.Rough || lossy(d, thief, start)
		}
	}
	r.Stragglers, r.Unlogged = w.stragglers(all, thief, origin, start), lastOf(r.Unlogged)
	for i, s := range r.Unlogged {
		d := w.byName[s.Device]
		r.Unlogged[i].Doing = slices.Concat([]string{"for the entry"}, w.condition(d, origin, start), w.siteTroubles(d, start))
		r.Unlogged[i].Why = w.why(d, period{start, start.Add(s.Time)})[:1]
	}
	return []Removal{r}
}

func (r *Removal) reach(site string, took time.Duration) {
	r.Sites[site] = min(took, cmp.Or(r.Sites[site], took))
}

// finish works out what depends on all the devices.
func (r *Removal) finish() {
	for _, took := range r.Sites {
		r.Crossed = max(r.Crossed, took)
	}
	slices.Sort(r.Each)
	r.Void = r.Reached == 0 || r.Reached < r.Victims && (!r.Rough || 2*r.Reached < r.Victims)
}

// troubled reports whether a fault or a rule may have kept the thief's packets from d.
func (w *world) troubled(d, thief *device, p period) bool {
	denied := denies(thief, d, probing)
	faults := slices.DeleteFunc(slices.Concat(w.apart(d, thief), d.absent(), d.upsets, w.mayHold(d, denied), w.mayHold(thief, denied)), func(p period) bool { return p.to < w.run.from })
	return faults.widened(0, recovery).touch(p)
}

func (w *world) heardIn(d, from *device, p period) bool {
	return slices.ContainsFunc(d.heard[from.Name], func(e *record.Event) bool { return sentIn(e.Span, p) > 0 })
}

func (w *world) add(c *change) []time.Duration {
	entry, command := c.entry, w.deciding(c, w.admittedAt(c.device))
	if entry == nil || command == nil || w.byName[command.Device] == nil {
		return nil
	}
	start := w.handed(command)
	var slowest time.Duration
	for _, d := range w.own {
		connected := w.connected(d, w.byName[command.Device], start)
		if e := d.first(record.Accepted, 0, func(e *record.Event) bool { return e.Position >= entry.Position }); e != nil {
			connected.to = min(connected.to, e.At)
		}
		slowest = max(slowest, connected.length())
	}
	return []time.Duration{slowest}
}

func (w *world) join(c *change, f *Figures) {
	command := w.deciding(c, w.admittedAt(c.device))
	if command == nil || !c.device.own {
		return
	}
	start := w.handed(command)
	leased := c.device.first(record.Leased, start, nil)
	if leased == nil {
		return
	}
	f.Joins = append(f.Joins, leased.At.Sub(start))
	if piece := c.device.first(record.CatchingUp, start, nil); piece != nil && piece.At < leased.At {
		f.Fetches = append(f.Fetches, leased.At.Sub(piece.At))
	}
}

func (w *world) catchUp(d *device) []CatchUp {
	started := d.first(record.Started, w.run.from, nil)
	if d.Behind == 0 || started == nil || started.Sample.Position >= w.Position {
		return nil
	}
	done := d.first(record.Accepted, started.At, func(e *record.Event) bool { return e.Position >= w.Position })
	if done == nil {
		return []CatchUp{{Device: d.Name, Behind: d.Behind, Time: w.run.to.Sub(started.At)}}
	}
	c := CatchUp{Device: d.Name, Behind: d.Behind, Time: done.At.Sub(started.At)}
	if e := d.first(record.Sampled, done.At, nil); e != nil {
		c.Verified = e.Sample.Verified
	}
	return []CatchUp{c}
}

func (w *world) recoveries() []time.Duration {
	var times []time.Duration
	for _, s := range w.streams {
		unusual := slices.ContainsFunc(w.regimes, eitherVouches(s.from, s.to)) || slices.ContainsFunc(w.regimes, denies(s.from, s.to, probing))
		if unusual || min(s.from.stolen, s.from.leaving, s.to.stolen, s.to.leaving) != forever {
			continue
		}
		for _, p := range w.cutOff[s.to.group] {
			if _, lease := w.leases(s.to, p); p.length() < lease || p.to > w.run.to || !slices.ContainsFunc(s.sent, func(e *record.Event) bool { return e.Span.LastSent > p.to }) {
				continue
			}
			first := w.run.to
			for _, e := range s.heard {
				if e.At > p.to {
					first = min(first, max(e.Span.FirstSent, p.to))
				}
			}
			times = append(times, first.Sub(p.to))
		}
	}
	return times
}

// countProbes counts the probes that were due, in all and in each window.
func (w *world) countProbes(f *Figures) {
	for _, s := range w.streams {
		lost := s.lost()
		for _, due := range w.due(s.from, s.to, probing) {
			f.Probes.count(s, lost, due)
			for i := range f.Windows {
				window := &f.Windows[i]
				window.Probes.count(s, lost, period{max(due.from, window.during.from), min(due.to, window.during.to)})
			}
			for i := range lost {
				if sentIn(&lost[i], due) > 0 {
					f.Losses = append(f.Losses, max(lost[i].FirstSent, due.from).Sub(w.run.from))
				}
			}
		}
	}
}

func (p *Probes) count(s *stream, lost []record.Span, during period) {
	for _, e := range s.sent {
		p.Sent += sentIn(e.Span, during)
	}
	for i := range lost {
		p.Lost += sentIn(&lost[i], during)
	}
}
