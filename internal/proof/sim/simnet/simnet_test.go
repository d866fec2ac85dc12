package simnet_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"qmesh/internal/proof/sim/simnet"
)

const ms = time.Millisecond

// An echo answers "ping" with "pong", and notes what happens to it.
type echo struct {
	*simnet.Host
	net            *simnet.Net
	got            []simnet.Packet
	last           time.Duration
	opened, closed int
	moved, woken   int
	onOpen         []any
}

func start(n *simnet.Net, s *simnet.Site) *echo {
	e := &echo{Host: s.AddHost(), net: n}
	e.Start(e)
	return e
}

func (e *echo) Receive(p simnet.Packet) {
	e.got, e.last = append(e.got, p), e.net.Now()
	switch {
	case p.Body != "ping":
	case p.Conn != nil:
		p.Conn.Send("pong", 4)
	default:
		e.Send(p.From, "pong", 4)
	}
}

func (e *echo) Opened(c *simnet.Conn) {
	e.opened++
	for _, body := range e.onOpen {
		c.Send(body, 2000)
	}
}

func (e *echo) Closed(*simnet.Conn) { e.closed++ }
func (e *echo) Moved()              { e.moved++ }
func (e *echo) Wake()               { e.woken++ }

// answered reports whether a pong arrives within 5 s of f.
func (e *echo) answered(f func()) bool {
	e.got = nil
	f()
	e.net.Run(e.net.Now() + 5*time.Second)
	return slices.ContainsFunc(e.got, func(p simnet.Packet) bool { return p.Body == "pong" })
}

func (e *echo) pings(to netip.AddrPort) bool { return e.answered(func() { e.Send(to, "ping", 4) }) }

func (e *echo) dials(to netip.AddrPort) bool {
	e.onOpen = []any{"ping"}
	var c *simnet.Conn
	ok := e.answered(func() { c = e.Dial(to) })
	c.Close()
	e.onOpen = nil
	return ok
}

func pair(a, b simnet.Uplink) (*simnet.Net, *echo, *echo) {
	n := simnet.New(1)
	return n, start(n, n.AddSite(a)), start(n, n.AddSite(b))
}

// Ways is the ground of every verdict on who is connected, so it is held to real packets.
func TestWaysAgreesWithPackets(t *testing.T) {
	seen := map[simnet.Ways]int{}
	for seed := range uint64(300) {
		n, r := simnet.New(seed), rand.New(rand.NewPCG(seed, 1))
		var all []*echo
		for range 3 {
			s := n.AddSite(simnet.Uplink{Delay: 10 * ms, NAT: simnet.NAT(r.IntN(3)), NoUDP: r.IntN(4) == 0, OnlyPort: []uint16{0, 0, 443}[r.IntN(3)], Off: r.IntN(8) == 0})
			gateway, laptop := start(n, s), start(n, s)
			all = append(all, gateway, laptop)
			if r.IntN(2) == 0 {
				gateway.Forward()
			}
			if r.IntN(2) == 0 {
				gateway.Listen(443)
			}
			if r.IntN(4) == 0 {
				laptop.Tether(n.AddSite(simnet.Uplink{NAT: simnet.Hard, Subnet: 1}))
			}
		}
		some := func() []*simnet.Host {
			return slices.DeleteFunc(slices.Clone(n.Hosts()), func(*simnet.Host) bool { return r.IntN(2) == 0 })
		}
		n.Cut(some(), some()).Open(some(), some(), r.IntN(2) == 0)
		for _, a := range all {
			for _, b := range all {
				if a == b {
					continue
				}
				n.Run(n.Now() + time.Minute)
				var got simnet.Ways
				b.got = nil
				if a.Site() == b.Site() {
					got.LAN = a.pings(netip.AddrPortFrom(b.Prefixes()[0].Addr(), simnet.Port))
				} else {
					got.UDP = a.pings(b.Endpoint(simnet.Port)) && len(b.got) > 0
					b.got = nil
					got.TCP = (a.dials(b.Endpoint(simnet.Port)) || a.dials(b.Endpoint(443))) && len(b.got) > 0
				}
				// A tethered host answers from another address, which only some callers hear.
				if want := a.Ways(b.Host); got != want && (want.Any() || b.Way() == b.Site()) {
					t.Fatalf("seed %d, host %d to %d: packets show %+v, and Ways says %+v", seed, a.Index, b.Index, got, want)
				}
				seen[got]++
			}
		}
	}
	if len(seen) != 5 {
		t.Errorf("the seeds showed only %v", seen)
	}
}

