package prompt

import (
	"testing"
	"time"
)

func TestAFloodGetsATenthOfACore(t *testing.T) {
	var a allowance
	var ahead time.Duration
	start := time.Now()
	for now := start; now.Sub(start) < time.Minute; now = now.Add(time.Millisecond) {
		if a.lasts(now) {
			a.spend(now, time.Millisecond)
			ahead += time.Millisecond
		}
	}
	if want := 6*time.Second + burst; (ahead - want).Abs() > 10*time.Millisecond {
		t.Errorf("the process was ahead for %v of a minute, want %v", ahead, want)
	}
}

func TestOneLongTurnDoesNotUseUpTheAllowance(t *testing.T) {
	var a allowance
	now := time.Now()
	if a.spend(now, time.Second); !a.lasts(now) {
		t.Errorf("the next order must wait %v to go ahead", a.earned.Sub(now))
	}
}
