package membership

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/base/clock"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

func leaseLapsed(s api.Status) bool { return s.Lease == api.LeaseLapsed }

// The site is cut off together with M-1 lying vouchers, and its devices try
// each way of keeping a lease. Connected devices with wrong clocks carry on.
func TestACutOffSiteKeepsItsLeaseAndNoMore(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 2m, traffic: [{kind: probes}, {kind: pairs, from: cut, every: 200ms}],
		sites: [{name: cut, devices: 7}, {name: liar, count: 2, devices: 1}, {name: clinic, count: 7, devices: 3}]}`)
	l.Do(scenario.Step{Do: scenario.Clock, On: scenario.Selector{"clinic1-1", "clinic2-gateway"}, Year: 1970})
	l.Do(scenario.Step{Do: scenario.Clock, On: scenario.Selector{"clinic1-2", "clinic3-gateway"}, Year: 2099})
	l.Fault(scenario.SaveDisk, "cut-3")
	l.Fault(scenario.Lie, "liar1", "liar2")
	l.Fault(scenario.Partition, "cut", "liar1", "liar2")
	cut := time.Now()
	until := func(d time.Duration) { time.Sleep(time.Until(cut.Add(d))) }

	l.Fault(scenario.Steal, "cut-6")
	rig.RemoveAt(l, "clinic4-1", "cut-6")
	rig.SleepFor(l, 0, "cut-4")
	l.WaitStatus("status warns", 40*time.Second, rig.Warns("the lease ends in"), "cut-1", "cut-gateway")
	l.Fault(scenario.Resume, "cut-4")
	l.Do(scenario.Step{Do: scenario.Clock, On: scenario.Selector{"cut-5"}, By: -time.Minute})
	until(70 * time.Second)
	l.Fault(scenario.Reboot, "cut-5")
	l.Fault(scenario.OldDisk, "cut-3")
	l.Fault(scenario.Start, "cut-3")

	until(90 * time.Second)
	for _, device := range []string{"cut-2", "cut-3", "cut-4", "cut-5"} {
		rig.WantTunnel(t, l, "cut-1", device)
	}
	if left := l.Status("cut-1").LeaseLeft; left < 10 || left > 30 {
		t.Errorf("after 90 s, status counts %.0f s more", left)
	}

	until(2*time.Minute + time.Second)
	for _, device := range l.Select("cut", "!cut-6") {
		if s := l.Status(device); !leaseLapsed(s) {
			t.Errorf("%s has %.0f s left", device, s.LeaseLeft)
		}
	}
	rig.WantNoTunnel(t, l, "cut-1", "cut-2")
	rig.WantTunnel(t, l, "cut-1", "cut-gateway")
	rig.WantTunnel(t, l, "clinic1-1", "clinic1-2")

	l.Fault(scenario.Heal)
	healed := time.Now()
	l.WaitStatus("the site recovers", 15*time.Second, rig.LeaseValid, "cut", "!cut-6")
	rig.WantTunnel(t, l, "cut-1", "cut-2")
	t.Logf("tunnels worked %v after the uplink returned", time.Since(healed))
	time.Sleep(2 * time.Second) // the stolen device is still sending
	l.Finish(check.Lapse, check.CutOff, check.Tunnels, check.MembersOnly)
}

func TestALaptopWakesBesideADeviceRemovedMeanwhile(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 2m, sites: [{name: clinic, count: 4, devices: 5}]}`)
	stolen, sleepers := "clinic1-1", []string{"clinic1-2", "clinic1-3", "clinic1-4"}
	l.Fault(scenario.Steal, stolen)
	for _, to := range sleepers {
		l.Wait("the thief's packets pass", 10*time.Second, func() bool { _, h := l.Probes(stolen, to); return h > 0 })
	}
	rig.SleepFor(l, time.Hour, "clinic1-2", "clinic1-3")
	rig.SleepFor(l, 10*time.Second, "clinic1-4") // within its lease
	rig.RemoveAt(l, "clinic2-1", stolen)
	l.Do(scenario.Step{Do: scenario.Partition, On: scenario.Selector{"clinic1-3"}, From: scenario.Selector{"all", "!clinic1-3", "!" + stolen}})
	l.Fault(scenario.Resume, sleepers...)
	l.WaitStatus("the connected ones renew", 10*time.Second, rig.LeaseValid, "clinic1-2", "clinic1-4")
	time.Sleep(7 * time.Second) // past the 5 s after which a valid lease would be used
	if !leaseLapsed(l.Status("clinic1-3")) {
		t.Error("the laptop that reaches only the thief is leased")
	}
	l.Fault(scenario.Heal)
	rig.WantTunnel(t, l, "clinic1-3", "clinic1-2")
	l.Finish(check.MembersOnly)
	for _, to := range sleepers {
		events := l.Events(to)
		asleep := events[slices.IndexFunc(events, func(e record.Event) bool { return e.Kind == device.FellAsleep })]
		wantNothingSentSince(t, l, stolen, to, asleep.At)
	}
}

// wantNothingSentSince goes by when a packet was sent. When it is read proves nothing about
// the gate: one that had passed may lie in the program's socket for as long as the device stands still.
func wantNothingSentSince(t *testing.T, l *labtest.Lab, stolen, to string, since record.Time) {
	t.Helper()
	for _, e := range l.Events(to) {
		if e.Kind == record.Heard && e.Peer == stolen && e.Span.LastSent > since {
			t.Errorf("%s took %d of the thief's packets, the last sent %v too late", to, e.Span.Count(), e.Span.LastSent.Sub(since))
		}
	}
}

