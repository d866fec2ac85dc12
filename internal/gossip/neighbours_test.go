package gossip

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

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

func TestEveryDeviceHasRoutesToMVouchers(t *testing.T) {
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

func TestDevicesStayLinkedWithoutAnyVoucher(t *testing.T) {
	p := newPlan(t, []int{30})
	p.down[p.sites[0][0]] = true
	p.settle(false)
	if reached := p.reach(p.sites[0][1], func(wire.Key) bool { return true }); len(reached) != 29 {
		t.Errorf("one device reaches %d of 29", len(reached))
	}
}
