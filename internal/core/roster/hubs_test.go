package roster_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

func hub(name string, weight uint32) roster.Hub {
	return roster.Hub{Key: key(name), Endpoints: []string{name + ".test:41820"}, Weight: weight}
}

func listing(r *roster.Roster, hubs ...roster.Hub) roster.Change {
	return roster.Change{Seen: r.Revision(), AddHubs: hubs}
}

// withHubs lists gw0 and gw1, in format 6.
func withHubs(t testing.TB) *roster.Roster {
	r := apply(t, coop(t), roster.Change{Format: 6})
	return apply(t, r, listing(r, hub("gw0", 20), hub("gw1", 20)))
}

func (p *proposer) hubChange(r *roster.Roster) roster.Change {
	c := roster.Change{Seen: r.Revision()}
	name := func() string { return oneOf(p, "gw0", "gw1", "gw2") }
	switch p.IntN(8) {
	case 0:
		return removing(name())
	case 1:
		c.DropVouchers = []wire.Key{key(name())}
	case 2, 3:
		c.DropHubs = []wire.Key{key(name())}
	case 4:
		c.DropHubs = []wire.Key{key(name())}
		fallthrough
	default:
		c.AddHubs = []roster.Hub{hub(name(), oneOf[uint32](p, 10, 20, 30)), hub("gw3", oneOf[uint32](p, 10, 20))}[:1+p.IntN(2)]
		c.AddHubs[0].Endpoints = []string{oneOf(p, "a.test:1", "b.test:1")}
	}
	return c
}

func TestChangesOfHubsThatCrossGiveOneListInEveryOrder(t *testing.T) {
	t.Parallel()
	start := withHubs(t)
	for seed := range *races {
		p, r := &proposer{Rand: rand.New(rand.NewPCG(seed, 2))}, start
		var w []roster.Change
		for range p.IntN(4) {
			if p.IntN(3) == 0 {
				w = append(w, p.hubChange(r))
			}
			r, _ = r.Apply(p.hubChange(r))
		}
		for len(w) < 3 {
			w = append(w, p.hubChange(r))
		}
		want := inTurn(r, w...)
		for _, o := range [][3]int{{0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			if got := inTurn(r, w[o[0]], w[o[1]], w[o[2]]); !roster.SameAccess(got, want) {
				t.Fatalf("seed %d: order %v lists %v, not %v: %+v", seed, o, got.Hubs(), want.Hubs(), w)
			}
		}
		if slices.ContainsFunc(want.Hubs(), func(h roster.Hub) bool { return !want.Has(h.Key) }) {
			t.Fatalf("seed %d: a removed device is listed", seed)
		}
		if len(r.Spoils(w[1], w[2])) > 0 && len(r.Conflicts(w[1:], 1)) == 0 {
			t.Fatalf("seed %d: no conflict is found in %+v", seed, w[1:])
		}
		if rebuilt, err := assemble(want, r); err != nil || !roster.SameAccess(rebuilt, want) {
			t.Fatalf("seed %d: the list does not survive a checkpoint: %v", seed, err)
		}
	}
}

func TestAStaleListingNeverUndoesADrop(t *testing.T) {
	r := withHubs(t)
	stale, other := listing(r, hub("gw0", 5)), listing(r, hub("gw2", 5))
	r = apply(t, r, roster.Change{Seen: r.Revision(), DropHubs: []wire.Key{key("gw0")}})
	for range roster.MaxPrecedents + 1 {
		if after, problems := r.Apply(stale); len(after.Hubs()) != 1 || !errors.Is(errors.Join(problems...), roster.ErrOverruled) {
			t.Fatalf("%v: %v", after.Hubs(), problems)
		}
		r = apply(t, r, roster.Change{Seen: r.Revision(), Lease: time.Hour})
	}
	if after := apply(t, r, other, listing(r, hub("gw0", 5))); len(after.Hubs()) != 3 {
		t.Errorf("an unrelated listing and a fresh one leave %v", after.Hubs())
	}
}

func TestABadListingIsRefused(t *testing.T) {
	r := withHubs(t)
	at := func(endpoints ...string) []roster.Hub {
		return []roster.Hub{{Key: key("gw2"), Endpoints: endpoints, Weight: 1}}
	}
	for name, hubs := range map[string][]roster.Hub{
		"a stranger":     {hub("stranger", 1)},
		"a phone":        {{Key: roster.PhoneKey(wire.TunnelKey{1}), Endpoints: []string{"a:1"}, Weight: 1}},
		"no weight":      {hub("gw2", 0)},
		"too heavy":      {hub("gw2", roster.MaxHubWeight+1)},
		"no endpoint":    at(),
		"many endpoints": at(slices.Repeat([]string{"a:1"}, roster.MaxHubEndpoints+1)...),
		"a long one":     at(strings.Repeat("a", 266)),
		"an escape":      at("\x1b[2Ja:1"),
	} {
		for _, c := range []roster.Change{listing(r, hubs...), {AddHubs: hubs}} {
			if after, problems := r.Apply(c); problems == nil || len(after.Hubs()) != 2 {
				t.Errorf("%s: %v", name, problems)
			}
		}
	}
	if err := coop(t).CheckFormat(new(listing(r, hub("gw2", 1)))); !errors.Is(err, roster.ErrOldFormat) {
		t.Errorf("before format 6: %v", err)
	}
}

func TestTheLongestListOfHubsSurvivesACheckpoint(t *testing.T) {
	r, c := withHubs(t), roster.Change{}
	for i := range roster.MaxHubs {
		h := hub(fmt.Sprint("h", i), 1)
		h.Endpoints = slices.Repeat([]string{strings.Repeat("a", 265)}, roster.MaxHubEndpoints)
		c.Add, c.AddHubs = append(c.Add, member(fmt.Sprint("h", i), "a")), append(c.AddHubs, h)
	}
	c.Seen = r.Revision()
	after, problems := r.Apply(c)
	if len(after.Hubs()) != roster.MaxHubs || len(problems) != 2 || !errors.Is(problems[0], roster.ErrLimit) {
		t.Fatalf("%d hubs: %v", len(after.Hubs()), problems)
	}
	if rebuilt, err := assemble(after, r); err != nil || !roster.SameAccess(rebuilt, after) || after.CheckGrowth(r) != nil {
		t.Error(err, after.CheckGrowth(r))
	}
}

func TestOnlyAListedVoucherThatIsNotBarredServes(t *testing.T) {
	r := withHubs(t)
	r = apply(t, r, listing(r, hub("laptop", 1)))
	v := view.View{Roster: r, Barred: map[wire.Key]struct{}{key("gw0"): {}}}
	if got := roster.HubKeys(v.Hubs()); !slices.Equal(got, []wire.Key{key("gw1")}) {
		t.Errorf("these serve: %v", got)
	}
	if laptop, _ := r.Member(key("laptop")); !r.IsGateway(laptop) {
		t.Error("one admin could suspend a listed hub")
	}
	r = apply(t, r, roster.Change{Remove: []wire.Key{key("gw1")}, Replaces: key("gw1"), Add: []roster.Member{member("heir")}})
	if _, listed := r.Hub(key("heir")); listed || len(r.Hubs()) != 2 {
		t.Errorf("after a replacement: %v", r.Hubs())
	}
}
