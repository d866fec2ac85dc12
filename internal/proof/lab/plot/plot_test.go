package plot

import (
	"bytes"
	"encoding/xml"
	"slices"
	"testing"
	"time"

	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/record"
)

func TestPlotsAreXMLAndKeepNamesAsText(t *testing.T) {
	const name = `<script>&"`
	second := record.Time(time.Second)
	r := &record.Record{Events: []record.Event{
		{At: second, Kind: record.Began},
		{At: 2 * second, Kind: record.Faulted, Fault: &record.Fault{Effect: record.Down, Verb: "kill", On: []string{"a"}}},
		{At: 9 * second, Kind: record.Ended},
	}}
	report := check.Report{Scenario: name}
	report.Removals = []check.Removal{{Time: 8 * time.Millisecond, Each: []time.Duration{-time.Millisecond, 8 * time.Millisecond}}}
	for _, c := range []struct {
		svg  []byte
		want []string
	}{
		{Timeline(r, report), []string{name + ": timeline", "kill"}},
		{CutOff(report), []string{name + ": cut-off", "worst 8.0 ms"}},
	} {
		var drawn struct {
			Texts []string `xml:"text"`
		}
		if err := xml.Unmarshal(c.svg, &drawn); err != nil || bytes.Contains(c.svg, []byte("NaN")) {
			t.Fatalf("%v in %s", err, c.svg)
		}
		for _, text := range c.want {
			if !slices.Contains(drawn.Texts, text) {
				t.Errorf("%q is not among %q", text, drawn.Texts)
			}
		}
	}
}

func TestAFaultLastsAndATheftDividesProbes(t *testing.T) {
	at := func(bin int) record.Time { return record.Time(1+bin) * record.Time(time.Second) }
	line := timeline{zero: at(0), length: bins * time.Second, lanes: map[string]*lane{}, ailing: map[ailment][]spell{}, stolen: map[string]record.Time{}}
	for _, e := range []record.Event{
		{At: at(2), Kind: record.Faulted, Fault: &record.Fault{Effect: record.Cut, Verb: "partition", On: []string{"a", "b"}}},
		{At: at(4), Kind: record.Faulted, Fault: &record.Fault{Effect: record.Healed, Verb: "heal"}},
		{At: at(30), Kind: record.Faulted, Fault: &record.Fault{Effect: record.Stolen, Verb: "steal", On: []string{"a"}}},
		{At: at(40), Kind: record.Heard, Peer: "a", Span: &record.Span{First: 1, Last: 100, FirstSent: at(0)}},
	} {
		line.take(e)
	}
	if cut := line.lanes["partition"].counts[:6]; !slices.Equal(cut, []float64{0, 0, 2, 2, 2, 0}) {
		t.Errorf("the partition is drawn as %v", cut)
	}
	if stolen := line.lanes["thieves' probes delivered"]; stolen.total != 25 || stolen.counts[29] != 0 {
		t.Errorf("%v stolen probes, and %v before the theft", stolen.total, stolen.counts[29])
	}
}
