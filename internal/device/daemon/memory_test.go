package daemon

import (
	"math"
	"runtime"
	"testing"

	"qmesh/internal/core/roster"
)

func TestATrimFollowsEachBurstOnceItIsOver(t *testing.T) {
	var s trimmer
	var allocated uint64
	for i, period := range []struct {
		allocates uint64
		due       bool
	}{
		{8 * litterBytes, false}, {calmBytes, false}, {0, true}, {0, false},
		{calmBytes - 1, false}, {calmBytes - 1, false}, {2, true}, // a trickle adds up
	} {
		if allocated += period.allocates; s.due(allocated, litterBytes) != period.due {
			t.Errorf("period %d: due is not %v", i, period.due)
		}
	}
}

func TestAHubsLinksFitItsMemory(t *testing.T) {
	for limit, want := range map[int64]int{32 << 20: 1000, 384 << 20: 2457, math.MaxInt64: roster.MaxMembers} {
		if got := mostGuests(limit); got != want {
			t.Errorf("%d bytes: %d links, want %d", limit, got, want)
		}
	}
	if runtime.GOOS == "linux" && limitMemory() == math.MaxInt64 {
		t.Error("the collector has no limit")
	}
}
