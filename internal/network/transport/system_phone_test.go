package transport

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
)

func TestAPhoneHearsOnlyFromTheMainPort(t *testing.T) {
	t.Parallel()
	phone := netip.MustParseAddrPort("192.0.2.1:50000")
	s := &systemSocket{system: &system{proxy: new(webProxy)}, main: new(systemPort)}
	s.host.state.Store(new(hostState))
	s.latest.Store(new(systemPort))
	s.remotes.get(phone).misses = silentAfter
	s.pin(phone)
	if w := s.wayOut(make([]byte, 32), phone); w.port != s.main || w.copied {
		t.Errorf("the main port: %t; a copy from another: %t", w.port == s.main, w.copied)
	}
}

func TestAPhoneIsAnsweredFromTheAddressThatItDialled(t *testing.T) {
	t.Parallel()
	call := datagram{from: netip.MustParseAddrPort("192.0.2.1:50000"), at: ingress{addr: netip.MustParseAddr("192.0.2.10")}}
	s := &systemSocket{system: new(system), main: new(systemPort)}
	s.host.state.Store(new(hostState))
	s.main.proved.Store(true)
	s.heard(s.main, call)
	if s.pin(call.from); !s.remotes.get(call.from).called {
		t.Error("a gateway with no endpoint leaves the address to the host")
	}
}

func TestNoDatagramLeavesForAMembersMeshAddress(t *testing.T) {
	t.Parallel()
	org := chaintest.New(chaintest.Spec{Admins: 1, Cheap: true, Devices: chaintest.Clinics(1, 2)})
	member, _ := org.Head.Roster.ByName("clinic-1-gateway")
	self, _ := org.Head.Roster.ByName("clinic-1-device-1")
	v := &view.View{Roster: org.Head.Roster, Self: self.Key}
	s := &systemSocket{system: &system{proxy: new(webProxy), view: func() *view.View { return v }}, main: new(systemPort)}
	s.host.state.Store(new(hostState))
	s.latest.Store(s.main)
	leaves := func(to netip.Addr) bool {
		return s.wayOut(make([]byte, 32), netip.AddrPortFrom(to, DefaultPort)).port != nil
	}
	if leaves(member.Addr) {
		t.Error("one leaves by the router")
	}
	at := netip.AddrPortFrom(member.Addr, DefaultPort)
	ended, cancel := context.WithCancel(t.Context()) // so that nothing is sent even if the dial is allowed
	cancel()
	if _, err := s.DialTCP(ended, directory.Target{Addr: at}); !errors.Is(err, errInMesh) {
		t.Errorf("a dial ends with %v", err)
	}
	unlisted := v.Roster
	v.Roster, _ = unlisted.Apply(roster.Change{Format: roster.LatestFormat, AddHubs: []roster.Hub{{Key: member.Key, Endpoints: []string{at.String()}, Weight: 1}}})
	if !leaves(member.Addr) {
		t.Error("none leaves for a hub that the admins have listed there")
	}
	v.Roster = unlisted
	if !leaves(v.Roster.Pools()[0].Last.Next()) {
		t.Error("none leaves for a host whose address only lies in the range")
	}
	const uplink, tunnel = 2, 9
	s.host.state.Store(&hostState{lone: map[int]netip.Addr{tunnel: self.Addr}})
	s.main.proved.Store(true)
	for _, link := range []int{tunnel, uplink, tunnel} {
		s.heard(s.main, datagram{from: netip.AddrPortFrom(member.Addr, DefaultPort), at: ingress{link: link}})
		if answered := leaves(member.Addr); answered != (link == uplink) {
			t.Errorf("a call from that address by link %d is answered: %t", link, answered)
		}
	}
	if s.host.state.Store(&hostState{prefixes: []netip.Prefix{netip.PrefixFrom(member.Addr, 24)}}); !leaves(member.Addr) {
		t.Error("none leaves for a neighbour on a LAN with the mesh's numbers")
	}
}
