package transport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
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
