package daemon

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestTheCollectorTightensAsTheHeapGrows(t *testing.T) {
	paceCollector()
	settles := func(want func(percent uint64) bool) bool {
		percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for range 500 {
			runtime.GC()
			if metrics.Read(percent); want(percent[0].Value.Uint64()) {
				return true
			}
			time.Sleep(10 * time.Millisecond)
		}
		return false
	}
	large := make([]byte, 64<<20)
	if !settles(func(percent uint64) bool { return percent == leastGrowth }) {
		t.Error("a large heap may still grow by more than the least")
	}
	release := make(chan struct{})
	for range crowd {
		go func() { <-release }()
	}
	if !settles(func(percent uint64) bool { return percent == crowdGrowth }) {
		t.Error("a device with many links got no more room")
	}
	close(release)
	if !settles(func(percent uint64) bool { return percent == leastGrowth }) {
		t.Error("it kept that room after they closed")
	}
	countTunnels.Store(new(func() int { return 600 }))
	if !settles(func(percent uint64) bool { return percent == crowdGrowth }) {
		t.Error("a server with many tunnels got no more room")
	}
	countTunnels.Store(nil)
	countMembers.Store(new(func() int { return 100_000 }))
	if !settles(func(percent uint64) bool { return percent == manyMembersGrowth }) {
		t.Error("a device among many members got no more room")
	}
	countMembers.Store(nil)
	if !settles(func(percent uint64) bool { return percent == leastGrowth }) {
		t.Error("it kept that room after they closed")
	}
	runtime.KeepAlive(large)
	if !settles(func(percent uint64) bool { return percent > leastGrowth }) {
		t.Error("a small heap got no more room")
	}
}

func TestOneLargeCollectionDoesNotRaiseTheGoal(t *testing.T) {
	const usual, spike = 10 << 20, 14 << 20
	p := pace{}.after(usual).after(spike)
	if p.percent != spikeGrowth || p.after(usual).percent != growth(usual) {
		t.Errorf("%d%% after the spike, and then %d%%", p.percent, p.after(usual).percent)
	}
	for range 16 {
		p = p.after(spike)
	}
	if p.percent != leastGrowth {
		t.Errorf("a heap that stays large may grow by only %d%%", p.percent)
	}
}

func TestASmallHeapThatGrowsKeepsItsRoom(t *testing.T) {
	if p := (pace{}).after(3 << 20).after(5 << 20); p.percent != growth(5<<20) {
		t.Errorf("it may grow by %d%%", p.percent)
	}
}

func TestASmallerHeapNeverHasALargerGoal(t *testing.T) {
	goal := func(live uint64) uint64 { return live * uint64(100+growth(live)) / 100 }
	for live := uint64(1 << 20); live < 16<<20; live += 1 << 20 {
		if larger := live + 1<<20; goal(live) > goal(larger)+larger/100 { // percentages are whole
			t.Errorf("%d bytes may grow to %d, and %d only to %d", live, goal(live), larger, goal(larger))
		}
	}
}
