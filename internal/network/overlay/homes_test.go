package overlay

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/view"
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

// grow gives some devices the next entry.
func grow(devices ...*device) {
	for _, d := range devices {
		next := *d.v
		next.Position++
		d.v = &next
		d.do(d.Tick)
	}
}

// loneAmongHubs returns a device that is alone, and the hubs.
func loneAmongHubs(t *testing.T) (*world, *device, []*device) {
	t.Parallel()
	w := roaming(t, 8, 1, 0, asTheyAre)
	return w, w.devices[8], w.devices[:8]
}

func (d *device) wantLinks(want ...*device) {
	d.w.t.Helper()
	if got := linksOffSite(d); !slices.Equal(sortedKeys(got), sortedKeys(want)) {
		d.w.t.Fatalf("at %v it has %d links, and should have these %d", d.w.Now(), len(got), len(want))
	}
}

func TestALoneDeviceKeepsOneLinkWhileEntriesComeByIt(t *testing.T) {
	w, d, hubs := loneAmongHubs(t)
	dials := w.dials
	for range 20 {
		grow(hubs...)
		w.pass(2 * time.Second)
		grow(d)
	}
	w.pass(time.Minute)
	if d.wantLinks(d.hubsOf()[0]); len(d.hubsOf()) != d.ev.M()+1 || w.dials != dials {
		t.Errorf("it checks %d hubs, and made %d more links", len(d.hubsOf()), w.dials-dials)
	}
}

func TestAnEntryShowsAnIdleDeviceThatItsOneLinkIsDead(t *testing.T) {
	w, d, hubs := loneAmongHubs(t)
	own := d.hubsOf()
	for w.Now()-d.place.Far[0].AskedAt() > time.Second { // so that no check is due
		w.pass(rtt)
	}
	own[0].off = true
	grow(hubs...)
	if w.pass(timing.FirstPass); !d.links[own[1].key] {
		t.Error("it has no link to its next hub")
	}
}

func TestALoneDeviceGetsRoundHubsThatWithholdAnEntry(t *testing.T) {
	w, d, hubs := loneAmongHubs(t)
	own := d.hubsOf()
	grow(hubs...) // and its first two do not pass it on
	w.pass(timing.Chores + timing.FirstPass + time.Second)
	d.wantLinks(own[:3]...)
	grow(d)
	w.pass(timing.Linger + timing.Idle)
	d.wantLinks(own[0])
}

func TestALoneDeviceGetsRoundHubsThatHideItsOwnEntry(t *testing.T) {
	w, d, _ := loneAmongHubs(t)
	own := d.hubsOf()
	grow(d, own[0], own[1], own[2])
	w.pass(time.Minute)
	d.wantLinks(own[0]) // one that is late is left alone
	grow(d, own[0], own[1])
	w.pass(timing.IdleCheck + timing.Chores + time.Second)
	d.wantLinks(own[0], own[2])
}

func TestALoneDeviceLinksToAllItsHubsWhileAnAdminIsAtIt(t *testing.T) {
	w, d, _ := loneAmongHubs(t)
	d.v = &view.View{Self: d.key, Roster: d.v.Roster, Attended: true}
	d.do(d.Tick)
	w.pass(3 * rtt)
	d.wantLinks(d.hubsOf()...)
}

func TestALoneDeviceLinksToItsNextHubIfTheFirstTakesNoLink(t *testing.T) {
	w, d, _ := loneAmongHubs(t)
	own := d.hubsOf()
	w.drops = func(_, to *device, s Send) bool { return to == own[0] && s.Message.Kind == 0 }
	delete(d.links, own[0].key)
	d.do(func(now time.Duration) { d.LinkDown(now, own[0].key) })
	w.pass(time.Second)
	d.wantLinks(own[1])
}

func TestAHubThatReadsFewerFormatsNeedsNoLinkOfItsOwn(t *testing.T) {
	w, d, _ := loneAmongHubs(t)
	old := d.hubsOf()[2]
	w.forge = func(from *device, m *Message) {
		if from == old {
			m.Format--
		}
	}
	w.pass(time.Minute)
	d.wantLinks(d.hubsOf()[0])
}

func TestLinksMoveBackToAHubOverMinutes(t *testing.T) {
	t.Parallel()
	w := settled(t, 8, slices.Repeat([]int{1}, 80)...)
	hub := w.devices[0]
	linked := func() int {
		return len(lists.Filter(w.devices[8:], func(d *device) bool { return d.links[hub.key] }))
	}
	callers := linked()
	hub.off = true
	w.pass(time.Minute)
	hub.off = false
	hub.start(w.roster, w.around(hub, firstN(8)))
	w.pass(timing.Upgrade + timing.Chores)
	soon, following := linked(), len(hub.told.Followers)
	if w.pass(timing.Linger + timing.Idle); soon > callers/2 || following < callers || linked() != callers {
		t.Errorf("of %d callers, %d soon checked it and %d linked to it, and %d did in the end", callers, following, soon, linked())
	}
}

func TestAFullHubStillTakesTheLinkThatGetsRoundALiar(t *testing.T) {
	t.Parallel()
	w := roaming(t, 5, 20, 0, func(d *device, _ *Surroundings) { d.callers.Most = 1 })
	w.pass(time.Minute)
	grow(w.devices[:5]...)
	w.pass(timing.Chores + time.Second)
	for _, d := range w.devices[5:] {
		if links := len(linksOffSite(d)); links < 2 {
			t.Fatalf("%s lacks an entry, and has %d links", d.name, links)
		}
	}
}

func TestALargeMeshTellsEachLoneDeviceOfADeadHubOnce(t *testing.T) {
	t.Parallel()
	const hubs, roamers = 12, 100
	w := roaming(t, hubs, roamers, timing.LargeMesh, asTheyAre)
	w.devices[0].off = true
	asks := w.count(time.Minute, func(from, to *device, s Send) bool {
		return from.place.Voucher && !to.place.Voucher && s.Message.Kind == Ask
	})
	told := lists.Filter(w.devices[hubs:], func(d *device) bool { return d.names.Named(d.peers.Get(w.devices[0].key)) })
	if asks > roamers*3/2 || len(told) < roamers {
		t.Errorf("the hubs made %d checks, and %d of %d devices know", asks, len(told), roamers)
	}
}
