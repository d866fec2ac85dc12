package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// In the mode that small devices use, the heap may grow by leastGrowth percent between
// collections, or by headroom bytes if that is more. Go's own pacing is a percentage
// alone, which either collects a small heap all the time or lets a large one double.
const (
	leastGrowth, mostGrowth = 35, 100
	headroom                = 4 << 20
)

func growth(live uint64) int {
	return int(min(max(100*headroom/max(live, 1), leastGrowth), mostGrowth))
}

// paceCollector applies that to the process, from now on.
var paceCollector = sync.OnceFunc(func() { repace(0) })

// repace runs again after each collection. A change stops the world, so small ones are skipped.
func repace(percent int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	if want := growth(live[0].Value.Uint64()); want < percent || want > percent+10 {
		percent = want - want%5
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new([32]byte), repace, percent)
}
