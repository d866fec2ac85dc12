package desks

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/core/view"
	"qmesh/internal/device/incident"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// announced waits until some devices have announced a report, and returns when the last did.
func announced(l *labtest.Lab, stolen string, on ...string) (last record.Time) {
	for _, device := range l.Select(on...) {
		l.Wait(device+" to announce the report", 30*time.Second, func() bool {
			events := l.Events(device)
			i := slices.IndexFunc(events, func(e record.Event) bool { return e.Kind == record.Kind(view.Waiting) && e.Peer == stolen })
			if i >= 0 {
				last = max(last, events[i].At)
			}
			return i >= 0
		})
	}
	return last
}

func TestAReportAndItsRecordThroughFaults(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, traffic: [{kind: probes, every: 100ms}],
		sites: [{name: clinic, count: 5, devices: 4, uplink: {delay: 25ms, loss: 0.01}}]}`)
	const stolen, desk = "clinic1-2", "clinic2-1"
	l.Fault(scenario.Steal, stolen)
	l.Wait("the thief's packets pass", 10*time.Second, func() bool { _, h := l.Probes(stolen, "clinic1-3"); return h > 0 })
	l.Fault(scenario.Partition, "clinic1")
	l.Run("clinic1-1", "report", stolen, "--reason", "break-in")
	announced(l, stolen, "clinic1-3")
	l.Fault(scenario.Kill, "clinic1-1", "clinic3-gateway", "clinic5-3")
	l.Fault(scenario.Heal)
	announced(l, stolen, "all", "!clinic1-1", "!clinic3-gateway", "!clinic5-3", "!"+stolen)
	rig.RemoveAt(l, desk, stolen)

	file := filepath.Join(t.TempDir(), "theft.txt")
	gather := func(missing ...string) (a incident.Account) {
		l.Wait(fmt.Sprint("a record that lacks only ", missing), time.Minute, func() bool {
			l.Run(desk, "receipts", stolen, "--wait", "1s", "--report", file)
			a = incident.Account{}
			if err := json.Unmarshal([]byte(l.Run(desk, "receipts", "verify", file, "--json")), &a); err != nil {
				t.Fatal(err)
			}
			return slices.Equal(a.Missing, missing)
		})
		return a
	}
	if a := gather("clinic1-1", "clinic3-gateway", "clinic5-3"); a.Complete || len(a.Reports) != 1 || len(a.Signers) != 5 {
		t.Errorf("the record says %+v", a)
	}
	l.Fault(scenario.Start, "clinic1-1", "clinic3-gateway", "clinic5-3")
	// The lab's own record says when a program last heard from the thief, a moment after the gate did.
	for _, r := range gather().Receipts {
		var heard time.Time
		for _, e := range l.Events(r.Device) {
			if e.Kind == record.Started {
				heard = time.Time{}
			} else if e.Kind == record.Heard && e.Peer == stolen {
				heard = time.Unix(0, int64(e.At))
			}
		}
		if !heard.IsZero() && r.LastPacket.Before(heard.Add(-time.Second)) || r.Device == "clinic1-3" && heard.IsZero() {
			t.Errorf("a program heard from the thief at %v, and the receipt says %+v", heard, r)
		}
	}
	l.Finish(check.CutOff, check.MembersOnly)
}

// BenchmarkReport times a report from the start of its command until the last device has
// announced it, which is when that device would post it. Two gateways are dead, and traffic flows.
func BenchmarkReport(b *testing.B) {
	l := labtest.Start(b, `{seed: 1, lease: 48h, traffic: [{kind: probes, every: 250ms}],
		sites: [{name: clinic, count: 30, devices: 6, uplink: {delay: 25ms, loss: 0.01, nat: easy}}, {name: town, count: 6, devices: 4, uplink: {delay: 25ms, loss: 0.01}}]}`)
	l.Fault(scenario.Kill, "clinic29-gateway", "clinic30-gateway")
	var last []time.Duration
	for n := 0; b.Loop(); n++ {
		site := fmt.Sprint("clinic", 1+n%30)
		stolen, began := fmt.Sprint(site, "-", 2+n/30), record.Now()
		l.Run(site+"-1", "report", stolen)
		time.Sleep(2 * time.Second)
		last = append(last, time.Duration(announced(l, stolen, "all", "!clinic29-gateway", "!clinic30-gateway")-began))
	}
	slices.Sort(last)
	b.ReportMetric(float64(last[len(last)/2].Milliseconds()), "median-ms")
	b.ReportMetric(float64(last[len(last)-1].Milliseconds()), "worst-ms")
}
