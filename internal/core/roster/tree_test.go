package roster_test

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// answers asks a roster everything that its indexes know about the first n numbered devices, and checks each answer against a walk.
func answers(t *rapid.T, r *roster.Roster, n int) (all []any) {
	homes, phones := map[string]int{}, map[wire.Key]int{}
	var expiries []roster.Expiry
	for m := range r.Scan() {
		homes[m.Networks[0]]++
		if phones[m.Via]++; m.Expires != 0 {
			expiries = append(expiries, m.Expires)
		}
	}
	for _, network := range r.Networks() {
		for _, rule := range network.Rules {
			expiries = append(expiries, rule.Ends)
		}
	}
	if slices.Sort(expiries); !maps.Equal(homes, maps.Collect(r.Homes())) || !slices.Equal(slices.Compact(expiries), r.Expiries()) {
		t.Fatal("the homes or the expiries are not the members'")
	}
	if len(r.AllPhones()) != r.Len()-phones[wire.Key{}] {
		t.Fatal("the list of all phones is wrong")
	}
	for i := range n {
		device := numbered(i, "")
		m, member := r.Member(device.Key)
		named, _ := r.ByName(device.Name)
		if keyed, _ := r.ByTunnel(device.Tunnel); named != m || keyed != m || len(r.Phones(device.Key)) != phones[device.Key] {
			t.Fatalf("the look-ups of %s disagree", device.Name)
		}
		if member {
			if addressed, _ := r.ByAddr(m.Addr); addressed != m || slices.Contains(r.Routers(), m) != (len(m.Routes) > 0) {
				t.Fatalf("%s is not found by its address, or among the routers", m.Name)
			}
		}
		place, _ := r.Place(device.Key)
		all = append(all, m, r.Name(device.Key), wire.Encode(place))
	}
	for _, network := range r.Networks() {
		all = append(all, r.VouchersIn(network.Name))
	}
	return append(all, wire.Encode(r.Routers()), r.Removals(), r.Networks())
}

func TestIndexesKeptUpMatchThoseBuiltAfresh(t *testing.T) {
	const devices = 400
	device := rapid.Map(rapid.IntRange(0, devices-1), func(i int) roster.Member { return numbered(i, fmt.Sprint("site-", i%7)) })
	change := rapid.Custom(func(t *rapid.T) (c roster.Change) {
		m, n := device.Draw(t, "device"), rapid.Byte().Draw(t, "n")
		switch rapid.IntRange(0, 7).Draw(t, "kind") {
		case 0:
			c.Add = rapid.SliceOfN(device, 1, 30).Draw(t, "added")
		case 1:
			for _, m := range rapid.SliceOfN(device, 1, 100).Draw(t, "removed") {
				c.Remove = append(c.Remove, m.Key)
			}
		case 2:
			c.Edit = []roster.MemberEdit{{Key: m.Key, Leave: m.Networks, Join: []string{"other"}, Expires: roster.Expiry(n % 3)}}
		case 3:
			c.Edit = []roster.MemberEdit{{Key: m.Key, AddRoutes: []netip.Prefix{netip.PrefixFrom(netip.AddrFrom4([4]byte{10, n}), 24)}}}
		case 4:
			c.Add = []roster.Member{{Key: roster.PhoneKey(wire.TunnelKey{n}), Tunnel: wire.TunnelKey{n}, Name: "phone", Networks: m.Networks, Via: m.Key}}
		case 5:
			c.Networks = []roster.NetworkEdit{{Name: m.Networks[0], Rules: &[]roster.Rule{{From: roster.Selector{Device: m.Key}, Ends: roster.Expiry(1 + n%4)}}}}
		case 6:
			c.Remove, c.Replaces, c.Add = []wire.Key{m.Key}, m.Key, []roster.Member{numbered(devices-1-int(n)%50, "other")}
		default:
			c.Format = roster.TreeFormat
		}
		return c
	})
	first := roster.Change{Format: 3}
	for i := range devices - 50 {
		first.Add = append(first.Add, numbered(i, fmt.Sprint("site-", i%7)))
	}
	for _, m := range first.Add[:devices/4] {
		first.AddVouchers = append(first.AddVouchers, m.Key)
	}
	start := apply(t, roster.Empty(), first)
	rapid.Check(t, func(t *rapid.T) {
		r, fresh := start, start
		for _, entry := range rapid.SliceOfN(rapid.SliceOfN(change, 1, 6), 1, 3).Draw(t, "entries") {
			r, _ = r.Apply(entry...)
			if also, _ := fresh.Apply(entry...); also.Root() != r.Root() {
				t.Fatal("a fetched roster goes on otherwise than a replayed one")
			}
			a := roster.Assemble(r.Root(), r.Manifest(), nil)
			err := a.Add(r.AllParts()...)
			if fresh, _ = a.Roster(); fresh == nil || !reflect.DeepEqual(answers(t, r, devices), answers(t, fresh, devices)) {
				t.Fatal("a fetched roster answers otherwise than a replayed one: ", err)
			}
		}
	})
}

