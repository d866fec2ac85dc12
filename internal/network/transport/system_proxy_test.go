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
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http/httpproxy"

	"qmesh/internal/base/wait"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/timing"
)

func TestALaptopDialsDirectlyOnlyIfItsProxyIsOutOfReach(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p, _ := newWebProxy(&httpproxy.Config{HTTPSProxy: "http://proxy.example/"}, slog.New(slog.DiscardHandler))
		hub := netip.MustParseAddrPort("192.0.2.1:443")
		for proxy, want := range map[string]bool{"is unknown": true, "is silent": true, "hangs up": false, "is slow to hang up": false} {
			ctx, cancel := context.WithTimeout(t.Context(), timing.Dial)
			_, err := p.dial(ctx, directory.Target{Addr: hub}, func(ctx context.Context, address string) (net.Conn, error) {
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

// dialPlaces dials a hub's places through a proxy that gives a status to each request, or with none stays silent.
func dialPlaces(t *testing.T, places []directory.Place, statuses map[string]string) (asked []string, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), timing.Dial)
	defer cancel()
	p, _ := newWebProxy(&httpproxy.Config{HTTPSProxy: "http://proxy.example/"}, slog.New(slog.DiscardHandler))
	_, _ = p.resolve(ctx, "hub.example", func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{places[0].Addr.Addr()}, nil
	})
	var mu sync.Mutex
	_, err = p.dial(ctx, directory.TargetAt(places, places[0].Addr), func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			r, err := http.ReadRequest(bufio.NewReader(far))
			if err != nil {
				return
			}
			mu.Lock()
			asked = append(asked, r.Host)
			mu.Unlock()
			if status := statuses[r.Host]; status != "" {
				_, _ = io.WriteString(far, "HTTP/1.1 "+status+" Text\r\n\r\n")
			}
		}()
		return near, nil
	})
	synctest.Wait()
	return asked, err
}

func TestAProxyIsAskedForEachWayThatAHubGives(t *testing.T) {
	t.Parallel()
	const name, address = "hub.example:443", "192.0.2.1:443"
	written := directory.Place{Addr: netip.MustParseAddrPort(address)}
	named := directory.Place{Addr: written.Addr, Name: "hub.example"}
	for what, c := range map[string]struct {
		places            []directory.Place
		toName, toAddress string
		asked             []string
		connects          bool
	}{
		"the name passes":                   {[]directory.Place{written, named}, "200", "403", []string{name}, true},
		"the hub has dropped a banned name": {[]directory.Place{written}, "403", "200", []string{address}, true},
		"it gives the address too":          {[]directory.Place{named, written}, "403", "200", []string{name, address}, true},
		"it gives only a banned name":       {[]directory.Place{named}, "403", "200", []string{name}, false},
		"the password is wrong":             {[]directory.Place{named}, "407", "200", []string{name}, false},
		"the proxy cannot find the name":    {[]directory.Place{named}, "503", "200", []string{name, address}, true},
		"it says so another way":            {[]directory.Place{named}, "404", "200", []string{name, address}, true},
		"it is slow to find that out":       {[]directory.Place{named, written}, "", "200", []string{name, address}, true},
		"only local DNS gives the address":  {[]directory.Place{named}, "", "200", []string{name}, false},
		"it refuses both":                   {[]directory.Place{named, written}, "403", "403", []string{name, address}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			asked, err := dialPlaces(t, c.places, map[string]string{name: c.toName, address: c.toAddress})
			if !slices.Equal(asked, c.asked) || (err == nil) != c.connects {
				t.Errorf("if %s, the proxy is asked for %v: %v", what, asked, err)
			}
		})
	}
}
