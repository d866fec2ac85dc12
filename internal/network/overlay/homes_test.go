package overlay

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/timing"
)

func asTheyAre(*device, *Surroundings) {}

// hubsOf returns the hubs that a device counts on, in its order.
func (d *device) hubsOf() []*device {
	return lists.Map(d.place.Far, func(p *peers.Peer) *device { return d.w.byKey[p.Key] })
}

func TestAHubsDeathMovesOnlyItsCallersAndOnlyToTheirNextHub(t *testing.T) {
	t.Parallel()
	const hubs = 40
	w := roaming(t, hubs, 100, 0, asTheyAre)
	roamers, before := w.devices[hubs:], map[*device][]*device{}
	for _, d := range roamers {
		before[d] = d.hubsOf()
	}
	dead, called := before[roamers[0]][0], map[*device][]*device{}
	dead.off = true
	w.count(time.Minute, func(from, to *device, _ Send) bool {
		if to != dead && !slices.Contains(before[from], to) && !slices.Contains(called[from], to) {
			called[from] = append(called[from], to)
		}
		return false
	})
	for _, d := range roamers {
		if next := lists.Without(d.hubsOf(), before[d]); !slices.Equal(called[d], next) || len(next) != len(lists.Among(before[d], []*device{dead})) {
			t.Fatalf("%s took %d new hubs, and called %d", d.name, len(next), len(called[d]))
		}
	}
}

// An overloaded hub drops what it is sent, so it may give up on hubs that are well.
func TestAHubThatWasDeafSoonFindsThatTheOthersAnswer(t *testing.T) {
	t.Parallel()
	w := roaming(t, 60, 0, 0, asTheyAre)
	hub := w.devices[0]
	silent := func() int { return peers.Count(hub.hubs.Others(), (*peers.Peer).Silent) }
	w.drops = func(_, to *device, _ Send) bool { return to == hub }
	for silent() < 50 {
		w.pass(rtt)
	}
	w.drops = nil
	if w.pass(timing.FirstPass); silent() > 0 {
		t.Errorf("it still takes %d hubs to be silent", silent())
	}
}

func TestASilentHubThatIsHeardOnAnotherChannelIsAskedAtOnce(t *testing.T) {
	t.Parallel()
	w := roaming(t, 20, 0, 0, asTheyAre)
	hub := w.devices[0]
	other := hub.hubs.Others()[slices.IndexFunc(hub.hubs.Others(), func(p *peers.Peer) bool { return !hub.peers.Neighbour(p) })]
	hub.do(func(time.Duration) { hub.peers.Prompt(other) })
	w.drops = func(from, to *device, _ Send) bool { return from.key == other.Key && to == hub }
	for !other.Silent() {
		w.pass(rtt)
	}
	w.drops = nil
	around := w.around(hub, firstN(20))
	around.Stirring = append(around.Stirring, other.Key)
	hub.do(func(now time.Duration) { hub.Survey(now, around) })
	if w.pass(3 * rtt); other.Silent() {
		t.Error("it is still silent")
	}
}
