package route_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
	"qmesh/internal/proof/sim/simnet"
)

// hubs has two reachable vouchers, and two behind NAT that link to both.
// The last two have exchanged messages, and then been silent until their NATs closed.
func hubs(t *testing.T, test func(t *testing.T, w *world, a, b *device)) {
	brief := easy
	brief.NATTimeout = 5 * time.Second
	specs := []spec{{0, true}, {1, true}, {2, true}, {3, true}}
	eachSeed(t, []simnet.Uplink{public, public, brief, brief}, specs, func(t *testing.T, w *world) {
		a, b := w.devices[2], w.devices[3]
		w.link(w.devices[0], w.devices[1])
		for i, d := range []*device{a, b} {
			w.link(d, w.devices[i])
			w.link(d, w.devices[1-i])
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

func TestAControlMessageAfterASilenceNeedsNoSearch(t *testing.T) {
	hubs(t, func(t *testing.T, w *world, a, b *device) {
		a.sent, b.sent = nil, nil
		w.once(a, b, packet.Replica)
		w.once(b, a, packet.Replica)
		if w.wait(5 * time.Second); a.count(packet.Probes)+b.count(packet.Probes) > 0 {
			t.Error("they probed")
		}
		w.settle(a, b, route.Direct)
	})
}

func TestAHandshakeAfterASilenceOutlivesEitherRelay(t *testing.T) {
	for hub := range 2 {
		t.Run(fmt.Sprint(hub), func(t *testing.T) {
			hubs(t, func(_ *testing.T, w *world, a, b *device) {
				w.devices[hub].host.Stop()
				w.once(a, b, packet.Handshakes)
			})
		})
	}
}

func TestOneMessageSurvivesTheRelayForgettingItsSender(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, public, hard, hard}, []spec{{0, true}, {1, true}, {site: 2}, {site: 3}}, func(_ *testing.T, w *world) {
		a, b := w.devices[2], w.devices[3]
		w.link(a, w.devices[0])
		w.link(b, w.devices[1])
		w.settle(a, b, route.Relayed)
		w.wait(13 * time.Second) // until the route is no longer fresh
		a.host.Site().Renumber()
		w.once(a, b, packet.Handshakes)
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
	trio(t, func(t *testing.T, w *world, a, b *device) {
		w.wait(5 * time.Second)
		a.sent, b.sent = nil, nil
		w.wait(50 * time.Minute)
		for _, s := range slices.Concat(a.sent, b.sent) {
			// What is left is the checks, and the comparing of hubs' records, which grows rare.
			if s.Packet.To != w.devices[0].key || s.Packet.Channel != packet.Gossip && s.Packet.Channel != packet.Records {
				t.Fatalf("this was sent: %+v", s)
			}
		}
		if compared := a.count(packet.Records); compared > 12 {
			t.Errorf("it sent %d messages about records", compared)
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
		border.SetLinks(w.Now(), route.Links{Border: true})
		border.flush()
		w.wait(2 * time.Second)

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
		var data string
		w.every(100*time.Millisecond, func() { data = sender.tunnel(box, 100) })
		w.wait(time.Minute)

		off := easy
		off.Off = true
		for i := range 8 {
			box.host.Site().Set(off)
			box.host.Site().Renumber()
			w.wait(35*time.Second + time.Duration(i)*time.Second/2)
			clear(box.inbox)
			box.host.Site().Set(easy)
			if w.wait(1500 * time.Millisecond); box.inbox[data] != sender.key {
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
		anchors := w.members.Anchors(laptop.key)
		w.link(laptop, gateway)
		w.link(visitor, w.device(anchors[5]))
		w.wait(time.Minute)
		for _, key := range anchors[:3] {
			w.device(key).host.Stop()
		}
		died := w.Now()
		w.wait(5 * time.Second)
		w.link(laptop, w.device(anchors[6])) // where nobody would look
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

func TestARelayThatPassesOnlyProbesIsReplaced(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, public, hard, hard}, []spec{{0, true}, {1, true}, {site: 2}, {site: 3}}, func(_ *testing.T, w *world) {
		a, b := w.devices[2], w.devices[3]
		w.link(a, w.devices[0])
		w.link(b, w.devices[0])
		w.settle(a, b, route.Relayed)
		w.link(b, w.devices[1]) // which a's copy of its record lacks
		w.devices[0].deaf = func(_ route.Hop, pkt packet.Packet) bool { return pkt.Type == packet.Tunnel }
		var data string
		w.every(100*time.Millisecond, func() { data = a.tunnel(b, 100) })
		w.wait(timing.TunnelReply) // until then silence is usual
		w.until("packets pass", func() bool { return b.inbox[data] == a.key })
	})
}

func TestATunnelToAHubGoesRoundACut(t *testing.T) {
	for name, uplink := range map[string]simnet.Uplink{"public": public, "behind NAT": hard} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, []simnet.Uplink{public, public, uplink}, []spec{{0, true}, {1, true}, {site: 2}}, func(t *testing.T, w *world) {
				home, hub, d := w.devices[0], w.devices[1], w.devices[2]
				w.link(hub, home)
				w.link(d, home)
				w.settle(d, hub, route.Direct)
				hub.deaf = func(from route.Hop, _ packet.Packet) bool { return from.Addr != home.host.Endpoint(simnet.Port) }
				var data string
				w.every(100*time.Millisecond, func() { data = d.tunnel(hub, 100) })
				if w.wait(2 * time.Second); hub.inbox[data] != d.key {
					t.Errorf("the route is %+v", d.routeTo(hub))
				}
			})
		})
	}
}

// TCP falls quiet when its packets are lost, so neither end can wait for more of them. A relay sees no replies, and goes by the clock.
func TestAnMTUThatShrinksIsNoticedBothWaysThroughARelay(t *testing.T) {
	for name, c := range map[string]struct {
		sender, receiver int
		within           time.Duration
	}{"before the relay": {1, 2, 2 * time.Second}, "after the relay": {2, 1, timing.MTUCheck + 1500*time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, []simnet.Uplink{public, hard, hard}, []spec{{0, true}, {site: 1}, {site: 2}}, func(t *testing.T, w *world) {
				relay, a, b := w.devices[0], w.devices[1], w.devices[2]
				w.link(a, relay)
				w.link(b, relay)
				w.settle(a, b, route.Relayed)
				const size, mtu = 1312, 1100
				limits := func() []int { return []int{a.routeTo(relay).MaxPacket, relay.routeTo(a).MaxPacket} }
				w.until("whole packets fit", func() bool { a.tunnel(b, size); b.tunnel(a, size); return slices.Min(limits()) > size })
				w.wait(timing.MinTimeout)

				a.deaf = func(_ route.Hop, pkt packet.Packet) bool { return pkt.Size() > mtu }
				relay.deaf = func(from route.Hop, pkt packet.Packet) bool {
					return from.Addr == relay.routeTo(a).Addr && pkt.Size() > mtu
				}
				for range 4 {
					w.devices[c.sender].tunnel(w.devices[c.receiver], size)
				}
				if w.wait(c.within); slices.Max(limits()) > mtu {
					t.Error(limits())
				}
			})
		})
	}
}

// A long round trip, as after an overload, makes a search's rounds rare. None may be wasted on vouchers that hold no copy.
func TestASlowSearchFindsADeviceThatStartsLate(t *testing.T) {
	t.Parallel()
	uplinks, specs := append(slices.Repeat([]simnet.Uplink{public}, 8), simnet.Uplink{Delay: time.Second}), []spec{{site: 7}, {site: 8}}
	for site := range 7 {
		specs = append(specs, spec{site, true})
	}
	for late := time.Duration(0); late < time.Minute; late += 5 * time.Second {
		w := newWorld(t, 0, uplinks, specs)
		laptop, visitor := w.devices[0], w.devices[1]
		anchors := w.members.Anchors(laptop.key)
		w.link(visitor, w.device(anchors[6]))
		w.every(time.Second, func() { visitor.send(laptop, packet.Handshakes, []byte("hello")) })
		w.wait(late)
		w.link(laptop, w.device(anchors[0]))
		if w.wait(timing.Persist + 7*time.Second); laptop.inbox["hello"] != visitor.key {
			t.Errorf("it was not found when it started after %v", late)
		}
	}
}
