package check

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/proof/lab/record"
)

func TestHistogramsAddUpToWithinTwoPercent(t *testing.T) {
	random, sum := rand.New(rand.NewPCG(1, 1)), Histogram{}
	var all []time.Duration
	for range 20 {
		var some []time.Duration
		for range random.IntN(500) {
			some = append(some, time.Duration(random.ExpFloat64()*float64(time.Second)))
		}
		sum.add(histogramOf(some))
		all = append(all, some...)
	}
	slices.Sort(all)
	for _, part := range []float64{0.5, 0.9, 0.99, 1} {
		want := all[min(int(part*float64(len(all))), len(all)-1)]
		if got := sum.upTo(part).Most; got < want || got > want+want/49 {
			t.Errorf("%v of the times are within %v, and the histogram says %v", part, want, got)
		}
	}
}

func TestBreakdownFollowsAnOrderBack(t *testing.T) {
	const ms = time.Millisecond
	s := goodStory()
	for i := range s.Devices {
		d := &s.Devices[i]
		if d.Key, d.Role = d.Name, record.Laptop; d.Voucher {
			d.Role = record.Gateway
		} else if d.Name == "b-1" {
			d.Role = record.Server
		}
	}
	for _, x := range []struct {
		device string
		at     float64
		record.Arrival
	}{
		{"a-1", 10.012, record.Arrival{Way: record.BySigning}},
		{"b-gateway", 10.11, record.Arrival{Way: record.ByDatagram, From: "a-1", Wire: 60 * ms, Late: 3 * ms, Gate: ms}},
		{"b-1", 10.51, record.Arrival{Way: record.ByDatagram, From: "b-gateway", Late: 300 * ms, Gate: 4 * ms}},
	} {
		e := s.find(record.Barred, x.device)
		e.At, e.Arrival = at(x.at), &x.Arrival
	}
	s.find(record.Accepted, "b-1").At = at(10.71)
	s.add(10.1, record.Burst, "", record.Event{Text: "b", Span: &record.Span{Lasted: 100 * ms}})
	s.add(10.9, record.Loaded, "", record.Event{Load: &record.Load{Cores: 0.97}})
	for phase, wants := range map[string][]string{
		"calm": {
			"last 500 ms, of 1; up to 90%: computing 5.0 ms, waiting for a core 303 ms, wire 60 ms, at the desk 2.0 ms, other waiting 130 ms",
			"entry last 700 ms", "700 ms: for the entry, non-voucher", "1 by datagram from a gateway", "which was up to 97% busy", "burst of loss from 90 ms for 100 ms",
			"b-gateway barred at 100 ms by datagram (wire 60 ms, unread 3.0 ms, gate 1.0 ms) from a-1",
		},
		"faults": {"1 struck (a-2)", "faults: the same, with cores to spare", "last 100 ms, of 7;", "with cores to spare last 100 ms"},
	} {
		s := story{*copied(&s.Record)}
		if phase == "faults" {
			s.fault(8, record.Paused, "a-2")
			s.fault(9, record.Resumed, "a-2")
			s.add(10.2, record.Loaded, "", record.Event{Load: &record.Load{Cores: 0.5}})
		}
		text := s.check().Breakdown()
		for _, want := range append(wants, phase+": signature to bar") {
			if !strings.Contains(text, want) {
				t.Errorf("the breakdown lacks %q:\n%s", want, text)
			}
		}
	}
}

func TestBreakdownKeepsBulkAndReturnsApart(t *testing.T) {
	s := goodStory()
	s.find(record.Listed, "a-gateway").Removes = map[string][]string{"c0ffee0123": append(make([]string, 299), "thief")}
	s.fault(8, record.Paused, "a-2")
	s.fault(12, record.Resumed, "a-2")
	for _, kind := range []record.Kind{record.Barred, record.Saved, record.Accepted} {
		s.find(kind, "a-2").At = at(12.4)
	}
	text := strings.Join(strings.Fields(s.check().Breakdown()), " ")
	for _, want := range []string{"bulk: signature to bar", "1 struck (a-2), with 300 keys", "missed: return to bar half 400 ms, 90% 400 ms, 99% 400 ms, last 400 ms, of 1 "} {
		if !strings.Contains(text, want) {
			t.Errorf("the breakdown lacks %q:\n%s", want, text)
		}
	}
}

// Only machine 0 gets every sample, and the others must count their probes in the same windows.
func TestMachinesAgreeOnTheWindowsBetweenSamples(t *testing.T) {
	for seed := range uint64(60) {
		s, random := goodStory(), rand.New(rand.NewPCG(seed, 2))
		for i, label := range []string{"one", "two", "three", "four"} {
			for _, name := range members {
				if random.IntN(4) > 0 {
					s.add(float64(8*i)+7*random.Float64(), record.Sampled, name, record.Event{Sample: &record.Sample{Label: label}})
				}
			}
		}
		if windows := s.check().Windows; len(windows) == 0 || windows[0].Probes.Sent == 0 {
			t.Errorf("seed %d: %+v", seed, windows)
		}
	}
}
