package overlay

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/overlay/footing"
	"qmesh/internal/network/timing"
)

// coOp has 14 reachable sites of 40. Site 20 is a large one.
func coOp(t *testing.T) *world {
	t.Parallel()
	sizes := slices.Repeat([]int{5}, 40)
	sizes[20] = 70
	return settled(t, 14, sizes...)
}

// siteLinks is how many links leave a site behind NAT: three from its gateway, and one from each border.
const siteLinks, borders = 6, 3

// inRegion picks a minority: 5 of the 14 reachable sites, and 6 others.
func inRegion(d *device) bool { return d.site < 5 || d.site >= 20 && d.site < 26 }

func splitRegion(from, to *device, _ Send) bool { return inRegion(from) != inRegion(to) }

func TestASettledMeshOnlyChecksItsLinks(t *testing.T) {
	w := coOp(t)
	dials := w.dials
	if n := w.count(10*time.Minute, beyondLinks); n > 0 || w.dials > dials {
		t.Errorf("%d datagrams and %d new links", n, w.dials-dials)
	}
	if n, most := w.count(time.Minute, crossing(20)), 2*siteLinks*int(time.Minute/timing.IdleCheck); n != most {
		t.Errorf("%d datagrams crossed an uplink in a minute, want %d", n, most)
	}
}

func TestABusySiteChecksOffSiteOnceForAll(t *testing.T) {
	w := coOp(t)
	for _, d := range w.sites[20] {
		d.keepBusy()
	}
	if n, most := w.count(time.Minute, crossing(20)), 2*int(time.Minute/timing.BusyCheck+(siteLinks-1)*time.Minute/timing.IdleCheck); n < most/2 || n > most {
		t.Errorf("%d datagrams crossed an uplink in a minute, want up to %d", n, most)
	}
}

func TestADeviceHearsInTimeWhateverFailsAtTheSignature(t *testing.T) {
	for name, fault := range map[string]func(w *world, d *device){
		"its gateway dies": func(w *world, d *device) { w.sites[d.site][0].off = true },
		"its gateway lies": func(w *world, d *device) { w.sites[d.site][0].lying = true },
		"it loses its LAN": func(w *world, d *device) {
			w.drops = func(from, to *device, _ Send) bool { return from.site == to.site && (from == d || to == d) }
		},
		"its site can only open TCP, to one voucher": func(w *world, d *device) {
			opened := map[*device]bool{}
			w.drops = func(from, to *device, s Send) bool {
				if (from.site == d.site) == (to.site == d.site) {
					return false
				}
				opened[from] = opened[from] || s.Way == Wide && to == w.sites[0][0]
				open := opened[from] && to == w.sites[0][0] || opened[to] && from == w.sites[0][0]
				return !open
			}
		},
	} {
		for _, busy := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				w := coOp(t)
				d := w.plain(20)
				if busy {
					d.keepBusy()
				}
				w.pass(3 * time.Second)
				fault(w, d)
				w.wantBarred(w.sites[30][1].sign(), Bound(Case{RTT: rtt, Busy: busy}), d)
			})
		}
	}
}

func TestAPartWithNoQuorumFindsAnyOneWayOut(t *testing.T) {
	for name, private := range map[string]bool{"a site's": false, "a laptop's at a small site": true} {
		for _, far := range []int{5, 9, 13} {
			t.Run(name, func(t *testing.T) {
				w := coOp(t)
				through := func(a, b *device) bool {
					return b == w.sites[far][0] && (private && a == w.plain(21) || !private && a.site == 20)
				}
				w.drops = func(from, to *device, s Send) bool {
					return splitRegion(from, to, s) && !through(from, to) && !through(to, from)
				}
				limit := Bound(Case{RTT: rtt, Split: true})
				inside := w.sites[22][1].sign()
				w.wantBarred(w.sites[30][1].sign(), limit)
				w.wantBarred(inside, 0)
				w.pass(10 * time.Second)
				w.wantBarred(w.sites[30][1].sign(), 2*time.Second) // since there is a link now
			})
		}
	}
}

