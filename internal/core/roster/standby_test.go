package roster_test

import (
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

var pairSubnet = []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}

func standBy(standby, gateway, address string) roster.Change {
	pairing := &roster.Pairing{Gateway: key(gateway), Shared: []netip.Addr{netip.MustParseAddr(address)}}
	return roster.Change{Edit: []roster.MemberEdit{{Key: key(standby), AddRoutes: pairSubnet, Standby: pairing}}}
}

func unpaired(t *testing.T, format uint64) *roster.Roster {
	phone := chaintest.Device{Name: "phone", Networks: []string{"a"}, Via: "first"}.Member(0)
	return apply(t, clinic(t), roster.Change{
		Format: format, Add: []roster.Member{member("first", "a"), member("spare", "a"), member("far", "b"), phone},
		Edit: []roster.MemberEdit{{Key: key("first"), AddRoutes: pairSubnet}, {Key: key("far"), AddRoutes: pairSubnet}},
	})
}

func pair(t *testing.T) *roster.Roster {
	r := apply(t, unpaired(t, 4), standBy("spare", "first", "192.168.1.2"))
	return apply(t, r, setRules(t, r, "a", true, "any -> device:first,192.168.1.50 tcp/104"))
}

// roles checks who has the subnet, with all that goes with it, and who stands by. A roster that is read back must agree.
func roles(t *testing.T, r *roster.Roster, gateway, standby string) {
	t.Helper()
	read, err := assemble(r, roster.Empty())
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range []*roster.Roster{r, read} {
		m, _ := r.Member(key(gateway))
		alias, _ := r.Alias(m, pairSubnet[0])
		network, _ := r.Network("a")
		got := fmt.Sprint(m.Routes, m.Shared, len(r.Phones(m.Key)), " ", alias.Network, " ", r.Label(network.Rules[0].To.Device))
		if want := "[192.168.1.0/24] [192.168.1.2] 1 a " + gateway; got != want {
			t.Errorf("%s has %s, want %s", gateway, got, want)
		}
		if s, ok := r.Standby(m.Key); ok != (standby != "") || ok && s.Name != standby {
			t.Errorf("the standby is %+v, want %q", s, standby)
		}
	}
}

func removing(names ...string) (c roster.Change) {
	for _, name := range names {
		c.Remove = append(c.Remove, key(name))
	}
	return c
}

func replacing(old, heir string) roster.Change {
	return roster.Change{Replaces: key(old), Add: []roster.Member{member(heir)}}
}

func TestAPairOutlivesItsMembers(t *testing.T) {
	withdrawn := roster.Change{Edit: []roster.MemberEdit{{Key: key("spare"), DropRoutes: pairSubnet}}}
	for name, c := range map[string]struct {
		changes          []roster.Change
		gateway, standby string
	}{
		"as logged":                {nil, "first", "spare"},
		"the standby is withdrawn": {[]roster.Change{withdrawn}, "first", ""},
		"the standby is removed":   {[]roster.Change{removing("spare")}, "first", ""},
		"the standby is replaced":  {[]roster.Change{removing("spare"), replacing("spare", "new")}, "first", "new"},
		"the gateway is removed":   {[]roster.Change{removing("first")}, "spare", ""},
		"the gateway is replaced":  {[]roster.Change{removing("first"), replacing("first", "new")}, "spare", "new"},
		"both, the gateway first":  {[]roster.Change{removing("first", "spare"), replacing("first", "new"), replacing("spare", "newer")}, "new", "newer"},
		"both, the standby first":  {[]roster.Change{removing("spare", "first"), replacing("spare", "new"), replacing("first", "newer")}, "new", "newer"},
		"both, crosswise":          {[]roster.Change{removing("first", "spare"), replacing("spare", "new"), replacing("first", "newer")}, "new", "newer"},
	} {
		t.Run(name, func(t *testing.T) {
			before := pair(t)
			r := before
			for _, change := range c.changes {
				r = apply(t, r, change)
			}
			if roles(t, r, c.gateway, c.standby); !reflect.DeepEqual(r.Aliases(), before.Aliases()) {
				t.Errorf("the aliases became %v", r.Aliases())
			}
			for _, v := range r.Vacancies() {
				if !v.Released {
					t.Errorf("%v stays closed", v)
				}
			}
			roles(t, before, "first", "spare")
		})
	}
}

