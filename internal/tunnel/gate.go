package tunnel

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.zx2c4.com/wireguard/tun"

	"qmesh/internal/policy"
	"qmesh/internal/roster"
)

// maxResubmitted bounds the packets that wait for WireGuard's reader: those
// relayed for phones, and those released when a session starts.
const maxResubmitted = 8192

// A gate is the tun.Device that WireGuard sees. Every packet crosses it.
type gate struct {
	t      *Tunnel
	events chan tun.Event

	mu sync.Mutex
	// again holds packets whose origin has been checked, to be judged again and sent.
	again []parcel

	// taken holds the parcels of the batch that Read is judging.
	taken []parcel
}

func newGate(t *Tunnel) *gate { return &gate{t: t, events: make(chan tun.Event)} }

func (g *gate) File() *os.File           { return nil }
func (g *gate) MTU() (int, error)        { return g.t.cfg.MTU, nil }
func (g *gate) Name() (string, error)    { return "qmesh", nil }
func (g *gate) Events() <-chan tun.Event { return g.events }
func (g *gate) BatchSize() int           { return min(g.t.stack.BatchSize(), g.t.bind.BatchSize()) }

func (g *gate) Close() error {
	close(g.events)
	return g.t.stack.Close()
}

// resubmit takes over packets, for Read to judge again.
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

func (g *gate) takeResubmitted(bufs [][]byte, sizes []int, offset int) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	n := min(len(bufs), len(g.again))
	for i := range n {
		sizes[i] = copy(bufs[i][offset:], g.again[i].packet)
	}
	clear(g.taken)
	g.taken = append(g.taken[:0], g.again[:n]...)
	clear(g.again[:n])
	if g.again = g.again[n:]; len(g.again) == 0 {
		g.again = nil
	}
	return n
}

func checkedBefore(*roster.Member, netip.Prefix) bool { return true }

// Read gives WireGuard the packets to send. One that must not go gets size 0.
func (g *gate) Read(bufs [][]byte, sizes []int, offset int) (n int, err error) {
	g.t.outbound.await()
	origin := policy.Origin(checkedBefore)
	if n = g.takeResubmitted(bufs, sizes, offset); n == 0 {
		origin = policy.Local
		if n, err = g.t.stack.Read(bufs, sizes, offset); n == 0 {
			if err != nil {
				g.t.cancel(fmt.Errorf("the TUN interface failed: %w", err))
				<-g.events // until Close: on an error WireGuard closes itself, under the control goroutine
			}
			return 0, err
		}
	}
	t := g.t
	v, now := t.cfg.View(), t.uptime()
	pass := t.policy.Begin(v, t.cfg.Clock.Now())
	var last policy.Verdict
	var ready bool
	var via *standIn
	var packets, diverted, total uint64
	for i, size := range sizes[:n] {
		packet := bufs[i][offset : offset+size]
		if i < len(g.taken) && g.taken[i].expired(pass.Now()) {
			sizes[i] = 0
			t.counts.drop(ErrNoSession, 1)
			continue
		}
		verdict := pass.Check(packet, origin)
		if verdict.Refusal == "" && !t.cfg.Userspace && udpFrom(packet, t.ownPort()) {
			verdict.Refusal = ErrLoop
		}
		if verdict.Refusal != "" || verdict.To == nil {
			sizes[i] = 0
			t.refuseLocal(v, packet, verdict.Refusal)
			continue
		}
		if verdict != last {
			p := t.peers.claimant(verdict.To, verdict.Target)
			if last, ready = verdict, p != nil && p.usable(now); ready {
				p.used.set(now)
				p.staged.CompareAndSwap(0, int64(now))
			}
			via = p.viaStandIn()
		}
		if !ready && via == nil {
			sizes[i] = 0
			if i < len(g.taken) {
				g.hold(verdict.To, g.taken[i], now)
			} else {
				g.hold(verdict.To, newParcel(&pass, packet), now)
			}
			continue
		}
		verdict.Translate(packet)
		packets, total = packets+1, total+uint64(size)
		if via != nil {
			sizes[i], diverted = 0, diverted+1
			enqueue(t, via.cleartext, bytes.Clone(packet))
		}
	}
	t.outbound.enter(int(packets - diverted))
	t.counts.tx.packets.Add(packets)
	t.counts.tx.bytes.Add(total)
	return n, err
}

// hold keeps a packet for a peer with no session, and asks for one.
func (g *gate) hold(to *roster.Member, c parcel, now time.Duration) {
	t := g.t
	p := t.peers.ensure(to, now)
	p.used.set(now)
	if !t.peers.hold(p, c) {
		t.counts.drop(ErrQueueFull, 1)
	}
	// A session that began meanwhile has already released the others.
	if now >= p.nextWanted.get() || p.usable(now) {
		p.nextWanted.set(now + laterRepeat)
		select {
		case t.wanted <- p:
		default: // the next sweep finds it
		}
	}
}

// Write takes the packets that WireGuard has decrypted, all from one peer.
func (g *gate) Write(bufs [][]byte, offset int) (int, error) {
	t := g.t
	defer t.inbound.leave(len(bufs))
	v := t.cfg.View()
	pass := t.policy.Begin(v, t.cfg.Clock.Now())
	var last policy.Verdict
	var sender *peer
	origin := func(from *roster.Member, source netip.Prefix) bool {
		if from == nil {
			return false
		}
		p := t.peers.claimant(from, source)
		if p != nil {
			sender = p
		}
		return p != nil
	}
	var packets, total uint64
	local := bufs[:0]
	for _, buf := range bufs {
		packet := buf[offset:]
		verdict := pass.Check(packet, origin)
		switch {
		case verdict.Refusal != "":
			t.counts.drop(verdict.Refusal, 1)
			if verdict.Refusal == policy.ErrLapsed && !verdict.From.Phone() && opensConnection(packet) {
				t.decline(v, verdict.From.Key, packet)
			}
			continue
		case verdict.To != nil:
			g.resubmit(newParcel(&pass, packet))
		case !t.pings.answer(packet):
			verdict.Translate(packet)
			local = append(local, buf)
		}
		if verdict != last {
			last = verdict
			t.accepted.note(v.Roster, verdict, pass.Now().Wall)
		}
		packets, total = packets+1, total+uint64(len(packet))
	}
	if packets > 0 {
		sender.used.set(t.uptime())
		t.counts.rx.packets.Add(packets)
		t.counts.rx.bytes.Add(total)
	}
	if len(local) == 0 {
		return len(bufs), nil
	}
	_, err := t.stack.Write(local, offset)
	return len(bufs), err
}