func TestLiarsWhoAnswerBothSidesGiveNoSecondQuorum(t *testing.T) {
	w := coOp(t)
	side := func(d *device) bool { return d.site%2 == 0 }
	w.sites[0][0].lying, w.sites[1][0].lying = true, true
	laptop := w.plain(22)
	w.drops = func(from, to *device, _ Send) bool {
		return side(from) != side(to) && !from.lying && !to.lying && from != laptop && to != laptop
	}
	w.wantBarred(w.sites[31][1].sign(), Bound(Case{RTT: rtt, Split: true}))
}

// The voucher cannot open the site's NAT, and the site lacks nothing.
func TestASiteOfTheMajorityFindsAVoucherThatOnlyItCanReach(t *testing.T) {
	w := coOp(t)
	lone := w.sites[slices.IndexFunc(w.sites, func(s []*device) bool { return !slices.Contains(linksOffSite(w.sites[30]...), s[0]) })][0]
	healed, opened := false, map[*device]bool{}
	w.drops = func(from, to *device, _ Send) bool {
		opened[from] = opened[from] || healed && from.site == 30 && to == lone
		open := opened[from] && to == lone || opened[to] && from == lone
		return (from.site == lone.site) != (to.site == lone.site) && !open
	}
	order := lone.sign()
	w.pass(time.Minute)
	healed = true
	w.wantBarred(order, timing.Pass+time.Second)
}

func TestASiteReturnsThroughAFew(t *testing.T) {
	for _, phase := range []time.Duration{0, time.Second, 3 * time.Second, 7 * time.Second} { // of the checks, when it is cut off
		t.Run(phase.String(), func(t *testing.T) { returnThroughAFew(t, phase) })
	}
}

func returnThroughAFew(t *testing.T, phase time.Duration) {
	w := coOp(t)
	w.pass(phase)
	w.drops = func(from, to *device, _ Send) bool { return (from.site == 20) != (to.site == 20) }
	order := w.sites[30][1].sign()
	w.pass(time.Minute)
	if unheard := w.plain(20).Unheard(w.Now()); unheard < 40*time.Second || w.plain(21).Unheard(w.Now()) != 0 {
		t.Errorf("a laptop of the site has not heard for %v", unheard)
	}
	dials := w.dials
	w.drops = nil
	w.wantBarred(order, time.Second)
	w.pass(settling)
	if n := w.dials - dials; n > 8 || w.plain(20).Unheard(w.Now()) != 0 {
		t.Errorf("%d new links, or a laptop is still lost", n)
	}
	if n := w.count(time.Minute, beyondLinks); n > 0 {
		t.Errorf("%d datagrams after it had settled", n)
	}
}

func TestAnOfflineSiteFindsAnyOneHubInSeconds(t *testing.T) {
	t.Parallel()
	for hub := range 12 {
		w := settled(t, 12, slices.Repeat([]int{1}, 13)...)
		healed := false
		w.drops = func(from, to *device, _ Send) bool {
			open := healed && (from.site == hub || to.site == hub)
			return (from.site == 12) != (to.site == 12) && !open
		}
		order := w.sites[0][0].sign()
		w.pass(time.Minute)
		healed = true
		w.wantBarred(order, 5*time.Second)
	}
}

func TestAFewDeadGatewaysCostOnlyALookEachPass(t *testing.T) {
	w := coOp(t)
	for _, site := range []int{1, 2, 25, 26} {
		w.sites[site][0].off = true
	}
	w.pass(10 * time.Minute)
	const while = 10 * time.Minute
	// A dead hub cannot be told from one that only some laptop can reach, and no hub can open that laptop's NAT.
	// So the Promise takes a try by each laptop at each such hub. Those are held to one in a pass, and to one datagram.
	type pair struct{ from, to *device }
	last := map[pair]time.Duration{}
	needed := func(from, to *device, s Send) bool {
		if from.place.Border || !to.off || to.site >= 14 || s.Way != Direct {
			return false
		}
		at, tried := last[pair{from, to}]
		if last[pair{from, to}] = w.Now(); tried && (w.Now()-at < timing.Pass || w.Now()-at > Promise) {
			t.Fatalf("%s tried %s again after %v", from.name, to.name, w.Now()-at)
		}
		return true
	}
	most := (1 + borders) * 2 * int(while/timing.Pass+1) // for the two that are hubs
	if n := w.count(while, butForKnocks(func(from, to *device, s Send) bool { return looksFrom(20)(from, to, s) && !needed(from, to, s) })); n > most {
		t.Errorf("a site sent %d datagrams, want at most %d", n, most)
	}
	if want := (70 - 1 - borders) * 2; len(last) != want {
		t.Errorf("%d pairs of a laptop and a dead hub were tried, want %d", len(last), want)
	}
	if i := slices.IndexFunc(w.devices, func(d *device) bool {
		return !d.off && (d.judge.Verdict().Footing != footing.Served || d.judge.Verdict().Lost)
	}); i >= 0 {
		t.Errorf("%s is looking", w.devices[i].name)
	}
}

