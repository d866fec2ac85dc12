package tunnel

import (
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/session"
)

// maxResubmitted bounds the packets that wait for the stack's reader: those
// relayed for phones, and those released when a session starts.
const maxResubmitted = 8192

// A requeue is the way back in for packets that have been judged once, and must be again before they leave.
type requeue struct {
	mu    sync.Mutex
	again []session.Staged
}

// resubmit takes over packets whose origin has been checked.
func (t *Tunnel) resubmit(staged ...session.Staged) {
	if len(staged) == 0 {
		return
	}
	q := &t.resubmitted
	q.mu.Lock()
	room := min(len(staged), maxResubmitted-len(q.again))
	q.again = append(q.again, staged[:room]...)
	q.mu.Unlock()
	t.counts.drop(session.ErrQueueFull, len(staged)-room)
	t.stack.Wake()
}

func (q *requeue) take(most int) []session.Staged {
	q.mu.Lock()
	defer q.mu.Unlock()
	taken := q.again[:min(most, len(q.again))]
	if q.again = q.again[len(taken):]; len(q.again) == 0 {
		q.again = nil
	}
	return taken
}

// inject sends a packet that the daemon has made, as if it came from the stack.
func (t *Tunnel) inject(packet []byte) wire.Refusal {
	pass := t.filter.Pass()
	refusal := pass.Check(packet, policy.Local).Refusal
	if refusal == "" {
		t.resubmit(session.NewStaged(&pass, packet))
	}
	return refusal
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
	pass := t.filter.Pass()
	refusal := pass.Carries(c.src, c.dst)
	if refusal != "" {
		t.counts.drop(refusal, packets)
	}
	return refusal == ""
}
