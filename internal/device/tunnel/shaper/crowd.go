package shaper

import (
	"sync/atomic"
	"time"
)

// A device's free tunnels send one probe in crowdGap between them. None waits over longestGap.
const crowdGap, longestGap = 2 * time.Millisecond, probeWithin / 2

// A Crowd spaces out those probes. Each costs as much processor time as 50 KB of data, and
// 200 busy tunnels would send 10,000 a second. The zero value is ready for use. It takes no lock.
type Crowd struct {
	// size counts the tunnels that have had a probe due in this period of probeWithin, and earlier those of the one before.
	period, size, earlier atomic.Int64
}

// Admits reports whether a tunnel's probe, which is due, may leave.
func (c *Crowd) Admits(now time.Duration, m *Meter) bool {
	period := int64(now/probeWithin) + 1
	if last := c.period.Load(); period > last && c.period.CompareAndSwap(last, period) {
		if c.earlier.Store(c.size.Swap(0)); period > last+1 {
			c.earlier.Store(0)
		}
	}
	if m.countedIn.Swap(period) != period {
		c.size.Add(1)
	}
	gap := min(crowdGap*time.Duration(max(c.size.Load(), c.earlier.Load())), longestGap)
	if gap > probeGap && now-time.Duration(m.admittedAt.Load()) < gap {
		return false
	}
	m.admittedAt.Store(int64(now))
	return true
}