func TestASplitCostsASiteABoundedRate(t *testing.T) {
	w := coOp(t)
	w.drops = splitRegion
	w.pass(time.Minute)
	const while = time.Minute
	most := int(70*14*(while/timing.Pass+1) + while/timing.CrowdDial)
	if n := w.count(while, butForKnocks(looksFrom(20))); n > most {
		t.Errorf("the site sent %d datagrams, want at most %d", n, most)
	}
	if i := slices.IndexFunc(w.devices, func(d *device) bool { return d.judge.Verdict().Lost != inRegion(d) }); i >= 0 {
		t.Errorf("%s is wrong about being lost", w.devices[i].name)
	}
}

func TestAGatewayThatAloneIsLostSendsOnlyAFewLooking(t *testing.T) {
	w := coOp(t)
	gateway := w.sites[20][0]
	w.drops = func(from, to *device, _ Send) bool { return from.site != to.site && (from == gateway || to == gateway) }
	w.pass(2 * time.Minute)
	if n := w.count(time.Minute, func(from, to *device, s Send) bool { return from != gateway && looksFrom(20)(from, to, s) }); !gateway.judge.Verdict().Lost || n > 0 {
		t.Errorf("its LAN still sends %d datagrams a minute off site", n)
	}
	if n := len(linksOffSite(w.sites[20]...)); n > 9 {
		t.Errorf("%d links leave the site", n)
	}
}

// Its gateway's answer waits in the socket while the device stands still.
func TestADeviceThatStoodStillBlamesNobody(t *testing.T) {
	w := coOp(t)
	d := w.plain(20)
	d.keepBusy()
	w.drops = func(from, _ *device, s Send) bool { d.off = d.off || from == d && s.Message.Kind == Ask; return false }
	w.pass(5 * time.Second)
	w.drops, d.off = nil, false
	w.After(0, func() { d.do(d.Carrying); d.do(d.Tick) })
	if n := w.count(10*time.Second, func(from, to *device, s Send) bool { return from == d && (to.site != 20 || s.Way == Wide) }); n > 0 {
		t.Errorf("it sent %d datagrams off its LAN", n)
	}
}

func TestAReplayedAnswerKeepsNoPeerAlive(t *testing.T) {
	w := settled(t, 1, 2)
	gateway, d := w.sites[0][0], w.sites[0][1]
	d.keepBusy()
	var tape []Message
	w.count(2*time.Second, func(from, _ *device, s Send) bool {
		if from == gateway {
			tape = append(tape, s.Message)
		}
		return false
	})
	gateway.off = true
	for range 2 * timing.HangUp / time.Second {
		for _, m := range tape {
			d.do(func(now time.Duration) { d.Receive(now, gateway.key, m) })
		}
		w.pass(time.Second)
	}
	if len(tape) == 0 || d.links[gateway.key] || d.Unheard(w.Now()) == 0 {
		t.Errorf("after replays of %d answers it still counts on the gateway", len(tape))
	}
}

