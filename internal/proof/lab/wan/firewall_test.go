//go:build linux

package wan

import (
	"net/netip"
	"testing"
	"time"

	"qmesh/internal/network/directory"
)

func TestOnlyTheForwardedHostCanBeReached(t *testing.T) {
	t.Parallel()
	w, e := open(t, 1, []Site{{}, {NAT: Hard, Forward: true}}, 0, 1, 1)
	outsider, gateway, laptop := e[0], e[1], e[2]
	passes(t, outsider, w.Endpoint(1), gateway)
	if from := passes(t, gateway, w.Endpoint(0), outsider); from != w.Endpoint(1) || from.Addr() == gateway.Prefixes()[0].Addr() {
		t.Errorf("the gateway answers from %v, and advertises %v", from, w.Endpoint(1))
	}
	dropped(t, laptop, w.Endpoint(1), gateway) // no hairpin
	dropped(t, outsider, w.Endpoint(2), laptop)
	passes(t, outsider, passes(t, laptop, w.Endpoint(0), outsider), laptop)
}

func TestRatesUpAndDownDiffer(t *testing.T) {
	t.Parallel()
	w, e := open(t, 1, []Site{{}, {RateUp: 8_000, RateDown: 80_000_000}}, 0, 1)
	for range 20 {
		e[0].Send(make([]byte, 172), w.Endpoint(1))
		e[1].Send(make([]byte, 172), w.Endpoint(0))
	}
	if up, down := len(e[0].drain(0)), len(e[1].drain(20)); up > 5 || down != 20 {
		t.Errorf("of 20 packets, %d went up and %d came down", up, down)
	}
}

func TestANewFirewallStallsConnectionsToOtherPorts(t *testing.T) {
	t.Parallel()
	w, e := open(t, 1, []Site{{NAT: Easy}, {NAT: Easy, Forward: true}}, 0, 1)
	for _, port := range []uint16{443, Listen.Port()} {
		w.SetSite(0, Site{NAT: Easy})
		l, err := e[1].network.ListenTCP(netip.AddrPortFrom(netip.Addr{}, port))
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		near, err := e[0].network.DialTCP(t.Context(), directory.Target{Addr: netip.AddrPortFrom(w.Endpoint(1).Addr(), port)})
		if err != nil {
			t.Fatal(err)
		}
		defer near.Close()
		far, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer far.Close()
		w.SetSite(0, Site{NAT: Easy, TCPOnly: true, TCPPort: 443})
		_, _ = far.Write([]byte{1}) // the read tells
		_ = near.SetReadDeadline(time.Now().Add(2 * time.Second))
		if _, err := near.Read(make([]byte, 1)); (err == nil) != (port == 443) {
			t.Errorf("reading on port %d: %v", port, err)
		}
	}
}