// churn adds the numbered devices of a span, and removes them again.
func churn(t testing.TB, r *roster.Roster, from, to int) *roster.Roster {
	var add, remove roster.Change
	for i := from; i < to; i++ {
		m := numbered(i, "a")
		add.Add, remove.Remove = append(add.Add, m), append(remove.Remove, m.Key)
	}
	return apply(t, r, add, remove)
}

func TestAKeyThatIsNoLongerRememberedNeverReturns(t *testing.T) {
	const early = 100
	gateway := numbered(-1, "a")
	gateway.Routes = []netip.Prefix{netip.MustParsePrefix("10.1.0.0/24")}
	r := churn(t, apply(t, roster.Empty(), roster.Change{Format: 3, Add: []roster.Member{gateway}}), 0, early/2)
	r = churn(t, apply(t, r, roster.Change{Format: 4, Remove: []wire.Key{gateway.Key}}), early/2, early)
	var later roster.Change
	for i := range 2 * roster.Remembered {
		later.Remove = append(later.Remove, wire.Key(wire.Digest("later", i)))
	}
	r, err := assemble(apply(t, r, later), nil)
	if err != nil {
		t.Fatal(err)
	}
	if root := r.Root().String(); root != "ee3af00291b26e1a0a044ed1fa779ebf40353464f4d03046b293e1d9a0078852" {
		t.Errorf("the root is %s, so format 4 has changed", root)
	}
	for i := range early {
		old, sameKey, sameTunnel := numbered(i, "a"), numbered(-2, "a"), numbered(-2, "a")
		sameKey.Key, sameTunnel.Tunnel = old.Key, old.Tunnel
		if gone, removed := r.Removed(old.Key); !removed || gone.Name != "" {
			t.Fatalf("device %d: removed %t, as %q", i, removed, gone.Name)
		}
		if after, problems := r.Apply(roster.Change{Add: []roster.Member{sameKey, sameTunnel}}); after.Len() > 0 || !errors.Is(problems[1], roster.ErrRemoved) {
			t.Fatalf("device %d came back: %v", i, problems)
		}
	}
	if !r.MayHaveBeenMember(numbered(0, "a").Key) || r.MayHaveBeenMember(later.Remove[len(later.Remove)-1]) {
		t.Error("a forgotten member and a key that never was one are not told apart")
	}
	kept := map[wire.Key]bool{}
	for gone := range r.AllRemoved() {
		kept[gone.Key] = true
	}
	if slices.ContainsFunc(later.Remove[roster.Remembered:], func(key wire.Key) bool { return !kept[key] }) || len(kept) > roster.Remembered*5/4 {
		t.Errorf("%d keys are kept, which are too many or not the latest", len(kept))
	}
	if r.Name(gateway.Key) != gateway.Name || int(r.Removals().Count) != 1+early+len(later.Remove) {
		t.Errorf("the gateway of a closed subnet is called %q, after %d removals", r.Name(gateway.Key), r.Removals().Count)
	}
}

