package transport_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/transport"
	"qmesh/internal/proof/lab/wan"
)

const hop = 10 * time.Millisecond

var (
	public = wan.Site{Delay: hop}
	easy   = wan.Site{Delay: hop, NAT: wan.Easy, NATTimeout: 20 * time.Second}
	hard   = wan.Site{Delay: hop, NAT: wan.Hard, NATTimeout: 20 * time.Second}
)

func family(s wan.Site, f wan.Family) wan.Site {
	s.Family = f
	return s
}

// trio starts a public voucher and two lone devices that link to it.
func trio(t *testing.T, first, second wan.Site) (m *mesh, voucher, a, b *device) {
	m = newMesh(t, []wan.Site{family(public, wan.Dual), first, second}, spec{voucher: true, advertise: "tcp://%s:443"}, spec{site: 1}, spec{site: 2})
	voucher, a, b = m.devices[0], m.devices[1], m.devices[2]
	m.link(a, voucher)
	m.link(b, voucher)
	return m, voucher, a, b
}

func TestTheBestRouteIsFound(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		a, b wan.Site
		want route.Kind
	}{
		"public to public":     {public, public, route.Direct},
		"public to hard":       {public, hard, route.Direct},
		"hard to public":       {hard, public, route.Direct},
		"easy to easy":         {easy, easy, route.Direct},
		"easy to hard":         {easy, hard, route.Relayed},
		"hard to hard":         {hard, hard, route.Relayed},
		"two IPv6 firewalls":   {family(hard, wan.Dual), family(hard, wan.Dual), route.Direct},
		"no UDP to hard":       {wan.Site{NAT: wan.Easy, TCPOnly: true, TCPPort: 443}, hard, route.Relayed},
		"satellite to bad LTE": {wan.Site{NAT: wan.Hard, Delay: 300 * time.Millisecond}, wan.Site{NAT: wan.Hard, Jitter: hop, Loss: 0.05}, route.Relayed},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				m, voucher, a, b := trio(t, c.a, c.b)
				m.settle(a, b, c.want)
				if c.want == route.Relayed && a.Route(b.key).Relay != voucher.key {
					t.Errorf("the route %+v does not name the relay", a.Route(b.key))
				}
				for _, d := range voucher.tap.history() {
					if bytes.Contains(d.data, []byte("patient")) {
						t.Fatal("the relay saw plain text")
					}
				}
			})
		})
	}
}

func TestOneMessageSurvivesALookup(t *testing.T) {
	t.Parallel()
	for name, channel := range map[string]packet.Channel{"control": packet.Replica, "handshake": packet.Handshakes} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				m, _, a, b := trio(t, hard, hard)
				if channel != packet.Handshakes { // only a search asks again by itself
					time.Sleep(2 * time.Second)
				}
				body := m.message(packet.MaxMessage - 100)
				a.Send(b.key, channel, body)
				m.until("it arrives", func() bool { return b.got(body, a) })
			})
		})
	}
}

func TestAnInvitationMayGiveNames(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m := newMesh(t, []wan.Site{public, hard}, spec{voucher: true}, spec{site: 1, stranger: true})
		voucher, d := m.devices[0], m.devices[1]
		d.Close()
		d.config.Hints = []directory.Hint{{Key: voucher.key, Addrs: []string{"gone.example:1", fmt.Sprint("gateway.example:", transport.DefaultPort)}}}
		m.start(d)
		m.settle(d, voucher, route.Direct)
	})
}

func TestARelayBridgesIPv4AndIPv6(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		sites := []wan.Site{family(public, wan.Dual), public, family(public, wan.IPv6)}
		m := newMesh(t, sites, spec{voucher: true}, spec{site: 1}, spec{site: 2})
		voucher, a, b := m.devices[0], m.devices[1], m.devices[2]
		m.until("the voucher knows its addresses", func() bool { return len(voucher.Stats().Addrs) >= 2 })
		if _, err := b.Hail(t.Context(), voucher.Stats().Addrs[1].String()); err != nil {
			t.Fatal(err)
		}
		m.link(a, voucher)
		m.link(b, voucher)
		m.settle(a, b, route.Relayed)
	})
}

func TestNeighboursMeetWithNoUplinkAndNewAddresses(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		down := hard
		down.Down = true
		m := newMesh(t, []wan.Site{public, down}, spec{voucher: true}, spec{site: 1}, spec{site: 1})
		a, b := m.devices[1], m.devices[2]
		m.settle(a, b, route.LAN)
		for _, d := range []*device{a, b} {
			d.Close()
			if err := m.Move(d.index, 1); err != nil {
				t.Fatal(err)
			}
		}
		m.start(a)
		m.start(b)
		m.until("they are nearby", func() bool {
			return slices.Contains(a.Surroundings().Nearby, b.key) && slices.Contains(b.Surroundings().Nearby, a.key)
		})
		m.settle(a, b, route.LAN)
	})
}

