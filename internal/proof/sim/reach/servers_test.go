package reach

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

var (
	fleetSize = flag.Int("fleet", 160, "how many clients a server has")
	fleetSeed = flag.Uint64("fleet.seed", 1, "the seed of that world")
)

// A fleet is laptops that are each alone behind NAT, a server, and four hubs.
type fleet struct {
	*world
	server  *Seat
	clients []*Seat
	// beyondData counts the server's datagrams that are no tunnel's data, in both directions.
	beyondData int
}

// newFleet gives each client the uplink that a function returns.
func newFleet(seed uint64, o Options, size int, server simnet.Uplink, client func(i int) simnet.Uplink) *fleet {
	f := &fleet{}
	o.Design = Design{weakness{}.start, bound}
	f.world = newWorld(seed, o)
	f.rosters = chain.Rosters{}
	for i := range 4 {
		hub := f.addSeat(f.addSite(fmt.Sprint("hub", i), simnet.Uplink{Delay: 6 * ms}), fmt.Sprint("hub", i))
		hub.Voucher = true
		f.advertise(hub, true)
	}
	f.Sites = len(f.sites)
	f.server = f.addSeat(f.addSite("server", server), "server")
	for i := range size {
		f.clients = append(f.clients, f.addSeat(f.addSite(fmt.Sprint("van", i), client(i)), fmt.Sprint("van", i)))
	}
	f.invite()
	f.enrol(roster.DefaultLease)
	f.watchLoad()
	metered := f.net.OnUplink
	f.net.OnUplink = func(site *simnet.Site, body any, size int) {
		metered(site, body, size)
		if d, ok := body.(*datagram); ok && site == f.server.Host.Site() && (d.Type != packet.Tunnel || d.Keepalive()) {
			f.beyondData++
		}
	}
	return f
}

// A toll is what an event cost.
type toll struct {
	// silences holds each flow's longest, in order.
	silences []time.Duration
	// mean and peak are beyondData in a second, for each client.
	mean, peak float64
}

func (t toll) worst() time.Duration { return t.silences[len(t.silences)-1] }

func (t toll) String() string {
	return fmt.Sprintf("silence: median %v, worst %v; beyond data: mean %.2f, peak %.2f",
		t.silences[len(t.silences)/2].Round(10*ms), t.worst().Round(10*ms), t.mean, t.peak)
}

// after measures the 15 s after an event.
func (f *fleet) after(event func()) (t toll) {
	const seconds = 15
	for _, s := range f.clients {
		s.flow.longest = 0
	}
	event()
	for range seconds {
		f.beyondData = 0
		f.pass(time.Second)
		each := float64(f.beyondData) / float64(len(f.clients))
		t.mean, t.peak = t.mean+each/seconds, max(t.peak, each)
	}
	for _, s := range f.clients {
		t.silences = append(t.silences, max(s.flow.longest, f.net.Now()-s.flow.answered))
	}
	slices.Sort(t.silences)
	return t
}

// crowdedFleet has each client report to a public server, which spends a share of its time on those reports and one more datagram a second for each.
func crowdedFleet(share float64) *fleet {
	van := simnet.Uplink{Delay: 30 * ms, Jitter: 10 * ms, Loss: 0.01, Burst: 50 * ms, NAT: simnet.Hard}
	f := newFleet(*fleetSeed, Options{OneWay: true}, *fleetSize, simnet.Uplink{Delay: 4 * ms}, func(int) simnet.Uplink { return van })
	for _, s := range f.clients {
		s.peer = f.server
	}
	f.boot(false)
	f.server.Host.Processor.Packet = time.Duration(share * float64(time.Second) / float64(3*len(f.clients)))
	return f
}

// eachEvent plays the events in turn, and gives each one's toll to a function.
func (f *fleet) eachEvent(t *testing.T, judge func(name string, got toll)) {
	for _, e := range []struct {
		name   string
		strike func()
	}{
		{"calm", func() {}},
		{"a stall", func() {
			f.server.Host.Pause()
			f.net.After(time.Second, f.server.resume)
		}},
		{"new addresses", func() {
			for _, s := range f.clients {
				s.home.Renumber()
			}
		}},
		{"a restart", f.server.start},
		{"ten direct paths fail", func() {
			for _, s := range f.clients[:10] {
				f.net.Cut([]*simnet.Host{s.Host}, []*simnet.Host{f.server.Host})
				f.net.Cut([]*simnet.Host{f.server.Host}, []*simnet.Host{s.Host})
			}
		}},
	} {
		got := f.after(e.strike)
		t.Logf("%s: %v", e.name, got)
		judge(e.name, got)
	}
}

