package check

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/proof/lab/record"
)

// A story is a record written by hand, with its times in seconds.
type story struct{ record.Record }

const storyBegins = record.Time(1e18)

func at(seconds float64) record.Time { return storyBegins + record.Time(seconds*1e9) }

func (s *story) add(seconds float64, kind record.Kind, device string, e record.Event) {
	e.At, e.Kind, e.Device = at(seconds), kind, device
	s.Events = append(s.Events, e)
}

func (s *story) fault(seconds float64, effect record.Effect, on ...string) {
	s.add(seconds, record.Faulted, "", record.Event{Fault: &record.Fault{Effect: effect, On: on}})
}

// probes adds ten a second, numbered by their time, from one moment up to another.
func (s *story) probes(kind record.Kind, from, to string, first, until float64) {
	last := until - 0.1
	span := &record.Span{First: uint64(first*10 + 0.5), Last: uint64(last*10 + 0.5), FirstSent: at(first), LastSent: at(last)}
	if kind == record.Heard {
		from, to = to, from
	}
	s.add(last, kind, from, record.Event{Peer: to, Span: span})
}

func (s *story) command(seconds float64, admin, stdout string, args ...string) {
	c := &record.Command{Began: at(seconds), Admin: admin, Args: args, Stdout: stdout}
	if args[0] == "remove" || args[0] == "add" {
		c.Devices = args[1:2]
	}
	s.add(seconds+0.01, record.Received, "a-1", record.Event{})
	s.add(seconds+0.1, record.Ran, "a-1", record.Event{Command: c})
}

// find returns the last event of a kind at a device.
func (s *story) find(kind record.Kind, device string) *record.Event {
	for i, e := range slices.Backward(s.Events) {
		if e.Kind == kind && e.Device == device {
			return &s.Events[i]
		}
	}
	panic(fmt.Sprint("no event ", kind, " at ", device))
}

func (s *story) drop(kind record.Kind, device string) {
	s.Events = slices.DeleteFunc(s.Events, func(e record.Event) bool { return e.Kind == kind && (device == "" || e.Device == device) })
}

func (s *story) check() Report {
	s.Sort()
	return checkBothWays(&s.Record)
}

var members = []string{"a-gateway", "a-1", "a-2", "b-gateway", "b-1", "b-2", "c-gateway", "d-gateway"}

func beginStory() *story {
	s := &story{record.Record{Header: record.Header{Admins: []string{"admin1", "admin2", "admin3"}, Quorum: 2, Lease: 20 * time.Second, Position: 5, Machines: 1}}}
	for _, name := range members {
		s.Devices = append(s.Devices, record.Device{Name: name, Site: name[:1], Networks: []string{name[:1]}, Voucher: name[2:] == "gateway"})
	}
	s.Devices = append(s.Devices, record.Device{Name: "thief", Site: "a", Networks: []string{"a"}}, record.Device{Name: "new", Site: "a", Networks: []string{"a"}, Joining: true})
	for _, d := range s.Devices {
		s.add(-1, record.Started, d.Name, record.Event{Sample: &record.Sample{Position: 5, Head: "five"}})
	}
	s.add(0, record.Began, "", record.Event{})
	return s
}

// goodStory keeps every promise, and puts each to the test:
//
//	 10 s  two of three admins remove the stolen "thief"
//	 15 s  one admin alone tries to add "new"
//	 20 s  a-2 crashes and restarts
//	 50 s  site b is cut off for 50 s, with a lease of 20 s
//	140 s  an admin signs twice, and everyone freezes, until a thaw at 180 s
func goodStory() *story {
	s := beginStory()
	s.fault(5, record.Stolen, "thief")
	s.command(9, "admin1", "c0ffee\n", "remove", "thief")
	s.command(10, "admin2", "", "approve", "c0ffee")
	for _, victim := range members[:3] {
		s.probes(record.Sent, "thief", victim, 5, 60)
		s.probes(record.Heard, "thief", victim, 5, 10.1)
	}
	for i, name := range members {
		s.add(10.02+float64(i)/1000, record.Barred, name, record.Event{Peer: "thief"})
		s.add(10.05, record.Saved, name, record.Event{Peer: "thief"})
		s.add(10.06, record.Saved, name, record.Event{Position: 6, Hash: "six"})
		s.add(10.2, record.Accepted, name, record.Event{Position: 6, Hash: "six"})
		s.add(140.1, record.Frozen, name, record.Event{})
		s.add(180, record.Thawed, name, record.Event{})
		s.add(200.1, record.Sampled, name, record.Event{Sample: &record.Sample{Label: record.Final, Position: 6, Head: "six", Members: "eight"}})
	}
	s.command(15, "admin1", "decade\n", "add", "new", "--network", "a")
	s.fault(20, record.Down, "a-2")
	s.add(21, record.Started, "a-2", record.Event{Sample: &record.Sample{Position: 6, Head: "six"}})
	s.add(25, record.Offered, "a-1", record.Event{Offer: &record.Offer{What: "noise", Refusal: "malformed"}})
	s.add(30, record.Transferred, "a-1", record.Event{Peer: "a-gateway", Transfer: &record.Transfer{Began: at(29), Want: "x", Got: "x"}})

	s.fault(50, record.Cut, "b-gateway", "b-1", "b-2")
	s.fault(100, record.Healed)
	s.probes(record.Sent, "b-1", "b-2", 0, 200)
	s.probes(record.Heard, "b-1", "b-2", 0, 70)
	s.probes(record.Heard, "b-1", "b-2", 102, 200)
	s.probes(record.Sent, "b-2", "b-gateway", 0, 200)
	s.probes(record.Heard, "b-2", "b-gateway", 0, 200)

	s.add(140, record.Faulted, "", record.Event{Fault: &record.Fault{Effect: record.DoubleSigned, On: []string{"admin3"}, To: []string{"a-1", "b-1"}}})
	s.add(200, record.Ended, "", record.Event{})
	s.add(200.2, record.Listed, "a-gateway", record.Event{Position: 6, Hash: "six", Names: []string{"c0ffee0123"}})
	return s
}
