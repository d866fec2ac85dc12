package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/base/store"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// The cuts fall all over the writes that a stream of removals causes.
func TestPowerCutsDuringAStreamOfRemovals(t *testing.T) {
	l := labtest.Start(t, `{seed: 51, sites: [{name: clinic, count: 4, devices: 3}, {name: stock, devices: 21}],
		devices: [{on: [clinic1-gateway, clinic1-2], own_disk: true}], traffic: [{kind: probes, from: "clinic*"}]}`)
	removals := make(chan error, 1)
	go func() {
		var err error
		for i := 1; i <= 20 && err == nil; i++ {
			step := scenario.Step{Do: scenario.Remove, On: scenario.Selector{fmt.Sprint("stock-", i)}}
			for _, admin := range rig.AdminRange(1, 5) {
				step.Approvals = append(step.Approvals, scenario.Approval{Admin: admin, Place: "clinic2-1"})
			}
			err = l.TryDo(step)
			time.Sleep(300 * time.Millisecond)
		}
		removals <- err
	}()
	cuts := 0
	for ; len(removals) == 0; cuts++ {
		time.Sleep(time.Duration(cuts*37%300) * time.Millisecond)
		fault := []scenario.Verb{scenario.PowerLoss, scenario.PowerLoss, scenario.Kill}[cuts%3]
		l.Fault(fault, "clinic1-gateway", "clinic1-2")
		l.Fault(scenario.Start, "clinic1-gateway", "clinic1-2")
	}
	if err := <-removals; err != nil {
		t.Fatal(err)
	}
	l.Settle()
	t.Logf("%d cuts on each of two devices", cuts)
	l.Finish(check.OneChain, check.NeverLost, check.Resume)
}

func TestAnOldOrEmptyDiskCatchesUpBeforeItOpensTunnels(t *testing.T) {
	t.Parallel()
	for _, fault := range []scenario.Verb{scenario.OldDisk, scenario.EmptyDisk} {
		t.Run(string(fault), func(t *testing.T) {
			l := labtest.Start(t, `{seed: 52, sites: [{name: clinic, count: 4, devices: 4}], traffic: [{kind: probes}]}`)
			const thief = "clinic1-3"
			victims := []string{"clinic1-gateway", "clinic1-2"}
			l.Fault(scenario.SaveDisk, victims...) // with a lease that will still be running
			l.Fault(scenario.Steal, thief)
			for _, victim := range victims {
				l.Wait("the thief gets through", 10*time.Second, func() bool { _, heard := l.Probes(thief, victim); return heard > 0 })
			}
			l.Remove(thief)
			l.Settle()
			l.Fault(fault, victims...)
			restarted := record.Now()
			l.Fault(scenario.Start, victims...)
			head := l.Status("clinic2-1").Head
			l.WaitStatus("they are back", 30*time.Second, func(s api.Status) bool { return s.Head == head && s.Lease == api.LeaseValid }, victims...)
			if fault == scenario.EmptyDisk && !rig.HasWarning(l.Status(victims[0]), "was missing") {
				t.Error("the loss of the database is not named")
			}
			if err := l.Reach(victims[1], "clinic1-1", 10*time.Second); err != nil {
				t.Error(err)
			}
			time.Sleep(6 * time.Second) // the thief's next handshake
			for _, victim := range victims {
				for _, e := range rig.EventsOfKind(l, victim, record.Heard) {
					if e.Peer == thief && e.At > restarted {
						t.Errorf("%s heard the thief after its restart: %+v", victim, e.Span)
					}
				}
			}
			l.Finish(check.OneChain, check.CutOff)
		})
	}
}

