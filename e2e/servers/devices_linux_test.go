package servers

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
	"qmesh/internal/network/transport"
)

const seed, hubs = 1, 4

// An org is the membership, which both processes work out.
type org struct {
	*roster.Roster
	hubs []directory.Hint
}

func hubName(i int) string { return fmt.Sprint("hub", i) }

func newOrg() (o org) {
	devices := []chaintest.Device{{Name: "server", Networks: []string{"fleet"}}}
	for i := range hubs {
		devices = append(devices, chaintest.Device{Name: hubName(i), Networks: []string{hubName(i)}, Voucher: true})
		o.hubs = append(o.hubs, directory.Hint{Key: chaintest.Key(seed, hubName(i)).Public(), Addrs: []string{addressOf(i, 0).String()}})
	}
	for i := range *clientCount {
		devices = append(devices, chaintest.Device{Name: clientName(i), Networks: []string{"fleet"}})
	}
	o.Roster = chaintest.New(chaintest.Spec{Seed: seed, Admins: 1, Devices: devices}).Head.Roster
	return o
}

func (o org) member(name string) *roster.Member {
	m, _ := o.ByName(name)
	return m
}

// start opens a device. In place of links it checks two hubs, or as a hub all the others, and answers such checks.
func (o org) start(name string, config transport.Config, s *stack) {
	v := &view.View{Self: o.member(name).Key, Roster: o.Roster, LeaseEnd: 100_000 * time.Hour, Secrets: tunneltest.Secrets(1)}
	config.Key, config.Hints, config.View = chaintest.Key(seed, name), o.hubs, func() *view.View { return v }
	config.Listen = netip.AddrPortFrom(netip.Addr{}, transport.DefaultPort)
	mux := must(transport.Open(config))
	s.wake = make(chan struct{}, 1)
	must(tunnel.Open(tunnel.Config{Key: chaintest.TunnelKey(seed, name), Mux: mux, View: config.View, Userspace: true, Stack: s}))
	mux.Handle(packet.Gossip, func(from wire.Key, body []byte) {
		if len(body) > 0 {
			mux.Send(from, packet.Gossip, nil)
		}
	})
	sources := slices.DeleteFunc(o.Anchors(v.Self), func(key wire.Key) bool { return key == v.Self })
	if !v.IsVoucher(v.Self) {
		sources = sources[:2]
	}
	mux.SetLinks(route.Links{Sources: sources, Border: true})
	go func() {
		for ; ; time.Sleep(timing.IdleCheck) {
			for _, hub := range sources {
				mux.Try(hub, packet.Gossip, []byte("check"), false)
			}
		}
	}()
}

// A crowd is the hubs and the clients.
type crowd struct{ net *internet }

func newCrowd(o org) crowd {
	net := newInternet(hubs + *clientCount)
	for i := range hubs {
		o.start(hubName(i), transport.Config{Network: net.hosts[i], Advertise: o.hubs[i].Addrs}, &stack{})
	}
	const startWithin = 10 * time.Second
	began := time.Now()
	for i := range *clientCount {
		time.Sleep(time.Until(began.Add(startWithin * time.Duration(i) / time.Duration(*clientCount))))
		s := &stack{out: make(chan []byte, 1)}
		o.start(clientName(i), transport.Config{Network: net.hosts[hubs+i], Small: true}, s)
		go s.report(o.member(clientName(i)).Addr, o.member("server").Addr)
	}
	return crowd{net}
}

// A stack is a tunnel.Stack that sends reports, or notes those that arrive.
type stack struct {
	out     chan []byte
	wake    chan struct{}
	arrived func(from netip.Addr)
}

func (s *stack) report(from, to netip.Addr) {
	buf, body := ippacket.New(tcpip.AddrFrom4(from.As4()), tcpip.AddrFrom4(to.As4()), policy.UDP, 100)
	header.UDP(body).Encode(&header.UDPFields{SrcPort: 7, DstPort: 7, Length: uint16(len(body))})
	time.Sleep(rand.N(*reportEvery))
	for range time.Tick(*reportEvery) {
		s.out <- buf[ippacket.Headroom:]
	}
}

func (s *stack) Wake()          { wait.Signal(s.wake) }
func (s *stack) Refresh()       {}
func (s *stack) BatchSize() int { return 1 }
func (s *stack) Close() error   { return os.ErrClosed }

func (s *stack) Read(bufs [][]byte, sizes []int, offset int) (int, error) {
	select {
	case report := <-s.out:
		sizes[0] = copy(bufs[0][offset:], report)
		return 1, nil
	case <-s.wake:
		return 0, nil
	}
}

func (s *stack) Write(bufs [][]byte, offset int) (int, error) {
	if s.arrived != nil {
		s.arrived(ippacket.Addr(header.IPv4(bufs[0][offset:]).SourceAddress()))
	}
	return 1, nil
}
