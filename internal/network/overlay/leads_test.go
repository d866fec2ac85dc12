package overlay

import (
	"testing"
	"time"

	"qmesh/internal/network/timing"
)

func TestALoneDeviceTurnsToItsOtherHubsOnlyWhenItsLinkStalls(t *testing.T) {
	w, d, hubs := loneAmongHubs(t)
	grow(hubs...)
	if w.pass(timing.Chores/2 - rtt); len(d.told.Leads) > 0 {
		t.Fatal("its link had no time to bring the entry")
	}
	if w.pass(time.Second); len(d.told.Leads) != d.ev.M() {
		t.Fatalf("it has %d leads", len(d.told.Leads))
	}
	grow(d)
	if w.pass(time.Minute); len(d.told.Leads) > 0 {
		t.Error("it still has leads")
	}
	d.wantLinks(d.hubsOf()[0])
}

func TestALoneDeviceTurnsToItsOtherHubsBeforeItGivesUpOnADeadOne(t *testing.T) {
	w, d, hubs := loneAmongHubs(t)
	first := d.place.Far[0]
	d.hubsOf()[0].off = true
	grow(hubs...)
	for len(d.told.Leads) == 0 && !first.Silent() {
		w.pass(timing.Grain)
	}
	if first.Silent() {
		t.Error("it waited until that hub was silent")
	}
}

func TestALoneDeviceSparesHubsThatAreLateUnlessItsOwnIsDead(t *testing.T) {
	w, d, hubs := loneAmongHubs(t)
	w.forge = func(from *device, m *Message) {
		if from != d {
			m.Congestion = 1
		}
	}
	w.pass(timing.Idle)
	grow(hubs...)
	if w.pass(timing.IdleCheck); len(d.told.Leads) > 0 {
		t.Fatal("it would fetch a second copy of an entry that is on its way")
	}
	grow(d)
	d.hubsOf()[0].off = true
	grow(hubs...)
	if w.pass(timing.Chores); len(d.told.Leads) == 0 {
		t.Error("it waits for a dead hub")
	}
}
