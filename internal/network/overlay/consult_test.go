package overlay

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/overlay/partners"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/timing"
)

// keepTunnels has d use tunnels to some others from now on. Those whose packets reach it were heard last.
func (d *device) keepTunnels(partners ...*device) {
	d.do(d.Carrying)
	heard := sortedKeys(lists.Filter(partners, func(p *device) bool { return d.w.passes(p, d, Send{}) }))
	d.do(func(now time.Duration) { d.Consult(now, append(heard, lists.Without(sortedKeys(partners), heard)...)) })
	d.w.After(time.Second, func() { d.keepTunnels(partners...) })
}

// The servers' other partners hear nothing and stay in disagreement, so they take up every turn that they can.
func TestAnOrderCrossesOneTunnelOfMany(t *testing.T) {
	w := coOp(t)
	for _, site := range w.sites[:14] {
		site[0].off = true
	}
	a, b := w.plain(25), w.plain(30)
	users := slices.Concat(slices.Concat(w.sites[:25]...), slices.Concat(w.sites[31:]...))
	w.drops = func(from, to *device, _ Send) bool {
		return from.site != to.site && from != a && from != b || to.site != from.site && to != a && to != b
	}
	a.keepTunnels(append(users, b)...)
	b.keepTunnels(append(slices.Clone(users), a)...)
	w.pass(time.Minute)
	for range 3 {
		w.wantBarred(w.sites[25][1].sign(), timing.Consult/2+5*time.Second, w.sites[30]...)
	}
	fromServer := func(from, to *device, _ Send) bool { return from == a && to.site != a.site && !a.hubs.Has(to.key) }
	if n, most := w.count(time.Minute, fromServer), len(users)*int(2*time.Minute/timing.Consult+1); n > most {
		t.Errorf("a server sent %d datagrams in a minute, want at most %d", n, most)
	}
}

func TestAnOrderCrossesATunnelWhileTheOnlyHubWithholdsIt(t *testing.T) {
	t.Parallel()
	w := settled(t, 1, 1, 3, 3, 1, 1, 1, 1)
	w.sites[0][0].lying = true
	a, b := w.plain(1), w.plain(2)
	w.drops = func(from, to *device, s Send) bool { return from.site*to.site == 2 && s.Way != Routed } // the tunnel is relayed
	a.keepTunnels(b)
	b.keepTunnels(a)
	w.pass(time.Minute)
	between := func(from, to *device, _ Send) bool { return from.site*to.site == 2 }
	if n := w.count(time.Minute, between); n > 0 {
		t.Errorf("a tunnel whose ends agree cost %d datagrams", n)
	}
	w.wantBarred(w.sites[1][0].sign(), 5*time.Second, w.sites[2]...)
	w.wantBarred(w.sites[2][0].sign(), 5*time.Second, w.sites[1]...)
}

// Each workstation is on the staff's LAN and on one that has no uplink.
func TestAnOrderCrossesADeviceThatIsOnTwoLANs(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 9} {
		crossTwoLANs(t, size)
	}
}

func crossTwoLANs(t *testing.T, size int) {
	w := newWorld(t, append([]int{1, 70}, slices.Repeat([]int{size}, 6)...)...)
	staff := slices.SortedFunc(slices.Values(w.sites[1][1:]), func(a, b *device) int { return b.key.Compare(a.key) })
	for _, site := range w.sites[2:] { // which have no gateways
		w.roster, _ = w.roster.Apply(roster.Change{DropVouchers: []wire.Key{site[0].key}})
	}
	station := func(site int) *device { return staff[site-2] }
	w.drops = func(from, to *device, _ Send) bool {
		inner, outer := from, to
		if to.site > from.site {
			inner, outer = to, from
		}
		return inner.site >= 2 && inner.site != outer.site && outer != station(inner.site)
	}
	w.startAll(func(d *device) Surroundings {
		s := w.around(d, firstN(1))
		if i := slices.Index(staff[:6], d); i >= 0 {
			s.LANs = [][]wire.Key{s.Nearby, sortedKeys(w.sites[i+2])}
			s.Nearby = slices.SortedFunc(slices.Values(slices.Concat(s.LANs...)), wire.Key.Compare)
		} else if d.site >= 2 {
			s.Nearby = slices.SortedFunc(slices.Values(append(s.Nearby, station(d.site).key)), wire.Key.Compare)
		}
		return s
	})
	w.wantBarred(w.sites[0][0].sign(), 2*time.Second)
	w.wantBarred(w.sites[5][1].sign(), 2*time.Second)
}

