package links

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
)

// A slowPort takes a second over each check, as a starved machine's may.
type slowPort struct {
	Port
	sending, crowded, sent atomic.Int32
	quick                  atomic.Bool
}

func (p *slowPort) Try(wire.Key, packet.Channel, []byte, bool) {
	if p.sent.Add(1); p.sending.Add(1) > 1 {
		p.crowded.Add(1)
	}
	if !p.quick.Load() {
		time.Sleep(time.Second)
	}
	p.sending.Add(-1)
}

func TestTicksDoNotPileUpBehindASlowPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, port := newLAN(t, 1), new(slowPort)
		h := l.add("slow")
		h.wrap = func(p Port) Port { port.Port = p; return port }
		h.start()
		h.Invite(l.hosts[0].key)
		time.Sleep(time.Minute)
		if port.sent.Load() < 3 || port.crowded.Load() > 0 {
			t.Errorf("%d of %d checks were sent beside another", port.crowded.Load(), port.sent.Load())
		}
		port.quick.Store(true)
		time.Sleep(time.Minute)
	})
}
