package independent

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// verdicts judges a record, and prints the figures by which to read a failure.
func verdicts(t *testing.T, r *record) {
	c := judge(r)
	t.Logf("%d devices, %d flows, %d messages sent, %d echoed, from %v to %v", len(r.Devices), len(r.Flows), len(r.all(sent)), len(r.all(answered)), c.run.from, c.run.until)
	for _, e := range r.all(killed, paused, restored, cut, deaf, lagged, released) {
		t.Logf("%6.1f to %6.1f s  %s %s", e.Since.Seconds(), e.At.Seconds(), e.Who, e.Kind)
	}
	for _, ban := range r.all(removed, suspended, expired) {
		if _, runs := r.Devices[ban.Who]; !runs {
			continue
		}
		var last time.Duration
		for id, f := range r.Flows {
			for _, e := range c.traffic[id] {
				if e.Kind == heard && slices.Contains(f.ends(), ban.Who) && e.At < c.lifted(ban).Since {
					last = max(last, e.At)
				}
			}
		}
		t.Logf("%6.1f to %6.1f s  %s %s, and last heard at %+.2f s", ban.Since.Seconds(), ban.At.Seconds(), ban.Who, ban.Kind, (last - ban.At).Seconds())
	}
	for _, name := range slices.Sorted(maps.Keys(rules)) {
		if found := rules[name](c); len(found) > 0 {
			t.Errorf("FAIL %s: %d breaches\n%s", name, len(found), strings.Join(found[:min(len(found), 12)], "\n"))
		}
	}
}
