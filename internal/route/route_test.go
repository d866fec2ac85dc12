package route_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"qmesh/internal/packet"
	"qmesh/internal/route"
	"qmesh/internal/sim/simnet"
)

// hubs has two reachable vouchers, and two behind NAT that each link to one of them.
// The last two have exchanged messages, and then been silent until their NATs closed.
func hubs(t *testing.T, test func(t *testing.T, w *world, a, b *device)) {
	brief := easy
	brief.NATTimeout = 5 * time.Second
	specs := []spec{{0, true}, {1, true}, {2, true}, {3, true}, {site: 2}, {site: 3}}
	eachSeed(t, []simnet.Uplink{public, public, brief, brief}, specs, func(t *testing.T, w *world) {
		a, b := w.devices[2], w.devices[3]
		w.link(w.devices[0], w.devices[1])
		for i, d := range []*device{a, b} {
			w.link(d, w.devices[i])
			w.link(w.devices[4+i], w.devices[1-i]) // a border node
		}
		w.settle(a, b, route.Direct)
		w.wait(25 * time.Second)
		test(t, w, a, b)
	})
}

// trio has a public voucher, and two lone public devices that link to it and have met.
func trio(t *testing.T, test func(t *testing.T, w *world, a, b *device)) {
	eachSeed(t, []simnet.Uplink{public, public, public}, []spec{{0, true}, {site: 1}, {site: 2}}, func(t *testing.T, w *world) {
		a, b := w.devices[1], w.devices[2]
		w.link(a, w.devices[0])
		w.link(b, w.devices[0])
		w.settle(a, b, route.Direct)
		test(t, w, a, b)
	})
}

func relayedProbe(s route.Send) bool {
	return len(s.Packet.Relays) > 0 && s.Packet.Relays[0].Kind == packet.Introduce
}

func TestAMessageAfterASilenceNeedsNoSearch(t *testing.T) {
	hubs(t, func(t *testing.T, w *world, a, b *device) {
		a.sent = nil
		w.once(a, b)
		w.once(b, a)
		if w.wait(5 * time.Second); slices.ContainsFunc(a.sent, relayedProbe) {
			t.Error("it probed through a relay")
		}
		w.settle(a, b, route.Direct)
	})
}

func TestARelayThatLastSpokeThroughAnotherIsStillAnEntrance(t *testing.T) {
	hubs(t, func(t *testing.T, w *world, a, b *device) {
		relay := w.devices[1]
		if w.once(relay, a); a.routeTo(relay).Kind != route.Relayed {
			t.Fatalf("the route to b's relay is %+v", a.routeTo(relay))
		}
		w.wait(13 * time.Second)
		a.sent = nil
		w.once(a, b)
		if r := a.routeTo(b); r.Relay != relay.key || r.Addr != relay.host.Endpoint(simnet.Port) || slices.ContainsFunc(a.sent, relayedProbe) {
			t.Errorf("it had to search, and found %+v", r)
		}
	})
}

func TestAMessageAfterASilenceOutlivesItsRelay(t *testing.T) {
	hubs(t, func(_ *testing.T, w *world, a, b *device) {
		w.devices[1].host.Stop()
		w.once(a, b)
	})
}

func TestOneMessageSurvivesTheRelayForgettingItsSender(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, public, hard, hard}, []spec{{0, true}, {1, true}, {site: 2}, {site: 3}}, func(_ *testing.T, w *world) {
		a, b := w.devices[2], w.devices[3]
		w.link(a, w.devices[0])
		w.link(b, w.devices[1])
		w.settle(a, b, route.Relayed)
		w.wait(13 * time.Second) // until the route is no longer fresh
		a.host.Site().Renumber()
		w.once(a, b)
	})
}

