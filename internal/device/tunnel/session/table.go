// Package session keeps a device's WireGuard sessions: peers, handshakes, timers, and the packets that wait for a handshake.
//
// Packets (transport.go) touch only atomic fields, and wait for no handshake or timer. Those
// change one peer at a time (initiator.go, responder.go, phone.go, timers.go).
//
// A session permits nothing. The caller asks the gate about every packet, so dropping a removed peer here may lag.
package session

import (
	"context"
	"crypto/ecdh"
	"maps"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"golang.zx2c4.com/wireguard/ratelimiter"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/fence"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// The reasons for which a Table drops a packet, besides those of package wire.
const (
	// ErrQueueFull is for a packet that waited for a session behind too many others.
	ErrQueueFull wire.Refusal = "queue-full"
	// ErrNoSession is for a packet whose peer never answered, or that belongs to no session.
	ErrNoSession wire.Refusal = "no-session"
	// ErrCongested is for a packet that is dropped to make its sender slow down.
	ErrCongested wire.Refusal = "congested"
)

// A Mux is what a Table needs of a *transport.Mux.
type Mux interface {
	Send(to wire.Key, channel packet.Channel, body []byte)
	SendTunnel(to packet.Remote, tos packet.TOS, packets ...[]byte)
	ReadsECN() bool
	Withheld(peer wire.Key, onlyData bool)
	Acknowledged(peer wire.Key)
	Lossy(peer wire.Key)
	LosesData(peer wire.Key)
	Turn(peer wire.Key) time.Duration
}

// Config is what New needs. Only Endpoints and WantSecret may be nil. No function may block.
type Config struct {
	*filter.Filter
	// Keys holds this device's WireGuard key, and then those of the gateways that it replaced.
	Keys []*ecdh.PrivateKey
	Mux  Mux
	MTU  int
	// Endpoints is what Table.Endpoints returned in the last run. Roamed is called when that changes.
	Endpoints map[wire.Key]fence.Endpoint
	Roamed    func()
	Stamps    *wg.Stamps
	// HasPhones reports whether this device is any phone's gateway.
	HasPhones func() bool
	// WantSecret is told of a peer that holds a newer group secret.
	WantSecret func(peer wire.Key)
	// Established follows each handshake.
	Established func(peer wire.Key)
	// Resubmit takes back the packets that waited for a session, to be judged again.
	Resubmit func(...Staged)
	// Reject fails a connection of this device's, given its SYN.
	Reject func(syn []byte, reason wire.Refusal)
	// Dropped counts packets, which may be none.
	Dropped func(reason wire.Refusal, packets int)
}

// A Table holds a device's peers and their sessions.
type Table struct {
	cfg       Config
	ctx       context.Context
	start     time.Time
	keyring   keyring
	peers     peerTable
	endpoints endpoints
	term      term
	rtt       rtt
	// lookups limits the unknown indices that are compared with every phone's.
	lookups    *rate.Limiter
	declines   *rate.Limiter
	handshakes atomic.Uint64

	// What housekeep waits for: a new view, and a first peer.
	changed, peopled chan struct{}

	// Handshakes queue by kind, so that new work cannot crowd out what is half done.
	wanted, recalls *line[*Peer]
	initiations     *line[*received]
	replies, checks chan *received
	bare            chan *bare
	// unanswered counts the daemons that are being asked, and have no session.
	unanswered atomic.Int32
	// These guard against floods of bare messages.
	loadedUntil moment
	shares      ratelimiter.Ratelimiter
}

// New returns a table that works until ctx ends. It makes no session before Run.
func New(ctx context.Context, cfg Config) *Table {
	t := &Table{
		cfg: cfg, ctx: ctx, start: time.Now(), declines: rate.NewLimiter(100, 100), lookups: rate.NewLimiter(100, 100),
		changed: make(chan struct{}, 1), peopled: make(chan struct{}, 1), wanted: newLine[*Peer](), recalls: newLine[*Peer](), bare: make(chan *bare, queuedControl),
		replies: make(chan *received, queuedControl), initiations: newLine[*received](), checks: make(chan *received, queuedControl),
	}
	t.peers.byKey, t.peers.byIndex, t.peers.waiting = map[wire.Key]*Peer{}, map[uint32]indexed{}, map[*Peer]struct{}{}
	t.endpoints.phones = map[wire.Key]fence.Endpoint{}
	maps.Copy(t.endpoints.phones, cfg.Endpoints)
	t.AddGatewayKeys(cfg.Keys)
	return t
}

// Run works on handshakes and clears up, until the table's context ends.
func (t *Table) Run() {
	t.shares.Init()
	defer t.shares.Close()
	var workers errgroup.Group
	workers.SetLimit(min(max(runtime.GOMAXPROCS(0)-1, 1), maxShakers))
	workers.Go(func() error { return t.shakeHands(&workers, true) })
	t.housekeep()
	_ = workers.Wait() // none fails
}

// Close forgets every peer and its keys. Run must have returned, and packets must have stopped.
func (t *Table) Close() {
	for _, p := range t.peers.all() {
		p.drop()
	}
}

// ViewChanged must follow each new view. It never blocks.
func (t *Table) ViewChanged() { wait.Signal(t.changed) }

// Uptime is the clock that sessions and their timers run on. It stands still in a suspend.
func (t *Table) Uptime() time.Duration { return time.Since(t.start) }

// Count returns how many peers have a usable session, and how many handshakes have completed.
func (t *Table) Count() (connected int, handshakes uint64) {
	now := t.Uptime()
	for _, p := range t.peers.all() {
		if p.usable(now) {
			connected++
		}
	}
	return connected, t.handshakes.Load()
}

// Connected reports whether a member has a usable session.
func (t *Table) Connected(member wire.Key) bool {
	p := t.peers.find(member)
	return p != nil && p.usable(t.Uptime())
}

// Connect starts a handshake with a member, if it needs one.
func (t *Table) Connect(m *roster.Member) { t.Peer(m).request(t.Uptime()) }

// SendUnfiltered sends packets that the gate would refuse, such as resets. They lie behind headroom, and must
// carry no data. They are lost unless the member has a session, and a tunnel that may be used.
func (t *Table) SendUnfiltered(to wire.Key, bufs ...[]byte) {
	p := t.peers.find(to)
	if p == nil {
		return
	}
	for _, buf := range bufs {
		if s := p.Current(t.Uptime()); s != nil && t.ctx.Err() == nil && t.cfg.Refuses(to) == "" {
			message := [][]byte{append(make([]byte, 0, wg.Room(len(buf)-ippacket.Headroom, t.cfg.MTU)), buf...)}
			s.Seal(message, t.cfg.MTU)
			s.Send(0, message)
		}
	}
}
