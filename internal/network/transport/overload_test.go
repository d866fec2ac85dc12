package transport_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/clock/clocktest"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/transport"
	"qmesh/internal/network/udp"
)

var overloadSeeds = flag.Int("seeds", 4, "how many overloads to simulate")

// A crowd is hosts with public addresses, in simulated time.
type crowd struct {
	hosts []*slowHost
	began time.Time
	mu    sync.Mutex
	rng   *rand.Rand
	// ailing holds how the packets from one host to another are treated, unless they arrive at once.
	ailing map[[2]int]ailment
}

// An ailment delays every packet, as a starved processor does, and may lose the larger ones, as a full queue does.
type ailment struct {
	delay time.Duration
	above int
}

type slowHost struct {
	*transport.Mux
	crowd    *crowd
	index    int
	key      wire.Key
	addr     netip.AddrPort
	links    []*slowHost
	overlay  *overlay
	view     atomic.Pointer[view.View]
	receiver atomic.Pointer[transport.Receiver]
	closed   chan struct{}
	heard    sync.Map
	// toll is called before each batch leaves.
	toll atomic.Pointer[func()]
	// loses says which of the datagrams that it sends are lost.
	loses atomic.Pointer[func(data []byte) bool]
}

var errNoTCP = errors.New("no TCP here")

func (h *slowHost) ListenUDP(netip.AddrPort) (transport.Socket, error)        { return slowSocket{h}, nil }
func (*slowHost) ListenTCP(netip.AddrPort) (net.Listener, error)              { return nil, errNoTCP }
func (*slowHost) DialTCP(context.Context, directory.Target) (net.Conn, error) { return nil, errNoTCP }
func (*slowHost) Resolve(context.Context, string) ([]netip.Addr, error)       { return nil, nil }
func (h *slowHost) Source(netip.AddrPort) netip.Addr                          { return h.addr.Addr() }

type slowSocket struct{ h *slowHost }

func (s slowSocket) Serve(r transport.Receiver) { s.h.receiver.Store(&r); <-s.h.closed }
func (s slowSocket) Close() error               { close(s.h.closed); return nil }
func (s slowSocket) Port() uint16               { return s.h.addr.Port() }
func (s slowSocket) Prefixes() []netip.Prefix {
	return []netip.Prefix{netip.PrefixFrom(s.h.addr.Addr(), 24)}
}

func (s slowSocket) SendBatch(packets [][]byte, to netip.AddrPort, _ packet.TOS) {
	if toll := s.h.toll.Load(); toll != nil && packet.LaneOf(packets[0]) == packet.DataLane {
		(*toll)()
	}
	for _, data := range packets {
		s.Send(data, to)
	}
}

func (s slowSocket) SendEach(datagrams []udp.Datagram) {
	for _, d := range datagrams {
		s.Send(d.Data, d.To)
	}
}

func (s slowSocket) Broadcast(data []byte) {
	for _, other := range s.h.crowd.hosts {
		if other != s.h && s.Prefixes()[0].Contains(other.addr.Addr()) {
			s.Send(data, other.addr)
		}
	}
}

func (s slowSocket) Send(data []byte, to netip.AddrPort) {
	if loses := s.h.loses.Load(); !to.IsValid() || loses != nil && (*loses)(data) {
		return
	}
	c := s.h.crowd
	target, data := c.hosts[to.Addr().As4()[3]-1], bytes.Clone(data)
	c.mu.Lock()
	a, ails := c.ailing[[2]int{s.h.index, target.index}]
	c.mu.Unlock()
	if ails && len(data) > a.above {
		return
	}
	time.AfterFunc(time.Millisecond+a.delay, func() {
		if r := target.receiver.Load(); r != nil {
			(*r).Receive(data, len(data), s.h.addr)
		}
	})
}

