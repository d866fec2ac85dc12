package gossip

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/path"
	"qmesh/internal/roster"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// A plan is the graph that devices settle on when they know who is down.
type plan struct {
	roster *roster.Roster
	sites  [][]wire.Key // the gateway first
	down   map[wire.Key]bool
	links  map[wire.Key][]wire.Key
	// reaches, if set, gives what one device believes of the vouchers.
	reaches func(self wire.Key) map[wire.Key]path.Reach
}

func newPlan(t *testing.T, sizes []int) *plan {
	p := &plan{down: map[wire.Key]bool{}}
	var c roster.Change
	for site, size := range sizes {
		var keys []wire.Key
		for i := range size {
			name := fmt.Sprintf("d%d-%d", site, i)
			key := wire.Key(wire.Digest("test/1", name))
			keys = append(keys, key)
			c.Add = append(c.Add, roster.Member{Key: key, Tunnel: wire.TunnelKey(key), Name: name, Networks: []string{fmt.Sprint("site", site)}})
		}
		p.sites, c.AddVouchers = append(p.sites, keys), append(c.AddVouchers, keys[0])
	}
	var problems []error
	if p.roster, problems = roster.Empty().Apply(c); len(problems) > 0 {
		t.Fatal(problems)
	}
	return p
}

// settle runs every live device's choice twice, since some depend on who links to them.
func (p *plan) settle(lan bool) {
	for range 2 {
		next := map[wire.Key][]wire.Key{}
		for _, site := range p.sites {
			for _, self := range site {
				s := surroundings{view: &view.View{Self: self, Roster: p.roster}, standingOf: func(key wire.Key) standing {
					if p.down[key] {
						return failing
					} else if slices.Contains(p.links[self], key) {
						return linked
					}
					return untried
				}}
				if lan {
					s.nearby = site
				}
				if p.reaches != nil {
					s.reaches = p.reaches(self)
				}
				for _, d := range s.demands() {
					keys, _ := d.wanted(s.standingOf)
					for _, key := range keys {
						if !p.down[self] && !p.down[key] && !slices.Contains(next[self], key) {
							next[self], next[key] = append(next[self], key), append(next[key], self)
						}
					}
				}
			}
		}
		p.links = next
	}
}

// reach returns the devices that a message from one reaches through those that pass it on.
func (p *plan) reach(from wire.Key, passes func(wire.Key) bool) map[wire.Key]bool {
	seen := map[wire.Key]bool{from: true}
	for queue := []wire.Key{from}; len(queue) > 0; queue = queue[1:] {
		for _, key := range p.links[queue[0]] {
			if !seen[key] && passes(key) {
				queue = append(queue, key)
			}
			seen[key] = true
		}
	}
	return seen
}

// reachableAt makes only some sites' gateways reachable, as every device knows.
func (p *plan) reachableAt(sites ...int) {
	all := map[wire.Key]path.Reach{}
	for i, site := range p.sites {
		if all[site[0]] = path.BehindNAT; slices.Contains(sites, i) {
			all[site[0]] = path.Reachable
		}
	}
	p.reaches = func(wire.Key) map[wire.Key]path.Reach { return all }
}

func TestEveryDeviceHasRoutesToMVouchers(t *testing.T) {
	for name, believe := range map[string]func(*plan, *rand.Rand){
		"all reachable": func(*plan, *rand.Rand) {},
		"some reachable": func(p *plan, random *rand.Rand) {
			p.reachableAt(random.Perm(len(p.sites))[:random.IntN(len(p.sites))]...)
		},
		"each told another story": func(p *plan, random *rand.Rand) {
			stories := map[wire.Key]map[wire.Key]path.Reach{}
			for _, key := range slices.Concat(p.sites...) {
				p.reachableAt(2, random.IntN(len(p.sites)))
				stories[key] = p.reaches(key)
			}
			p.reaches = func(self wire.Key) map[wire.Key]path.Reach { return stories[self] }
		},
	} {
		t.Run(name, func(t *testing.T) { wantRoutesToMVouchers(t, believe) })
	}
}

func wantRoutesToMVouchers(t *testing.T, believe func(*plan, *rand.Rand)) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		sizes := make([]int, 12)
		for i := range sizes {
			sizes[i] = 1 + random.IntN(4)*random.IntN(12)
		}
		p := newPlan(t, sizes)
		for i, site := range p.sites {
			for j, key := range site {
				p.down[key] = j > 0 && random.IntN(3) == 0 || j == 0 && i < 2
			}
		}
		believe(p, random)
		p.settle(seed%3 > 0)
		a := p.roster.Authority()
		for m := range p.roster.Members() {
			if p.down[m.Key] {
				continue
			}
			vouchers := 0
			for key := range p.reach(m.Key, func(key wire.Key) bool { return !a.IsVoucher(key) }) {
				if a.IsVoucher(key) {
					vouchers++
				}
			}
			if vouchers < a.M() {
				t.Fatalf("seed %d: %s reaches %d vouchers without passing through one", seed, m.Name, vouchers)
			}
			if reached := p.reach(m.Key, func(wire.Key) bool { return true }); len(reached) != len(p.links) {
				t.Fatalf("seed %d: %s reaches %d of %d live devices", seed, m.Name, len(reached), len(p.links))
			}
		}
	}
}

func TestFewLinksLeaveASite(t *testing.T) {
	p := newPlan(t, slices.Repeat([]int{70}, 20))
	p.settle(true)
	for _, site := range p.sites {
		dialled := 0
		for _, key := range site[1:] {
			dialled += len(slices.DeleteFunc(slices.Clone(p.links[key]), func(peer wire.Key) bool { return slices.Contains(site, peer) }))
		}
		if dialled != 3 {
			t.Errorf("a site's laptops hold %d links off site, want 3", dialled)
		}
	}
}

