package transport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http/httpproxy"

	"qmesh/internal/network/directory"
)

func TestCopiesToASilentRemoteSlowDown(t *testing.T) {
	t.Parallel()
	var r remote
	var copied []int
	for ms := 0; ms < 30_000; ms++ {
		if r.miss(time.UnixMilli(int64(ms))) {
			copied = append(copied, ms/1000)
		}
	}
	if want := []int{2, 3, 5, 9, 17, 25}; !slices.Equal(copied, want) {
		t.Errorf("copies at %v s, want %v", copied, want)
	}
}

func TestASparePortTakesOverOnlyIfItAloneIsAnswered(t *testing.T) {
	t.Parallel()
	for _, mainAnswers := range []bool{true, false} {
		main, spare, answer := new(systemPort), new(systemPort), datagram{from: netip.MustParseAddrPort("192.0.2.1:41820")}
		s := &systemSocket{system: new(system), main: main}
		s.host.state.Store(new(hostState))
		s.latest.Store(main)
		main.proved.Store(true)
		r, want := s.remotes.get(answer.from), spare
		r.misses = silentAfter
		if mainAnswers {
			s.heard(main, answer)
			want = main
		}
		if s.heard(spare, answer); r.port != want || s.usualPort(netip.MustParseAddr("192.0.2.2"), s.host.now()) != want {
			t.Errorf("the wrong port is in use, where the main one's answer is %v", mainAnswers)
		}
	}
}

// askProxy dials a name that does not resolve, through a proxy that gives one reply. It returns what the daemon logged.
func askProxy(ctx context.Context, t *testing.T, reply string) (logged string, _ error) {
	var log bytes.Buffer
	p, err := newWebProxy(&httpproxy.Config{HTTPSProxy: "nurse:secret@proxy.example:3128"}, slog.New(slog.NewTextHandler(&log, nil)))
	if err != nil {
		t.Fatal(err)
	}
	addrs, err := p.resolve(ctx, "gateway.example", func(context.Context, string, string) ([]netip.Addr, error) { return nil, io.EOF })
	if err != nil || !p.standsIn(addrs[0]) {
		t.Fatal(addrs, err)
	}
	_, err = p.dial(ctx, directory.Target{Addr: netip.AddrPortFrom(addrs[0], 443), Name: "gateway.example"}, func(_ context.Context, address string) (net.Conn, error) {
		near, far := net.Pipe()
		t.Cleanup(func() { far.Close() })
		go func() {
			if r, err := http.ReadRequest(bufio.NewReader(far)); err == nil && r.RequestURI == "gateway.example:443" && address == "proxy.example:3128" {
				_, _ = io.WriteString(far, reply)
			}
		}()
		return near, nil
	})
	return log.String(), err
}