func newCrowd(t *testing.T, seed uint64, sites, each int) *crowd {
	c, specs := &crowd{began: time.Now(), rng: rand.New(rand.NewPCG(seed, 0)), ailing: map[[2]int]ailment{}}, []spec{}
	var hints []directory.Hint
	for i := range sites * each {
		site := i % sites
		h := &slowHost{crowd: c, index: i, key: keyOf(i).Public(), closed: make(chan struct{})}
		h.addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{240, 0, byte(site), byte(i + 1)}), transport.DefaultPort)
		c.hosts, specs = append(c.hosts, h), append(specs, spec{site: site, voucher: i < sites})
		if i < sites {
			hints = append(hints, directory.Hint{Key: h.key, Addrs: []string{h.addr.String()}})
		}
	}
	members := rosterOf(t, specs)
	for i, h := range c.hosts {
		h.view.Store(&view.View{Self: h.key, Roster: members})
		config := transport.Config{
			Key: keyOf(i), Log: testLog, View: h.view.Load, Network: h, Hints: hints, Clock: clocktest.New(),
		}
		if i < sites {
			config.Advertise = hints[i].Addrs
		}
		var err error
		if h.Mux, err = transport.Open(config); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { h.Close() })
		h.overlay = newOverlay(h.Mux, h.key)
		for _, channel := range []packet.Channel{packet.Replica, packet.Handshakes} {
			h.Handle(channel, func(from wire.Key, body []byte) {
				if string(body) == "hello" {
					h.heard.Store(from, true)
				}
			})
		}
	}
	for i, h := range c.hosts {
		for _, gateway := range []*slowHost{c.hosts[i%sites], c.hosts[(i+1)%sites]} {
			if gateway != h {
				h.links, gateway.links = append(h.links, gateway), append(gateway.links, h)
				h.overlay.follow(gateway.overlay, true)
				every(t, time.Second, func() { h.overlay.check(gateway.key) })
			}
		}
	}
	return c
}

// afflict changes how one host hears some of the others, or is heard by them.
func (c *crowd) afflict(victim int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := ailment{delay: time.Duration(c.rng.ExpFloat64() * float64(5*time.Second)), above: []int{0, 200, 2000, 2000}[c.rng.IntN(4)]}
	share, cured, inbound := c.rng.Float64(), c.rng.IntN(2) == 0, c.rng.IntN(2) == 0
	for other := range c.hosts {
		pair := [2]int{victim, other}
		if inbound {
			pair = [2]int{other, victim}
		}
		if cured {
			delete(c.ailing, pair)
		} else if c.rng.Float64() < share {
			c.ailing[pair] = a
		}
	}
}

// chatter has each host send one packet of some kind to another.
func (c *crowd) chatter(rng *rand.Rand) {
	for _, h := range c.hosts {
		to, size := c.hosts[rng.IntN(len(c.hosts))], []int{32, 96, 300, 1300}[rng.IntN(4)]
		switch rng.IntN(8) {
		case 0:
			h.Send(to.key, packet.Replica, make([]byte, size))
		case 1, 2:
			h.Send(to.key, packet.Handshakes, make([]byte, size))
		case 3:
			h.Send(h.links[rng.IntN(len(h.links))].key, packet.Gossip, make([]byte, size))
		case 4:
			_, _ = h.PacketConn().WriteTo(append([]byte{0x40}, make([]byte, size-1)...), transport.Addr(h.links[rng.IntN(len(h.links))].key))
		default:
			h.SendTunnel(packet.Remote{Key: to.key}, 0, append([]byte{4}, make([]byte, size-1)...))
		}
	}
}

// connectAll has every host send to every other for 20 s, and be heard.
func (c *crowd) connectAll(t *testing.T, channel packet.Channel) {
	time.Sleep(time.Second)
	for _, h := range c.hosts {
		h.heard.Clear()
	}
	for range 20 {
		for _, from := range c.hosts {
			for _, to := range c.hosts {
				from.Send(to.key, channel, []byte("hello"))
			}
		}
		time.Sleep(time.Second)
	}
	for _, from := range c.hosts {
		for _, to := range c.hosts {
			if _, heard := to.heard.Load(from.key); !heard && from != to {
				t.Errorf("on channel %d, %d never heard %d, whose route to it is %+v", channel, to.index, from.index, from.Route(to.key))
			}
		}
	}
}

// Late answers make searches turn to relays, and each is shunned in turn.
func TestEveryPairConnectsAfterAnOverload(t *testing.T) {
	const sites, each = 5, 3
	for seed := range uint64(*overloadSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, rng := newCrowd(t, seed, sites, each), rand.New(rand.NewPCG(seed, 1))
				for range 300 {
					time.Sleep(time.Duration(rng.ExpFloat64() * float64(time.Second)))
					c.afflict(rng.IntN(1 + rng.IntN(len(c.hosts))))
					for range rng.IntN(4) {
						time.Sleep(time.Duration(rng.IntN(15)) * time.Millisecond)
						c.chatter(rng)
					}
				}
				c.mu.Lock()
				clear(c.ailing)
				c.mu.Unlock()
				c.connectAll(t, packet.Replica)
				c.connectAll(t, packet.Handshakes)
			})
		})
	}
}

