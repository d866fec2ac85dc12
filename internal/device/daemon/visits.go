package daemon

import (
	"qmesh/internal/core/visits"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/flowlog"
)

func (d *Daemon) ownVisits() visits.Journal {
	if d.tunnel != nil {
		return d.tunnel.Visits().Whole()
	}
	return flowlog.ReadJournal(flowlog.Config{Filter: &filter.Filter{Clock: d.cfg.Clock}, Dir: d.cfg.Dir, Restored: d.View().Restored})
}
