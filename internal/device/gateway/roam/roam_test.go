package roam

import (
	"bytes"
	"crypto/ecdh"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/clock/clocktest"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

var (
	mobile = packet.Remote{Addr: netip.MustParseAddrPort("192.0.2.1:1000")}
	victim = packet.Remote{Addr: netip.MustParseAddrPort("192.0.2.2:1000")}
	// data is a message on the phone's session with its gateway.
	data = append([]byte{byte(wg.Transport)}, make([]byte, 99)...)
)

// A hub is a Server, and what it has sent.
type hub struct {
	*Server
	t                           *testing.T
	view                        *view.View
	self, gateway, other, phone *roster.Member
	sent                        []packet.Run // From is where each went
	stamp                       wg.Stamp
}

func withHub(t *testing.T, test func(h *hub)) {
	synctest.Test(t, func(t *testing.T) {
		r := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: []chaintest.Device{
			{Name: "hub", Networks: []string{"hq"}, Voucher: true}, {Name: "other", Networks: []string{"west"}},
			{Name: "gateway", Networks: []string{"east"}}, {Name: "phone", Networks: []string{"east"}, Via: "gateway"},
		}}).Head.Roster
		named := func(name string) *roster.Member { m, _ := r.ByName(name); return m }
		h := &hub{t: t, self: named("hub"), gateway: named("gateway"), other: named("other"), phone: named("phone")}
		h.view = &view.View{Self: h.self.Key, Roster: r}
		h.restart()
		test(h)
	})
}

func (h *hub) restart() {
	h.Server = New(Config{
		Filter:    &filter.Filter{View: func() *view.View { return h.view }, Clock: clocktest.New()},
		Keys:      func() []*ecdh.PrivateKey { return []*ecdh.PrivateKey{chaintest.TunnelKey(1, "hub")} },
		HasPhones: func() bool { return false }, Stamps: wg.NewStamps(0, func() {}), InTunnel: func(uint32) bool { return false },
		Send: func(to packet.Remote, _ packet.TOS, packets ...[]byte) {
			h.sent = append(h.sent, packet.Run{Data: bytes.Clone(packets[0]), From: to})
		},
	})
	go h.Run(h.t.Context())
}

// give returns what a datagram draws.
func (h *hub) give(from packet.Remote, datagram []byte) []packet.Run {
	h.sent = nil
	h.Before(func(...packet.Run) func() { return nil })(packet.Run{Data: datagram, Segment: len(datagram), From: from})
	synctest.Wait()
	return h.sent
}

func (h *hub) draws(what string, from packet.Remote, datagram []byte, want ...packet.Remote) []packet.Run {
	h.t.Helper()
	sent := h.give(from, datagram)
	if !slices.EqualFunc(sent, want, func(r packet.Run, to packet.Remote) bool { return r.From == to }) {
		h.t.Fatalf("%s draws %v", what, sent)
	}
	return sent
}

func hubKey() wire.TunnelKey {
	return Outside.Key(wire.TunnelKey(chaintest.TunnelKey(1, "hub").PublicKey().Bytes()))
}

func sign(message []byte) []byte {
	var jar wg.Jar
	jar.Init(hubKey())
	return jar.Sign(message)
}

func (h *hub) initiation(name string) (*wg.Initiator, []byte) {
	h.stamp = wg.NextStamp(h.stamp)
	i, message := wg.NewIdentity(chaintest.TunnelKey(1, name)).Initiate(hubKey(), 1, h.stamp, false)
	return i, sign(message)
}

func key(m *roster.Member) packet.Remote { return packet.Remote{Key: m.Key} }

// arrive returns the phone's session, and what it has sent.
func (h *hub) arrive() (_ session, initiation, keepalive []byte) {
	i, initiation := h.initiation("phone")
	keys, _ := i.Finish(h.draws("an initiation", mobile, initiation, mobile)[0].Data, [32]byte{})
	h.draws("data from an address that is not proved", mobile, data)
	keepalive = session{Session: keys}.seal(nil)
	h.draws("a keepalive", mobile, keepalive, key(h.gateway))
	return session{Session: keys}, initiation, keepalive
}

func (h *hub) down() []byte { return frame(messageFrame, h.phone.Addr, data) }

