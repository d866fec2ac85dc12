package overlay

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/timing"
)

// reach returns the devices that a message from one reaches over links and checks, through those that pass it on.
func (w *world) reach(from *device, passes func(*device) bool) map[*device]bool {
	seen := map[*device]bool{from: true}
	for queue := []*device{from}; len(queue) > 0; queue = queue[1:] {
		for _, key := range peers.Keys(queue[0].peers.All(), queue[0].tells) {
			d := w.byKey[key]
			if !seen[d] && passes(d) {
				queue = append(queue, d)
			}
			seen[d] = true
		}
	}
	return seen
}

// tells reports whether d passes orders to a peer, and is heard.
func (d *device) tells(p *peers.Peer) bool { return d.peers.Neighbour(p) && !d.w.byKey[p.Key].off }

func (d *device) isGateway() bool { return d == d.w.sites[d.site][0] }

func TestEveryDeviceHasRoutesToMVouchers(t *testing.T) {
	for name, story := range map[string]func(common []int, random *rand.Rand) []int{
		"all reachable":           func([]int, *rand.Rand) []int { return firstN(12) },
		"some reachable":          func(common []int, _ *rand.Rand) []int { return common },
		"each told another story": func(_ []int, random *rand.Rand) []int { return []int{2, random.IntN(12)} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(30) {
				wantRoutesToMVouchers(t, seed, story)
			}
		})
	}
}

func wantRoutesToMVouchers(t *testing.T, seed uint64, story func([]int, *rand.Rand) []int) {
	random := rand.New(rand.NewPCG(seed, 0))
	sizes := make([]int, 12)
	for i := range sizes {
		sizes[i] = 1 + random.IntN(4)*random.IntN(12)
	}
	w := newWorld(t, sizes...)
	for _, d := range w.devices {
		d.off = !d.isGateway() && random.IntN(3) == 0 || d.isGateway() && d.site < 2
	}
	common := append(lists.Without(random.Perm(12)[:random.IntN(12)], []int{2}), 2)
	certain := firstN(12)
	w.startAll(func(d *device) Surroundings {
		hubs := story(common, random)
		s := w.around(d, hubs)
		certain = lists.Among(certain, hubs)
		if seed%3 == 0 {
			s.Nearby = nil
		}
		return s
	})
	live := slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return d.off })
	for _, d := range live {
		// It can count only on those that all were told are hubs. Sites 0 and 1 have no gateway that runs.
		vouchers, want := 0, min(w.roster.Authority().M(), len(lists.Filter(certain, func(site int) bool { return site >= 2 })))
		for other := range w.reach(d, func(other *device) bool { return !other.isGateway() }) {
			if other.isGateway() {
				vouchers++
			}
		}
		if vouchers < want {
			t.Fatalf("seed %d: %s reaches %d vouchers without passing through one", seed, d.name, vouchers)
		}
		if reached := w.reach(d, func(*device) bool { return true }); len(reached) != len(live) {
			t.Fatalf("seed %d: %s reaches %d of %d live devices", seed, d.name, len(reached), len(live))
		}
	}
}

func TestFewLinksLeaveASite(t *testing.T) {
	t.Parallel()
	for _, site := range settled(t, 20, slices.Repeat([]int{70}, 20)...).sites {
		if dialled := len(linksOffSite(site[1:]...)); dialled != borders {
			t.Errorf("a site's laptops hold %d links off site, want %d", dialled, borders)
		}
	}
}

func TestASiteBehindNATLinksToSixHubs(t *testing.T) {
	t.Parallel()
	const reachable = 35
	for i, site := range settled(t, reachable, slices.Repeat([]int{6}, 140)...).sites[reachable:] {
		peers := linksOffSite(site...)
		distinct := slices.Compact(sortedKeys(peers))
		if len(peers) != siteLinks || len(distinct) != siteLinks || slices.ContainsFunc(peers, func(d *device) bool { return d.site >= reachable }) {
			t.Fatalf("site %d has %d links to %d vouchers, or one to a voucher behind NAT", reachable+i, len(peers), len(distinct))
		}
	}
}

