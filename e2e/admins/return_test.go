package admins

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// The gateway comes back two entries behind, with no uplink. It is given a saved
// entry to vote on, and its laptops ask for leases.
func TestAVoucherOnAnOldOrEmptyDiskCatchesUpBeforeItVotesOrGrants(t *testing.T) {
	t.Parallel()
	for _, fault := range []scenario.Verb{scenario.OldDisk, scenario.EmptyDisk} {
		t.Run(string(fault), func(t *testing.T) {
			l := labtest.Start(t, `{seed: 55, lease: 2m, sites: [{name: clinic, count: 4, devices: 3}]}`)
			const gateway, other = "clinic4-gateway", "clinic3-gateway"
			l.Fault(scenario.SaveDisk, "clinic4")
			l.Fault(scenario.Stop, gateway, other)
			l.Remove("clinic1-2")
			unsealed := filepath.Join(t.TempDir(), "unsealed")
			l.WaitStatus("it is saved", 10*time.Second, func(s api.Status) bool { return s.Saved == 1 }, "clinic1-1")
			l.Run("clinic1-1", "export", unsealed)
			l.Fault(scenario.Start, gateway, other)
			l.Settle()
			l.Remove("clinic2-2")
			l.Settle()

			l.Fault(scenario.Partition, "clinic4")
			l.Fault(scenario.OldDisk, "clinic4")
			l.Fault(fault, gateway)
			l.Fault(scenario.Trace, gateway)
			l.Fault(scenario.Start, "clinic4")
			l.Run(gateway, "import", unsealed)
			time.Sleep(7 * time.Second) // past the 5 s for which anything waits after a start
			if s := l.Status(gateway); s.Position != 0 || s.Saved != 1 {
				t.Fatalf("it has nothing to vote on: %+v", s)
			}

			l.Fault(scenario.Heal)
			l.WaitStatus("it catches up", 20*time.Second, func(s api.Status) bool { return s.Position == 2 && s.LeaseLeft > 115 }, "clinic4")
			l.Fault(scenario.Stop, other) // so that the next seal needs its votes
			l.Remove("clinic3-2")
			l.Settle()
			for kind, least := range map[record.Kind]uint64{device.Granted: 2, device.Echoed: 3, device.Committed: 3} {
				events := rig.EventsOfKind(l, gateway, kind)
				if len(events) == 0 {
					t.Errorf("it never %s", kind)
				} else if events[0].Position < least {
					t.Errorf("it first %s at position %d", kind, events[0].Position)
				}
			}
			l.Finish(check.OneChain)
		})
	}
}

// While the holder is away the log moves on by 5,000 entries, in a term whose opener did or did not carry its change.
func TestTheOnlyHolderOfASavedEntryReturnsLongAfterwards(t *testing.T) {
	t.Parallel()
	for name, carried := range map[string]bool{"carried": true, "left out": false} {
		t.Run(name, func(t *testing.T) {
			l := labtest.Start(t, `{seed: 49, lease: 2m, sites: [{name: clinic, count: 4, devices: 3}]}`)
			const holder, desk = "clinic4-1", "clinic1-gateway"
			org := rig.TwinOf(t, l, 49, 2*time.Minute)
			change := org.Add(chaintest.Device{Name: "newcomer", Networks: []string{"clinic4"}})
			saved := chaintest.Child(org.Head, change)
			l.Fault(scenario.Partition, holder)
			l.Run(holder, "import", rig.TempFileOf(t, chain.Bundle{Log: org.Scope.Log, Records: []chain.Record{org.Vote(saved.Entry, org.Admins[4:]...)}}.Encode()))
			l.Fault(scenario.Kill, holder)
			l.Fault(scenario.Heal)

			var body chain.Body
			if carried {
				body.Changes = []roster.Change{change}
			}
			org.Accept(org.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Lists: []wire.Hash{saved.Hash}}, body))
			org.Fill(5000, 0)
			l.Run(desk, "import", rig.TempFileOf(t, org.History().Encode()))
			l.Settle()
			logged := func() bool { return strings.Contains(l.Run(holder, "devices"), "newcomer ") }
			if strings.Contains(l.Run(desk, "devices"), "newcomer ") != carried {
				t.Fatal("the change has reached the others by itself")
			}

			l.Do(scenario.Step{Do: scenario.Clock, On: scenario.Selector{holder}, By: 60 * 24 * time.Hour})
			l.Fault(scenario.Reboot, holder)
			l.Wait("its change is in the log", time.Minute, func() bool {
				for i := 0; i < 5 && !carried; i++ {
					l.TrySign(scenario.Admin(i), desk, "approve", "--all")
				}
				return logged()
			})
			l.Settle()
			l.WaitStatus("nobody offers the entry any more", 20*time.Second, func(s api.Status) bool { return s.Waiting == 0 && !s.Frozen })
			l.Finish(check.OneChain)
		})
	}
}
