package session

import (
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/wg"
)

const (
	IdleAfter      = idleAfter
	GiveUpAfter    = giveUpAfter
	SweepEvery     = sweepEvery
	MaxUnanswered  = maxUnanswered
	MaxInvited     = maxInvited
	QueuedControl  = queuedControl
	MaxStagedBytes = maxStagedBytes
	AssuredStaged  = assuredStaged
	ManyStaged     = manyStaged
	Patience       = patience
)

func (t *Table) HasPeers() bool                  { return t.peers.any() }
func (t *Table) Newest(peer wire.Key) *Session   { return t.peers.find(peer).current.Load() }
func (t *Table) Unproven(peer wire.Key) *Session { return t.peers.find(peer).unproven.Load() }
func (t *Table) LoadUntil(end time.Duration)     { t.loadedUntil.set(end) }
func (s *Session) Ends() time.Duration           { return s.ends() }

func (t *Table) WhileLocked(peer wire.Key, f func()) {
	t.peers.find(peer).act(func(time.Duration) { f() })
}

// AdvanceStamp makes a peer's last initiation seem to have come from the future.
func (t *Table) AdvanceStamp(peer wire.Key) {
	p := t.peers.find(peer)
	p.act(func(time.Duration) { p.answered.inner[5]++ })
}

// Usage is what a table holds. StagedByCount is its own count of Staged.
type Usage struct{ Peers, Indices, Staged, StagedByCount, StagedBytes int }

func (t *Table) Usage() Usage {
	t.peers.mu.RLock()
	defer t.peers.mu.RUnlock()
	u := Usage{Peers: len(t.peers.byKey), Indices: len(t.peers.byIndex), StagedByCount: t.peers.stagedPackets, StagedBytes: t.peers.stagedBytes}
	for p := range t.peers.waiting {
		u.Staged += len(p.staged)
	}
	return u
}

func (t *Table) Stamps() *wg.Stamps { return t.cfg.Stamps }