func TestOnlyEasyNATsCanBePunched(t *testing.T) {
	for _, nat := range []simnet.NAT{simnet.Easy, simnet.Hard} {
		n, a, b := pair(simnet.Uplink{NAT: simnet.Easy}, simnet.Uplink{NAT: nat})
		mirror := start(n, n.AddSite(simnet.Uplink{}))
		a.pings(mirror.Endpoint(simnet.Port))
		b.pings(mirror.Endpoint(simnet.Port))
		if a.pings(mirror.got[1].From) {
			t.Errorf("a %s NAT let a stranger in", nat)
		}
		if got := b.pings(mirror.got[0].From); got != (nat == simnet.Easy) {
			t.Errorf("punching a %s NAT: %v", nat, got)
		}
	}
}

func TestAMappingEndsInSilence(t *testing.T) {
	for name, end := range map[string]func(*simnet.Net, *echo){
		"timeout":  func(n *simnet.Net, _ *echo) { n.Run(n.Now() + 30*time.Second) },
		"renumber": func(_ *simnet.Net, e *echo) { e.Site().Renumber() },
	} {
		n, a, b := pair(simnet.Uplink{NAT: simnet.Easy}, simnet.Uplink{})
		a.pings(b.Endpoint(simnet.Port))
		outside := b.got[0].From
		if !b.pings(outside) {
			t.Fatal("no way back")
		}
		end(n, a)
		if b.pings(outside) || a.moved > 0 || !a.pings(b.Endpoint(simnet.Port)) {
			t.Errorf("%s: the old address works, the host was told, or it has no way out", name)
		}
	}
}

func TestAnUplinkQueuesAtItsRateAndThenDrops(t *testing.T) {
	n, a, b := pair(simnet.Uplink{Up: 80_000, Down: 8_000_000, Queue: 450 * ms, Delay: 10 * ms}, simnet.Uplink{})
	for range 10 {
		a.Send(b.Endpoint(simnet.Port), nil, 972)
		b.Send(a.Endpoint(simnet.Port), nil, 972)
	}
	n.Run(time.Second)
	if len(b.got) != 5 || b.last != 510*ms || len(a.got) != 10 || a.last != 20*ms {
		t.Errorf("up: %d by %s, down: %d by %s", len(b.got), b.last, len(a.got), a.last)
	}
	if got := a.Site().Traffic(); got != (simnet.Traffic{In: 10_000, Out: 5_000}) {
		t.Errorf("counted %+v", got)
	}
}

func TestTCPDeliversInOrderThroughLossAndReplays(t *testing.T) {
	run := func(burst time.Duration) uint64 {
		n, a, b := pair(simnet.Uplink{Loss: 0.2, Burst: burst, Delay: 30 * ms, Jitter: 10 * ms, NAT: simnet.Hard}, simnet.Uplink{})
		for i := range 200 {
			a.onOpen = append(a.onOpen, i)
		}
		a.Dial(b.Endpoint(simnet.Port))
		n.Run(time.Hour)
		if !slices.EqualFunc(b.got, a.onOpen, func(p simnet.Packet, want any) bool { return p.Body == want && p.Size == 2000 }) {
			t.Errorf("%d messages arrived, or out of order", len(b.got))
		}
		return n.Digest()
	}
	if first := run(0); first != run(0) || first == run(time.Second) {
		t.Error("the digest does not follow the run")
	}
}

func TestTCPBacksOffThroughACutAndIsResetByARestart(t *testing.T) {
	n, a, b := pair(simnet.Uplink{Delay: 10 * ms}, simnet.Uplink{})
	c := a.Dial(b.Endpoint(simnet.Port))
	n.Run(time.Second)
	cut := n.Cut([]*simnet.Host{a.Host}, []*simnet.Host{b.Host})
	c.Send("late", 1)
	n.At(31*time.Second, cut.Heal)
	n.Run(2 * time.Minute)
	if len(b.got) != 1 || b.last < 50*time.Second {
		t.Errorf("%d messages, the last at %s", len(b.got), b.last)
	}
	b.Start(b)
	if a.answered(func() { c.Send("ping", 1) }) || a.closed != 1 {
		t.Errorf("told of %d closes", a.closed)
	}
}

func TestAPausedProgramGetsEverythingLater(t *testing.T) {
	n, a, b := pair(simnet.Uplink{}, simnet.Uplink{})
	b.WakeAt(10 * time.Second)
	b.WakeAt(time.Second)
	b.Pause()
	if a.pings(b.Endpoint(simnet.Port)) || b.woken > 0 {
		t.Error("it ran while paused")
	}
	if !a.answered(b.Resume) {
		t.Error("the ping was lost")
	}
	if n.Run(time.Minute); b.woken != 1 {
		t.Errorf("woken %d times", b.woken)
	}
}
