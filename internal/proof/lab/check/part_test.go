package check

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"qmesh/internal/proof/lab/record"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// copied is quicker than writing and reading a record. No whole record has clocks to correct, so nothing changes an event.
func copied(r *record.Record) *record.Record {
	return &record.Record{Header: r.Header, Events: slices.Clone(r.Events)}
}

func send[T any](value *T) (arrived *T) {
	var file bytes.Buffer
	must(0, gob.NewEncoder(&file).Encode(value))
	must(0, gob.NewDecoder(&file).Decode(&arrived))
	return arrived
}

// checkApart deals a record's devices to machines, and its other events to any, and has each machine judge its own.
// The header stays as it is, since the rules allow for more between devices that it puts on two machines.
func checkApart(r *record.Record, machines int, random *rand.Rand) Report {
	homes, parts := map[string]int{}, make([]*Part, machines)
	for _, d := range r.Devices {
		homes[d.Name] = random.IntN(machines)
	}
	for i := range parts {
		parts[i] = &Part{own: &record.Record{Header: r.Header}, homes: homes}
		parts[i].own.Version, parts[i].own.Machine = record.Version, i
	}
	var home int
	for i, e := range r.Events {
		if at, known := homes[e.Device]; known {
			home = at
		} else if i == 0 || r.Events[i-1].At != e.At { // the order of two at one moment is lost between machines
			home = random.IntN(machines)
		}
		parts[home].own.Events = append(parts[home].own.Events, e)
	}
	var outlines []*record.Record
	excerpts := make([][]*record.Record, machines)
	for i, p := range parts {
		outlines, excerpts[i] = append(outlines, copied(p.Outline())), make([]*record.Record, machines)
	}
	for from, p := range parts {
		var arrived []*record.Record
		for _, outline := range outlines {
			arrived = append(arrived, copied(outline))
		}
		for to, excerpt := range p.Excerpts(arrived) {
			excerpts[to][from] = copied(excerpt)
		}
	}
	parts[0].Judge(excerpts[0])
	for i := 1; i < machines; i++ {
		parts[0].Add(i, send(parts[i].Judge(excerpts[i])))
	}
	return parts[0].Report()
}

// essence leaves out of a report what depends on the order of the devices.
func essence(r Report) []string {
	var lines []string
	note := func(what string, figures ...any) { lines = append(lines, fmt.Sprint(what, figures)) }
	sorted := func(times []time.Duration) []time.Duration { return slices.Sorted(slices.Values(times)) }
	times := func(s Slowest) any { return []any{s.CutOff.Time, s.BusyCutOff.Time, s.Flows.Time, s.Flows == Worst{}} }
	for _, v := range r.Verdicts {
		if v.Promise == NeverLost { // each machine names a device of its own that saved what was lost
			v.Breaches = min(v.Breaches, 1)
		}
		note(string(v.Promise), v.Outcome, v.Cases, v.Breaches)
	}
	for _, x := range r.Removals {
		var last []time.Duration
		for _, s := range slices.Concat(x.Stragglers, x.Unlogged) {
			last = append(last, s.Time)
		}
		x.Last, x.Stragglers, x.Unlogged, x.Spare = "", nil, nil, 0 // for Spare, see the loads below
		note("removal", x, last)
	}
	for _, a := range r.Faults {
		note("fault", a.At, a.Verb, times(a.Slowest))
	}
	slices.SortFunc(r.CatchUps, func(a, b CatchUp) int { return cmp.Compare(a.Device, b.Device) })
	for name, took := range r.Commands {
		note("command", name, sorted(took))
	}
	for size, took := range r.Transfers {
		note("transfers", size, sorted(took))
	}
	note("start", r.Start.LastDaemon, r.Start.LastLease, sorted(r.Start.Waits))
	// A machine's load is dealt to any, and each knows only its own.
	r.Phases = maps.Clone(r.Phases)
	maps.DeleteFunc(r.Phases, func(c Class, _ Histogram) bool {
		return slices.Contains([]phase{calmSpare, faultySpare, bulkySpare, returnSpare}, c.Phase)
	})
	note("phases", r.Phases, r.Silences, r.Start.Unleased)
	note("changes", r.Adds, sorted(r.Joins), sorted(r.Fetches), r.CatchUps, r.Effort)
	note("traffic", r.Probes, sorted(r.Losses), sorted(r.Recoveries), times(r.Overall))
	note("the rest", r.Windows, r.Peaks, r.Loads, r.Notes, r.NotRun)
	slices.Sort(lines)
	return lines
}

