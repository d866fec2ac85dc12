package tunnel

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	socks "golang.org/x/net/proxy"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func echoStreams(l net.Listener) {
	for {
		c, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer c.Close()
			_, _ = io.Copy(c, c)
		}()
	}
}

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

func exchange(c net.Conn, size int) error {
	sent, got := bytes.Repeat([]byte("qmesh"), size/5), make([]byte, size/5*5)
	_ = c.SetDeadline(time.Now().Add(20 * time.Second))
	go func() { _, _ = c.Write(sent) }()
	if _, err := io.ReadFull(c, got); err != nil {
		return err
	}
	if !bytes.Equal(sent, got) {
		return errors.New("the echo differs")
	}
	return nil
}

// freePort finds a loopback port that is free for TCP and for UDP.
func freePort() string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	c, err := net.ListenPacket("udp", l.Addr().String())
	if err != nil {
		return freePort()
	}
	defer c.Close()
	return l.Addr().String()
}

func TestWaysInAndOut(t *testing.T) {
	streams, datagrams := must(net.Listen("tcp", "127.0.0.1:0")), must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer streams.Close()
	defer datagrams.Close()
	go echoStreams(streams)
	go echoDatagrams(datagrams)
	w := newWorld(t, "laptop", "archive")
	w.delay = 0
	archive := w.upUserspace("archive", Config{Exposes: []Expose{
		must(ParseExpose("tcp/80=" + streams.Addr().String())), must(ParseExpose("udp/7=" + datagrams.LocalAddr().String())),
	}})
	local, proxyAddr := freePort(), freePort()
	laptop := w.upUserspace("laptop", Config{Socks5: proxyAddr, Forwards: []Forward{
		must(ParseForward("tcp/" + local + "=archive:80")), must(ParseForward("udp/" + local + "=archive.clinic:7")),
	}})
	proxy := must(socks.SOCKS5("tcp", proxyAddr, nil, nil))

	stream := must(net.Dial("tcp", local))
	defer stream.Close()
	for name, way := range map[string]struct {
		net.Conn
		size int
	}{
		"tcp":              {stream, 2 << 20},
		"fragmented udp":   {must(net.Dial("udp", local)), 20_000},
		"socks by name":    {must(proxy.Dial("tcp", "Archive.clinic.qmesh.internal:80")), 1000},
		"socks by address": {must(proxy.Dial("tcp", archive.member.Addr.String()+":80")), 1000},
	} {
		if err := exchange(way.Conn, way.size); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	for _, target := range []string{streams.Addr().String(), "archive:81", "archive.other:80", "laptop:80"} {
		if _, err := proxy.Dial("tcp", target); err == nil {
			t.Errorf("SOCKS reached %s", target)
		}
	}
	half := must(net.Dial("tcp", local)).(*net.TCPConn)
	defer half.Close()
	must(half.Write([]byte("last words")))
	if err := half.CloseWrite(); err != nil || string(must(io.ReadAll(half))) != "last words" {
		t.Errorf("a half-close lost the reply: %v", err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := laptop.Ping(ctx, archive.member.Addr); err != nil {
		t.Error(err)
	}
	laptop.publish(bar(archive))
	if err := exchange(stream, 1000); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("a connection to a barred device ended with %v, want a reset", err)
	}
	if _, err := laptop.Ping(ctx, archive.member.Addr); !errors.Is(err, wire.ErrBarred) {
		t.Errorf("ping of a barred device: %v", err)
	}
}

func TestListenBeforeAdmissionAndTightenedRule(t *testing.T) {
	w := newWorld(t, "laptop", "archive")
	w.delay = 0
	var cfg Config
	archive := w.prepare("archive", &cfg)
	archive.quietly(func(v *view.View) { v.Roster = roster.Empty() })
	archive.opened(Open(cfg))
	go echoStreams(must(archive.Listen(80)))
	go echoStreams(must(archive.Listen(104)))
	if _, err := archive.Dial(t.Context(), "tcp", "laptop:80"); !errors.Is(err, policy.ErrNotAdmitted) {
		t.Errorf("dial before admission: %v", err)
	}
	archive.publish(func(v *view.View) { v.Roster = w.org.Head.Roster })
	laptop := w.upUserspace("laptop", Config{})
	web, images := must(laptop.Dial(t.Context(), "tcp", "archive:80")), must(laptop.Dial(t.Context(), "tcp", "archive:104"))
	if err := errors.Join(exchange(web, 1000), exchange(images, 1000)); err != nil {
		t.Fatal(err)
	}
	silent := must(laptop.Dial(t.Context(), "tcp", "archive:104"))
	if err := exchange(silent, 5); err != nil {
		t.Fatal(err)
	}
	time.Sleep(300 * time.Millisecond) // nothing is left to acknowledge
	rules := []roster.Rule{must(policy.ParseRule(w.org.Head.Roster, "any -> device:archive tcp/80"))}
	w.change(roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic", Rules: &rules}}}, laptop, archive)
	if err := exchange(web, 1000); err != nil {
		t.Errorf("the allowed flow: %v", err)
	}
	if _, err := silent.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "reset") {
		t.Errorf("a reader on a forbidden flow got %v, want a reset", err)
	}
	if err := exchange(images, 1000); err == nil || !strings.Contains(err.Error(), "reset") {
		t.Errorf("the forbidden flow ended with %v, want a reset", err)
	}
	if _, err := laptop.Dial(t.Context(), "tcp", "archive:104"); err == nil || !strings.Contains(err.Error(), "refused") {
		t.Errorf("a forbidden connection: %v", err)
	}
}

func TestBadOptions(t *testing.T) {
	for _, text := range []string{"", "tcp", "sctp/:1=a:1", "tcp/8080=a:80", "tcp/:0=a:1", "tcp/:1=a", "tcp/:1=:1", "tcp/:1=a:65536"} {
		if _, err := ParseForward(text); err == nil {
			t.Errorf("forward %q was accepted", text)
		}
	}
	for _, text := range []string{"", "udp/0=a:1", "udp/:1=a:1", "udp/1=:1", "udp/1"} {
		if _, err := ParseExpose(text); err == nil {
			t.Errorf("expose %q was accepted", text)
		}
	}
	if f := must(ParseForward("tcp/:8080=archive:80")); f.Local != "127.0.0.1:8080" {
		t.Errorf("a forward with no host listens on %s", f.Local)
	}
	busy := must(net.Listen("tcp", "127.0.0.1:0"))
	defer busy.Close()
	w := newWorld(t, "a")
	for _, cfg := range []Config{{MTU: 100}, {Socks5: busy.Addr().String()}, {Exposes: []Expose{{"tcp", 1, "a:1"}, {"tcp", 1, "b:1"}}}} {
		w.prepare("a", &cfg)
		if _, err := Open(cfg); err == nil {
			t.Errorf("opened with %+v", cfg)
		}
	}
}
