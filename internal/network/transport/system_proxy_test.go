package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http/httpproxy"

	"qmesh/internal/base/wait"
	"qmesh/internal/network/timing"
)

func TestALaptopDialsDirectlyOnlyIfItsProxyIsOutOfReach(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p, _ := newWebProxy(&httpproxy.Config{HTTPSProxy: "http://proxy.example/"}, slog.New(slog.DiscardHandler))
		hub := netip.MustParseAddrPort("192.0.2.1:443")
		for proxy, want := range map[string]bool{"is unknown": true, "is silent": true, "hangs up": false, "is slow to hang up": false} {
			ctx, cancel := context.WithTimeout(t.Context(), timing.Dial)
			_, err := p.dial(ctx, hub, func(ctx context.Context, address string) (net.Conn, error) {
				switch {
				case address == hub.String(), proxy == "hangs up", proxy == "is slow to hang up" && wait.For(ctx, timing.Dial-time.Second) == nil:
					near, far := net.Pipe()
					return near, far.Close()
				case proxy == "is silent":
					<-ctx.Done()
				}
				return nil, io.EOF
			})
			cancel()
			if (err == nil) != want {
				t.Errorf("with a proxy that %s: %v", proxy, err)
			}
		}
	})
}

func TestSilentAddressesOfAProxyDoNotHideALiveOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, within := range []time.Duration{timing.Dial, timing.Knock} {
			for silent := range 30 {
				ctx, cancel := context.WithTimeout(t.Context(), within)
				_, err := dialAny(ctx, append(slices.Repeat([]string{"silent"}, silent), "live"), func(ctx context.Context, address string) (net.Conn, error) {
					if address == "silent" {
						<-ctx.Done()
					}
					if err := wait.For(ctx, within/4); err != nil {
						return nil, err
					}
					near, far := net.Pipe()
					return near, far.Close()
				})
				cancel()
				if err != nil {
					t.Errorf("behind %d silent addresses, within %v: %v", silent, within, err)
				}
			}
		}
	})
}

func TestOnlyOneConnectionToAProxyIsKept(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		slow, _ := net.Pipe()
		quick, quickFar := net.Pipe()
		conn, err := dialAny(t.Context(), []string{"slow", "refusing", "quick"}, func(ctx context.Context, address string) (net.Conn, error) {
			switch address {
			case "slow":
				<-ctx.Done()
				return slow, nil
			case "quick":
				return quick, nil
			}
			return nil, io.EOF
		})
		if conn != slow {
			t.Errorf("it did not return the first address's connection: %v", err)
		}
		if _, err := quickFar.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("the other connection: %v", err)
		}
	})
}

func TestAProxyIsAskedByANameOnlyWhileThatLeadsToTheAddress(t *testing.T) {
	t.Parallel()
	hub := netip.MustParseAddrPort("192.0.2.1:443")
	for fate, c := range map[string]struct {
		now  []netip.Addr
		err  error
		want string
	}{
		"stays": {now: []netip.Addr{hub.Addr()}, want: "hub.example:443"},
		"moves": {now: []netip.Addr{hub.Addr().Next()}, want: hub.String()},
		"dies":  {err: &net.DNSError{IsNotFound: true}, want: hub.String()},
	} {
		p, _ := newWebProxy(&httpproxy.Config{HTTPSProxy: "http://proxy.example/"}, slog.New(slog.DiscardHandler))
		resolve := func(addrs []netip.Addr, err error) {
			if _, err := p.resolve(t.Context(), "hub.example", func(context.Context, string, string) ([]netip.Addr, error) { return addrs, err }); err != nil {
				t.Fatal(err)
			}
		}
		resolve([]netip.Addr{hub.Addr()}, nil)
		resolve(c.now, c.err)
		near, far := net.Pipe()
		go func() {
			_, _ = p.dial(t.Context(), hub, func(context.Context, string) (net.Conn, error) { return near, nil })
		}()
		request, err := http.ReadRequest(bufio.NewReader(far))
		far.Close()
		if err != nil {
			t.Fatal(err)
		}
		if request.Host != c.want {
			t.Errorf("once the name %s, the proxy is asked for %s", fate, request.Host)
		}
	}
}

// dialDeadName dials a hub through a proxy that passes its address, and gives some reply to its name.
func dialDeadName(ctx context.Context, toName string) error {
	hub := netip.MustParseAddrPort("192.0.2.1:443")
	p, _ := newWebProxy(&httpproxy.Config{HTTPSProxy: "http://proxy.example/"}, slog.New(slog.DiscardHandler))
	_, _ = p.resolve(ctx, "hub.example", func(context.Context, string, string) ([]netip.Addr, error) { return []netip.Addr{hub.Addr()}, nil })
	_, err := p.dial(ctx, hub, func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			reply := toName
			if r, err := http.ReadRequest(bufio.NewReader(far)); err == nil && r.Host == hub.String() {
				reply = "HTTP/1.1 200 OK\r\n\r\n"
			}
			_, _ = io.WriteString(far, reply)
		}()
		return near, nil
	})
	return err
}

func TestAProxyThatCannotFindANameIsAskedForTheAddress(t *testing.T) {
	t.Parallel()
	for status, want := range map[string]bool{"503": true, "404": true, "407": false} {
		if err := dialDeadName(t.Context(), "HTTP/1.1 "+status+" No\r\n\r\n"); (err == nil) != want {
			t.Errorf("after a %s for the name: %v", status, err)
		}
	}
}

// This passes while the bug shows. The proxy takes longer than the whole dial to find that the name is dead.
func TestKnownIssueAProxyThatIsSlowToRefuseANameIsNotAskedForTheAddress(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), timing.Dial)
		defer cancel()
		if dialDeadName(ctx, "") == nil {
			t.Error("it connected")
		}
	})
}

// This passes while the bug shows. The hub has given up the name, but the daemon takes the ban on that for a ban on the hub.
func TestKnownIssueABanOnAHubsFormerNameHidesItsAddress(t *testing.T) {
	t.Parallel()
	if dialDeadName(t.Context(), "HTTP/1.1 403 No\r\n\r\n") == nil {
		t.Error("it connected")
	}
}
