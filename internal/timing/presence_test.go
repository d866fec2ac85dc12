package timing

import (
	"testing"
	"time"
)

func TestOnlyAnAnswerClearsSuspicion(t *testing.T) {
	var p Presence
	for i, step := range []struct {
		event func(time.Duration)
		at    time.Duration
		want  State
	}{
		{p.Hear, 0, Up},
		{p.Probe, time.Second, Suspect},
		{p.Hear, 2 * time.Second, Suspect},
		{p.Probe, time.Second + DownAfter, Suspect},
		{p.Probe, 2*time.Second + DownAfter, Down},
		{p.Hear, time.Minute, Down},
		{p.Answer, time.Minute, Up},
	} {
		step.event(step.at)
		if p.Expire(step.at); p.State != step.want {
			t.Fatalf("after step %d it is %v", i, p.State)
		}
	}
}

func TestABackoffShortensAtOnceWithItsLimit(t *testing.T) {
	var b Backoff
	if !b.Take(0, time.Hour, time.Hour) || b.Take(time.Minute, time.Second, time.Hour) || !b.Take(time.Minute, time.Second, time.Minute) {
		t.Errorf("it ended as %+v", b)
	}
}