func TestASiteThatReachesOnlyALiarLooksForItself(t *testing.T) {
	t.Parallel()
	w := settled(t, 6, 1, 1, 1, 1, 1, 1, 8)
	liar, laptop := w.sites[5][0], w.plain(6)
	liar.lying = true
	w.drops = func(from, to *device, _ Send) bool {
		return (from.site == 6) != (to.site == 6) && !slices.Contains([]*device{from, to}, liar) && !slices.Contains([]*device{from, to}, laptop)
	}
	w.wantBarred(w.sites[0][0].sign(), Promise)
	w.drops = nil
	w.pass(3 * time.Minute)
	looks := func(from, to *device, s Send) bool { return s.Message.Kind == Ask && looksFrom(6)(from, to, s) }
	if n := w.count(time.Minute, looks); n > 0 {
		t.Errorf("it still sends %d datagrams a minute once the others are back", n)
	}
}

// The first three sites were cut off while their gateways lost their seats, and still hold the old log.
func TestNewVouchersFindTheHubsThatAReseatPassedOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 2, 2, 2, 2, 2)
	old, seated := sortedKeys([]*device{w.sites[0][0], w.sites[1][0], w.sites[2][0]}), sortedKeys([]*device{w.sites[3][0], w.sites[4][0], w.sites[5][0]})
	before, _ := w.roster.Apply(roster.Change{DropVouchers: seated})
	after, _ := w.roster.Apply(roster.Change{DropVouchers: old})
	w.drops = func(from, to *device, _ Send) bool { return (from.site < 3) != (to.site < 3) }
	for _, d := range w.devices {
		if s := w.around(d, firstN(6)); d.site < 3 {
			d.start(before, s)
		} else {
			s.FormerHubs = old
			d.start(after, s)
		}
	}
	w.pass(2 * timing.Linger)
	w.drops = nil
	w.pass(timing.IdleCheck + 2*time.Second)
	if former := w.sites[0][0]; !former.links[seated[0]] {
		t.Fatal("the halves have not met")
	}
	for _, d := range slices.Concat(w.sites[:3]...) {
		d.v = &view.View{Self: d.key, Roster: after}
		d.do(func(now time.Duration) { d.Survey(now, w.around(d, firstN(6))) })
	}
	w.pass(timing.Linger + time.Minute)
	if p := w.byKey[seated[0]].peers.Find(old[0]); p != nil && p.Role != peers.Unwanted {
		t.Error("the visit has not ended")
	}
}

// meetsTheOldHub heals a cut during which the first site's gateway lost its seat. The only voucher was enrolled
// after that, and has never heard where the gateway is. The second site holds its record, or else one ordinary device there has only a hint.
func meetsTheOldHub(t *testing.T, reseated, recorded bool) bool {
	w := newWorld(t, 2, 8, 2)
	old, spare, seated := w.sites[0][0], w.sites[1][0], w.sites[2][0]
	before, _ := w.roster.Apply(roster.Change{DropVouchers: sortedKeys([]*device{spare, seated})})
	after, _ := w.roster.Apply(roster.Change{DropVouchers: sortedKeys([]*device{old, spare})})
	w.drops = func(from, to *device, _ Send) bool { return (from.site == 0) != (to.site == 0) }
	for _, d := range w.devices {
		s := w.around(d, firstN(3))
		if d.site == 0 {
			d.start(before, s)
			continue
		} else if d.site == 1 && recorded {
			s.FormerHubs = []wire.Key{old.key}
		} else if d == w.plain(1) {
			s.FormerHubs, s.Unrecorded = []wire.Key{old.key}, []wire.Key{old.key}
		}
		if d.start(after, s); reseated {
			d.v.PassedOver = map[wire.Key]struct{}{old.key: {}}
		}
	}
	w.pass(2 * timing.Linger)
	w.drops = nil
	w.pass(timing.IdleCheck + 2*time.Second)
	return slices.ContainsFunc(w.devices, func(d *device) bool { return d.site != 0 && old.links[d.key] })
}