func TestKeysThatAreMadeAlikeCannotFillOneLeaf(t *testing.T) {
	c := roster.Change{Format: roster.TreeFormat}
	for i := range 300 {
		c.Add = append(c.Add, numbered(i, "a"))
		copy(c.Add[i].Key[:], "abc")
	}
	if r, problems := roster.Empty().Apply(c); r.Len() != 256 || !errors.Is(problems[0], roster.ErrLimit) {
		t.Errorf("%d were added", r.Len())
	}
}

// BenchmarkTenYears gives what 130 removals a day leave behind.
func BenchmarkTenYears(b *testing.B) {
	for b.Loop() {
		r := apply(b, roster.Empty(), roster.Change{Format: roster.LatestFormat})
		const yearly = 130 * 365
		for year := 1; year <= 10; year++ {
			if r = churn(b, r, year*yearly, (year+1)*yearly); year == 1 || year%5 == 0 {
				var heap runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&heap)
				b.ReportMetric(float64(heap.HeapAlloc)/(1<<20), fmt.Sprint("MiB-live-year-", year))
				b.ReportMetric(float64(len(wire.Encode(r.AllParts())))/1e6, fmt.Sprint("MB-stored-year-", year))
			}
		}
	}
}

func TestRemovedWideGatewaysLeaveNoPartThatIsTooLargeToFetch(t *testing.T) {
	r := apply(t, clinic(t), roster.Change{Format: roster.LatestFormat})
	var create roster.Change
	var networks []string
	for i := range 2000 {
		networks = append(networks, fmt.Sprintf("n%062d", i))
		create.Networks = append(create.Networks, roster.NetworkEdit{Name: networks[i]})
	}
	r = apply(t, r, create)
	var release roster.Change
	for g := range byte(5) {
		m := member(fmt.Sprint("wide", g), networks...)
		for i := range byte(roster.MaxRoutes) {
			m.Routes = append(m.Routes, netip.PrefixFrom(netip.AddrFrom4([4]byte{172, 16 + g, i, 0}), 24))
		}
		r = apply(t, apply(t, r, roster.Change{Add: []roster.Member{m}}), roster.Change{Remove: []wire.Key{m.Key}})
		release.Edit = append(release.Edit, roster.MemberEdit{Key: m.Key, DropRoutes: m.Routes})
	}
	for _, r := range []*roster.Roster{r, apply(t, r, release)} {
		for _, part := range r.AllParts() {
			if size := len(wire.Encode(part)); size > roster.MaxPart {
				t.Fatalf("a part takes %d bytes", size)
			}
		}
		fetched, err := assemble(r, roster.Empty())
		if err != nil || !reflect.DeepEqual(fetched.Vacancies(), r.Vacancies()) {
			t.Fatalf("the vacancies did not arrive: %v", err)
		}
	}
}

// The lookups keep their hints to those members.
func TestTheMembersOfALargeRemovalAreNotFoundAndTheirSuccessorsAre(t *testing.T) {
	const devices = 300
	var add, remove roster.Change
	for i := range devices {
		add.Add = append(add.Add, numbered(i, "site"))
	}
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(1, 1)})
	before, _ := org.Head.Roster.Apply(add)
	for _, m := range add.Add {
		remove.Remove = append(remove.Remove, m.Key)
	}
	after, _ := before.Apply(remove)
	for i, key := range remove.Remove {
		was, _ := before.Member(key)
		_, named := after.ByName(was.Name)
		_, addressed := after.ByAddr(was.Addr)
		if _, keyed := after.ByTunnel(was.Tunnel); named || addressed || keyed {
			t.Fatalf("%s is found by name: %v; by address: %v; by tunnel key: %v", was.Name, named, addressed, keyed)
		}
		successor := numbered(devices+i, "site")
		successor.Name = was.Name
		next, _ := after.Apply(roster.Change{Add: []roster.Member{successor}})
		if m, ok := next.ByName(was.Name); !ok || m.Key != successor.Key {
			t.Fatalf("its name leads to %+v", m)
		}
	}
}
