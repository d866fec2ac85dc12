package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

// In the mode that small devices use, the heap may grow by leastGrowth percent between
// collections, or by headroom bytes as far as busyHeap. Go's own pacing is a percentage
// alone, which either collects a small heap all the time or lets a large one double.
const (
	leastGrowth, mostGrowth = 20, 100
	headroom, busyHeap      = 4 << 20, 9 << 20
)

func growth(live uint64) int {
	room := min(headroom, busyHeap-min(live, busyHeap))
	return int(max(leastGrowth, min(100*room/max(live, 1), mostGrowth)))
}

// A pace is the collector's setting, and the live heap that it goes by.
type pace struct {
	percent int
	usual   uint64
}

// spikeGrowth is the least percentage while the live heap is above the usual.
const spikeGrowth = 10

// smallHeap is too little to threaten the peak, so any rise up to it is believed at once.
const smallHeap = 6 << 20

// after takes in a collection. Whatever is allocated during one counts as live, which is
// megabytes if the process is short of CPU, so a rise of up to headroom is believed only slowly.
func (p pace) after(live uint64) pace {
	live = max(live, 1)
	usual := live
	if p.percent != 0 {
		usual = min(live, max(p.usual+live/32, live-min(live, headroom), smallHeap))
	}
	want := max(int(usual*uint64(100+growth(usual))/live)-100, spikeGrowth)
	if want < p.percent || want > p.percent+10 || p.percent < leastGrowth { // a change stops the world, so small ones are skipped
		p.percent = want - want%5
	}
	return pace{p.percent, usual}
}

// Each link and proxied connection has goroutines, and a tunnel has none. With more than crowd goroutines or crowdTunnels a device
// is no small one, and what its heap gains is connections that will stay, so it may grow by at least crowdGrowth percent.
const crowd, crowdTunnels, crowdGrowth = 500, 128, 60

// countTunnels is that of the process's daemon, while one runs.
var countTunnels atomic.Pointer[func() int]

func isCrowded() bool {
	count := countTunnels.Load()
	return runtime.NumGoroutine() > crowd || count != nil && (*count)() > crowdTunnels
}

// A device among manyMembers holds megabytes that never turn to garbage, and each change brings it a long seal to check.
// With the least growth it would collect at every second or third change, which is a sixth of its work.
const manyMembers, manyMembersGrowth = 30_000, 45

// countMembers is that of the process's daemon, while one runs.
var countMembers atomic.Pointer[func() int]

// paceCollector applies that to the process, from now on.
var paceCollector = sync.OnceFunc(func() { repace(pace{}) })

// repace runs again after each collection.
func repace(last pace) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	next := last.after(live[0].Value.Uint64())
	if count := countMembers.Load(); count != nil && (*count)() > manyMembers {
		next.percent = max(next.percent, manyMembersGrowth)
	}
	if isCrowded() {
		next.percent = max(next.percent, crowdGrowth)
	}
	if next.percent != last.percent {
		debug.SetGCPercent(next.percent)
	}
	runtime.AddCleanup(new([32]byte), repace, next)
}