func TestAReplayAfterASilenceRedirectsNothing(t *testing.T) {
	trio(t, func(t *testing.T, w *world, a, b *device) {
		old, recorded := a.host.Endpoint(simnet.Port), slices.Clone(a.sent)
		a.host.Move(a.host.Site())
		current := a.host.Endpoint(simnet.Port)
		w.until("the route follows the move", func() bool { return b.routeTo(a).Addr == current })
		w.wait(14 * time.Second)
		for _, s := range slices.Backward(recorded) {
			if b.take(route.Hop{Addr: old}, s.Packet); b.routeTo(a).Addr != current {
				t.Fatalf("the route is %+v", b.routeTo(a))
			}
		}
	})
}

// The attacker carries challenges between the two faster than the network does, at any pace.
func TestAForwarderOnThePathDoesNotTakeOverARouteThatWorks(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Millisecond, hop, 3 * hop, 300 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			trio(t, func(t *testing.T, w *world, a, b *device) {
				attacker, taken := route.Hop{Addr: netip.MustParseAddrPort("240.9.0.1:9")}, false
				b.sent = nil
				for range 10 {
					for ; len(a.sent) > 0; a.sent = a.sent[1:] {
						b.take(attacker, a.sent[0].Packet)
						w.wait(pause / 100)
						b.take(attacker, a.sent[0].Packet) // which may start a second round
					}
					taken = taken || b.routeTo(a).Addr == attacker.Addr
					for ; len(b.sent) > 0; b.sent = b.sent[1:] {
						if b.sent[0].Hop == attacker {
							a.take(route.Hop{Addr: b.host.Endpoint(simnet.Port)}, b.sent[0].Packet)
						}
					}
					w.wait(pause)
				}
				w.wait(20 * hop)
				if got := b.routeTo(a).Addr; got != a.host.Endpoint(simnet.Port) || pause == 0 && !taken {
					t.Errorf("the route stayed with %v, or was never the attacker's", got)
				}
			})
		})
	}
}

func TestIdlePairsExchangeNothing(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, public, public}, []spec{{0, true}, {site: 1}, {site: 2}}, func(t *testing.T, w *world) {
		a, b := w.devices[1], w.devices[2]
		w.settle(a, b, route.Direct)
		w.wait(5 * time.Second)
		a.sent, b.sent = nil, nil
		if w.wait(50 * time.Minute); len(a.sent)+len(b.sent) > 0 {
			t.Errorf("%d packets were sent", len(a.sent)+len(b.sent))
		}
	})
}

func TestADeviceWithNoUDPKeepsOneConnectionToAVoucher(t *testing.T) {
	walled := hard
	walled.NoUDP = true
	eachSeed(t, []simnet.Uplink{public, walled}, []spec{{0, true}, {site: 1}}, func(t *testing.T, w *world) {
		voucher, d := w.devices[0], w.devices[1]
		w.link(d, voucher)
		if w.wait(time.Minute); len(d.dialled) != 1 || d.routeTo(voucher).Kind != route.TCP {
			t.Errorf("it has %d connections, and its route is %+v", len(d.dialled), d.routeTo(voucher))
		}
	})
}

func TestASiteSignsNoRecordForARedialledLinkOrAnOutage(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, easy}, []spec{{0, true}, {1, true}, {site: 1}, {site: 1}}, func(t *testing.T, w *world) {
		voucher, gateway, border, box := w.devices[0], w.devices[1], w.devices[2], w.devices[3]
		w.link(gateway, voucher)
		w.link(border, voucher)
		w.link(box, gateway)
		w.wait(time.Minute)
		before := border.signed + box.signed
		border.setLinks(nil)
		w.wait(2 * time.Second)
		border.setLinks(border.links)

		off := easy
		off.Off, off.NATTimeout = true, time.Hour
		gateway.host.Site().Set(off)
		w.wait(time.Minute)
		off.Off = false
		gateway.host.Site().Set(off)
		if w.wait(time.Minute); border.signed+box.signed != before {
			t.Errorf("%d more were signed", border.signed+box.signed-before)
		}
	})
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	run := func(seed uint64) uint64 {
		lossy := hard
		lossy.Loss = 0.05
		specs := slices.Concat([]spec{{0, true}, {1, true}, {2, true}}, slices.Repeat([]spec{{site: 1}, {site: 2}}, 8))
		w := newWorld(t, seed, []simnet.Uplink{public, easy, lossy}, specs)
		for round := range 10 {
			for i, d := range w.devices {
				d.send(w.devices[(i*round+1)%len(w.devices)], packet.Handshakes, nil)
			}
			w.devices[3+round].host.Move(w.Sites()[1+round%2])
			w.wait(10 * time.Second)
		}
		return w.Digest()
	}
	if first := run(1); first != run(1) || first == run(2) {
		t.Error("a run does not depend on its seed alone")
	}
}

