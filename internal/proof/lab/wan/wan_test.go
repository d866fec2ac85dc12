//go:build linux

package wan

import (
	"context"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"qmesh/internal/network/directory"
	"qmesh/internal/network/transport"
)

type arrival struct {
	from netip.AddrPort
	size int
}

type end struct {
	transport.Socket
	network transport.Network
	arrived chan arrival
	moved   chan struct{}
}

func (e *end) Receive(data []byte, _ int, from netip.AddrPort) { e.arrived <- arrival{from, len(data)} }
func (*end) Origin([]byte, netip.AddrPort) transport.Origin    { return transport.Unproven }
func (*end) Regulars() []transport.Regular                     { return nil }

func (e *end) Moved() { e.moved <- struct{}{} }

// open makes a network with one host for each of the given site numbers.
func open(tb testing.TB, seed uint64, sites []Site, at ...int) (*WAN, []*end) {
	return openLast(tb, seed, sites, at, len(at))
}

// openLast runs only so many of the last hosts.
func openLast(tb testing.TB, seed uint64, sites []Site, at []int, running int) (*WAN, []*end) {
	dir := tb.TempDir()
	var hosts []Host
	for i, addr := range Loopback(len(at)) {
		hosts = append(hosts, Host{Site: at[i], Real: addr})
	}
	w, err := Create(dir, seed, sites, hosts)
	if err != nil {
		tb.Fatal(err)
	}
	var ends []*end
	for i := len(hosts) - running; i < len(hosts); i++ {
		e := &end{arrived: make(chan arrival, 10_000), moved: make(chan struct{}, 10)}
		if e.network, err = Attach(dir, i); err == nil {
			e.Socket, err = e.network.ListenUDP(Listen)
		}
		if err != nil {
			tb.Fatal(err)
		}
		tb.Cleanup(func() { e.Close() })
		go e.Serve(e)
		ends = append(ends, e)
	}
	return w, ends
}

// drain waits for as many packets as are expected, and returns them with any that follow before a pause.
func (e *end) drain(expected int) (all []arrival) {
	for {
		pause := 300 * time.Millisecond
		if len(all) < expected {
			pause = 10 * time.Second
		}
		select {
		case a := <-e.arrived:
			all = append(all, a)
		case <-time.After(pause):
			return all
		}
	}
}

// passes sends one packet, and returns where it appeared to come from.
func passes(t *testing.T, from *end, addr netip.AddrPort, to *end) netip.AddrPort {
	t.Helper()
	from.Send([]byte{1}, addr)
	select {
	case a := <-to.arrived:
		return a.from
	case <-time.After(10 * time.Second):
		t.Fatalf("nothing arrived at %v", addr)
		return netip.AddrPort{}
	}
}

func dropped(t *testing.T, from *end, addr netip.AddrPort, to *end) {
	t.Helper()
	if from.Send([]byte{1}, addr); len(to.drain(0)) > 0 {
		t.Errorf("a packet arrived at %v", addr)
	}
}

func TestNATs(t *testing.T) {
	t.Parallel()
	for name, nat := range map[string]NAT{"easy": Easy, "hard": Hard} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, e := open(t, 1, []Site{{}, {NAT: nat}}, 0, 0, 1, 1)
			first, second, inside, neighbour := e[0], e[1], e[2], e[3]
			dropped(t, first, w.Endpoint(2), inside)
			outside := passes(t, inside, w.Endpoint(0), first)
			passes(t, first, outside, inside)
			dropped(t, second, outside, inside)
			dropped(t, neighbour, outside, inside) // no hairpin
			if same := passes(t, inside, w.Endpoint(1), second) == outside; same != (nat == Easy) {
				t.Errorf("both destinations saw one address: %v", same)
			}

			w.Renumber(1)
			dropped(t, first, outside, inside)
			if outside = passes(t, inside, w.Endpoint(0), first); len(inside.moved) > 0 {
				t.Error("the host was told")
			}
			w.SetSite(1, Site{NAT: nat, NATTimeout: time.Millisecond})
			time.Sleep(2 * time.Millisecond)
			dropped(t, first, outside, inside)
		})
	}
}

func TestALANWorksWithNoUplinkAndIsCountedApart(t *testing.T) {
	t.Parallel()
	w, e := open(t, 1, []Site{{}, {NAT: Hard, Down: true, Family: IPv6}}, 0, 1, 1)
	e[1].Broadcast([]byte{1})
	if got := e[2].drain(1); len(got) != 1 || got[0].from != w.Endpoint(1) || len(e[0].arrived)+len(e[1].arrived) > 0 {
		t.Errorf("the broadcast gave %v", got)
	}
	passes(t, e[2], w.Endpoint(1), e[1])
	if host, uplink := w.Traffic(1), w.UplinkTraffic(1); host != (Traffic{In: 49, Out: 49}) || uplink != (Traffic{}) {
		t.Errorf("counted %+v for the host and %+v for the uplink", host, uplink)
	}
}

func TestBlocksAndMoves(t *testing.T) {
	t.Parallel()
	w, e := open(t, 1, []Site{{}, {}}, 0, 1)
	id, err := w.Block([]int{0}, []int{1})
	if err != nil {
		t.Fatal(err)
	}
	dropped(t, e[0], w.Endpoint(1), e[1])
	passes(t, e[1], w.Endpoint(0), e[0])
	w.Unblock(id)

	for _, site := range []int{1, 0} {
		old := w.Endpoint(1)
		if err := w.Move(1, site); err != nil {
			t.Fatal(err)
		}
		<-e[1].moved
		dropped(t, e[0], old, e[1])
		passes(t, e[0], w.Endpoint(1), e[1])
	}
	if w.Move(1, 2) == nil {
		t.Error("a host moved to a site that does not exist")
	}
}

