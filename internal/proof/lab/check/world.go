package check

import (
	"fmt"
	"slices"

	"qmesh/internal/proof/lab/record"
)

// A world is a record, arranged by what the lab did to whom.
type world struct {
	record.Header
	run     period
	events  map[record.Kind][]*record.Event
	devices []*device
	// own holds the devices that are judged here. The events of the others are there only as far as they bear on those.
	own []*device
	// lead is true in the one world that also judges what concerns no device.
	lead          bool
	byName, byKey map[string]*device
	loadsOf       map[int][]*record.Event
	// struck holds the devices that some fault names.
	struck []*device
	network
	changes []*change
	// log is the part of the final log that the run added, and regimes what its changes made of the organisation.
	log     []*record.Event
	regimes []*regime
	// loose holds from when each admin's key may have signed outside the record.
	loose   map[string]record.Time
	streams []*stream
	delays  delays
}

// A device is one daemon's part of the world.
type device struct {
	record.Device
	own, struck bool
	// events holds its own but probes, and the faults that took its disk.
	events []*record.Event
	// regimes holds when it may have gone by each of the world's.
	regimes []periods
	// probed holds the devices that it sent probes to.
	probed map[*device]bool
	// group numbers the devices that no cut ever comes between.
	group int
	// down covers the times when it was not running, and paused those when it stood still.
	down, paused periods
	// rogue covers all misbehaviour, and deaf the kinds that keep it from the log.
	rogue, deaf    periods
	diskFull, torn periods
	// sleeps holds the faults that suspended it.
	sleeps []*record.Event
	// upsets are moments from which its tunnels may need time to recover.
	upsets   periods
	diskLost []record.Time
	// From these times on it is stolen, behind a worse uplink, a member, and on its way out.
	stolen, degraded, admitted, leaving record.Time
	// barred holds when it announced that it had barred each key.
	barred map[string][]record.Time
	// heard holds the probes that it accepted from each device that was ever stolen.
	heard map[string][]*record.Event
	final *record.Sample
}

func (d *device) absent() periods { return slices.Concat(d.down, d.paused) }

// honest reports whether the device had not been stolen by t.
func (d *device) honest(t record.Time) bool { return t < d.stolen }

func (d *device) shares(o *device) bool {
	return slices.ContainsFunc(d.Networks, func(network string) bool { return slices.Contains(o.Networks, network) })
}

// first returns the device's first event of a kind at or after t that fits, or nil.
func (d *device) first(kind record.Kind, t record.Time, fits func(*record.Event) bool) *record.Event {
	for _, e := range d.events {
		if e.Kind == kind && e.At >= t && (fits == nil || fits(e)) {
			return e
		}
	}
	return nil
}

func newWorld(r *record.Record, lead bool, owns func(name string) bool) *world {
	w := sketch(r, lead, owns)
	w.mapNetwork()
	w.readStreams()
	w.readDelays()
	return w
}

// sketch reads the faults, the commands and the log.
func sketch(r *record.Record, lead bool, owns func(name string) bool) *world {
	w := &world{Header: r.Header, lead: lead, events: map[record.Kind][]*record.Event{}, byName: map[string]*device{}, byKey: map[string]*device{}, loadsOf: map[int][]*record.Event{}, loose: map[string]record.Time{}}
	w.cutsOf = map[[2]int][]*cut{}
	for _, info := range r.Devices {
		d := &device{Device: info, down: periods{{0, forever}}, stolen: forever, degraded: forever, leaving: forever, barred: map[string][]record.Time{}, heard: map[string][]*record.Event{}, probed: map[*device]bool{}}
		if d.Joining {
			d.admitted = forever
		}
		if d.own = owns(d.Name); d.own {
			w.own = append(w.own, d)
		}
		if w.devices, w.byName[d.Name] = append(w.devices, d), d; d.Key != "" {
			w.byKey[d.Key] = d
		}
	}
	for i := range r.Events {
		w.take(&r.Events[i])
	}
	if len(r.Events) > 0 {
		w.run = period{r.Events[0].At, r.Events[len(r.Events)-1].At}
	}
	if began := w.events[record.Began]; len(began) > 0 {
		w.run.from = began[0].At
	}
	if ended := w.events[record.Ended]; len(ended) > 0 {
		w.run.to = ended[0].At
	}
	w.readFinalLog()
	w.readChanges()
	w.formGroups()
	w.vouchers = slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return !slices.ContainsFunc(w.regimes, eitherVouches(d, d)) })
	return w
}

// judged returns the events of a kind that are to be judged here.
func (w *world) judged(kind record.Kind) []*record.Event {
	return slices.DeleteFunc(slices.Clone(w.events[kind]), func(e *record.Event) bool {
		if d := w.byName[e.Device]; d != nil {
			return !d.own
		}
		return !w.lead
	})
}

func ownOf(devices []*device) []*device {
	return slices.DeleteFunc(slices.Clone(devices), func(d *device) bool { return !d.own })
}

