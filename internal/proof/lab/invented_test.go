package lab

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/view"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// An invention is one machine's record of a run in which all goes well. It has as many events as the daemons would write.
type invention struct {
	*record.Record
	lab *Lab
}

const inventedZero = record.Time(1.8e18)

func (v invention) add(at time.Duration, kind record.Kind, device string, e record.Event) {
	if device == "" || v.lab.machine[v.lab.Plan.Device(device).Index] == v.Machine {
		e.At, e.Kind, e.Device = inventedZero.Add(at), kind, device
		v.Events = append(v.Events, e)
	}
}

func inventedHash(position uint64) string { return fmt.Sprintf("%012x%052d", position, 0) }

func invent(l *Lab, header record.Header, machine int) *record.Record {
	v, plan := invention{&record.Record{Header: header}, l}, l.Plan
	v.Machine = machine
	var own []string
	for _, d := range plan.Devices {
		if l.machine[d.Index] == machine {
			own = append(own, d.Name)
		}
	}
	v.live(own)
	position, removed := v.Position, map[string]time.Duration{}
	for _, s := range plan.Steps {
		switch s.Do {
		case scenario.Remove:
			position, removed[s.On[0]] = position+1, s.At
			v.remove(s, position, own)
		case scenario.Sample:
			v.sample(s.At, s.Label, v.Position, own)
		case scenario.Kill:
			for _, name := range lists.Among(s.On, own) {
				v.add(s.At, record.Faulted, "", record.Event{Fault: &record.Fault{Effect: record.Down, Verb: "kill", On: []string{name}}})
			}
		case scenario.Start:
			for _, name := range s.On {
				v.add(s.At, record.Started, name, record.Event{Sample: &record.Sample{Position: position, Head: inventedHash(position)}})
			}
		default:
		}
	}
	v.sample(plan.Duration+time.Second, record.Final, position, own)
	for i, flow := range plan.Flows {
		v.send(flow, uint32(i), 0, cmp.Or(removed[flow.From], removed[flow.To[0]], plan.Duration))
	}
	v.Sort()
	return v.Record
}

func (v invention) live(own []string) {
	const starting = time.Minute
	for machine := range v.Machines {
		v.add(-2*starting, record.Faulted, "", record.Event{Fault: &record.Fault{Effect: record.Healed, Machines: []int{machine, v.Machine}}})
	}
	for at := -2 * starting; at < v.lab.Plan.Duration; at += time.Second {
		v.add(at, record.Alive, "", record.Event{Offset: &record.Offset{Error: 100 * time.Microsecond}})
		v.add(at, record.Loaded, "", record.Event{Load: &record.Load{Machine: v.Machine, Cores: 0.5, Memory: 0.5}})
	}
	for _, name := range own {
		v.add(-starting, record.Started, name, record.Event{Sample: &record.Sample{Position: v.Position, Head: inventedHash(v.Position)}})
		v.add(-starting/2, record.Leased, name, record.Event{})
	}
	v.add(0, record.Began, "", record.Event{})
	v.add(v.lab.Plan.Duration, record.Ended, "", record.Event{})
}

func (v invention) sample(at time.Duration, label string, position uint64, own []string) {
	for _, name := range own {
		v.add(at, record.Sampled, name, record.Event{Sample: &record.Sample{Label: label, Position: position, Head: inventedHash(position), PSS: 27 << 20}})
	}
}

func (v invention) remove(s scenario.Step, position uint64, own []string) {
	plan, thief, hash, signed := v.lab.Plan, s.On[0], inventedHash(position), s.End()
	args, id := []string{"remove", thief}, hash[:12]
	for _, a := range s.Approvals {
		c := &record.Command{Began: inventedZero.Add(s.At + a.After), Admin: a.Admin, Args: args, Stdout: id + "\n"}
		if args[0] == "remove" {
			c.Devices, args = s.On, []string{"approve", id}
		}
		v.add(s.At+a.After+time.Millisecond, record.Received, a.Place, record.Event{})
		v.add(s.At+a.After+100*time.Millisecond, record.Ran, a.Place, record.Event{Command: c})
	}
	if slices.Contains(own, thief) {
		v.add(s.At-scenario.StolenFor, record.Faulted, "", record.Event{Fault: &record.Fault{Effect: record.Stolen, On: s.On}})
	}
	var victims []string
	for _, d := range plan.Devices {
		if d.Name != thief && d.Site == plan.Device(thief).Site {
			victims = append(victims, d.Name)
		}
	}
	v.send(scenario.Flow{Kind: scenario.Probes, From: thief, To: victims, Every: 100 * time.Millisecond}, 0, s.At-scenario.StolenFor, signed)
	for i, name := range own {
		barred := signed + 300*time.Millisecond + time.Duration(i)*time.Microsecond
		v.add(barred, record.Barred, name, record.Event{Peer: thief})
		v.add(barred+50*time.Millisecond, record.Saved, name, record.Event{Peer: thief})
		v.add(barred+100*time.Millisecond, record.Saved, name, record.Event{Position: position, Hash: hash})
		v.add(barred-time.Second, record.Kind(view.Waiting), name, record.Event{Peer: thief})
		v.add(barred+400*time.Millisecond, record.Kind(view.Rotated), name, record.Event{})
		v.add(barred+400*time.Millisecond, record.Accepted, name, record.Event{Position: position, Hash: hash})
	}
	v.add(plan.Duration+2*time.Second, record.Listed, own[0], record.Event{Position: position, Hash: hash, Names: []string{id}})
}

// send records a flow. A daemon ends each run of probes when it writes its record, about three times a second.
func (v invention) send(f scenario.Flow, id uint32, from, until time.Duration) {
	every := max(f.Every, v.lab.hold()*3/4)
	for _, to := range f.To {
		if v.lab.machine[v.lab.Plan.Device(f.From).Index] != v.Machine && v.lab.machine[v.lab.Plan.Device(to).Index] != v.Machine {
			continue
		}
		for n, at := uint64(0), from; at < until; n, at = n+1, at+every {
			sent := inventedZero.Add(at)
			if f.Kind != scenario.Probes {
				v.add(at+time.Second/10, record.Transferred, f.From, record.Event{Peer: to, Transfer: &record.Transfer{Began: sent, Want: inventedHash(n), Got: inventedHash(n)}})
				continue
			}
			span := record.Span{Flow: id, First: n, Last: n, FirstSent: sent, LastSent: sent}
			v.add(at, record.Sent, f.From, record.Event{Peer: to, Span: new(span)})
			v.add(at+time.Second/20, record.Heard, to, record.Event{Peer: f.From, Span: new(span)})
		}
	}
}
