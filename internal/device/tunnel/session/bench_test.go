package session_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/session"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
)

// BenchmarkAnswering has a server that has just started answer 9,800 devices, from the envelope that it is given to the one that it sends.
func BenchmarkAnswering(b *testing.B) {
	var names []string
	for i := range 9800 {
		names = append(names, fmt.Sprint("n", i))
	}
	w := NewWorld(b, append(names, "server")...)
	target, _ := w.Org.Head.Roster.ByName("server")
	initiations := map[wire.Key][]byte{}
	for _, name := range names {
		_, message := wg.NewIdentity(chaintest.TunnelKey(1, name)).Initiate(target.Tunnel, 1, wg.NextStamp(wg.Stamp{}), true)
		initiations[w.Org.Key(name)] = envelope.Initiation{Handshake: envelope.Handshake{Packet: message, Stamp: 1, Epochs: []uint64{1}}}.Encode()
	}
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for b.Loop() {
		server := w.Up("server")
		before, sent, began := heap(), w.Envelopes.Load(), time.Now()
		for from, body := range initiations {
			for m := Must(envelope.Decode(body)); server.Sessions().Receive(from, m) == session.ErrQueueFull; {
				time.Sleep(time.Millisecond)
			}
		}
		for w.Envelopes.Load() < sent+int64(len(initiations)) {
			time.Sleep(time.Millisecond)
		}
		b.ReportMetric(float64(len(initiations))/time.Since(began).Seconds(), "handshakes/s")
		b.ReportMetric((heap()-before)/float64(len(initiations)), "B/peer")
		server.Close()
	}
}
