package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/lab/labtest"
	"qmesh/internal/lab/record"
	"qmesh/internal/lab/scenario"
	"qmesh/internal/view"
)

// BenchmarkReport times a report from the start of its command until the last device has
// announced it, which is when that device would post it. Two gateways are dead, and traffic flows.
func BenchmarkReport(b *testing.B) {
	l := labtest.Start(b, `{seed: 1, lease: 48h, traffic: [{kind: probes, every: 250ms}],
		sites: [{name: clinic, count: 30, devices: 6, uplink: {delay: 25ms, loss: 0.01, nat: easy}}, {name: town, count: 6, devices: 4, uplink: {delay: 25ms, loss: 0.01}}]}`)
	l.Fault(scenario.Kill, "clinic29-gateway", "clinic30-gateway")
	devices := l.Select("all", "!clinic29-gateway", "!clinic30-gateway")
	var last []time.Duration
	for n := 0; b.Loop(); n++ {
		site := fmt.Sprint("clinic", 1+n%30)
		stolen, began := fmt.Sprint(site, "-", 2+n/30), record.Now()
		l.Run(site+"-1", "report", stolen)
		time.Sleep(2 * time.Second)
		var slowest record.Time
		for _, device := range devices {
			l.Wait(device+" to announce the report", time.Minute, func() bool {
				events := l.Events(device)
				i := slices.IndexFunc(events, func(e record.Event) bool { return e.Kind == record.Kind(view.Waiting) && e.Peer == stolen })
				if i >= 0 {
					slowest = max(slowest, events[i].At)
				}
				return i >= 0
			})
		}
		last = append(last, time.Duration(slowest-began))
	}
	slices.Sort(last)
	b.ReportMetric(float64(last[len(last)/2].Milliseconds()), "median-ms")
	b.ReportMetric(float64(last[len(last)-1].Milliseconds()), "worst-ms")
}
