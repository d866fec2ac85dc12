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
	"qmesh/internal/core/chain"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/disk"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// fillDisk also uses up the free pages inside the database, in a lab with one admin and four clinics.
func fillDisk(l *labtest.Lab, device string) {
	l.Fault(scenario.FillDisk, device)
	fillers := 0
	l.Wait("a write fails", time.Minute, func() bool {
		fillers++
		l.Sign("admin1", "clinic2-1", "edit", "clinic4-1", "clinic3-1", "--join", fmt.Sprint("filler-", fillers))
		return rig.HasWarning(l.Status(device), "nothing can be saved")
	})
}

// The power fails as soon as the last key of a burst is in the file of bars, when the database
// has yet to sync it, or cannot. The device then starts with nobody to remind it.
func TestABarOutlivesAPowerCut(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"roomy", "full"} {
		t.Run(disk, func(t *testing.T) {
			l := labtest.Start(t, `{seed: 55, admins: 1, quorum: 1, devices: [{on: clinic1-1, own_disk: true}, {on: spare, off: true}],
				sites: [{name: clinic, count: 4, devices: 2}, {name: spare, devices: 14, no_gateway: true}]}`)
			const device = "clinic1-1"
			log := l.Status(device).Log
			if disk == "full" {
				fillDisk(l, device)
			}
			spares := l.Select("spare")
			for _, spare := range spares {
				l.Do(scenario.Step{Do: scenario.Remove, On: scenario.Selector{spare}, Approvals: []scenario.Approval{{Admin: "admin1", Place: "clinic2-1"}}})
			}
			l.Wait("it bars them all", 30*time.Second, func() bool { return len(rig.EventsOfKind(l, device, record.Barred)) == len(spares) })
			l.Wait("it notes them all", 30*time.Second, func() bool {
				_, noted, err := store.OpenBars(filepath.Join(l.StateDir(device), store.BarsFile), log)
				return err == nil && len(noted) == len(spares)
			})
			time.Sleep(500 * time.Millisecond) // for the sync that follows the write
			l.Fault(scenario.Partition, device)
			l.Fault(scenario.PowerLoss, device)
			l.Fault(scenario.Start, device)
			if listed := l.Run(device, "devices"); strings.Contains(listed, "spare") {
				t.Errorf("it has taken removed devices back:\n%s", listed)
			}
		})
	}
}

func TestAFullDiskNamesWhatItCannotSave(t *testing.T) {
	l := labtest.Start(t, `{seed: 56, admins: 1, quorum: 1, sites: [{name: clinic, count: 4, devices: 2}], devices: [{on: clinic1-1, own_disk: true}]}`)
	const device = "clinic1-1"
	fillDisk(l, device)
	l.Settle()
	file := filepath.Join(t.TempDir(), "export")
	l.Run("clinic2-1", "export", file)
	if r := l.Try(device, "import", file); r.Exit == 0 || !strings.Contains(r.Stderr, string(api.ErrUnsaved)) {
		t.Errorf("an import of what it holds only in memory: %+v", r)
	}
}

func TestPendingNamesAChangeThatAFullDiskCouldNotSave(t *testing.T) {
	l := labtest.Start(t, `{seed: 57, admins: 1, quorum: 1, sites: [{name: clinic, count: 4, devices: 2}], devices: [{on: clinic1-1, own_disk: true}]}`)
	const device = "clinic1-1"
	fillDisk(l, device)
	l.Settle()
	l.Fault(scenario.Partition, device)
	if r := l.TrySign("admin1", device, "edit", "clinic2-1", "--tag", "lent"); !strings.Contains(r.Stderr, string(api.ErrUnsaved)) {
		t.Fatalf("the change gave %+v", r)
	}
	if out := l.Run(device, "pending"); !strings.Contains(out, "NOT saved") || strings.Contains(out, "No change") {
		t.Errorf("pending says %q", out)
	}
}

func TestAFileThatAsksForLeasesHoldsUpNoSigning(t *testing.T) {
	l := labtest.Start(t, `{seed: 57, lease: 20s, sites: [{name: clinic, count: 7, devices: 2}]}`)
	const dark, desk = "clinic6-1", "clinic7-1"
	file := filepath.Join(t.TempDir(), "export")
	l.Fault(scenario.Partition, "clinic6")
	l.Wait("the dark site asks for leases", 30*time.Second, func() bool {
		l.Run(dark, "export", file)
		data, _ := os.ReadFile(file)
		b, err := chain.DecodeBundle(data)
		return err == nil && len(b.Leases) > 0
	})
	l.Fault(scenario.Partition, desk)
	imported := make(chan string, 1)
	go func() { imported <- l.Try(desk, "import", file).Stdout }()
	l.Wait("the import has begun", 30*time.Second, func() bool {
		return slices.ContainsFunc(l.Events(desk), func(e record.Event) bool { return e.Kind == record.Received })
	})
	l.Sign("admin1", desk, "edit", "clinic1-1", "--tag", "late")
	if len(imported) > 0 {
		t.Error("the signature waited for the import")
	}
	if out := <-imported; !strings.Contains(out, "asking vouchers") {
		t.Errorf("the file asked for nothing: %s", out)
	}
}

// No timer may come between the write of a bar and its sync. A busy machine can stall
// the daemon there, so one removal that goes straight on is proof.
func TestABarsSyncFollowsItsWriteAtOnce(t *testing.T) {
	const device, prompt = "clinic1-1", 20 * time.Millisecond
	l := labtest.Start(t, `{seed: 58, lease: 48h, admins: 1, quorum: 1, devices: [{on: spare, off: true}],
		sites: [{name: clinic, count: 3, devices: 2}, {name: spare, devices: 12, no_gateway: true}]}`)
	trap, bars := l.Trap(device), filepath.Join(filepath.Base(l.StateDir(device)), store.BarsFile)
	l.Fault(scenario.Restart, device)
	l.WaitStatus("it is back", 30*time.Second, rig.LeaseValid, device)
	for _, spare := range l.Select("spare") {
		trap.Set(0)
		gap := make(chan time.Duration, 1)
		go func() {
			var wrote time.Time
			for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
				steps, _ := trap.Release()
				if !slices.Contains(steps, disk.WriteStep{Call: "write", File: bars}) {
					wrote = time.Now()
				} else if slices.Contains(steps, disk.WriteStep{Call: "sync", File: bars}) {
					gap <- time.Since(wrote)
					return
				}
			}
		}()
		l.Do(scenario.Step{Do: scenario.Remove, On: scenario.Selector{spare}, Approvals: []scenario.Approval{{Admin: "admin1", Place: "clinic2-1"}}})
		l.Wait("it syncs the bar", 30*time.Second, func() bool { return len(gap) > 0 })
		if <-gap < prompt {
			return
		}
	}
	t.Errorf("every bar waited over %v for its sync", prompt)
}
