package tunnel

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/flowlog"
)

// arrivals remembers when the gate last accepted a packet from each member, for the receipt of its removal.
type arrivals struct {
	last sync.Map // wire.Key to *atomic.Int64, in Unix milliseconds
}

// record counts a packet as its tunnel's, and also as the phone's if a gateway relayed it.
func (h *arrivals) record(r *roster.Roster, verdict policy.Verdict, now time.Time) {
	h.stamp(verdict.From.Key, now)
	if source := verdict.Source.Addr(); source != verdict.From.Addr {
		if phone, ok := r.ByAddr(source); ok {
			h.stamp(phone.Key, now)
		}
	}
}

func (h *arrivals) stamp(key wire.Key, now time.Time) {
	last, ok := h.last.Load(key)
	if !ok {
		last, _ = h.last.LoadOrStore(key, new(atomic.Int64))
	}
	last.(*atomic.Int64).Store(now.UnixMilli())
}

// LastAccepted returns when the gate last accepted a packet from a key in this run, or zero.
func (t *Tunnel) LastAccepted(key wire.Key) time.Time {
	if last, ok := t.accepted.last.Load(key); ok {
		return time.UnixMilli(last.(*atomic.Int64).Load())
	}
	return time.Time{}
}

// AcceptedSince lists the keys whose LastAccepted is no earlier than a time.
func (t *Tunnel) AcceptedSince(at time.Time) (keys []wire.Key) {
	for key, last := range t.accepted.last.Range {
		if last.(*atomic.Int64).Load() >= at.UnixMilli() {
			keys = append(keys, key.(wire.Key))
		}
	}
	return keys
}

func (t *Tunnel) openVisits() {
	ctx, stop := context.WithCancel(context.Background())
	journal, flush := flowlog.OpenJournal(ctx, flowlog.Config{Filter: t.filter, Dir: t.cfg.Dir, Restored: t.cfg.Restored, Warn: t.warn})
	t.visits, t.closeVisits = journal, func() {
		stop()
		flush()
	}
}

// Visits returns the journal of what each peer has reached.
func (t *Tunnel) Visits() *flowlog.Journal { return t.visits }
