package plot

import (
	"bytes"
	"encoding/xml"
	"slices"
	"testing"
	"time"

	"qmesh/internal/lab/check"
	"qmesh/internal/lab/record"
)

func TestPlotsAreXMLAndKeepNamesAsText(t *testing.T) {
	const name = `<script>&"`
	second := record.Time(time.Second)
	r := &record.Record{Events: []record.Event{
		{At: second, Kind: record.Began},
		{At: 2 * second, Kind: record.Faulted, Fault: &record.Fault{Verb: "kill"}},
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
