package usernet

import (
	"io"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/faketime"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
)

func TestAnIdleConnectionOutlastsAnOutageOfUpToADay(t *testing.T) {
	for outage, want := range map[time.Duration]tcp.EndpointState{23 * time.Hour: tcp.StateEstablished, 25 * time.Hour: tcp.StateError} {
		clock := faketime.NewManualClock()
		a, b := pair(t)
		a.cfg.clock = clock
		var down atomic.Bool
		r := fast
		r.drop = func([]byte) bool { return down.Load() }
		go r.carry(a, b, 1, new(atomic.Int64))
		go r.carry(b, a, 1, new(atomic.Int64))
		l, err := b.Listen(9)
		if err != nil {
			t.Fatal(err)
		}
		c, err := a.Dial(t.Context(), "tcp", netip.AddrPortFrom(server, 9))
		if err != nil {
			t.Fatal(err)
		}
		served, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		down.Store(true)
		clock.Advance(outage)
		down.Store(false)
		if got := tcp.EndpointState(c.(conn).endpoint.State()); got != want {
			t.Fatalf("after an outage of %v the connection is %v", outage, got)
		}
		if want == tcp.StateEstablished {
			_, _ = io.WriteString(c, "x")
			if _, err := served.Read(make([]byte, 1)); err != nil {
				t.Errorf("after an outage of %v: %v", outage, err)
			}
		}
	}
}