func TestABusyServersClientsAreNeverSilentForLong(t *testing.T) {
	t.Parallel()
	crowdedFleet(0.3).eachEvent(t, func(name string, got toll) {
		if got.worst() > 3*time.Second || got.mean > 2.5 {
			t.Errorf("%s cost too much", name)
		}
	})
}

// It has too little time to spare for a quick return, but its clients' searches must not keep it late.
func TestAServerThatIsNearlyFullReturnsToCalm(t *testing.T) {
	t.Parallel()
	f := crowdedFleet(0.6)
	f.eachEvent(t, func(name string, _ toll) {
		if later := f.after(func() {}); later.worst() > 3*time.Second || later.mean > 1.8 {
			t.Errorf("from 15 s after %s: %v", name, later)
		}
	})
}

// Both ends are behind NATs that no punch gets through. The server's many peers keep it from asking after each of them often.
func TestFlowsLeaveADeadRelayTogether(t *testing.T) {
	for _, toServer := range []bool{true, false} {
		for _, oneWay := range []bool{true, false} {
			t.Run(fmt.Sprintf("to the server %v, one way %v", toServer, oneWay), func(t *testing.T) {
				t.Parallel()
				const bySatellite = 10
				f := newFleet(*fleetSeed, Options{OneWay: oneWay}, *fleetSize/4, simnet.Uplink{Delay: 4 * ms, NAT: simnet.Hard}, func(i int) simnet.Uplink {
					if i < bySatellite {
						return simnet.Uplink{Delay: satellite.Delay, NAT: simnet.Hard}
					}
					return simnet.Uplink{Delay: 30 * ms, NAT: simnet.Hard}
				})
				f.boot(false)
				got := map[*Seat]*flow{}
				f.stream(toServer, got)
				f.pass(time.Minute)
				relay := f.seatOf(f.server.device.(*stack).routes.Route(f.clients[0].Key).Relay)
				for _, each := range got {
					each.longest = 0
				}
				relay.Host.Stop()
				f.pass(15 * time.Second)
				var worst [2]time.Duration
				for i, s := range f.clients {
					far := &worst[min(i/bySatellite, 1)]
					*far = max(*far, got[s].longest-carryEvery, f.net.Now()-got[s].answered-carryEvery)
				}
				if t.Logf("silent for %v, or %v by satellite", worst[1].Round(10*ms), worst[0].Round(10*ms)); worst[1] > 1500*ms || worst[0] > 2500*ms {
					t.Fail()
				}
			})
		}
	}
}

// stream starts a flow between the server and each client, and notes by client when its reports or its responses arrive.
func (f *fleet) stream(toServer bool, got map[*Seat]*flow) {
	for _, s := range f.seats {
		s.device.(*stack).meddle = func(d *stack, e *route.Effects) {
			for _, p := range e.Delivered {
				if p.Type != packet.Tunnel || p.Keepalive() || p.Body[1] == request {
					continue
				}
				each := got[d.Seat]
				if d.Seat == f.server {
					each = got[f.seatOf(p.From)]
				}
				each.longest, each.answered = max(each.longest, d.now()-each.answered), d.now()
			}
		}
	}
	for _, s := range f.clients {
		from, to := f.server, s
		if got[s] = new(flow); toServer {
			from, to = to, from
		}
		var carry func()
		carry = func() {
			from.device.Carry(to)
			f.net.After(carryEvery, carry)
		}
		f.net.After(between(f.random, 0, 5*time.Second), carry)
	}
}

func TestFlowsWithNoRepliesOutliveEveryKindOfFault(t *testing.T) {
	t.Parallel()
	s := Batch(0, 30, 4, Options{Design: Shipped, Size: Tiny, OneWay: true}, func(r Result) {
		if r.Misses[CutOff]+r.Misses[Leased]+r.Misses[Sealed]+r.Misses[NoCrash] != "" {
			t.Error(r)
		}
	})
	if s.Flows.Count == 0 || s.Flows.Late > 0 {
		t.Errorf("the flows' silences were %+v", s.Flows)
	}
}