// Whichever M-1 vouchers lie and whichever laptop is stolen, the rest of a site still hears.
func TestLiarsAndAThiefTogetherCannotCutASiteOff(t *testing.T) {
	t.Parallel()
	for _, reachable := range []int{3, 4, 6, 12} {
		w := settled(t, reachable, 1, 2, 4, 5, 4, 4, 1, 2, 3, 4, 5, 6)
		n := len(w.sites)
		for _, site := range w.sites {
			for _, thief := range append(slices.Clone(site[1:]), nil) {
				for i := range n * n {
					bad := []*device{w.sites[i/n][0], w.sites[i%n][0], thief}
					honest := func(d *device) bool { return !slices.Contains(bad, d) }
					reached := w.reach(w.sites[slices.IndexFunc(w.sites, func(s []*device) bool { return honest(s[0]) })][0], honest)
					if slices.ContainsFunc(site, func(d *device) bool { return honest(d) && !reached[d] }) {
						t.Fatalf("with %d reachable, %s and %s cut off a site of %d", reachable, bad[0].name, bad[1].name, len(site))
					}
				}
			}
		}
	}
}

func TestAStartingLaptopWaitsForItsLANAndAsksNoHub(t *testing.T) {
	w := newWorld(t, slices.Repeat([]int{6}, 12)...)
	laptop, gateway := w.plain(5), w.sites[5][0]
	for _, d := range w.devices {
		s := w.around(d, firstN(3))
		w.After(timing.Meet/2, func() { d.do(func(now time.Duration) { d.Survey(now, s) }) })
		d.start(w.roster, Surroundings{Hubs: s.Hubs}) // the LAN has yet to show itself
	}
	early := w.count(timing.Meet, func(from, to *device, _ Send) bool { return from == laptop && to.site != 5 })
	linked := laptop.links[gateway.key]
	if late := w.count(settling, func(from, to *device, _ Send) bool { return from == laptop && to.site != 5 }); early+late > 0 || !linked {
		t.Errorf("it sent %d datagrams off site, and linked to its gateway at once: %v", early+late, linked)
	}
}

func TestALANStaysLinkedWithoutAnyVoucher(t *testing.T) {
	w := newWorld(t, 30)
	w.sites[0][0].off = true
	w.startAll(func(d *device) Surroundings { return w.around(d, nil) })
	if reached := w.reach(w.sites[0][1], func(*device) bool { return true }); len(reached) != 29 {
		t.Errorf("one device reaches %d of 29", len(reached))
	}
}

func TestAWaitingDeviceDialsABorderNodeOnItsLANBesideItsContacts(t *testing.T) {
	w := settled(t, 3, 9, 1, 1)
	gateway, contacts := w.sites[0][0], []wire.Key{w.sites[1][0].key, w.sites[2][0].key}
	d := w.add(0, "newcomer")
	d.start(roster.Empty(), Surroundings{Nearby: w.around(d, nil).Nearby, Borders: []wire.Key{gateway.key}}, contacts...)
	w.pass(3 * rtt)
	if len(d.links) != 3 || !d.links[gateway.key] || !d.links[contacts[0]] || !d.links[contacts[1]] {
		t.Errorf("it has %d links", len(d.links))
	}
}

func TestADeadGatewayAddsOnlyItsBorderNodesLinks(t *testing.T) {
	w := settled(t, 8, 1, 1, 1, 1, 1, 1, 1, 1, 40)
	w.sites[8][0].off = true
	w.pass(settling)
	if n := len(linksOffSite(w.sites[8][1:]...)); n < 3 || n > 9 {
		t.Errorf("%d links leave the site", n)
	}
}

func TestARestartedGatewayIsLinkedAgainAtOnce(t *testing.T) {
	w := settled(t, 4, 8, 1, 1, 1, 5, 5, 5)
	gateway := w.sites[0][0]
	gateway.start(w.roster, w.around(gateway, firstN(4)))
	w.pass(time.Second)
	for _, d := range w.sites[0][1:] {
		if !gateway.links[d.key] {
			t.Errorf("%s has not linked again", d.name)
		}
	}
}

func TestADeviceThatHearsOfNoBorderBecomesOne(t *testing.T) {
	t.Parallel()
	w := settled(t, 4, 1, 1, 1, 1, 9)
	d := w.plain(4)
	w.sites[4][0].off = true
	survey := func(s Surroundings) { d.do(func(now time.Duration) { d.Survey(now, s) }); w.pass(Promise) }
	usual := w.around(d, firstN(4))
	unheard := usual
	unheard.Borders = nil
	if survey(unheard); len(linksOffSite(d)) == 0 || !d.told.Border {
		t.Error("it has no way in or out")
	}
	if survey(usual); len(linksOffSite(d)) > 0 {
		t.Error("it is still a border")
	}
	w.drops = crossing(4)
	w.pass(Promise)
	if survey(unheard); d.place.Border {
		t.Error("it is a border in a lost site, where none claims to be")
	}
}
