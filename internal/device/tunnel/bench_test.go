package tunnel

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/device/tunnel/wg"
)

// BenchmarkAnswering has a server that has just started answer 9,800 devices, from the note that it is given to the one that it sends.
func BenchmarkAnswering(b *testing.B) {
	var names []string
	for i := range 9800 {
		names = append(names, fmt.Sprint("n", i))
	}
	w := newWorld(b, append(names, "server")...)
	target, _ := w.org.Head.Roster.ByName("server")
	notes := map[wire.Key][]byte{}
	for _, name := range names {
		_, message := wg.NewIdentity(chaintest.TunnelKey(1, name)).Initiate(target.Tunnel, 1, wg.NextStamp(wg.Stamp{}), true)
		notes[w.org.Key(name)] = wire.Encode(note{Version: noteVersion, Kind: initiation, Packet: message, Stamp: 1, Epochs: []uint64{1}})
	}
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for b.Loop() {
		server := w.up("server")
		before, sent, began := heap(), w.notes.Load(), time.Now()
		for from, body := range notes {
			for server.queueNote(from, body) == ErrQueueFull {
				time.Sleep(time.Millisecond)
			}
		}
		for w.notes.Load() < sent+int64(len(notes)) {
			time.Sleep(time.Millisecond)
		}
		b.ReportMetric(float64(len(notes))/time.Since(began).Seconds(), "handshakes/s")
		b.ReportMetric((heap()-before)/float64(len(notes)), "B/peer")
		server.Close()
	}
}
