package demo

import (
	"testing"
	"time"
)

func TestCountUntilCountsLossBetweenTheMarksOnly(t *testing.T) {
	f := new(flow)
	send := func(arrive ...bool) {
		for _, ok := range arrive {
			if n := f.next(); ok {
				f.arrive(n, time.Now())
				f.arrive(n, time.Now()) // a duplicate hides no loss
			}
		}
	}
	send(false, true)
	start := markOf([]*flow{f})
	send(true, false, false, true, true)
	end := markOf([]*flow{f})
	send(false, true)
	if sent, arrived := start.countUntil(end); sent != 5 || arrived != 3 {
		t.Errorf("%d of %d arrived, want 3 of 5", arrived, sent)
	}
}

func TestCutOffTakesTheLaterOfTheEventAndTheLastPacket(t *testing.T) {
	signed := time.Unix(1000, 0)
	var stolen []*flow
	for _, ms := range [][2]int{{2, -5}, {1, 9}, {4, 3}} { // barred, last packet
		f := &flow{to: new(device), last: signed.Add(time.Duration(ms[1]) * time.Millisecond)}
		f.to.barred.setOnce(signed.Add(time.Duration(ms[0]) * time.Millisecond))
		stolen = append(stolen, f)
	}
	if median, worst := cutOff(signed, stolen); median != 4*time.Millisecond || worst != 9*time.Millisecond {
		t.Errorf("median %s and worst %s, want 4ms and 9ms", median, worst)
	}
}
