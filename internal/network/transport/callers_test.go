package transport_test

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/transport"
)

// Half of its peers have tunnels to it. The others only send messages and probes, as a hub's callers do.
func TestARestartedServerLearnsWhichPeersStillSendItData(t *testing.T) {
	const half = 20
	specs := append([]spec{{voucher: true}}, make([]spec, 2*half)...)
	muxes, keys := onLoopback(t, "127.0.0.1", specs)
	send := func() {
		for i, mux := range muxes[1:] {
			if i < half {
				mux.SendTunnel(packet.Remote{Key: keys[0]}, 0, burst[0][:100])
			} else {
				mux.Send(keys[0], packet.Replica, nil)
			}
		}
	}
	allReached := func(server *transport.Mux) bool {
		return !slices.ContainsFunc(keys[1:], func(key wire.Key) bool { return server.Route(key).Kind == route.None })
	}
	retry(t, patience, func() bool { send(); return allReached(muxes[0]) })
	muxes[0].Close()
	v := &view.View{Roster: rosterOf(t, specs)}
	server, err := transport.Open(transport.Config{Key: keyOf(0), Log: testLog, Listen: muxes[0].LocalAddr(), View: func() *view.View { return v }})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	var callers sync.Map
	server.HandleCallers(func(key wire.Key) { callers.Store(key, true) })
	called := func(key wire.Key) bool { _, ok := callers.Load(key); return ok }
	retry(t, patience, func() bool { send(); return allReached(server) })
	server.Close()
	if !slices.ContainsFunc(keys[1:1+half], called) || slices.ContainsFunc(keys[1+half:], called) {
		t.Error("it was told of no peer with a tunnel, or of one without")
	}
}

// Each question draws more answers than the backlog holds, from a handler that a clerk may be running.
func TestABusyNodeSendsEveryHandshakeThatItsHandlersAskFor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	const clients, questions, answers = 8, 5, 600
	muxes, keys := onLoopback(t, "127.0.0.1", append([]spec{{voucher: true}}, make([]spec, clients)...))
	server := muxes[0]
	for _, mux := range muxes[1:] {
		retry(t, patience, func() bool {
			mux.Send(keys[0], packet.Handshakes, nil)
			return mux.Route(keys[0]).Kind != route.None
		})
	}
	var answered atomic.Uint64
	server.Handle(packet.Handshakes, func(from wire.Key, body []byte) {
		for range answers * len(body) {
			server.Send(from, packet.Handshakes, nil)
		}
		answered.Add(uint64(len(body)))
	})
	var asking sync.WaitGroup
	for _, mux := range muxes[1:] {
		asking.Go(func() {
			for range questions {
				mux.Send(keys[0], packet.Handshakes, []byte{1})
			}
		})
	}
	for range clients {
		asking.Go(func() { // which keeps the node busy
			for began := time.Now(); answered.Load() < clients*questions && time.Since(began) < patience; {
				server.Stats()
			}
		})
	}
	asking.Wait()
	retry(t, patience, func() bool { return server.Stats().Control.TxPackets >= clients*questions*answers })
}
