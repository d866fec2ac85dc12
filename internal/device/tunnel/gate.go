package tunnel

import (
	"net/netip"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/core/roster"
)

// maxResubmitted bounds the packets that wait for the stack's reader: those
// relayed for phones, and those released when a session starts.
const maxResubmitted = 8192

// A gate is the way back in for packets that have been judged once, and must be again before they leave.
type gate struct {
	t *Tunnel

	mu    sync.Mutex
	again []parcel
}

// resubmit takes over packets whose origin has been checked.
func (g *gate) resubmit(parcels ...parcel) {
	if len(parcels) == 0 {
		return
	}
	g.mu.Lock()
	room := min(len(parcels), maxResubmitted-len(g.again))
	g.again = append(g.again, parcels[:room]...)
	g.mu.Unlock()
	g.t.counts.drop(ErrQueueFull, len(parcels)-room)
	g.t.stack.Wake()
}

func (g *gate) release(p *peer) { g.resubmit(g.t.peers.release(p)...) }

func (g *gate) take(most int) []parcel {
	g.mu.Lock()
	defer g.mu.Unlock()
	taken := g.again[:min(most, len(g.again))]
	if g.again = g.again[len(taken):]; len(g.again) == 0 {
		g.again = nil
	}
	return taken
}

func checkedBefore(*roster.Member, netip.Prefix) bool { return true }

// hold keeps a packet for a peer with no session, and asks for one.
func (g *gate) hold(p *peer, c parcel, now time.Duration) {
	p.used.set(now)
	if !g.t.peers.hold(p, c) {
		g.t.counts.drop(ErrQueueFull, 1)
	}
	if p.usable(now) { // a session began meanwhile, and has released only the others
		g.release(p)
	} else {
		g.t.want(p, now)
	}
}

// A clearance is the two addresses between which some packets passed.
type clearance struct{ src, dst [4]byte }

// clearanceOf takes a packet that has not been translated.
func clearanceOf(packet header.IPv4) clearance {
	return clearance{packet.SourceAddress().As4(), packet.DestinationAddress().As4()}
}

// stands is asked before each system call that moves such packets, so that no batch outlasts a bar, a suspension,
// a lapse or a sleep. The last two change only the clock, and not the view. If it is false, they are counted as dropped.
func (t *Tunnel) stands(c clearance, packets int) bool {
	pass := t.pass()
	refusal := pass.Carries(c.src, c.dst)
	if refusal != "" {
		t.counts.drop(refusal, packets)
	}
	return refusal == ""
}
