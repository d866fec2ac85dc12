package pair

import (
	"crypto/ecdh"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func (n *node) has(key *ecdh.PrivateKey) bool {
	return slices.ContainsFunc(n.keys, func(held *ecdh.PrivateKey) bool { return held.Equal(key) })
}

func TestAReusedStandbyPassesOnAFormerClinicsKeyOnlyWithItsPhones(t *testing.T) {
	for _, c := range []struct{ asGateway, phoneMoves bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		dir := t.TempDir()
		makeState(t, dir)
		w := onDisk(t, dir)
		old, spare, far := w.first.view.Self, w.spare.view.Self, w.far.view.Self
		first, _ := w.first.view.Member(old)
		phone := roster.Member{Key: roster.PhoneKey(wire.TunnelKey{9}), Tunnel: wire.TunnelKey{9}, Name: "phone", Networks: first.Networks, Via: old}
		w.change(roster.Change{Add: []roster.Member{phone}})
		removed, _ := ecdh.X25519().GenerateKey(rand.Reader)
		w.first.keys, w.spare.seat.arming.keyed = append(w.first.keys, removed), wire.Key{}
		w.run(time.Second)

		w.edit(roster.MemberEdit{Key: spare, DropRoutes: first.Routes})
		w.powerCut()
		for _, key := range []wire.Key{spare, far} {
			w.edit(roster.MemberEdit{Key: key, Leave: first.Networks, Join: []string{"other"}})
		}
		gateway, standby := w.far, w.spare
		if c.asGateway {
			gateway, standby = standby, gateway
		}
		w.edit(roster.MemberEdit{Key: gateway.view.Self, AddRoutes: first.Routes})
		if c.phoneMoves {
			w.edit(roster.MemberEdit{Key: phone.Key, Via: gateway.view.Self})
		}
		w.edit(roster.MemberEdit{Key: standby.view.Self, AddRoutes: first.Routes, Standby: &roster.Pairing{Gateway: gateway.view.Self, Shared: first.Shared}})
		for end := w.now + time.Minute; w.now < end; w.now += tickEvery {
			w.contend(gateway, standby)
			w.contend(standby, gateway)
		}
		if !standby.has(gateway.keys[0]) || w.far.has(removed) != c.phoneMoves || w.far.has(w.first.keys[0]) && !c.phoneMoves {
			t.Errorf("%+v: the standby has its gateway's key: %v; the new partner has the removed gateway's: %v, and the live one's: %v",
				c, standby.has(gateway.keys[0]), w.far.has(removed), w.far.has(w.first.keys[0]))
		}
	}
}

func TestALoneGatewayThatBecomesAnotherClinicsStandbyKeepsItsRestoredKey(t *testing.T) {
	w := newWorld(t)
	spare := w.spare.view.Self
	first, _ := w.first.view.Member(w.first.view.Self)
	w.edit(roster.MemberEdit{Key: spare, DropRoutes: first.Routes})
	w.edit(roster.MemberEdit{Key: spare, Leave: first.Networks, Join: []string{"other"}})
	phone := roster.Member{Key: roster.PhoneKey(wire.TunnelKey{9}), Tunnel: wire.TunnelKey{9}, Name: "phone", Networks: []string{"other"}, Via: spare}
	w.change(roster.Change{Add: []roster.Member{phone}})
	restored, _ := ecdh.X25519().GenerateKey(rand.Reader)
	w.spare.keys = append(w.spare.keys, restored)
	w.run(time.Second)

	w.edit(roster.MemberEdit{Key: phone.Key, Via: w.far.view.Self})
	w.edit(roster.MemberEdit{Key: spare, Leave: phone.Networks, Join: first.Networks})
	w.edit(roster.MemberEdit{Key: spare, AddRoutes: first.Routes, Standby: &roster.Pairing{Gateway: first.Key, Shared: first.Shared}})
	w.boot(w.first)
	if w.run(time.Minute); !w.spare.seat.Report().Ready || w.first.has(restored) {
		t.Errorf("the pair is ready: %v, and its gateway has the other clinic's key: %v", w.spare.seat.Report().Ready, w.first.has(restored))
	}
}