func TestBordersFindAPassedOverHubThatNoVoucherKnows(t *testing.T) {
	t.Parallel()
	for _, reseated := range []bool{true, false} {
		if met := meetsTheOldHub(t, reseated, true); met != reseated {
			t.Errorf("reseated is %t, and met is %t", reseated, met)
		}
	}
}

func TestADeviceVisitsAPassedOverHubThatOnlyItsInvitationNames(t *testing.T) {
	t.Parallel()
	if !meetsTheOldHub(t, true, false) {
		t.Error("the halves have not met")
	}
}

// It has just had the entry that seats the new hub, whose address it lacks.
func TestADeviceWithNoHubTurnsToAFormerOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, 1)
	hub, former, laptop := w.devices[0], w.devices[1], w.devices[2]
	w.roster, _ = w.roster.Apply(roster.Change{DropVouchers: []wire.Key{former.key, laptop.key}})
	w.drops = func(from, to *device, _ Send) bool { return from == laptop && to == hub }
	w.startAll(func(d *device) Surroundings {
		if d == laptop {
			return Surroundings{FormerHubs: []wire.Key{former.key}}
		}
		return w.around(d, firstN(1))
	})
	if !slices.Contains(laptop.told.Sources, former.key) {
		t.Error("it has nobody to ask for records")
	}
}

// Every hub withholds, so nobody believes that anything is wrong. The server's other partners are out of reach.
func TestABusyServerThatSuspectsNothingStillTellsEachPartnerInTime(t *testing.T) {
	t.Parallel()
	w := settled(t, 1, append([]int{1, 1, 1}, slices.Repeat([]int{50}, 8)...)...)
	w.sites[0][0].lying = true
	server, users := w.sites[1][0], w.devices[3:]
	w.drops = func(from, to *device, _ Send) bool { return from == server && to.site > 2 }
	server.keepTunnels(append(slices.Clone(users), w.sites[2][0])...)
	w.sites[2][0].keepTunnels(server)
	for range 3 {
		w.wantBarred(server.sign(), Promise-2*time.Second, w.sites[2]...)
	}
	toUsers := func(from, to *device, _ Send) bool { return from == server && to.site > 2 }
	if n, most := w.count(4*timing.Consult, toUsers), 5*len(users); n > most {
		t.Errorf("it sent %d datagrams in four rounds, want at most %d", n, most)
	}
}

// busyChain joins servers by tunnels, with the hub down. Each has 400 other partners,
// which are out of reach, and the next server comes late in its round.
func busyChain(t *testing.T, servers int) (w *world, chain []*device) {
	t.Parallel()
	w = settled(t, 1, slices.Concat([]int{1}, slices.Repeat([]int{1}, servers), slices.Repeat([]int{50}, 8))...)
	w.sites[0][0].off = true
	users := w.devices[1+servers:]
	chain = slices.SortedFunc(slices.Values(w.devices[1:1+servers]), func(a, b *device) int { return b.key.Compare(a.key) })
	w.drops = func(from, to *device, _ Send) bool {
		i, j := slices.Index(chain, from), slices.Index(chain, to)
		linked := min(i, j) >= 0 && max(i-j, j-i) == 1
		return from.site != to.site && !linked
	}
	for i, d := range chain {
		d.keepTunnels(slices.Concat(users, chain[max(0, i-1):i], chain[i+1:min(i+2, servers)])...)
	}
	w.pass(time.Minute)
	return w, chain
}

