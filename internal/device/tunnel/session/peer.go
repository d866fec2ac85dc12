package session

import (
	"math"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/repair"
	"qmesh/internal/device/tunnel/shaper"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// A moment is a reading of Table.Uptime that goroutines share.
type moment struct{ atomic.Int64 }

func (m *moment) set(t time.Duration) { m.Store(int64(t)) }
func (m *moment) get() time.Duration  { return time.Duration(m.Load()) }

// A Peer is a tunnel neighbour that is in use: a daemon, or one of this gateway's phones.
// Packets use only its atomic fields. All else happens inside act.
type Peer struct {
	table  *Table
	key    wire.Key
	tunnel wire.TunnelKey
	phone  bool
	life   uint64 // random, for envelopes
	// early is how much sooner than WireGuard would its sessions are renewed.
	early time.Duration
	// remote is nil for a phone that has not been heard.
	remote atomic.Pointer[packet.Remote]
	// current is the session that packets leave on. unproven is one that we have answered, and the peer has yet to use.
	current, unproven atomic.Pointer[Session]

	used          moment // when the gate last passed a packet
	nextWanted    moment // when a packet may next prompt a handshake
	nextRecall    moment // when one that comes on a lost session may
	nextCheck     moment // when sending asks whether it has lost the session; 0 if it has answered all we sent
	silentAt      moment // when it will have been too long in answering, or 0
	keepaliveAt   moment // when we owe it an answer, or 0
	ackAt         moment // when its data draws a keepalive at once, or 0 if we have sent data since its last
	alarm         moment // when timer fires, or 0
	declinedUntil moment // until when it is taken to have lapsed
	// last is a packet that it has yet to answer, or nil.
	last atomic.Pointer[lastPacket]
	// Shaped belongs to the tunnel's Shaper.
	Shaped shaper.Tunnel[Staged]
	// Repair says whether it is offered repairs.
	Repair repair.Offer
	// falseMarks counts its packets that came marked as congested, though they had not asked for that.
	falseMarks atomic.Uint32
	// features holds the envelope.Features of its last handshake.
	features atomic.Uint32
	// met is set once it has had a session.
	met atomic.Bool
	// doubted is set from a check until it is next heard.
	doubted atomic.Bool

	// These are guarded by peerTable.mu. gone is written under both locks.
	sought time.Duration
	staged []Staged
	gone   bool

	mu sync.Mutex
	// outbox is sent once mu is released.
	outbox []func()
	timer  *time.Timer
	// previous is the session before current, whose packets may still be on their way.
	previous   *Session
	initiating *initiating
	answered   answered
	crossed    crossed
	invitedAt  time.Duration
	probing
	roaming
	// identity is the key that it knows us by: for a phone, perhaps that of a gateway that this one replaced.
	identity *wg.Identity
	jar      wg.Jar
	// stamp is that of our last initiation.
	stamp wg.Stamp
}

// Remote returns where a peer with a session is sent its packets.
func (p *Peer) Remote() packet.Remote { return *p.remote.Load() }

// Peer returns the other end.
func (s *Session) Peer() *Peer { return s.peer }

// Life tells this record of the peer from any earlier one.
func (p *Peer) Life() uint64 { return p.life }

// Known returns a member's peer, or nil if it is not in use.
func (t *Table) Known(member wire.Key) *Peer { return t.peers.find(member) }

// Offers reports whether the peer has a feature.
func (p *Peer) Offers(f envelope.Features) bool { return p.features.Load()&f != 0 }

// features returns those of this device.
func (t *Table) features() (f envelope.Features) {
	if t.cfg.Mux.ReadsECN() {
		f |= envelope.ReadsECN
	}
	return f | envelope.Echoes | envelope.Acks | envelope.Repairs | envelope.Resends
}

// act changes a peer, unless it has been dropped.
func (p *Peer) act(change func(now time.Duration)) {
	p.mu.Lock()
	if !p.gone {
		change(p.table.Uptime())
		p.setAlarm()
	}
	outbox := p.outbox
	p.outbox = nil
	p.mu.Unlock()
	for _, send := range outbox {
		send()
	}
}

// Peer returns m's peer, and makes it if need be. It will not be dropped as idle for a while.
func (t *Table) Peer(m *roster.Member) *Peer {
	now := t.Uptime()
	t.peers.mu.Lock()
	defer t.peers.mu.Unlock()
	p := t.peers.byKey[m.Key]
	if p == nil {
		p = &Peer{table: t, key: m.Key, tunnel: m.Tunnel, phone: m.Phone(), life: mathrand.Uint64(), identity: t.identities()[0]}
		p.used.set(now)
		p.jar.Init(m.Tunnel)
		if p.phone {
			p.restoreEndpoint()
		} else {
			p.remote.Store(&packet.Remote{Key: m.Key})
			p.early = earliness(m.Key, t.cfg.View().Self)
		}
		if t.peers.byKey[m.Key] = p; len(t.peers.byKey) == 1 {
			wait.Signal(t.peopled)
		}
	}
	p.sought = now
	return p
}

// drop forgets a peer, its keys and the packets that wait for it.
func (p *Peer) drop() { p.dropUnsought(math.MaxInt64) }

func (p *Peer) dropUnsought(since time.Duration) {
	t := p.table
	p.act(func(time.Duration) {
		if t.peers.remove(p, since) {
			p.stopInitiating()
			t.peers.end(p.previous, p.current.Swap(nil), p.unproven.Swap(nil))
			p.previous = nil
			t.cfg.Dropped(ErrNoSession, len(t.peers.release(p)))
		}
	})
}
