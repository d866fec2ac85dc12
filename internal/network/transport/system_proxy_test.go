package transport

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/netip"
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
