package transport

import (
	"testing"
	"time"
)

func TestARecordingPlayedInALoopGetsThroughOnce(t *testing.T) {
	t.Parallel()
	for _, recorded := range []uint64{200, 750, 100_000} {
		var s seen
		passed := uint64(0)
		for now := time.Duration(0); now < 4*leastAge; now += leastAge / 3 {
			for tag := range recorded {
				if s.add(now, tag, true) {
					passed++
				}
			}
		}
		if passed != recorded {
			t.Errorf("%d of %d recorded messages got through", passed, recorded)
		}
	}
}

func TestWhatIsRememberedOfASenderIsBounded(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		gap    time.Duration
		member bool
		most   int
	}{
		"a quiet member":  {time.Minute, true, 2 * leastSeen},
		"a busy member":   {0, true, 2 * mostSeen},
		"a busy stranger": {0, false, 2 * leastSeen},
	} {
		var s seen
		for i := range 3 * mostSeen {
			if !s.add(time.Duration(i)*c.gap, uint64(i), c.member) {
				t.Fatalf("%s: a new message was dropped", name)
			}
		}
		if held := len(s.young) + len(s.old); held > c.most {
			t.Errorf("%s: %d messages are remembered", name, held)
		}
	}
}
