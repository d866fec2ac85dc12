package transport

import (
	"net/netip"
	"testing"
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