// checkBothWays is Check, and panics unless the record is judged the same when it lies on several machines.
// So every test of a story, and every breach that one plants, tests both.
func checkBothWays(r *record.Record) Report { return checkOn(r, 2, 3, 5, 12) }

func checkOn(r *record.Record, splits ...int) Report {
	whole := Check(r)
	if want, got := essence(whole), essence(checkInShares(r, 3)); !reflect.DeepEqual(got, want) {
		panic(fmt.Sprintf("whole, the record gives %q, and in shares %q", without(want, got...), without(got, want...)))
	}
	for seed, machines := range splits {
		if want, got := essence(whole), essence(checkApart(r, machines, rand.New(rand.NewPCG(uint64(seed), uint64(len(r.Events)))))); !reflect.DeepEqual(got, want) {
			panic(fmt.Sprintf("whole, the record gives %q, and on %d machines %q", without(want, got...), machines, without(got, want...)))
		}
	}
	return whole
}

// Each of these depends on an event at one laptop that is no desk, of which another machine must hear.
func TestWhatALaptopAloneShowsReachesTheOtherMachines(t *testing.T) {
	lend := func(s *story) {
		s.add(25, record.KeyLent, "", record.Event{Text: "admin1"})
		s.add(25, record.KeyLent, "", record.Event{Text: "admin2"})
	}
	for _, b := range []breach{
		{OneChain, "a fork that has healed", func(s *story) {
			for _, name := range without(members, "a-2", "b-2") {
				s.add(-3, record.Accepted, name, record.Event{Position: 4, Hash: "four"})
			}
			s.add(-2, record.Accepted, "a-2", record.Event{Position: 3, Hash: "three"})
			s.add(-2, record.Accepted, "b-2", record.Event{Position: 3, Hash: "rival"})
		}},
		{Quorum, "an entry accepted early", func(s *story) { s.find(record.Accepted, "b-2").At = at(9.5) }},
		{CutOff, "an order that stays at one laptop", func(s *story) {
			lend(s)
			s.add(30, record.Barred, "b-2", record.Event{Peer: "a-2"})
			s.add(30.1, record.Saved, "b-2", record.Event{Peer: "a-2"})
			s.fault(195, record.Stepped, "a-1") // so that the run does not end in calm
			for _, name := range members {
				s.find(record.Sampled, name).Sample.Present = []string{"a-2"}
			}
		}},
		{CutOff, "a late order that only one laptop has", func(s *story) {
			s.command(185, "admin1", "facade\n", "remove", "a-2")
			s.command(186, "admin2", "", "approve", "facade")
			s.add(186.1, record.Barred, "b-gateway", record.Event{Peer: "a-2"})
			s.add(186.2, record.Barred, "b-2", record.Event{Peer: "a-2"})
			for _, name := range without(members, "b-2") {
				s.find(record.Sampled, name).Sample.Present = []string{"a-2"}
			}
		}},
		{MembersOnly, "a packet from a laptop to the key that it barred", func(s *story) {
			s.drop(record.Sent, "thief")
			s.drop(record.Heard, "a-2")
			s.probes(record.Heard, "a-2", "thief", 11, 11.1)
		}},
		{"", "packets that the barred key never hears", func(s *story) { s.probes(record.Sent, "a-2", "thief", 11, 12) }},
		{"", "a removal by lent keys, which only the thief announces", func(s *story) {
			lend(s)
			s.add(26, record.Barred, "thief", record.Event{Peer: "b-2"})
			gatewayOutage(s, 30, 40)
		}},
	} {
		s := goodStory()
		b.spoil(s)
		s.Sort()
		checkOn(&s.Record, slices.Repeat([]int{2, 3}, 10)...)
		if report := s.check(); !slices.Equal(failed(report), slices.DeleteFunc([]Promise{b.promise}, func(p Promise) bool { return p == "" })) {
			t.Errorf("%s should fail %q, and gives %q", b.what, b.promise, report.Problems())
		}
	}
}

var records = flag.String("records", "", "also judge the records that match this pattern, whole and apart")

func TestRealRecordsAreJudgedTheSameApart(t *testing.T) {
	if *records == "" {
		t.Skip("it needs -records")
	}
	for _, name := range must(filepath.Glob(*records)) {
		t.Log(name, failed(checkBothWays(must(record.ReadFiles(Reads, name)))))
	}
}