func TestWhatIsTakenFromAGatewayStaysTakenFromItsPromotedStandby(t *testing.T) {
	r := pair(t)
	for name, taking := range map[string]roster.Change{
		"a rule":  setRules(t, r, "a", true, "any -> any icmp"),
		"a route": {Edit: []roster.MemberEdit{{Key: key("first"), DropRoutes: pairSubnet}}},
	} {
		taking.Seen = r.Revision()
		left := func(r *roster.Roster) string {
			spare, _ := r.Member(key("spare"))
			network, _ := r.Network("a")
			return fmt.Sprint(spare.Routes, len(network.Rules), network.Rules[0].Proto)
		}
		if a, b := left(inTurn(r, taking, removing("first"))), left(inTurn(r, removing("first"), taking)); a != b {
			t.Errorf("taking %s leaves %s before the removal, and %s after it", name, a, b)
		}
	}
}

func TestAStandbyMustBeLikeItsGateway(t *testing.T) {
	for _, edit := range []roster.MemberEdit{{Key: key("spare"), Tag: []string{"x"}}, {Key: key("first"), Join: []string{"c"}}} {
		r, problems := pair(t).Apply(roster.Change{Edit: []roster.MemberEdit{edit}})
		if _, ok := r.Standby(key("first")); ok || len(problems) != 1 {
			t.Errorf("after %+v it may take over: %v, with the problems %v", edit, ok, problems)
		}
		if spare, _ := apply(t, r, removing("first")).Member(key("spare")); spare.Routes != nil {
			t.Errorf("after %+v it is promoted", edit)
		}
	}
	both := roster.Change{Edit: []roster.MemberEdit{{Key: key("spare"), Tag: []string{"x"}}, {Key: key("first"), Tag: []string{"x"}}}}
	roles(t, apply(t, pair(t), both), "first", "spare")
}

func TestBadPairsAreRefused(t *testing.T) {
	phone := chaintest.Device{Name: "other", Networks: []string{"a"}, Via: "spare"}.Member(0)
	for name, c := range map[string]struct {
		r      *roster.Roster
		change roster.Change
	}{
		"itself":                   {unpaired(t, 4), standBy("first", "first", "192.168.1.2")},
		"another gateway":          {unpaired(t, 4), standBy("far", "first", "192.168.1.2")},
		"for no gateway":           {unpaired(t, 4), standBy("spare", "laptop", "192.168.1.2")},
		"an address elsewhere":     {unpaired(t, 4), standBy("spare", "first", "192.168.2.2")},
		"the broadcast address":    {unpaired(t, 4), standBy("spare", "first", "192.168.1.255")},
		"a second standby":         {pair(t), standBy("laptop", "first", "192.168.1.2")},
		"a phone behind a standby": {pair(t), roster.Change{Add: []roster.Member{phone}}},
		"a route of its own":       {pair(t), roster.Change{Edit: []roster.MemberEdit{{Key: key("spare"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("172.16.0.0/24")}}}}},
	} {
		if next, problems := c.r.Apply(c.change); len(problems) != 1 || next.Root() != c.r.Root() {
			t.Errorf("%s: the problems are %v", name, problems)
		}
	}
	if err := unpaired(t, 3).CheckFormat(new(standBy("spare", "first", "192.168.1.2"))); !errors.Is(err, roster.ErrOldFormat) {
		t.Errorf("format 3 says %v", err)
	}
}

func TestAnUnroutedAddressIsSharedOnlyBesideARoutedOneInFormat5(t *testing.T) {
	for address, fits := range map[string]bool{"192.168.9.2": true, "127.0.0.2": false, "fd00::2": false} {
		for _, format := range []uint64{4, roster.MergeFormat} {
			r, c := unpaired(t, format), standBy("spare", "first", address)
			if _, problems := r.Apply(c); problems == nil {
				t.Errorf("format %d shares %s alone", format, address)
			}
			c.Edit[0].Standby.Shared = append(c.Edit[0].Standby.Shared, netip.MustParseAddr("192.168.1.2"))
			r, _ = r.Apply(c, roster.Change{Remove: []wire.Key{key("first")}})
			if promoted, _ := r.Member(key("spare")); (len(promoted.Shared) == 2) != (fits && format == roster.MergeFormat) {
				t.Errorf("format %d, with %s: the promoted standby has %v", format, address, promoted.Shared)
			}
		}
	}
}