// offSite returns the devices of other sites that a site's devices have links to.
func (p *plan) offSite(site []wire.Key) (peers []wire.Key) {
	for _, key := range site {
		peers = append(peers, slices.DeleteFunc(slices.Clone(p.links[key]), func(peer wire.Key) bool { return slices.Contains(site, peer) })...)
	}
	return peers
}

func TestASiteBehindNATLinksToFourReachableVouchers(t *testing.T) {
	const reachable = 35
	p := newPlan(t, slices.Repeat([]int{6}, 140))
	p.reachableAt(rand.New(rand.NewPCG(1, 0)).Perm(reachable)...)
	p.settle(true)
	reaches := p.reaches(wire.Key{})
	for i, site := range p.sites[reachable:] {
		peers := p.offSite(site)
		distinct := slices.Compact(slices.SortedFunc(slices.Values(peers), wire.Key.Compare))
		if len(peers) != 4 || len(distinct) != 4 || slices.ContainsFunc(peers, func(key wire.Key) bool { return reaches[key] != path.Reachable }) {
			t.Errorf("site %d has %d links to %d vouchers, or one to a voucher behind NAT", reachable+i, len(peers), len(distinct))
		}
	}
}

// Whichever M-1 vouchers lie and whichever laptop is stolen, the rest of a site still hears.
func TestLiarsAndAThiefTogetherCannotCutASiteOff(t *testing.T) {
	for _, reachable := range [][]int{{0, 1, 2}, {0, 1, 2, 3}, {0, 1, 2, 3, 4, 5}} {
		p := newPlan(t, []int{1, 2, 4, 5, 4, 4, 1, 2, 3, 4, 5, 6})
		p.reachableAt(reachable...)
		p.settle(true)
		vouchers := p.roster.Authority().Vouchers
		for _, site := range p.sites {
			for _, thief := range append(site[1:], wire.Key{}) {
				for i := range len(vouchers) * len(vouchers) {
					bad := []wire.Key{vouchers[i/len(vouchers)], vouchers[i%len(vouchers)], thief}
					honest := func(key wire.Key) bool { return !slices.Contains(bad, key) }
					from := p.sites[slices.IndexFunc(p.sites, func(s []wire.Key) bool { return honest(s[0]) })][0]
					reached := p.reach(from, honest)
					if slices.ContainsFunc(site, func(key wire.Key) bool { return honest(key) && !reached[key] }) {
						t.Fatalf("with %d reachable, %s and %s cut off a site of %d", len(reachable), p.roster.Label(bad[0]), p.roster.Label(bad[1]), len(site))
					}
				}
			}
		}
	}
}

func TestAStartingLaptopDialsOnlyItsGateway(t *testing.T) {
	p := newPlan(t, slices.Repeat([]int{5}, 12))
	p.reachableAt(1, 2, 3)
	self := p.sites[0][1]
	paces, _ := wishes(surroundings{
		view: &view.View{Self: self, Roster: p.roster}, reaches: p.reaches(self), starting: true,
		standingOf: func(wire.Key) standing { return untried },
	})
	if _, ok := paces[p.sites[0][0]]; !ok || len(paces) != 1 {
		t.Errorf("it dials %d peers", len(paces))
	}
}

func TestAStrandedVoucherKnocksAtEveryoneOnlyNowAndThen(t *testing.T) {
	p := newPlan(t, slices.Repeat([]int{1}, 20))
	v, m, now := &view.View{Self: p.sites[0][0], Roster: p.roster}, new(Mesh), time.Now()
	knocks := func(after time.Duration) int {
		m.suits = map[wire.Key]*suit{} // they have all answered, and been forgotten
		wanted := map[wire.Key]pace{}
		m.sweep(v, wanted, now.Add(after))
		return len(wanted)
	}
	if first, soon := knocks(0), knocks(time.Second); first != 19 || soon != 0 {
		t.Errorf("%d knocks, and %d a second later", first, soon)
	}
	p.reachableAt(1, 2, 3)
	if m.reaches = p.reaches(v.Self); knocks(brisk.longest) != 3 {
		t.Error("behind NAT, it should knock at the three that are reachable")
	}
}

func TestDevicesStayLinkedWithoutAnyVoucher(t *testing.T) {
	p := newPlan(t, []int{30})
	p.down[p.sites[0][0]] = true
	p.settle(false)
	if reached := p.reach(p.sites[0][1], func(wire.Key) bool { return true }); len(reached) != 29 {
		t.Errorf("one device reaches %d of 29", len(reached))
	}
}

func TestAWaitingDeviceDialsADoorOnItsLANBesideItsContacts(t *testing.T) {
	sites := newPlan(t, []int{9, 1, 1}).sites
	gateway, contacts := sites[0][0], []wire.Key{sites[1][0], sites[2][0]}
	paces, _ := wishes(surroundings{
		view: &view.View{Roster: roster.Empty()}, nearby: sites[0], doors: func() []wire.Key { return []wire.Key{gateway} }, contacts: contacts,
		standingOf: func(wire.Key) standing { return untried },
	})
	got, want := slices.SortedFunc(maps.Keys(paces), wire.Key.Compare), slices.SortedFunc(slices.Values(append(contacts, gateway)), wire.Key.Compare)
	if !slices.Equal(got, want) {
		t.Errorf("it dials %v, want %v", got, want)
	}
}
