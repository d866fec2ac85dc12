package check

import (
	"time"

	"qmesh/internal/proof/lab/record"
)

// A Start is how the mesh came up. Its times count from the first daemon's start.
type Start struct {
	LastDaemon time.Duration `json:"last_daemon"`
	LastLease  time.Duration `json:"last_lease"`
	// Waits holds the time from each daemon's start to its lease.
	Waits []time.Duration `json:"-"`
}

func (w *world) start() (s Start) {
	for _, d := range w.own {
		started, leased := d.first(record.Started, 0, nil), d.first(record.Leased, 0, nil)
		if early := started != nil && started.At < w.run.from; early && leased != nil && !d.Joining {
			zero := w.events[record.Started][0].At
			s.LastDaemon, s.LastLease = max(s.LastDaemon, started.At.Sub(zero)), max(s.LastLease, leased.At.Sub(zero))
			s.Waits = append(s.Waits, leased.At.Sub(started.At))
		}
	}
	return s
}
