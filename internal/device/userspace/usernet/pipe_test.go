package usernet

import (
	"testing"
	"time"
)

func TestTheWindowFillsALongPathAndQueuesLittle(t *testing.T) {
	const rate, step = 3e6, time.Millisecond // bytes a second
	for rtt, want := range map[time.Duration][2]float64{600 * time.Millisecond: {1, 1.3}, 5 * time.Millisecond: {0, 0}} {
		var p pipe
		p.acknowledge(began, 1, rtt) // the SYN
		full := rate * rtt.Seconds()
		for now := began; now.Sub(began) < 10*time.Second; now = now.Add(step) {
			inFlight := float64(max(p.window, tcpBuffer))
			trip := max(inFlight, full) / rate
			p.acknowledge(now, int64(inFlight/trip*step.Seconds()), time.Duration(trip*float64(time.Second)))
		}
		if got := float64(p.window) / full; got < want[0] || got > want[1] {
			t.Errorf("over %v the window is %.2f times what fills the path", rtt, got)
		}
	}
}
