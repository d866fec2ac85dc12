package session

import (
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/wg"
)

// A device that has restarted recalls the daemons that still send on its old sessions. Their packets prompt each
// repeat, since only this end knows whether a message was lost or is still in its queue. See journal/restarting-a-server.md.

// recallGap lets every packet of a flow of two a second prompt one.
const recallGap = 400 * time.Millisecond

// Recall takes a sign that a member is sending on a session that we lack. It never blocks.
// Anyone can forge that, so it leads to a handshake only with a daemon that has no session.
func (t *Table) Recall(from wire.Key) {
	m, ok := t.cfg.View().Member(from)
	if !ok || m.Phone() || t.cfg.Refuses(from) != "" {
		return
	}
	if p, now := t.Peer(m), t.Uptime(); now >= p.nextRecall.get() {
		p.nextRecall.set(now + recallGap)
		t.recalls.join(from, p)
	}
}

// recall starts a handshake, or else invites one. If the peer has yet to use a session of ours, it may have missed our first packet on that.
func (p *Peer) recall(now time.Duration) {
	t, answered := p.table, p.unproven.Load()
	switch s := p.Current(now); {
	case s != nil && s.awaitsPeer(now) && now-s.made >= recallGap/2:
		p.keepalive(now)
	case s != nil, t.initiations.has(p.key):
	case answered != nil && now-answered.made < recallGap/2: // its packet left before our response came
	case p.initiating != nil:
		p.repeatOnRequest(now)
	case p.invited(now), p.awaited(now), t.unanswered.Load() >= maxUnanswered:
		p.inviteAfter(t.turnaround(), now)
	default:
		p.initiate(now, maxUnanswered)
	}
}

// invited reports whether the peer has lately been asked to start a handshake. One of ours would cross that, and double the work.
func (p *Peer) invited(now time.Duration) bool {
	return p.invitedAt != 0 && now-p.invitedAt < p.table.spacing()+wg.RekeyTimeout
}
