package tunnel

import (
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/device/tunnel/repair"
	"qmesh/internal/device/tunnel/session"
)

// A protector sends parity to one peer, which has asked for that.
type protector struct {
	t    *Tunnel
	peer *session.Peer

	mu     sync.Mutex
	blocks repair.Protector[*sent]
	// timer closes the open block, and drops the protector at expiry.
	timer  *time.Timer
	expiry time.Duration
}

func (t *Tunnel) protectorOf(p *session.Peer) *protector {
	value, _ := t.repeating.protectors.Load(p)
	found, _ := value.(*protector)
	return found
}

// requestParity runs only in serveRepeats.
func (t *Tunnel) requestParity(r request) {
	p := t.protectorOf(r.peer)
	if p == nil && r.Parity == 0 {
		return
	}
	if p == nil {
		p = &protector{t: t, peer: r.peer}
		p.timer = time.AfterFunc(rememberPathFor, p.wake)
		t.repeating.protectors.Store(r.peer, p)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.blocks.Request(int(r.Parity))
	p.expiry = t.sessions.Uptime() + rememberPathFor
}

// protect takes messages that have just left.
func (t *Tunnel) protect(peer *session.Peer, messages []*sent, now time.Duration) {
	p := t.protectorOf(peer)
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range messages {
		p.send(p.blocks.Add(now, m.message, m))
	}
	p.expiry = now + rememberPathFor
	p.flush(now)
}

func (p *protector) flush(now time.Duration) {
	p.send(p.blocks.Flush(now))
	at, open := p.blocks.Due()
	if !open {
		at = p.expiry
	}
	p.timer.Reset(max(at-now, wait.Soon))
}

func (p *protector) wake() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := p.t.sessions.Uptime(); now < p.expiry && p.t.ctx.Err() == nil {
		p.flush(now)
	} else {
		p.t.repeating.protectors.CompareAndDelete(p.peer, p)
	}
}

// send withholds a block's parity if the gate would now stop any of its packets, since the peer may have missed just that one.
func (p *protector) send(blocks []repair.Block[*sent]) {
	for _, b := range blocks {
		parity, first := b.Parity(), b.Parcels[0]
		if !slices.ContainsFunc(b.Parcels, func(m *sent) bool { return p.t.judgeAgain(m.packet) != "" }) {
			p.t.counts.parity.Add(uint64(len(parity)))
			p.t.sendRepairs(first.session, first.tos.DSCP(), parity)
		}
	}
}