func TestADownloadResumesSoonAfterItsReceiversUplinkReturnsAtANewAddress(t *testing.T) {
	specs := []spec{{0, true}, {1, true}, {site: 1}, {site: 2}}
	eachSeed(t, []simnet.Uplink{public, easy, public}, specs, func(t *testing.T, w *world) {
		voucher, gateway, box, sender := w.devices[0], w.devices[1], w.devices[2], w.devices[3]
		w.link(gateway, voucher)
		w.link(box, gateway)
		w.link(sender, voucher)
		data := append([]byte{4}, make([]byte, 99)...)
		var send func()
		send = func() {
			sender.SendPacket(w.Now(), box.key, packet.Packet{Type: packet.Tunnel, Body: data})
			sender.flush()
			w.After(100*time.Millisecond, send)
		}
		send()
		w.wait(time.Minute)

		off := easy
		off.Off = true
		for i := range 8 {
			box.host.Site().Set(off)
			box.host.Site().Renumber()
			w.wait(35*time.Second + time.Duration(i)*time.Second/2)
			clear(box.inbox)
			box.host.Site().Set(easy)
			if w.wait(1500 * time.Millisecond); box.inbox[string(data)] != sender.key {
				t.Errorf("after outage %d the sender's route is %+v", i, sender.routeTo(box))
			}
			w.wait(30 * time.Second)
		}
	})
}

func TestALaptopWhoseAnchorsHaveAllDiedIsFound(t *testing.T) {
	uplinks, specs := slices.Repeat([]simnet.Uplink{public}, 8), []spec{{site: 0}, {site: 7}}
	for site := range 7 {
		specs = append(specs, spec{site, true})
	}
	eachSeed(t, uplinks, specs, func(t *testing.T, w *world) {
		laptop, visitor, gateway := w.devices[0], w.devices[1], w.devices[2]
		w.link(laptop, gateway)
		w.wait(time.Minute)
		for _, d := range w.devices {
			if slices.Contains(w.members.Anchors(laptop.key)[:3], d.key) {
				d.host.Stop()
			}
		}
		died := w.Now()
		for ; laptop.inbox["hello"] != visitor.key; w.wait(time.Second) {
			if visitor.send(laptop, packet.Handshakes, []byte("hello")); w.Now()-died > 30*time.Second {
				t.Fatal("it was not found")
			}
		}
		t.Log(w.Now() - died)
	})
}

// UDP is lost for a moment while a connection opens, so the connection may win at one end only.
func TestAVoucherLeavesAConnectionThatItsPeerDoesNotUse(t *testing.T) {
	t.Parallel()
	walled := easy
	walled.NoUDP = true
	for after := time.Duration(0); after < 20*hop; after += hop / 2 {
		w := newWorld(t, 0, []simnet.Uplink{public, easy}, []spec{{0, true}, {site: 1}})
		voucher, d := w.devices[0], w.devices[1]
		w.link(d, voucher)
		w.settle(d, voucher, route.Direct)
		w.wait(10 * time.Second)
		d.Try(w.Now(), voucher.key, packet.Replica, []byte("hello"), true)
		d.flush()
		w.wait(after)
		d.host.Site().Set(walled)
		w.wait(2 * hop)
		d.host.Site().Set(easy)
		if w.wait(3 * time.Second); d.routeTo(voucher).Kind == route.Direct && voucher.routeTo(d).Kind != route.Direct {
			t.Errorf("with a loss after %v the voucher's route is %+v", after, voucher.routeTo(d))
		}
	}
}
