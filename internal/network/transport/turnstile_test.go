package transport_test

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/transport"
)

// The node reads the view at each of its steps, so a view that is handed out in turns is a processor that has little time.
func TestARemovalWaitsBehindFewOfTheTunnelsCallers(t *testing.T) {
	const crowd = 400
	peer, body := keyOf(1).Public(), []byte{0x40, 0, 0, 0}
	for name, send := range map[string]func(*transport.Mux){
		"order":     func(m *transport.Mux) { m.Send(peer, packet.Urgent, []byte{packet.OrderKind, 0}) },
		"signature": func(m *transport.Mux) { m.Send(peer, packet.Replica, []byte{0, packet.SignatureKind}) },
		"vote":      func(m *transport.Mux) { m.Send(peer, packet.Replica, body) },
		"link":      func(m *transport.Mux) { _, _ = m.PacketConn().WriteTo(body, transport.Addr(peer)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var starved atomic.Bool
			var callers sync.WaitGroup
			v, turns, sent := &view.View{Roster: rosterOf(t, []spec{{}, {}})}, make(chan struct{}), make(chan struct{})
			mux, err := transport.Open(transport.Config{
				Key: keyOf(0), Log: testLog, Listen: netip.MustParseAddrPort("127.0.0.1:0"),
				View: func() *view.View {
					if starved.Load() {
						<-turns
					}
					return v
				},
			})
			if err != nil {
				t.Fatal(err)
			}
			defer mux.Close()
			defer callers.Wait()
			defer close(turns)
			starved.Store(true)
			for range crowd / 2 {
				callers.Go(func() { mux.Send(peer, packet.Handshakes, body) })
				callers.Go(func() { mux.Withheld(peer, false) })
				callers.Go(func() { mux.Try(peer, packet.Urgent, body, false) })
			}
			time.Sleep(100 * time.Millisecond)
			callers.Go(func() { send(mux); close(sent) })
			for range crowd / 2 {
				select {
				case <-sent:
					return
				case turns <- struct{}{}:
					time.Sleep(10 * time.Millisecond)
				}
			}
			t.Errorf("it still waits after %d steps", crowd/2)
		})
	}
}