// The machine runs on, so its clocks show no sleep. The thief's packets fill the socket, and no order lies beside them.
func TestAFrozenDaemonResumesBesideADeviceRemovedMeanwhile(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 2m, sites: [{name: clinic, count: 4, devices: 3}]}`)
	const stolen, frozen = "clinic1-1", "clinic1-2"
	l.Fault(scenario.Steal, stolen)
	l.Wait("the thief's packets pass", 10*time.Second, func() bool { _, h := l.Probes(stolen, frozen); return h > 0 })
	l.Fault(scenario.Pause, frozen)
	l.Do(scenario.Step{Do: scenario.Partition, On: scenario.Selector{frozen}, From: scenario.Selector{"all", "!" + frozen, "!" + stolen}})
	rig.RemoveAt(l, "clinic2-1", stolen)
	removed := record.Now()
	time.Sleep(clock.Standstill)
	l.Fault(scenario.Heal)
	l.Fault(scenario.Resume, frozen)
	rig.WantTunnel(t, l, frozen, "clinic1-gateway")
	l.Finish(check.MembersOnly)
	wantNothingSentSince(t, l, stolen, frozen, removed)
}

func TestAClinicIsPowerCycledWithNoUplink(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 25s, sites: [{name: clinic, count: 4, devices: 4}], traffic: [{kind: probes}],
		devices: [{on: clinic1-3, no_battery: true}]}`)
	l.Fault(scenario.Partition, "clinic1")
	cut := time.Now()
	l.Fault(scenario.Move, "clinic1")
	l.Fault(scenario.Reboot, "clinic1")
	rig.WantTunnel(t, l, "clinic1-1", "clinic1-2")

	// A device with a dead clock cannot tell how old its lease is.
	rig.WantTunnel(t, l, "clinic1-3", "clinic1-gateway")
	rig.WantNoTunnel(t, l, "clinic1-3", "clinic1-1")

	l.WaitStatus("status warns first", 10*time.Second, rig.Warns("the lease ends in"), "clinic1-1")
	time.Sleep(time.Until(cut.Add(75 * time.Second)))
	rig.WantNoTunnel(t, l, "clinic1-1", "clinic1-2")
	rig.WantTunnel(t, l, "clinic1-1", "clinic1-gateway")
	l.Fault(scenario.Heal)
	l.WaitStatus("the site recovers", 20*time.Second, rig.LeaseValid, "clinic1")
	rig.WantTunnel(t, l, "clinic1-3", "clinic1-1")
	l.Finish(check.Lapse)
}

func TestALapseIsLoggedOnceAndEverythingRestartsByItself(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 2m, sites: [{name: clinic, count: 7, devices: 3}], traffic: [{kind: probes}],
		devices: [{on: clinic2-2, joining: true}]}`)
	members, staff := []string{"all", "!clinic2-2"}, []string{"all", "!vouchers", "!clinic2-2"}
	rig.SleepFor(l, 5*365*24*time.Hour, members...)
	l.Fault(scenario.Resume, members...)
	l.WaitStatus("five years on, leases are all that has expired", 15*time.Second, rig.LeaseValid, members...)

	l.Fault(scenario.Kill, "vouchers")
	logged := len(l.Log("clinic1-1"))
	rig.SleepFor(l, 3*time.Minute, staff...)
	l.Fault(scenario.Resume, staff...)
	l.WaitStatus("leases lapse", 15*time.Second, rig.Warns("has lapsed"), staff...)
	time.Sleep(15 * time.Second)
	if log := l.Log("clinic1-1")[logged:]; strings.Count(log, "has lapsed") != 1 || strings.Count(log, "\n") > 10 {
		t.Errorf("the lapse was logged as:\n%s", log)
	}

	l.Fault(scenario.Kill, staff...)
	l.Do(scenario.Step{Do: scenario.Clock, On: scenario.Selector{"vouchers"}, By: time.Hour}) // their leases are over too
	l.Fault(scenario.Reboot, members...)
	l.WaitStatus("every device is leased", 15*time.Second, rig.LeaseValid, members...)
	l.Add("clinic2-2")
	l.WaitStatus("a new device is admitted", 15*time.Second, rig.LeaseValid, "clinic2-2")
	rig.WantTunnel(t, l, "clinic2-2", "clinic2-1")
	l.Finish(check.OneChain)
}

func TestAFileCarriedThereAndBackRenewsASite(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 2m, sites: [{name: clinic, count: 7, devices: 4}]}`)
	l.Fault(scenario.Partition, "clinic1")
	rig.SleepFor(l, 3*time.Minute, "clinic1")
	l.Fault(scenario.Resume, "clinic1")
	l.Fault(scenario.Steal, "clinic1-3")
	rig.RemoveAt(l, "clinic2-1", "clinic1-3")
	l.WaitStatus("the site lapses", 15*time.Second, rig.Warns("has lapsed"), "clinic1", "!clinic1-3")
	rig.WantNoTunnel(t, l, "clinic1-1", "clinic1-2")

	out, back := filepath.Join(t.TempDir(), "out"), filepath.Join(t.TempDir(), "back")
	l.Run("clinic1-gateway", "export", out)
	t.Log(l.Run("clinic3-1", "import", out))
	l.Run("clinic3-1", "export", back)
	t.Log(l.Run("clinic1-gateway", "import", back))

	l.WaitStatus("the site is renewed", 10*time.Second, rig.LeaseValid, "clinic1", "!clinic1-3")
	rig.WantTunnel(t, l, "clinic1-1", "clinic1-2")
	if sent, heard := l.Probes("clinic1-3", "clinic1-1"); sent == 0 || heard > 0 {
		t.Errorf("of %d packets from the removed device, %d passed", sent, heard)
	}
	l.Finish(check.MembersOnly)
}
