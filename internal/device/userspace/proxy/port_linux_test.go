package proxy

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"
)

// Loopback has every address of 127.0.0.0/8, and answers from the first unless it is told otherwise.
func TestAPortOnEveryAddressAnswersFromTheOneThatWasCalled(t *testing.T) {
	service, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	go func() {
		buf := make([]byte, 16)
		for n, from, err := service.ReadFrom(buf); err == nil; n, from, err = service.ReadFrom(buf) {
			_, _ = service.WriteTo(buf[:n], from)
		}
	}()
	echo := func(context.Context) (net.Conn, error) { return net.Dial("udp", service.LocalAddr().String()) }
	for _, network := range []string{"udp", "udp4"} {
		c, err := net.ListenPacket(network, "0.0.0.0:0")
		if err != nil {
			t.Fatal(err)
		}
		var serving sync.WaitGroup
		serving.Go(func() { Datagrams(t.Context(), c, echo, slog.New(slog.DiscardHandler)) })
		t.Cleanup(func() { c.Close(); serving.Wait() })
		client, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		_ = client.SetDeadline(time.Now().Add(time.Minute))
		for _, address := range []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"} {
			called := netip.AddrPortFrom(netip.MustParseAddr(address), addrPort(c.LocalAddr()).Port())
			if _, err := client.WriteToUDPAddrPort([]byte("hello"), called); err != nil {
				t.Fatal(err)
			}
			if _, from, err := client.ReadFromUDPAddrPort(make([]byte, 16)); err != nil || from != called {
				t.Errorf("%s: a call to %v was answered from %v: %v", network, called, from, err)
			}
		}
	}
}