// Looking for a better relay sends the lookups that are waiting, and one for the peer itself turns its idle route back.
func TestARelayCanBeLeftWhileItIsBeingReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t, 1, 8, 2)
		a, b := c.hosts[0], c.hosts[2]
		tunnel := func() { a.SendTunnel(packet.Remote{Key: b.key}, 0, append([]byte{4}, make([]byte, 95)...)) }
		time.Sleep(30 * time.Second)
		c.mu.Lock()
		c.ailing[[2]int{a.index, b.index}] = ailment{}
		c.mu.Unlock()
		retry(t, patience, func() bool { tunnel(); return a.Route(b.key).Kind == route.Relayed })
		for range 4 {
			tunnel()
			time.Sleep(time.Second)
		}
		time.Sleep(15 * time.Second)

		a.Send(c.hosts[11].key, packet.Replica, []byte("hello")) // a lookup elsewhere
		a.Send(c.hosts[10].key, packet.Replica, []byte("hello")) // one at b, which waits for others to join it
		time.Sleep(15 * time.Millisecond)
		tunnel()
		time.Sleep(10 * time.Second)
		if _, heard := c.hosts[10].heard.Load(a.key); !heard {
			t.Error("the message that waited for the lookup never came")
		}
	})
}

func TestASlowHolderIsAskedOnlyOnceForEachPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sites, each = 5, 40
		c := newCrowd(t, 1, sites, each)
		time.Sleep(time.Minute)
		asker := c.hosts[sites]
		c.mu.Lock()
		for gateway := range sites {
			c.ailing[[2]int{asker.index, gateway}] = ailment{delay: 2 * time.Second, above: packet.MaxMessage}
		}
		c.mu.Unlock()
		var sought []*slowHost
		asker.Send(c.hosts[sites+1].key, packet.Replica, []byte("hello"))
		time.Sleep(5 * time.Second) // its answer shows that the holder is slow
		before := asker.Stats().Lookups
		for i := 2*sites + 1; i < len(c.hosts); i += sites { // another site's laptops
			sought = append(sought, c.hosts[i])
			asker.Send(c.hosts[i].key, packet.Replica, []byte("hello"))
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		for _, h := range sought {
			if _, heard := h.heard.Load(asker.key); !heard {
				t.Errorf("%d was not found", h.index)
			}
		}
		if lookups := asker.Stats().Lookups - before; lookups > uint64(len(sought)) {
			t.Errorf("%d packets of lookups for %d peers", lookups, len(sought))
		} else {
			t.Log(lookups)
		}
	})
}

func TestAPeerThatIsGoneCostsLittleAndIsFoundWhenItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t, 1, 4, 1)
		a, gone := c.hosts[0], c.hosts[2]
		// knock stands in for WireGuard's handshakes, and returns the probes that they cost.
		knock := func(times int) uint64 {
			before := a.Stats().Probes
			for range times {
				a.Send(gone.key, packet.Handshakes, []byte("hello"))
				time.Sleep(5 * time.Second)
			}
			return a.Stats().Probes - before
		}
		knock(3)
		c.mu.Lock()
		for other := range c.hosts {
			c.ailing[[2]int{other, gone.index}], c.ailing[[2]int{gone.index, other}] = ailment{}, ailment{}
		}
		c.mu.Unlock()
		first := knock(12)
		knock(12)
		if later := knock(12); later > first/3 {
			t.Errorf("the first minute cost %d probes, and the third %d", first, later)
		}

		// Only a way round comes back.
		c.mu.Lock()
		clear(c.ailing)
		c.ailing[[2]int{a.index, gone.index}] = ailment{}
		c.mu.Unlock()
		gone.heard.Clear()
		knock(2)
		if _, heard := gone.heard.Load(a.key); !heard {
			t.Errorf("the route is %+v", a.Route(gone.key))
		}
	})
}

func TestASlowHolderIsAskedAgainAfterALostLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sites = 5
		c := newCrowd(t, 1, sites, 4)
		time.Sleep(time.Minute)
		asker, slow := c.hosts[sites], ailment{delay: 2 * time.Second, above: packet.MaxMessage}
		// seek reports whether one of site 1's laptops is found, with only its gateway to ask.
		seek := func(laptop int, way ailment) bool {
			c.mu.Lock()
			for other := range c.hosts {
				if gateway, neighbour := other < sites, other%sites == 0; gateway || neighbour {
					c.ailing[[2]int{asker.index, other}] = ailment{}
				}
			}
			c.ailing[[2]int{asker.index, 1}] = way
			c.mu.Unlock()
			h := c.hosts[laptop*sites+1]
			asker.Send(h.key, packet.Handshakes, []byte("hello"))
			time.Sleep(7 * time.Second)
			_, heard := h.heard.Load(asker.key)
			return heard
		}
		if first, lost, next := seek(1, slow), seek(2, ailment{}), seek(3, slow); !first || lost || !next {
			t.Errorf("found before, during and after the loss: %v, %v, %v", first, lost, next)
		}
	})
}