func (w *world) notes() (notes []string) {
	if w.Machines > 1 {
		real := slices.DeleteFunc(slices.Clone(w.cuts), func(c *cut) bool {
			return c.fault.Machines == nil || c.period.to < w.run.from || c.from > w.run.to
		})
		notes = append(notes, fmt.Sprintf("times on two machines compare within %v; %d times, one machine could not hear another", w.Skew, len(real)))
	}
	if late := w.events[record.Late]; len(late) > 0 {
		notes = append(notes, fmt.Sprintf("%d steps began over a second late, so the machine may be overloaded; the last: %s", len(late), late[len(late)-1].Text))
	}
	if len(w.Missing) > 0 {
		notes = append(notes, fmt.Sprintf("machines %v gave no record, so their devices were not checked", w.Missing))
	}
	if i := slices.IndexFunc(w.changes, (*change).obscure); i >= 0 && len(w.events[record.KeyLent]) > 0 {
		notes = append(notes, fmt.Sprintf("the log holds %v; such changes are taken to leave admins, vouchers and access alone", w.changes[i]))
	}
	if position := w.highestAccepted(); !w.listedTo(position) {
		notes = append(notes, fmt.Sprintf("no device could list the whole log up to position %d, so some changes may not have been followed", position))
	}
	return notes
}

func (w *world) highestAccepted() (top uint64) {
	for _, d := range w.survivors() {
		top = max(top, d.final.Position)
	}
	return top
}

func (w *world) loosen(admin string, t record.Time) {
	if _, already := w.loose[admin]; !already {
		w.loose[admin] = t
	}
}

// when writes a time as the scenario would.
func (w *world) when(t record.Time) string {
	return fmt.Sprintf("%.3fs", t.Sub(w.run.from).Seconds())
}

func (w *world) take(e *record.Event) {
	w.events[e.Kind] = append(w.events[e.Kind], e)
	switch e.Kind {
	case record.Faulted:
		w.takeFault(e)
	case record.KeyLent:
		w.loosen(e.Text, e.At)
	case record.Loaded:
		w.loadsOf[e.Load.Machine] = append(w.loadsOf[e.Load.Machine], e)
	}
	d := w.byName[e.Device]
	if d == nil {
		return
	}
	if e.Kind != record.Sent && e.Kind != record.Heard {
		d.events = append(d.events, e)
	}
	switch e.Kind {
	case record.Started:
		d.down.close(e.At)
		d.paused.close(e.At)
	case record.Crashed:
		d.down.open(e.At)
	case record.Barred:
		d.barred[e.Peer] = append(d.barred[e.Peer], e.At)
	case record.Sampled:
		if e.Sample.Label == record.Final {
			d.final = e.Sample
		}
	}
}

func (w *world) named(names []string) []*device {
	var devices []*device
	for _, name := range names {
		if d := w.byName[name]; d != nil {
			devices = append(devices, d)
		}
	}
	return devices
}

func (w *world) takeFault(e *record.Event) {
	t, f := e.At, e.Fault
	if f.Effect == record.Cut || f.Effect == record.Healed {
		w.takeCut(t, f)
		return
	}
	if f.Effect == record.DoubleSigned && len(f.On) > 0 {
		w.loosen(f.On[0], t)
	}
	for _, d := range w.named(f.On) {
		if !d.struck {
			d.struck, w.struck = true, append(w.struck, d)
		}
		switch f.Effect {
		case record.Down:
			d.down.open(t)
		case record.Paused, record.Resumed:
			d.paused.set(t, f.Effect == record.Paused)
		case record.Suspended:
			d.paused.open(t)
			d.sleeps = append(d.sleeps, e)
		case record.Misbehaving, record.Behaving:
			d.rogue.set(t, f.Effect == record.Misbehaving)
			d.deaf.set(t, f.Effect == record.Misbehaving)
		case record.Flooding:
			d.rogue.open(t)
		case record.DiskFull, record.DiskFreed:
			d.diskFull.set(t, f.Effect == record.DiskFull)
		case record.DiskLost, record.DiskTorn:
			d.torn.set(t, f.Effect == record.DiskTorn)
			d.diskLost, d.events = append(d.diskLost, t), append(d.events, e)
		case record.Stolen:
			d.stolen = min(d.stolen, t)
		case record.Degraded:
			d.degraded = min(d.degraded, t)
			fallthrough
		case record.Disturbed:
			d.upsets = append(d.upsets, period{t, t + 1})
		}
	}
}

// faults returns the events of the faults with one effect.
func (w *world) faults(effect record.Effect) []*record.Event {
	return slices.DeleteFunc(slices.Clone(w.events[record.Faulted]), func(e *record.Event) bool { return e.Fault.Effect != effect })
}

// lossy reports whether the network between two devices may have dropped packets by t.
func lossy(a, b *device, t record.Time) bool {
	uplinks := a.Lossy || b.Lossy || min(a.degraded, b.degraded) <= t
	return a.Machine != b.Machine || a.Site != b.Site && uplinks
}

// diskSince returns when the device got the disk that it had at t.
func (d *device) diskSince(t record.Time) (since record.Time) {
	for _, lost := range d.diskLost {
		if lost < t {
			since = lost
		}
	}
	return since
}