// The liar says that it has changed, and names half of the live vouchers by turns, ten times a second.
func TestFalseHintsCostOneAskOfEachInAPass(t *testing.T) {
	w := coOp(t)
	gateway := w.sites[20][0]
	liar, half := linksOffSite(gateway)[0], byte(0x55)
	var lie func()
	lie = func() {
		half = ^half
		w.forge = func(from *device, m *Message) {
			if from == liar && m.Kind == Answer {
				m.Silent = bytes.Repeat([]byte{half}, 5)
			}
		}
		gateway.do(func(now time.Duration) { gateway.Receive(now, liar.key, Message{Kind: Ask, Flags: Linked | Lost}) })
		w.After(timing.Prompt, lie)
	}
	lie()
	dials := w.dials
	const while = 10 * time.Minute
	n := w.count(while, looksFrom(20))
	if most := 2 * 13 * int(while/timing.Pass+1); n == 0 || n > most || w.dials > dials {
		t.Errorf("the site sent %d datagrams to others, want 1 to %d, and %d links were made", n, most, w.dials-dials)
	}
}

func TestOnlyALinkedReachableVouchersHintsCount(t *testing.T) {
	w := coOp(t)
	w.forge = func(from *device, m *Message) {
		if m.Kind == Answer && (!from.isGateway() || from.site >= 14) {
			m.Silent = bytes.Repeat([]byte{0xff}, 5)
		}
	}
	w.wantBarred(w.sites[30][1].sign(), settling) // after which every neighbour has answered
	if n := w.count(time.Minute, beyondLinks); n > 0 {
		t.Errorf("%d datagrams", n)
	}
}

// The gateways behind NAT lie, and so does the lowest key on each LAN.
func TestHintsCountOnlyFromAHubOrFromMostOfADevicesNeighbours(t *testing.T) {
	w := coOp(t)
	w.forge = func(from *device, m *Message) {
		if m.Kind == Answer && (!from.isGateway() && from.place.Rank == 0 || from.isGateway() && from.site >= 14) {
			m.Silent = bytes.Repeat([]byte{0xff}, 5)
		}
	}
	w.wantBarred(w.sites[30][1].sign(), settling) // after which every neighbour has answered
	if n := w.count(time.Minute, beyondLinks); n > 0 {
		t.Errorf("%d datagrams", n)
	}
}

func TestASiteOfAnySizeFindsAWayOutThatOnlyOneLaptopHas(t *testing.T) {
	for name, c := range map[string]struct {
		devices int
		// open counts the hubs beyond the cut that the laptop can reach.
		open    int
		onlyTCP bool
	}{
		"one hub, from 12": {12, 1, false}, "one hub, from 70": {70, 1, false}, "one hub, from 110": {110, 1, false},
		"one hub by TCP, from 12": {12, 1, true}, "one hub by TCP, from 110": {110, 1, true}, "every hub, from 110": {110, 14, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := settled(t, 14, append(slices.Repeat([]int{1}, 14), c.devices)...)
			w.drops = func(from, to *device, _ Send) bool { return (from.site == 14) != (to.site == 14) }
			order, laptop, opened := w.sites[0][0].sign(), w.plain(14), map[*device]bool{}
			w.pass(time.Minute)
			w.drops = func(from, to *device, s Send) bool {
				opened[to] = opened[to] || from == laptop && to.site < c.open && (s.Way >= Wide || !c.onlyTCP)
				through := from == laptop && opened[to] || to == laptop && opened[from]
				return (from.site == 14) != (to.site == 14) && !through
			}
			w.wantBarred(order, Promise)
		})
	}
}

func TestAnOrderCrossesTunnelsThatOutliveEveryHub(t *testing.T) {
	w := coOp(t)
	for _, site := range w.sites[:14] {
		site[0].off = true
	}
	server := w.plain(25)
	var carry func()
	carry = func() {
		for _, d := range []*device{w.plain(20), w.plain(30)} {
			d.do(d.Carrying)
			d.do(func(now time.Duration) { d.Consult(now, []wire.Key{server.key}) })
		}
		w.After(time.Second, carry)
	}
	carry()
	w.wantBarred(w.sites[30][1].sign(), Promise, slices.Concat(w.sites[20], w.sites[25])...)
	toServer := func(from, to *device, _ Send) bool { return from == w.plain(20) && to == server }
	w.pass(time.Minute)
	if n := w.count(time.Minute, toServer); n > int(time.Minute/timing.FirstPass) {
		t.Errorf("a tunnel cost %d checks in a minute", n)
	}
}

