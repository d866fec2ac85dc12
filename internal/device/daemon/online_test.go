package daemon

import (
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/core/lease"
)

// A heldClock moves only when it is told to.
type heldClock struct {
	clock.System
	start clock.Time
	ahead atomic.Int64
}

func (c *heldClock) Now() clock.Time {
	now, ahead := c.start, time.Duration(c.ahead.Load())
	now.Boot, now.Wall = now.Boot+ahead, now.Wall.Add(ahead)
	return now
}

func TestASlowStartLeavesTheWaitForNewsWhole(t *testing.T) {
	t.Parallel()
	m, c, cfg := clinics(t), &heldClock{start: clock.System{}.Now()}, newDevice(t)
	cfg.Dir, cfg.Clock = m.install("clinic-1-device-1"), c
	d, err := open(cfg, diskPatience)
	m.must(err)
	defer d.Close()
	c.ahead.Store(int64(lease.Settle + time.Second))
	if m.must(d.goOnline()); !d.View().Syncing {
		t.Error("it has stopped waiting before it could hear anything")
	}
}
