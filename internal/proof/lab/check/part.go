package check

import (
	"iter"
	"maps"
	"slices"

	"qmesh/internal/proof/lab/record"
)

// A Part judges the devices of one machine, so that no machine has to hold the record of a whole run. Its methods are called in order:
//
//  1. Each machine gives all the others its Outline: the faults, commands and other rare events.
//  2. With those it can tell which of its other events bear on whom, and makes Excerpts.
//  3. With the excerpts for it, it can Judge its devices as Check would.
//  4. Machine 0 does Add with the findings of each of the others, and makes the Report.
//
// Lists have a place for each machine. A machine's own is ignored, and nil stands for one that gave nothing.
type Part struct {
	own *record.Record
	// homes holds the machine of each device.
	homes map[string]int
	// known holds the events at hand, by machine.
	known    []*record.Record
	world    *world
	findings *Findings
}

// NewPart takes a machine's own record, which Excerpts puts on the clock of machine 0.
func NewPart(own *record.Record) *Part {
	p := &Part{own: own, homes: map[string]int{}}
	for _, d := range own.Devices {
		p.homes[d.Name] = d.Machine
	}
	return p
}

func (p *Part) owns(device string) bool { return p.homes[device] == p.own.Machine }

func isTraffic(e *record.Event) bool {
	return e.Kind == record.Sent || e.Kind == record.Heard || e.Kind == record.Transferred
}

// rare holds the kinds that go into an outline, and plentiful those that grow with the devices or with time.
// No rule reads any other kind at another machine's device, so those stay where they are.
var (
	rare = set([]record.Kind{
		record.Faulted, record.Ran, record.Began, record.Ended, record.Crashed, record.Unstarted, record.NotRun, record.Failed, record.Late,
		record.Capped, record.Budgeted, record.Deadline, record.Blackout, record.KeyLent, record.VotesLent, record.Listed, record.Offered,
		record.Frozen, record.Thawed, record.Quarantined, record.Released,
	})
	plentiful = set([]record.Kind{
		record.Sent, record.Heard, record.Transferred,
		record.Received, record.Barred, record.Saved, record.Accepted, record.Leased, record.Lapsed, record.CatchingUp,
		record.Started, record.Sampled, record.Inspected, record.Loaded,
	})
)

// Outline shares memory with the machine's record, so write it out before the next step.
func (p *Part) Outline() *record.Record {
	outline := &record.Record{Header: record.Header{Version: record.Version}, Events: record.Measurements(p.own.Events)}
	partners := map[string]bool{}
	for _, e := range p.own.Events {
		if rare[e.Kind] {
			outline.Events = append(outline.Events, e)
		} else if (e.Kind == record.Heard || e.Kind == record.Transferred) && !p.owns(e.Peer) {
			partners[e.Peer] = true
		}
	}
	outline.Partners = slices.Sorted(maps.Keys(partners))
	return outline
}

// Excerpts takes the outlines, and yields what each of the other machines needs beside this one's.
func (p *Part) Excerpts(outlines []*record.Record) iter.Seq2[int, *record.Record] {
	p.known = slices.Clone(outlines)
	p.known[p.own.Machine] = p.own
	p.own.Skew = record.Align(p.own.Devices, p.known)
	merged := record.Merge(p.own.Header, p.known)
	common := sketch(merged, false, p.owns).neededByAll()
	var events []parcel
	for i := range merged.Events {
		if e := &merged.Events[i]; plentiful[e.Kind] {
			events = append(events, parcel{e, common[e], p.homes[e.Peer]})
		}
	}
	return func(yield func(int, *record.Record) bool) {
		for machine, outline := range outlines {
			if machine != p.own.Machine && outline != nil && !yield(machine, p.excerpt(machine, set(outline.Partners), events)) {
				return
			}
		}
	}
}

// A parcel is an event, with whether all need it and the machine of its peer.
type parcel struct {
	*record.Event
	common bool
	peerAt int
}

// excerpt has the common events, the traffic with a machine's devices, and all else about the devices whose traffic is judged there.
func (p *Part) excerpt(machine int, partners map[string]bool, events []parcel) *record.Record {
	for _, e := range events {
		if e.Kind == record.Sent && e.peerAt == machine {
			partners[e.Device] = true
		}
	}
	excerpt := &record.Record{Header: record.Header{Version: record.Version}}
	for _, e := range events {
		var needed bool
		switch {
		case isTraffic(e.Event):
			needed = e.peerAt == machine
		case machine == 0 && (e.Kind == record.Loaded || e.Kind == record.Sampled):
			needed = true
		default:
			needed = e.common || partners[e.Device]
		}
		if needed {
			excerpt.Events = append(excerpt.Events, abridged(*e.Event))
		}
	}
	return excerpt
}

// abridged leaves out what only a device's own machine judges.
func abridged(e record.Event) record.Event {
	if e.Sample != nil && e.Sample.Outlook != nil {
		e.Sample = new(*e.Sample)
		e.Sample.Outlook = nil
	}
	return e
}

// neededByAll returns those of a sketch's events on which the verdict for any device may depend.
// Where a rule asks who was first, the first of each machine is enough.
func (w *world) neededByAll() map[*record.Event]bool {
	events := slices.Concat(w.events[record.Started], w.telling(), slices.Collect(maps.Values(w.firstHeads())))
	var top uint64
	for _, e := range w.events[record.Accepted] {
		if e.Position > top {
			top, events = e.Position, append(events, e)
		}
	}
	loose, barredSince := w.firstLoose(), map[string]bool{}
	for _, e := range w.events[record.Barred] {
		if e.At > loose && !barredSince[e.Peer] {
			barredSince[e.Peer], events = true, append(events, e)
		}
	}
	witnesses, survivors := slices.Clone(w.vouchers), w.survivors()
	for _, e := range w.events[record.Ran] {
		if e.Command.Admin != "" {
			witnesses = append(witnesses, w.named([]string{e.Device})...)
		}
	}
	for _, c := range w.changes {
		if !c.removal {
			continue
		}
		events = append(append(events, w.firstBarred(c.device)), w.firstHolders(c.device)...)
		if i := slices.IndexFunc(survivors, c.doneAt); i >= 0 {
			witnesses = append(witnesses, survivors[i])
		}
	}
	for _, d := range witnesses {
		events = append(events, d.events...)
	}
	return set(events)
}

// Judge takes the excerpts for this machine, and empties their list.
func (p *Part) Judge(excerpts []*record.Record) *Findings {
	for machine, excerpt := range excerpts {
		switch {
		case machine == p.own.Machine || p.known[machine] == nil:
		case excerpt == nil:
			p.known[machine] = nil
		default:
			p.known[machine].Events, excerpts[machine] = append(p.known[machine].Events, excerpt.Events...), nil
		}
	}
	merged := record.Merge(p.own.Header, p.known)
	p.known = nil
	p.world = newWorld(merged, p.own.Machine == 0, p.owns)
	p.findings = p.world.findings()
	return p.findings
}

// Add takes the findings of another machine, or nil if it gave none.
func (p *Part) Add(machine int, f *Findings) {
	if f == nil {
		f = &Findings{Missing: []int{machine}}
	}
	p.findings.add(f)
}

// Report covers the devices of all the machines.
func (p *Part) Report() Report { return p.world.report(p.findings) }
