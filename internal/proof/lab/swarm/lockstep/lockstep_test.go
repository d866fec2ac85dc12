//go:build linux

package lockstep

import (
	"testing"
	"time"
)

func TestAKernelsStampIsAgedByTheClockAndNotByRealTime(t *testing.T) {
	followed = new(Clock)
	advance := func(by time.Duration) {
		for until := followed.Now() + by; followed.Now() < until; {
			followed.set(followed.Now() + tick)
		}
	}
	advance(20 * time.Second)
	time.Sleep(time.Millisecond)
	stamp := time.Now()
	time.Sleep(time.Millisecond)
	if age := Since(stamp); age != 0 {
		t.Errorf("the clock has stood still, and the stamp is %v old", age)
	}
	if advance(700 * time.Millisecond); Since(stamp) != 700*time.Millisecond {
		t.Errorf("after 700 ms, the stamp is %v old", Since(stamp))
	}
}