func TestAHubRelaysOnlyBetweenAPhoneAndItsGateway(t *testing.T) {
	withHub(t, func(h *hub) {
		h.draws("a frame for a phone that has not come", key(h.gateway), h.down())
		h.arrive()
		up := h.draws("the phone's data", mobile, data, key(h.gateway))[0].Data
		if !bytes.Equal(up, h.down()) || packet.LaneOf(up) != packet.DataLane {
			t.Errorf("the frame is %x, in lane %d", up, packet.LaneOf(up))
		}
		h.draws("the gateway's data", key(h.gateway), h.down(), mobile)
		h.draws("another member's frame", key(h.other), h.down())
		h.draws("a stranger's frame", victim, h.down())
		h.draws("a stranger's data", victim, data)
		for _, name := range []string{"stranger", "other"} {
			_, initiation := h.initiation(name)
			h.draws("the initiation of "+name, victim, initiation)
		}
		time.Sleep(5 * Keepalive)
		h.draws("a frame for a phone that has gone", key(h.gateway), h.down())
		if time.Sleep(2 * wg.RejectAfterTime); h.sweep() || len(h.byIndex)+len(h.byAddr)+len(h.outside) > 0 {
			t.Error("the visit is remembered")
		}
	})
}

func TestAReplayTurnsNoTrafficToAnotherAddress(t *testing.T) {
	withHub(t, func(h *hub) {
		_, initiation, keepalive := h.arrive()
		h.draws("a replayed initiation", victim, initiation)
		h.draws("a replayed keepalive", victim, keepalive)
		h.draws("the gateway's data", key(h.gateway), h.down(), mobile)

		h.restart()
		h.draws("a keepalive of a lost session", victim, keepalive, victim)
		h.draws("its repeat", victim, keepalive)
		h.draws("the gateway's data", key(h.gateway), h.down())
	})
}

func TestAHubStopsForARemovedPhoneOrGateway(t *testing.T) {
	withHub(t, func(h *hub) {
		s, _, _ := h.arrive()
		for _, m := range []*roster.Member{h.gateway, h.phone} {
			h.view.Barred = map[wire.Key]struct{}{m.Key: {}}
			h.draws("the phone's data", mobile, data)
			h.draws("its keepalive", mobile, s.seal(nil))
			h.draws("the gateway's data", key(h.gateway), h.down())
		}
		_, initiation := h.initiation("phone")
		h.draws("its initiation", mobile, initiation)
		h.view.Suspended, h.view.Barred = h.view.Barred, nil
		h.draws("a suspended phone's data", mobile, data)
	})
}

func TestAHubThatRestartsCallsThePhone(t *testing.T) {
	withHub(t, func(h *hub) {
		s, _, _ := h.arrive()
		h.restart()
		r, _ := wg.NewIdentity(chaintest.TunnelKey(1, "phone")).Read(h.draws("a keepalive", mobile, s.seal(nil), mobile)[0].Data)
		_, response := r.Respond(2, [32]byte{}, false)
		h.draws("the response", mobile, sign(response), key(h.gateway), mobile)
		h.draws("the phone's data", mobile, data, key(h.gateway))
	})
}

func TestAPhoneAtHomeIsReportedOnlyWhenItMoves(t *testing.T) {
	withHub(t, func(h *hub) {
		s, _, _ := h.arrive()
		h.draws("the gateway's word", key(h.gateway), frame(homeFrame, h.phone.Addr, nil))
		h.draws("a keepalive", mobile, s.seal(nil))
		h.draws("a keepalive from elsewhere", victim, s.seal(nil), key(h.gateway))
		h.draws("data from the address that it has left", mobile, data)
	})
}

func TestNoiseDrawsNothing(t *testing.T) {
	withHub(t, func(h *hub) {
		h.arrive()
		random := rand.NewChaCha8([32]byte{})
		for i := range 3000 {
			noise := make([]byte, 4+i%150)
			_, _ = random.Read(noise)
			copy(noise, []byte{byte(1 + i/150%4), byte(i / 600 % 2 * frameMark), byte(i / 1200), 0})
			h.draws("noise", victim, noise)
			h.draws("a member's noise", key(h.other), noise)
		}
	})
}

func TestAHubThatStandsAsideRelaysItsPairsPhones(t *testing.T) {
	withHub(t, func(h *hub) {
		routes := []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}
		pairing := &roster.Pairing{Gateway: h.gateway.Key, Shared: []netip.Addr{netip.MustParseAddr("192.168.1.2")}}
		for _, c := range []roster.Change{
			{Format: 4},
			{Edit: []roster.MemberEdit{{Key: h.gateway.Key, AddRoutes: routes}, {Key: h.self.Key, Join: []string{"east"}, Leave: []string{"hq"}}}},
			{Edit: []roster.MemberEdit{{Key: h.self.Key, AddRoutes: routes, Standby: pairing}}},
		} {
			h.view.Roster, _ = h.view.Roster.Apply(c)
		}
		if _, paired := h.view.Roster.Standby(h.gateway.Key); !paired {
			t.Fatal("there is no pair")
		}
		h.cfg.Leads = func() bool { return false }
		h.arrive()
		h.draws("the phone's data", mobile, data, key(h.gateway))
		h.draws("the leader's data", key(h.gateway), h.down(), mobile)
	})
}