func TestAHubsTurnIsNotPutOffWhenAnotherReturns(t *testing.T) {
	for second := range 16 {
		t.Run(fmt.Sprint(second), func(t *testing.T) {
			t.Parallel()
			w := settled(t, 8, 1, 1, 1, 1, 1, 1, 1, 1, 1)
			gateway, dead := w.sites[8][0], []*device{}
			for _, site := range w.sites[:8] {
				if len(dead) < 2 && !slices.Contains(linksOffSite(gateway), site[0]) {
					site[0].off, dead = true, append(dead, site[0])
				}
			}
			w.pass(time.Minute + time.Duration(second)*time.Second)
			dead[0].off = false
			var last time.Duration
			w.count(2*time.Minute, func(from, to *device, _ Send) bool {
				if from != gateway || to != dead[1] {
					return false
				}
				if waited := w.Now() - last; last > 0 && waited > timing.Pass+time.Second/2 {
					t.Errorf("it waited %v", waited)
				}
				last = w.Now()
				return true
			})
			if last == 0 {
				t.Error("it was never looked at")
			}
		})
	}
}

func TestABorderWhoseHubLiesLearnsFromItsNeighboursThatItMustLook(t *testing.T) {
	t.Parallel()
	w := settled(t, 8, 1, 1, 1, 1, 1, 1, 1, 1, 6, 1)
	w.sites[8][0].off = true
	w.pass(time.Minute)
	border := w.sites[8][slices.IndexFunc(w.sites[8], func(d *device) bool { return !d.off && len(linksOffSite(d)) == 1 })]
	liar := linksOffSite(border)[0]
	way := w.sites[slices.IndexFunc(w.sites, func(s []*device) bool { return s[0] != liar })][0]
	liar.lying = true
	w.drops = func(from, to *device, _ Send) bool {
		open := from == liar || to == liar || from == border && to == way || from == way && to == border
		return (from.site == 8) != (to.site == 8) && !open
	}
	w.wantBarred(w.sites[9][0].sign(), Bound(Case{RTT: rtt, Split: true}), border)
}

func TestAHubThatOnlyOneLaptopCanReachHears(t *testing.T) {
	w := coOp(t)
	hub, laptop, opened := w.sites[3][0], w.plain(20), false
	w.drops = func(from, to *device, _ Send) bool {
		opened = opened || from == laptop && to == hub
		through := opened && (from == laptop && to == hub || from == hub && to == laptop)
		return (from.site == 3) != (to.site == 3) && !through
	}
	w.wantBarred(w.sites[30][1].sign(), Promise)
	w.wantBarred(w.sites[3][1].sign(), Promise)
}

// largeMesh runs 6 hubs and 4 sites of 70, of a mesh with so many members.
func largeMesh(t *testing.T, members int) *world {
	t.Parallel()
	w := newWorld(t, 1, 1, 1, 1, 1, 1, 70, 70, 70, 70, members-286)
	w.devices, w.sites = w.devices[:286], w.sites[:10]
	w.startAll(func(d *device) Surroundings { return w.around(d, firstN(6)) })
	return w
}

func TestAVeryLargeMeshAsksASilentHubAtAFixedRate(t *testing.T) {
	const members, while = 20_000, 2 * time.Minute
	w := largeMesh(t, members)
	hub := w.sites[3][0]
	hub.off = true
	ordinary := func(from, to *device, _ Send) bool { return to == hub && !from.place.Border }
	if n, most := w.count(while, ordinary)*members/len(w.devices), 500*int(while/time.Second); n < most/2 || n > most {
		t.Errorf("all the members would ask it %d times, want up to %d", n, most)
	}
}