func TestDamageIsNeverTakenForAFreshInstall(t *testing.T) {
	l := labtest.Start(t, `{seed: 53, history: {entries: 200}, sites: [{name: clinic, count: 4, devices: 2}]}`)
	const device = "clinic1-1"
	l.Fault(scenario.Stop, device)
	invitation := l.Run("clinic1-gateway", "invite")
	for _, name := range []string{store.DatabaseFile, store.IdentityFile} {
		path := filepath.Join(l.StateDir(device), name)
		good, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		scribbled := slices.Clone(good)
		for i := min(8192, len(good)/2); i < len(good); i += 61 {
			scribbled[i] ^= 0x55
		}
		for harm, content := range map[string][]byte{"empty": nil, "cut short": good[:min(9000, len(good)/2)], "scribbled on": scribbled} {
			if err := os.WriteFile(path, content, 0o600); err != nil {
				t.Fatal(err)
			}
			commands := [][]string{{"status"}, {"up", "--userspace", "--listen", "127.0.0.1:0"}}
			if name == store.IdentityFile {
				commands = append(commands, []string{"join", invitation, "--name", device})
			}
			for _, args := range commands {
				if r := l.Try(device, args...); r.Exit == 0 || !strings.Contains(r.Stderr, "damaged") {
					t.Errorf("with %s %s, %s exited with %d: %s", name, harm, args[0], r.Exit, r.Stderr)
				}
			}
			if after, err := os.ReadFile(path); err != nil || !slices.Equal(after, content) {
				t.Errorf("%s was %s, and has been written to (%v)", name, harm, err)
			}
		}
		if err := os.WriteFile(path, good, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	l.Fault(scenario.Start, device)
	l.WaitStatus("it runs on the restored files", 20*time.Second, func(s api.Status) bool { return s.Lease == api.LeaseValid }, device)
	l.Remove("clinic4-1") // the restored log goes on
	l.Settle()
	l.Finish(check.OneChain)
}

func TestAFullDiskStillBarsAndSaysNothingIsSaved(t *testing.T) {
	l := labtest.Start(t, `{seed: 54, sites: [{name: clinic, count: 4, devices: 4}], devices: [{on: clinic1-2, own_disk: true}], traffic: [{kind: probes}]}`)
	const full, thief = "clinic1-2", "clinic1-3"
	l.Fault(scenario.Steal, thief)
	l.Wait("the thief gets through", 10*time.Second, func() bool { _, heard := l.Probes(thief, full); return heard > 0 })
	l.Fault(scenario.FillDisk, full)
	// The database has free pages of its own to use up first.
	l.Wait("a write fails", time.Minute, func() bool {
		rig.Enact(l, "clinic2-1", rig.AdminRange(1, 9), "edit", "clinic4-1", "clinic4-2", "clinic4-3", "--join", fmt.Sprint("filler-", l.Status("clinic2-1").Position))
		return rig.HasWarning(l.Status(full), "nothing can be saved")
	})
	l.Settle()
	removal := l.Status(full).Position + 1
	id := l.Sign("admin1", "clinic2-1", "remove", thief)
	for _, admin := range rig.AdminRange(2, 4) {
		l.Sign(admin, "clinic2-1", "approve", id)
	}
	l.WaitStatus("it has the votes and cannot store them", 20*time.Second, func(s api.Status) bool { return s.Waiting == 1 && rig.HasWarning(s, "nothing can be saved") }, full)
	if r := l.TrySign("admin5", full, "approve", id); r.Exit == 0 || !strings.Contains(r.Stderr, "not saved") {
		t.Errorf("the fifth approval, on the full disk: %+v", r)
	}
	l.Wait("it bars the key", 10*time.Second, func() bool { return len(rig.EventsOfKind(l, full, record.Barred)) == 1 })
	l.WaitStatus("the order spreads from there", 10*time.Second, func(s api.Status) bool { return s.Position == removal }, "vouchers", full)
	for _, e := range slices.Concat(rig.EventsOfKind(l, full, record.Saved), rig.EventsOfKind(l, full, record.Accepted)) {
		if e.Position == removal || e.Peer == thief || l.Status(full).Durable == removal {
			t.Errorf("it reported as on its disk %+v", e)
		}
	}
	l.Fault(scenario.FreeDisk, full)
	l.WaitStatus("it saves by itself", 10*time.Second, func(s api.Status) bool { return s.Durable == removal && !rig.HasWarning(s, "nothing can be saved") }, full)
	l.Fault(scenario.PowerLoss, full)
	l.Fault(scenario.Start, full)
	l.Finish(check.OneChain, check.CutOff, check.Resume)
}
