package transport

import (
	"context"
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAResolverThatFailsAtFirstDoesNotHoldUpNAT64(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		n := nat64{lookUp: func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
			if time.Since(began) < 3*time.Second {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return []netip.Addr{netip.MustParseAddr("64:ff9b::192.0.0.170")}, nil
		}}
		n.setPrefixes([]netip.Prefix{netip.MustParsePrefix("2001:db8::9/64")})
		var got netip.AddrPort
		for ok := false; !ok && time.Since(began) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
			got, ok = n.detour(netip.MustParseAddrPort("192.0.2.1:1"), syscall.ENETUNREACH)
		}
		if got != netip.MustParseAddrPort("[64:ff9b::192.0.2.1]:1") {
			t.Errorf("after 5 s it sends to %v", got)
		}
		time.Sleep(time.Minute)
	})
}