// The way opens just after the laptop has tried it, which is the worst moment.
func TestAHubThatOnlyOneLaptopOfTenThousandCanReachHears(t *testing.T) {
	w := largeMesh(t, 10_000)
	hub, laptop, tried, opened := w.sites[0][0], w.plain(6), false, false
	w.drops = func(from, to *device, _ Send) bool {
		if from == laptop && to == hub {
			opened, tried = tried, true
		}
		through := opened && (from == laptop || to == laptop)
		return (from == hub || to == hub) && !through
	}
	order := w.sites[1][0].sign()
	for end := w.Now() + Promise; !tried; w.pass(rtt) {
		if w.Now() > end {
			t.Fatal("the laptop has not tried")
		}
	}
	w.wantBarred(order, Promise, hub)
}

func TestOneBorderThatSaysAllIsWellDoesNotKeepItsSiteFromLooking(t *testing.T) {
	t.Parallel()
	w := settled(t, 6, 1, 1, 1, 1, 1, 1, 5)
	laptop := w.plain(6)
	w.forge = func(from *device, m *Message) {
		if from.site == 6 && !from.isGateway() && from.place.Rank == 0 {
			m.Flags, m.Silent = m.Flags&^(Lost|Lacking), nil
		}
	}
	w.drops = func(from, to *device, _ Send) bool {
		return (from.site == 6) != (to.site == 6) && from != laptop && to != laptop
	}
	w.wantBarred(w.sites[0][0].sign(), Promise)
}

func TestBordersThatAllLieCostNoMoreThanBeingLost(t *testing.T) {
	w := coOp(t)
	w.forge = func(from *device, m *Message) {
		if from.site == 20 {
			m.Silent = bytes.Repeat([]byte{0xff}, 5)
		}
	}
	dials := w.dials
	const while = 5 * time.Minute
	most := int(70*14*(while/timing.Pass+1) + while/timing.CrowdDial)
	if n := w.count(while, looksFrom(20)); n == 0 || n > most || w.dials-dials > 70*borders {
		t.Errorf("the site sent %d datagrams, want 1 to %d, and made %d links", n, most, w.dials-dials)
	}
	if n := w.count(time.Minute, looksFrom(21)); n > 0 {
		t.Errorf("another site sent %d", n)
	}
	if n := w.count(time.Minute, looksFrom(20)); n > 0 {
		t.Errorf("it still sent %d once its devices had hubs of their own", n)
	}
}

func TestALargeSiteThatIsNotLostTriesEachOfManyDeadHubsOnceInAPass(t *testing.T) {
	w := coOp(t)
	for _, site := range w.sites[:5] {
		site[0].off = true
	}
	w.pass(2 * time.Minute)
	ordinary := func(from, to *device, s Send) bool { return !from.place.Border && looksFrom(20)(from, to, s) }
	if n, most := w.count(time.Minute, butForKnocks(ordinary)), int(70*5*(time.Minute/timing.Pass+1)); n == 0 || n > most {
		t.Errorf("it sent %d datagrams, want 1 to %d", n, most)
	}
}

// The other hubs name it, and the site's borders reach it.
func TestOnlyBordersLookForAHubThatAnswersThem(t *testing.T) {
	w := coOp(t)
	w.drops = func(from, to *device, _ Send) bool {
		return (from.site == 3) != (to.site == 3) && from.site != 20 && to.site != 20
	}
	w.wantBarred(w.sites[30][1].sign(), Promise)
	ordinary := func(from, to *device, _ Send) bool { return from.site == 20 && to.site != 20 && !from.place.Border }
	if n := w.count(5*time.Minute, ordinary); n > 0 {
		t.Errorf("the site's other devices sent %d datagrams", n)
	}
}

// The laptop goes by most of its borders, and two of the three have a liar for their only hub.
func TestLyingHubsDoNotKeepALaptopFromAHubThatOnlyItCanReach(t *testing.T) {
	w := coOp(t)
	laptop, liars := w.plain(20), map[*device]bool{}
	for _, d := range w.sites[20][1:] {
		if d.place.Border && d.place.Rank > 0 {
			liars[linksOffSite(d)[0]] = true
		}
	}
	if len(liars) != laptop.ev.M()-1 {
		t.Fatalf("%d liars", len(liars))
	}
	w.forge = func(from *device, m *Message) {
		if liars[from] {
			m.Silent = nil
		}
	}
	others := linksOffSite(w.sites[20]...)
	hub, opened := w.sites[slices.IndexFunc(w.sites, func(s []*device) bool { return !slices.Contains(others, s[0]) })][0], false
	w.drops = func(from, to *device, _ Send) bool {
		opened = opened || from == laptop && to == hub
		through := opened && (from == laptop && to == hub || from == hub && to == laptop)
		return (from.site == hub.site) != (to.site == hub.site) && !through
	}
	w.wantBarred(w.sites[30][1].sign(), Promise)
}

