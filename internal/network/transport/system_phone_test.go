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