func TestMTUAndDelay(t *testing.T) {
	t.Parallel()
	w, e := open(t, 1, []Site{{Delay: 20 * time.Millisecond}, {Delay: 30 * time.Millisecond, MTU: 1100}}, 0, 1)
	start := time.Now()
	if passes(t, e[0], w.Endpoint(1), e[1]); time.Since(start) < 50*time.Millisecond {
		t.Errorf("it took only %v", time.Since(start))
	}
	for from := range e {
		e[from].SendBatch([][]byte{make([]byte, 1073), make([]byte, 1072)}, w.Endpoint(1-from), 0)
		if got := <-e[1-from].arrived; got.size != 1072 {
			t.Errorf("%d bytes crossed", got.size)
		}
	}
}

func TestASitesHostsShareOneQueue(t *testing.T) {
	t.Parallel()
	// Each large packet takes a second, and the queue holds a second and a half.
	w, e := open(t, 1, []Site{{}, {Rate: 8000, Queue: 1500 * time.Millisecond}}, 0, 1, 1)
	e[1].SendBatch([][]byte{make([]byte, 972), make([]byte, 972)}, w.Endpoint(0), 0)
	e[2].Send([]byte{1}, w.Endpoint(0))
	if got := w.UplinkTraffic(1).Out; got != 2000 {
		t.Errorf("the queue took %d bytes", got)
	}
}

func TestLossFollowsTheSeed(t *testing.T) {
	t.Parallel()
	survivors := func(seed uint64) []arrival {
		w, e := open(t, seed, []Site{{Loss: 0.25}, {}}, 0, 1)
		for size := 1; size <= 400; size++ {
			e[0].Send(make([]byte, size), w.Endpoint(1))
		}
		return e[1].drain(260)
	}
	if a := survivors(1); len(a) < 260 || len(a) > 340 || !slices.Equal(a, survivors(1)) || slices.Equal(a, survivors(2)) {
		t.Errorf("%d of 400 survived, or the seed does not decide which", len(a))
	}
}

func TestBurstsLoseTheStatedShareInRuns(t *testing.T) {
	h, site := &host{table: new(table)}, &Site{Loss: 0.1, Burst: 100 * time.Millisecond}
	lost, runs, last := 0, 0, false
	for i := range 100_000 {
		now := h.lost(0, site, time.Unix(0, 0).Add(time.Duration(i)*10*time.Millisecond))
		if now {
			lost++
		}
		if now && !last {
			runs++
		}
		last = now
	}
	if lost < 9000 || lost > 11_000 || lost/runs < 10 {
		t.Errorf("%d were lost in %d runs", lost, runs)
	}
}

func TestOnlyTheOnePortGetsOut(t *testing.T) {
	t.Parallel()
	w, e := open(t, 1, []Site{{}, {NAT: Hard, TCPOnly: true, TCPPort: 443}}, 0, 1)
	dropped(t, e[1], w.Endpoint(0), e[0])
	for port, allowed := range map[uint16]bool{443: true, 444: false} {
		addr := netip.AddrPortFrom(w.Endpoint(0).Addr(), port)
		l, err := e[0].network.ListenTCP(addr)
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		go func() {
			if c, err := l.Accept(); err == nil {
				_, _ = io.Copy(c, c)
			}
		}()
		c, err := e[1].network.DialTCP(context.Background(), directory.Target{Addr: addr})
		if (err == nil) != allowed {
			t.Fatalf("port %d: %v", port, err)
		}
		if allowed {
			defer c.Close()
			got := make([]byte, 2)
			_, _ = c.Write([]byte("hi"))
			if _, err := io.ReadFull(c, got); err != nil || string(got) != "hi" {
				t.Errorf("the echo was %q, %v", got, err)
			}
		}
	}
}

func TestAHospitalAndTwentyThousandRoamersFitOneNetwork(t *testing.T) {
	t.Parallel()
	const hospital, hub, roamer = 0, 21_398, 21_399
	sites, at := slices.Repeat([]Site{{NAT: Hard}}, roamer+1), slices.Repeat([]int{hospital}, 3000)
	sites[hub].NAT = Public
	for site := 1; site < hub; site++ {
		if at = append(at, site); site < 1400 {
			at = append(at, slices.Repeat([]int{site}, 55)...)
		}
	}
	first := len(at)
	w, e := openLast(t, 1, sites, append(at, hub, roamer, hospital, hospital), 4)
	for _, inside := range e[1:] {
		outside := passes(t, inside, w.Endpoint(first), e[0])
		passes(t, e[0], outside, inside)
	}
	if from := passes(t, e[2], w.Endpoint(first+3), e[3]); from != w.Endpoint(first+2) || !e[3].Prefixes()[0].Contains(from.Addr()) {
		t.Errorf("a neighbour's packet came from %v, to a host on %v", from, e[3].Prefixes())
	}
	listener, err := e[0].network.ListenTCP(Listen)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := e[1].network.DialTCP(t.Context(), directory.Target{Addr: w.Endpoint(first)})
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	if far, err := listener.Accept(); err != nil || far.(*stream).far != first+1 {
		t.Errorf("the hub accepted %v, %v", far, err)
	}
	w.SetSite(roamer, Site{Down: true})
	dropped(t, e[1], w.Endpoint(first), e[0])
}
