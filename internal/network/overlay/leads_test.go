package overlay

import (
	"testing"

	"qmesh/internal/network/timing"
)

func TestALoneDeviceNeedsALinkToGetRoundAHubThatAnswers(t *testing.T) {
	w, d, hubs := loneAmongHubs(t)
	own := d.hubsOf()
	grow(hubs...) // and its first does not pass it on
	for end := w.Now() + timing.IdleCheck; !d.links[own[1].key]; w.pass(rtt) {
		if len(d.told.Leads) > 0 || w.Now() > end {
			t.Fatal("it would fetch the entry in datagrams, and keep only its link to the liar")
		}
	}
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