func TestAnOrderCrossesAChainOfBusyServersWithTheHubsDown(t *testing.T) {
	w, chain := busyChain(t, 8)
	for range 3 {
		w.wantBarred(chain[0].sign(), Promise, chain...)
	}
	chain[0].sign()
	toUsers := func(from, to *device, _ Send) bool { return from == chain[0] && to.site > len(chain) }
	if n := w.count(time.Second, toUsers); n > partners.MostChecks {
		t.Errorf("it sent %d checks in a second", n)
	}
}

func TestAStepOfAChainTakesOneTripHoweverManyTunnelsAreDead(t *testing.T) {
	w, chain := busyChain(t, 40)
	w.wantBarred(chain[0].sign(), 40*rtt/2, chain...)
	w.wantBarred(chain[0].sign(), timing.Consult/2+40*rtt/2, chain...)
}

// Nobody is lost, so no links are made across the tunnels, and the first step waits for a round.
func TestAStepOfAChainTakesOneTripWhileTheHubWithholds(t *testing.T) {
	t.Parallel()
	w := settled(t, 1, slices.Repeat([]int{1}, 41)...)
	w.devices[0].lying = true
	chain := w.devices[1:]
	for i, d := range chain {
		d.keepTunnels(slices.Concat(chain[max(0, i-1):i], chain[i+1:min(i+2, len(chain))])...)
	}
	w.pass(time.Minute)
	order := chain[0].sign()
	w.wantBarred(order, Promise)
	if took := chain[len(chain)-1].barredAt[order] - chain[1].barredAt[order]; took > time.Duration(len(chain))*rtt/2 {
		t.Errorf("%d steps took %v", len(chain)-2, took)
	}
}

func TestALostServerTellsItsPartnersAsFastAsTheyAnswer(t *testing.T) {
	t.Parallel()
	w := settled(t, 1, slices.Concat([]int{1, 1}, slices.Repeat([]int{50}, 12))...)
	server, users := w.devices[1], w.devices[2:]
	w.drops = func(from, to *device, _ Send) bool { return from != server && to != server }
	w.devices[0].off = true
	server.keepTunnels(users...)
	w.pass(5 * time.Second)
	w.wantBarred(server.sign(), time.Second)
}

// Overload makes a device believe that it is lost, so a burst of orders must not keep it in haste.
func TestARunOfOrdersIsHastenedOnlyOnce(t *testing.T) {
	w, chain := busyChain(t, 2)
	var sign func()
	sign = func() { chain[0].sign(); w.After(2*time.Second, sign) }
	sign()
	asksUsers := func(from, to *device, s Send) bool { return from == chain[0] && to.site > 2 && s.Message.Kind == Ask }
	if n, most := w.count(time.Minute, asksUsers), 400*int(2*time.Minute/timing.Consult+2); n > most {
		t.Errorf("it sent %d checks in a minute, want at most %d", n, most)
	}
}

// Each step takes one trip, so no design could cross a longer chain in time.
func TestAnOrderCrossesAsLongAChainAsLightAllows(t *testing.T) {
	t.Parallel()
	const length = int(Promise / (rtt / 2))
	w := settled(t, 1, slices.Repeat([]int{1}, 1+length)...)
	w.devices[0].off = true
	chain := w.devices[1:]
	w.drops = func(from, to *device, _ Send) bool { return max(from.site-to.site, to.site-from.site) > 1 }
	for i, d := range chain {
		d.keepTunnels(slices.Concat(chain[max(0, i-1):i], chain[i+1:min(i+2, length)])...)
	}
	w.pass(time.Minute)
	w.wantBarred(chain[0].sign(), Promise, chain...)
}