func TestAPeerThatArrivesOnTheLANLeavesTheUplink(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, _, a, b := trio(t, hard, hard)
		m.settle(a, b, route.Relayed)
		if err := m.Move(b.index, 1); err != nil {
			t.Fatal(err)
		}
		m.settle(a, b, route.LAN)
		before := m.UplinkTraffic(1)
		for range 20 {
			m.shake(a, b, 30_000)
		}
		if after := m.UplinkTraffic(1); after.Out-before.Out > 20_000 {
			t.Errorf("%d bytes crossed the uplink", after.Out-before.Out)
		}
	})
}

// clinic starts two public vouchers, a site behind hard NAT in which only the gateway and
// one laptop link off site, and a visitor behind another hard NAT.
func clinic(t *testing.T) (m *mesh, gateway, box, visitor *device) {
	m = newMesh(t, []wan.Site{public, public, hard, hard},
		spec{voucher: true}, spec{site: 1, voucher: true}, spec{site: 2, voucher: true}, spec{site: 2}, spec{site: 2}, spec{site: 3})
	d := m.devices
	gateway, box, visitor = d[2], d[4], d[5]
	for _, l := range [][2]*device{{d[0], d[1]}, {gateway, d[0]}, {d[3], d[1]}, {d[3], gateway}, {box, gateway}, {box, d[3]}, {visitor, d[0]}} {
		m.link(l[0], l[1])
	}
	return m, gateway, box, visitor
}

func TestADeviceWithOnlyLANLinksIsReached(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, _, box, visitor := clinic(t)
		m.settle(visitor, box, route.Relayed)
	})
}

func TestADeadGatewayDoesNotHideItsSite(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, gateway, box, visitor := clinic(t)
		time.Sleep(time.Second) // for the laptop to announce itself as a way in
		gateway.Close()
		m.settle(visitor, box, route.Relayed)
	})
}

// twoRelays starts a relayed pair that has a choice of two relays, and returns the one in use.
func twoRelays(t *testing.T) (m *mesh, a, b, relay *device) {
	m = newMesh(t, []wan.Site{public, public, hard, hard}, spec{voucher: true}, spec{site: 1, voucher: true}, spec{site: 2}, spec{site: 3})
	a, b = m.devices[2], m.devices[3]
	for _, voucher := range m.devices[:2] {
		m.link(a, voucher)
		m.link(b, voucher)
	}
	m.settle(a, b, route.Relayed)
	return m, a, b, m.devices[slices.IndexFunc(m.devices, func(d *device) bool { return d.key == a.Route(b.key).Relay })]
}

func TestTCPIsLeftWhenUDPReturns(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, voucher, a, _ := trio(t, wan.Site{NAT: wan.Hard, TCPOnly: true, TCPPort: 443}, public)
		m.settle(a, voucher, route.TCP)
		m.SetSite(1, hard)
		m.settle(a, voucher, route.Direct)
		m.SetSite(1, wan.Site{NAT: wan.Hard, TCPOnly: true})
		m.settle(a, voucher, route.TCP)
	})
}

func TestAOneWayCutIsRelayedRound(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, _, a, b := trio(t, public, public)
		m.settle(a, b, route.Direct)
		if _, err := m.Block([]int{a.index}, []int{b.index}); err != nil {
			t.Fatal(err)
		}
		m.settle(a, b, route.Relayed)
		m.Heal()
		m.settle(a, b, route.Direct)
	})
}

func TestRestartedDevicesAreReachedAgain(t *testing.T) {
	t.Parallel()
	for name, keepDisk := range map[string]bool{"with their disks": true, "with empty disks": false} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				m, voucher, a, b := trio(t, hard, hard)
				m.settle(a, b, route.Relayed)
				for _, d := range []*device{voucher, b} {
					d.Close()
					if !keepDisk {
						d.saved = nil
					}
					m.start(d)
				}
				m.link(b, voucher)
				m.settle(a, b, route.Relayed)
				if twins := slices.Concat(voucher.Stats().Twins, b.Stats().Twins); len(twins) > 0 {
					t.Errorf("a restart was taken for a twin: %v", twins)
				}
			})
		})
	}
}

func TestARelayThatWithholdsOnlyMessagesIsReplaced(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, a, b, liar := twoRelays(t)
		const size = 400 // larger than a probe, and too small to be split
		liar.tap.dropIf(func(data []byte) bool { return len(data) > size && len(data) < size+100 })
		for range 10 {
			m.shake(a, b, size)
		}
		if a.Route(b.key).Relay == liar.key {
			t.Error("the liar is still the relay")
		}
	})
}

func TestHubsWithNoFamilyInCommonTalkThroughOneThatHasBoth(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		hubs := []spec{{voucher: true}, {site: 1, voucher: true}, {site: 2, voucher: true}, {site: 3, voucher: true}}
		m := newMesh(t, []wan.Site{{Family: wan.Dual}, {Family: wan.IPv6}, {}, {}}, hubs...)
		both, six, four, other := m.devices[0], m.devices[1], m.devices[2], m.devices[3]
		m.link(both, six)
		m.link(other, both)
		m.link(four, other)
		m.deliver(four, six)
		m.deliver(six, other)
	})
}
