package roster_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func phoneBehind(name, gateway string) roster.Change {
	tunnel := wire.TunnelKey(wire.Digest("tunnel", name))
	return roster.Change{Add: []roster.Member{{Key: roster.PhoneKey(tunnel), Tunnel: tunnel, Name: name, Networks: []string{"d"}, Via: key(gateway)}}}
}

func TestAPhoneKeepsTheKeyThatItBeganWithThroughAnyNumberOfGateways(t *testing.T) {
	r := apply(t, pairedCoop(t, roster.PhoneFormat), retiring(pairedCoop(t, roster.PhoneFormat), "spare", "first"), phoneBehind("handset", "first"))
	gateway, want := "first", []wire.TunnelKey{member("first").Tunnel}
	for i := range 2 * roster.MaxDials {
		heir := fmt.Sprint("heir-", i)
		r, gateway = inTurn(r, swapping(gateway, heir)), heir
		want = slices.Insert(want, 1, member(heir).Tunnel)
		if keys, complete := r.DialledKeys(key(heir)); !complete || !slices.Equal(keys, want[:min(len(want), roster.MaxDials)]) {
			t.Fatalf("after %d replacements the phone dials %x (complete: %t)", i+1, keys, complete)
		}
	}
	phone, _ := r.ByName("handset")
	r = apply(t, r, roster.Change{Edit: []roster.MemberEdit{{Key: phone.Key, Via: key(gateway)}}})
	if keys, _ := r.DialledKeys(key(gateway)); !slices.Equal(keys, want[1:2]) {
		t.Errorf("once it is moved there, it dials %x", keys)
	}
}

func TestTheLogDoesNotGuessWhatAnEarlierPhoneDials(t *testing.T) {
	r := apply(t, pairedCoop(t, roster.MergeFormat), phoneBehind("handset", "first"))
	r = inTurn(r, roster.Change{Format: roster.PhoneFormat}, removing("first"), phoneBehind("later", "spare"))
	if keys, complete := r.DialledKeys(key("spare")); complete || !slices.Equal(keys, []wire.TunnelKey{member("spare").Tunnel}) {
		t.Errorf("the phones dial %x (complete: %t)", keys, complete)
	}
}

func TestTheLogTakesNoAddressesThatAPhoneWouldSendToInTheClear(t *testing.T) {
	public, wider := []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}, []netip.Prefix{netip.MustParsePrefix("198.51.100.0/23")}
	start := apply(t, roster.Empty(), roster.Change{Format: roster.PhoneFormat, Add: []roster.Member{member("first", "d"), member("second", "d")}})
	route, router := editing(start, "first", roster.MemberEdit{AddRoutes: public}), member("third", "d")
	router.Routes = public
	for name, c := range map[string]roster.Change{
		"route": route, "new gateway": {Add: []roster.Member{router}}, "range": {Networks: []roster.NetworkEdit{{Range: public[0]}}},
	} {
		r, problems := start.Apply(phoneBehind("handset", "first"), c)
		if !errors.Is(errors.Join(problems...), roster.ErrInvalid) || len(r.Routers()) > 0 || len(r.Pools()) > len(start.Pools()) {
			t.Errorf("%s: the log has %v and %v, and says %v", name, r.Routers(), r.Pools(), problems)
		}
		if len(start.Conflicts([]roster.Change{c, phoneBehind("handset", "first")}, 1)) == 0 {
			t.Errorf("%s: it shows no conflict with the first phone", name)
		}
	}

	r := apply(t, start, route, phoneBehind("handset", "first"))
	for heir, routes := range map[string][]netip.Prefix{"second": public, "first": wider} {
		handover := roster.Change{Seen: r.Revision(), Edit: []roster.MemberEdit{{Key: key("first"), DropRoutes: public}, {Key: key("second"), AddRoutes: routes}}}
		if after, _ := r.Apply(handover); len(after.Routers()) != 1 || after.Routers()[0].Name != heir || !slices.Equal(after.Routers()[0].Routes, public) {
			t.Errorf("a handover as %v leaves %+v", routes, after.Subnets())
		}
	}
}
