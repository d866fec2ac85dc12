package userspace_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	socks "golang.org/x/net/proxy"

	"qmesh/internal/base/errno"
	"qmesh/internal/base/side"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/userspace"
	"qmesh/internal/device/userspace/proxy"
)

func echoDatagrams(c net.PacketConn) {
	buf := make([]byte, 1<<16)
	for {
		n, from, err := c.ReadFrom(buf)
		if err != nil {
			return
		}
		_, _ = c.WriteTo(buf[:n], from)
	}
}

// freePort finds a loopback port that is free for TCP and for UDP, among the thousand from first.
// It stays free only if that is below the range from which the kernel gives ports to other tests.
func freePort(first int) string {
	addr := fmt.Sprint("127.0.0.1:", first+rand.IntN(1000))
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return freePort(first)
	}
	defer l.Close()
	c, err := net.ListenPacket("udp", addr)
	if err != nil {
		return freePort(first)
	}
	defer c.Close()
	return addr
}

func TestWaysInAndOut(t *testing.T) {
	streams, datagrams := Must(net.Listen("tcp", "127.0.0.1:0")), Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer streams.Close()
	defer datagrams.Close()
	go EchoStreams(streams)
	go echoDatagrams(datagrams)
	w := NewWorld(t, "laptop", "archive")
	w.Delay = 0
	archive := w.UpUserspace("archive", tunnel.Config{Exposes: []userspace.Expose{
		Must(userspace.ParseExpose("tcp/80=" + streams.Addr().String())), Must(userspace.ParseExpose("udp/7=" + datagrams.LocalAddr().String())),
	}})
	local, proxyAddr := freePort(11000), freePort(12000)
	laptop := w.UpUserspace("laptop", tunnel.Config{Socks5: proxyAddr, Forwards: []userspace.Forward{
		Must(userspace.ParseForward("tcp/" + local + "=archive:80")), Must(userspace.ParseForward("udp/" + local + "=archive.clinic:7")),
	}})
	client := Must(socks.SOCKS5("tcp", proxyAddr, nil, nil))

	stream := Must(net.Dial("tcp", local))
	defer stream.Close()
	for name, way := range map[string]struct {
		net.Conn
		size int
	}{
		"tcp":              {stream, 2 << 20},
		"fragmented udp":   {Must(net.Dial("udp", local)), 20_000},
		"socks by name":    {Must(client.Dial("tcp", "Archive.clinic.qmesh.internal:80")), 1000},
		"socks by address": {Must(client.Dial("tcp", archive.Member.Addr.String()+":80")), 1000},
	} {
		if err := Exchange(way.Conn, way.size); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	for _, target := range []string{streams.Addr().String(), "archive:81", "archive.other:80", "laptop:80"} {
		if _, err := client.Dial("tcp", target); err == nil {
			t.Errorf("SOCKS reached %s", target)
		}
	}
	half := Must(net.Dial("tcp", local)).(*net.TCPConn)
	defer half.Close()
	Must(half.Write([]byte("last words")))
	if err := half.CloseWrite(); err != nil || string(Must(io.ReadAll(half))) != "last words" {
		t.Errorf("a half-close lost the reply: %v", err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := laptop.Prober().Ping(ctx, archive.Member.Addr); err != nil {
		t.Error(err)
	}
	laptop.Publish(Bar(archive))
	if err := Exchange(stream, 1000); !errno.Is(err, syscall.ECONNRESET) {
		t.Errorf("a connection to a barred device ended with %v, want a reset", err)
	}
	if _, err := laptop.Prober().Ping(ctx, archive.Member.Addr); !errors.Is(err, wire.ErrBarred) {
		t.Errorf("ping of a barred device: %v", err)
	}
}

func TestListenBeforeAdmissionAndTightenedRule(t *testing.T) {
	w := NewWorld(t, "laptop", "archive")
	w.Delay = 0
	var cfg tunnel.Config
	archive := w.Prepare("archive", &cfg)
	archive.Quietly(func(v *view.View) { v.Roster = roster.Empty() })
	archive.Opened(tunnel.Open(cfg))
	go EchoStreams(Must(archive.Listen(80)))
	go EchoStreams(Must(archive.Listen(104)))
	if _, err := archive.Dial(t.Context(), "tcp", "laptop:80"); !errors.Is(err, policy.ErrNotAdmitted) {
		t.Errorf("dial before admission: %v", err)
	}
	archive.Publish(func(v *view.View) { v.Roster = w.Org.Head.Roster })
	laptop := w.UpUserspace("laptop", tunnel.Config{})
	web, images := Must(laptop.Dial(t.Context(), "tcp", "archive:80")), Must(laptop.Dial(t.Context(), "tcp", "archive:104"))
	if err := errors.Join(Exchange(web, 1000), Exchange(images, 1000)); err != nil {
		t.Fatal(err)
	}
	silent := Must(laptop.Dial(t.Context(), "tcp", "archive:104"))
	if err := Exchange(silent, 5); err != nil {
		t.Fatal(err)
	}
	time.Sleep(300 * time.Millisecond) // nothing is left to acknowledge
	rules := []roster.Rule{Must(policy.ParseRule(w.Org.Head.Roster, "any -> device:archive tcp/80"))}
	w.Change(roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic", Rules: &rules}}}, laptop, archive)
	if err := Exchange(web, 1000); err != nil {
		t.Errorf("the allowed flow: %v", err)
	}
	if _, err := silent.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "reset") {
		t.Errorf("a reader on a forbidden flow got %v, want a reset", err)
	}
	if err := Exchange(images, 1000); err == nil || !strings.Contains(err.Error(), "reset") {
		t.Errorf("the forbidden flow ended with %v, want a reset", err)
	}
	if _, err := laptop.Dial(t.Context(), "tcp", "archive:104"); err == nil || !strings.Contains(err.Error(), "refused") {
		t.Errorf("a forbidden connection: %v", err)
	}
}

func TestBadOptions(t *testing.T) {
	for _, text := range []string{"", "tcp", "sctp/:1=a:1", "tcp/8080=a:80", "tcp/:0=a:1", "tcp/:1=a", "tcp/:1=:1", "tcp/:1=a:65536"} {
		if _, err := userspace.ParseForward(text); err == nil {
			t.Errorf("forward %q was accepted", text)
		}
	}
	for _, text := range []string{"", "udp/0=a:1", "udp/:1=a:1", "udp/1=:1", "udp/1"} {
		if _, err := userspace.ParseExpose(text); err == nil {
			t.Errorf("expose %q was accepted", text)
		}
	}
	if f := Must(userspace.ParseForward("tcp/:8080=archive:80")); f.Local != "127.0.0.1:8080" {
		t.Errorf("a forward with no host listens on %s", f.Local)
	}
	w := NewWorld(t, "a")
	for _, cfg := range []tunnel.Config{{MTU: 100}, {Socks5: "1080"}, {Exposes: []userspace.Expose{{Proto: "tcp", Port: 1, Target: "a:1"}, {Proto: "tcp", Port: 1, Target: "b:1"}}}} {
		w.Prepare("a", &cfg)
		if _, err := tunnel.Open(cfg); err == nil {
			t.Errorf("opened with %+v", cfg)
		}
	}
}

func TestABusyPortStopsNoTunnelAndIsTakenOnceItIsFree(t *testing.T) {
	t.Parallel()
	var busy []net.Listener
	take := func() string {
		busy = append(busy, Must(net.Listen("tcp", "127.0.0.1:0")))
		return busy[len(busy)-1].Addr().String()
	}
	services := new(side.Services)
	NewWorld(t, "a").UpUserspace("a", tunnel.Config{
		Side: services, Socks5: take(), DNS: take(), Forwards: []userspace.Forward{{Proto: "tcp", Local: take(), Device: "a", Port: 1}},
	})
	if w := services.Warnings(); len(w) != len(busy) {
		t.Errorf("it warns of %q", w)
	}
	for _, l := range busy {
		l.Close()
	}
	for deadline := time.Now().Add(time.Minute); services.Warnings() != nil; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal(services.Warnings())
		}
	}
	for _, l := range busy {
		if c, err := net.Dial("tcp", l.Addr().String()); err == nil {
			c.Close()
		} else if !errors.Is(err, syscall.ECONNRESET) { // the forward leads to a closed port
			t.Error(err)
		}
	}
}

func TestADialToOrFromARemovedDeviceIsForbidden(t *testing.T) {
	w := NewWorld(t, "laptop", "archive")
	laptop, archive := w.UpUserspace("laptop", tunnel.Config{}), w.UpUserspace("archive", tunnel.Config{})
	check := func(from *tunnel.Tunnel, host string, want bool) {
		t.Helper()
		if _, err := from.Dial(t.Context(), "tcp", host+":80"); err == nil || errors.Is(err, proxy.ErrForbidden) != want {
			t.Errorf("got %v", err)
		}
	}
	check(laptop.Tunnel, "nobody", false)
	check(laptop.Tunnel, "192.0.2.1", false)
	laptop.Publish(Bar(archive))
	check(laptop.Tunnel, "archive", true)
	w.Change(roster.Change{Remove: []wire.Key{archive.Member.Key}}, laptop, archive)
	check(laptop.Tunnel, archive.Member.Addr.String(), true)
	check(archive.Tunnel, "laptop", true)
}
