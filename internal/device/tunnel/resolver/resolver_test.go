package resolver

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	dns "golang.org/x/net/dns/dnsmessage"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/device/names"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/userspace/usernet"
)

// dialler connects to a device's resolver from a stack that hears no packet above some size.
func dialler(t *testing.T, largest int) func() net.Conn {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(1, 1)})
	self, _ := org.Head.Roster.ByName("clinic-1-gateway")
	v := &view.View{Self: self.Key, Roster: org.Head.Roster}
	client := usernet.New(usernet.Config{MTU: phoneMTU, Self: func() netip.Addr { return self.Addr }})
	ctx, cancel := context.WithCancel(t.Context())
	r := New(ctx, func() *view.View { return v }, phoneMTU, func(buf []byte) {
		if len(buf)-ippacket.Headroom <= largest {
			_, _ = client.Write([][]byte{bytes.Clone(buf)}, ippacket.Headroom)
		}
	})
	t.Cleanup(func() { cancel(); client.Close(); r.Close() })
	go func() {
		for buf, size := make([]byte, ippacket.Headroom+phoneMTU), []int{0}; ; {
			if n, err := client.Read([][]byte{buf}, size, ippacket.Headroom); err != nil {
				return
			} else if n > 0 {
				r.Take(v, buf[ippacket.Headroom:][:size[0]])
			}
		}
	}()
	return func() net.Conn {
		c, err := client.Dial(ctx, "tcp", netip.AddrPortFrom(policy.PoolOf(v.Roster, self).Resolver(), names.Port))
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
}

func framedQuery() []byte {
	var framed bytes.Buffer
	message, _ := (&dns.Message{Questions: []dns.Question{{Name: dns.MustNewName("a."), Type: dns.TypeA, Class: dns.ClassINET}}}).Pack()
	_ = names.WriteMessage(&framed, message)
	return framed.Bytes()
}

func TestUnreadAnswersTakeLittleMemory(t *testing.T) {
	dial := dialler(t, 60) // a handshake, and no answer
	for range 8 {
		c := dial()
		go func() { _, _ = c.Write(bytes.Repeat(framedQuery(), 16000)) }() // the server stops reading
	}
	time.Sleep(time.Second)
	runtime.GC()
	var memory runtime.MemStats
	if runtime.ReadMemStats(&memory); memory.HeapAlloc > 24<<20 {
		t.Errorf("eight connections take %d MiB", memory.HeapAlloc>>20)
	}
}

func TestANewConnectionDisplacesTheOldest(t *testing.T) {
	dial := dialler(t, phoneMTU)
	answered := func(c net.Conn) bool {
		_, _ = c.Write(framedQuery())
		return names.ReadMessage(c, phoneMTU) != nil
	}
	first := dial()
	answered(first)
	for i := range 256 {
		if !answered(dial()) {
			t.Fatalf("connection %d got no answer", i)
		}
	}
	if answered(first) {
		t.Error("257 connections are open")
	}
}

// answering returns servers that each answer one query, with a code.
func answering(t *testing.T, codes ...dns.RCode) (servers []netip.AddrPort) {
	for _, code := range codes {
		c, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		servers = append(servers, netip.MustParseAddrPort(c.LocalAddr().String()))
		go func() {
			message := make([]byte, phoneMTU)
			n, from, _ := c.ReadFrom(message)
			message[3] = byte(code)
			_, _ = c.WriteTo(message[:n], from)
		}()
	}
	return servers
}

func TestAQueryGoesOnPastAResolverThatRefuses(t *testing.T) {
	servers := answering(t, dns.RCodeRefused, dns.RCodeServerFailure, dns.RCodeNameError)
	if code := dns.RCode(askInTurn(t.Context(), servers, "udp", framedQuery()[2:], framedQuery()[2:])[3]); code != dns.RCodeNameError {
		t.Errorf("the phone gets %v", code)
	}
}
