package overlay

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/network/directory"

	"qmesh/internal/base/lists"
)

// relayFor has a hub relay a call for a time, and reports whether it ever set a budget or a ration.
func (w *world) relayFor(hub *device, span time.Duration) (limited bool) {
	for range span / time.Second {
		hub.do(func(now time.Duration) { hub.Relaying(now, directory.Relayed{Heeding: 125_000}) })
		w.pass(time.Second)
		limited = limited || hub.uplink.Level() > 0 || hub.uplink.Ration() > 0
	}
	return limited
}

// withFarCallers returns four hubs that are near each other, and gateways that are 200 ms further away.
func withFarCallers(t *testing.T) (w *world, hub *device, callers []*device) {
	t.Parallel()
	w = newWorld(t, slices.Repeat([]int{1}, 80)...)
	hub, callers, w.queues = w.devices[0], w.devices[4:], map[*device]time.Duration{}
	for _, d := range callers {
		w.queues[d] = 200 * time.Millisecond
	}
	w.startAll(func(d *device) Surroundings { return w.around(d, firstN(4)) })
	return w, hub, callers
}

func TestFarCallersThatGoAreNotCongestion(t *testing.T) {
	w, hub, callers := withFarCallers(t)
	for _, d := range callers[:len(callers)*2/3] {
		d.off = true
	}
	if hub.sign(); w.relayFor(hub, 30*time.Second) {
		t.Error("the hub took itself for congested")
	}
}

func TestAHubWithFarCallersStillSeesItsOwnQueue(t *testing.T) {
	w, hub, _ := withFarCallers(t)
	w.relayFor(hub, 30*time.Second)
	sent := 0
	w.queues[hub] = 200 * time.Millisecond
	w.drops = func(from, _ *device, _ Send) bool {
		if from == hub {
			sent++
		}
		return from == hub && sent%2 == 0
	}
	if w.relayFor(hub, 8*time.Second); hub.uplink.Budget() == 0 {
		t.Error("the hub has no budget")
	}
}

func TestAHubGetsUsedToASlowerLine(t *testing.T) {
	t.Parallel()
	w := settled(t, 2, slices.Repeat([]int{1}, 8)...)
	hub := w.devices[0]
	w.queues = map[*device]time.Duration{hub: 200 * time.Millisecond}
	w.pass(21 * time.Minute)
	lossy, sent := lists.Without(w.devices, w.devices[:2]), 0
	w.drops = func(from, to *device, _ Send) bool {
		if from != hub || !slices.Contains(lossy, to) {
			return false
		}
		sent++
		return sent%3 != 0
	}
	if w.relayFor(hub, 20*time.Second) {
		t.Error("the hub took its line for a queue")
	}
}