func TestAProxysRefusalIsLogged(t *testing.T) {
	t.Parallel()
	if logged, err := askProxy(t.Context(), t, "HTTP/1.0 200 Connection established\r\n\r\n"); err != nil || logged != "" {
		t.Error(logged, err)
	}
	for reply, want := range map[string]string{
		"HTTP/1.1 407 \x1b[2J\r\n\r\n":                        "407 Proxy Authentication Required",
		"SSH-2.0-OpenSSH\r\n":                                 "reading the proxy's answer",
		"HTTP/1.1 200 OK\r\nX: " + strings.Repeat("x", 1<<20): "reading the proxy's answer",
	} {
		if logged, err := askProxy(t.Context(), t, reply); err == nil || !strings.Contains(logged, want) || strings.Contains(logged, "secret") {
			t.Errorf("%.30q: %v, and logged %q", reply, err, logged)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := askProxy(ctx, t, ""); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a silent proxy: %v", err)
	}
}

func TestProxySettings(t *testing.T) {
	t.Parallel()
	for _, bad := range []string{"socks5://proxy.example", "http://nurse:se/cret@proxy.example", "http://", "proxy example"} {
		if _, err := newWebProxy(&httpproxy.Config{HTTPSProxy: bad}, nil); err == nil || strings.Contains(err.Error(), "cret") {
			t.Errorf("%q: %v", bad, err)
		}
	}
	p, _ := newWebProxy(&httpproxy.Config{HTTPSProxy: "http://proxy.example/", NoProxy: "10.0.0.0/8,.clinic.example"}, slog.New(slog.DiscardHandler))
	names := map[string]string{"192.0.2.1:443": "a.clinic.example", "192.0.2.2:443": "b.example"}
	for addr, want := range map[string]string{"10.1.1.1:443": "10.1.1.1:443", "192.0.2.1:443": "192.0.2.1:443", "192.0.2.2:443": "proxy.example:80 192.0.2.2:443"} {
		var got string
		_, _ = p.dial(t.Context(), directory.Target{Addr: netip.MustParseAddrPort(addr), Name: names[addr]}, func(_ context.Context, address string) (net.Conn, error) {
			got = strings.TrimSpace(got + " " + address)
			return nil, io.EOF
		})
		if got != want {
			t.Errorf("for %s it dialled %s, want %s", addr, got, want)
		}
	}
}

func TestAPacketOnItsWayToAnAddressJustLeftIsNoCall(t *testing.T) {
	t.Parallel()
	fibre, spare := ingress{netip.MustParseAddr("203.0.113.10"), 1}, ingress{netip.MustParseAddr("192.168.1.2"), 2}
	for late, want := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		var r remote
		back := time.Now()
		r.reachedAt(spare, false, back.Add(-time.Hour))
		r.reachedAt(fibre, false, back)
		if r.reachedAt(spare, true, back.Add(late)); r.called != want {
			t.Errorf("after %v, called is %v", late, r.called)
		}
	}
}

func TestANameThatTheLANAnswersItselfIsStillGivenToTheProxy(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "http://proxy.example:3128")
	t.Setenv("NO_PROXY", "none.example")
	n := newSystem(false, slog.New(slog.DiscardHandler))
	n.host.state.Store(&hostState{prefixes: []netip.Prefix{netip.MustParsePrefix("10.9.0.5/24")}})
	for answer, want := range map[string]bool{"10.9.0.1": true, "0.0.0.0": true, "192.0.2.1": false} {
		addrs, err := n.proxy.resolve(t.Context(), "hub.example", func(context.Context, string, string) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr(answer)}, nil
		})
		if err != nil || slices.ContainsFunc(addrs, n.proxy.standsIn) != want {
			t.Errorf("the answer %s gave %v and %v", answer, addrs, err)
		}
	}
}

func TestNamesThatShareABlockPagesAddressAreEachGivenToTheProxy(t *testing.T) {
	t.Parallel()
	p, _ := newWebProxy(&httpproxy.Config{HTTPSProxy: "http://proxy.example/"}, slog.New(slog.DiscardHandler))
	hubs := map[string]netip.Addr{}
	for _, name := range []string{"a.example", "b.example", "a.example"} {
		addrs, _ := p.resolve(t.Context(), name, func(context.Context, string, string) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr("192.0.2.1")}, nil
		})
		hubs[name] = addrs[0]
	}
	if hubs["a.example"] == hubs["b.example"] {
		t.Errorf("both are at %v, and only one would be dialled", hubs["a.example"])
	}
	for name, addr := range hubs {
		near, far := net.Pipe()
		go func() {
			_, _ = p.dial(t.Context(), directory.Target{Addr: netip.AddrPortFrom(addr, 443), Name: name}, func(context.Context, string) (net.Conn, error) { return near, nil })
		}()
		if r, err := http.ReadRequest(bufio.NewReader(far)); err != nil || r.RequestURI != name+":443" {
			t.Errorf("for %s the proxy got %v, %v", name, r, err)
		}
		far.Close()
	}
}