// A burst of loss takes the order, and the check that follows it. The laptop's next look is a whole pass away.
func TestAHubThatWasFoundBehindIsAskedAgainAfterALoss(t *testing.T) {
	w := coOp(t)
	hub, laptop, foundAt := w.sites[3][0], w.plain(20), time.Duration(0)
	w.drops = func(from, to *device, s Send) bool {
		if from == laptop && to == hub && s.Message.Kind == Offer && foundAt == 0 {
			foundAt = w.Now()
		}
		burst := foundAt > 0 && w.Now() < foundAt+timing.Round
		through := from == laptop && to == hub || from == hub && to == laptop && s.Message.Kind == Answer
		return (from.site == 3) != (to.site == 3) && (burst || !through)
	}
	w.pass(time.Second)
	order := w.sites[30][1].sign()
	for began := w.Now(); foundAt == 0 && w.Now()-began < Promise; {
		w.pass(rtt)
	}
	w.wantBarred(order, 2*time.Second)
}

func TestAHubThatAnswersByUDPIsNotDialledByALostSite(t *testing.T) {
	w := settled(t, 5, 1, 1, 1, 1, 1, 70)
	w.drops = func(from, to *device, _ Send) bool { return (from.site == 5) != (to.site == 5) }
	w.pass(time.Minute)
	hub := w.sites[0][0]
	w.drops = func(from, to *device, _ Send) bool {
		return (from.site == 5 || from == hub) != (to.site == 5 || to == hub)
	}
	if n := w.count(time.Minute, func(from, to *device, s Send) bool { return to == hub && !from.place.Border && s.Way == Wide }); n > 70/5 {
		t.Errorf("it was dialled %d times", n)
	}
}

func TestTheDevicesOfALostSiteBeginAtDifferentHubs(t *testing.T) {
	w := settled(t, 5, 1, 1, 1, 1, 1, 70)
	first, tries := map[*device]bool{}, map[*device]int{}
	w.drops = func(from, to *device, _ Send) bool {
		if from.site == 5 && to.site != 5 && from.rescues() && !first[from] {
			first[from] = true
			tries[to]++
		}
		return (from.site == 5) != (to.site == 5)
	}
	w.pass(time.Minute)
	if len(tries) != 5 {
		t.Errorf("%d devices began at %d of the 5 hubs", len(first), len(tries))
	}
}

func TestNeighboursThatRestartDoNotEndASitesSilence(t *testing.T) {
	t.Parallel()
	w := settled(t, 6, slices.Repeat([]int{8}, 8)...)
	w.drops = func(from, to *device, _ Send) bool { return (from.site == 7) != (to.site == 7) }
	w.pass(time.Minute)
	laptops := slices.SortedFunc(slices.Values(w.sites[7][1:]), func(a, b *device) int { return a.key.Compare(b.key) })
	for _, d := range laptops[:3] {
		d.start(w.roster, Surroundings{}) // it has yet to look around
	}
	w.pass(time.Second)
	for _, d := range laptops[:3] {
		d.do(func(now time.Duration) { d.Survey(now, w.around(d, firstN(6))) })
	}
	w.pass(time.Minute)
	for i, d := range laptops[3:] {
		if unheard := d.Unheard(w.Now()); unheard < 100*time.Second {
			t.Errorf("laptop %d has not heard for %v", i, unheard)
		}
	}
}

// rescues reports whether a device looks for hubs only for the sake of its site.
func (d *device) rescues() bool {
	v := d.judge.Verdict()
	return v.Footing == footing.Served && v.Alarm == footing.Enlisted
}
