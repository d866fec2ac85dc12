package lease

import (
	"testing"
	"time"
)

func TestARecordSaysWhenTheLastWouldGiveALongerLease(t *testing.T) {
	w := newWorld(t, 3, 1, time.Hour)
	d := w.laptop(1)
	w.wantLeases(t, time.Minute, d)
	for _, step := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		d.skew += step
		if d.step(); d.stored.Shorter != (step < 0) {
			t.Errorf("after the clock stepped by %v, shorter is %t", step, d.stored.Shorter)
		}
	}
}
