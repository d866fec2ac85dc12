package daemon

import "testing"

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
