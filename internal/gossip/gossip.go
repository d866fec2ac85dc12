// Package gossip keeps a device's few standing links, carries the replica's
// messages over them, and spreads removal orders. It verifies nothing in a
// message: it only says which key sent it.
package gossip

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/time/rate"

	"qmesh/internal/path"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// Limits on keys that are not members: devices that await admission, and
// members that this device is too far behind to know.
const (
	maxStrangersAtVoucher = 1024
	maxStrangers          = 16
	strangerBytesPerSec   = 256 << 10 // from all that dialled in, together
	strangerWindow        = 16 << 10  // unread bytes on one link; it grows only as they are read
	leastCost             = 256       // of one message, in bytes
)

// A Handler hears from neighbours. Calls for one peer come in order, but for
// ReceiveOrder. None may call Close.
type Handler interface {
	LinkUp(peer wire.Key)
	LinkDown(peer wire.Key)
	Receive(from wire.Key, body []byte)
	// ReceiveOrder must not block. If it has no room it returns false, and the sender repeats.
	ReceiveOrder(from wire.Key, body []byte) (taken bool)
}

// Config is what Open needs.
type Config struct {
	Key  wire.PrivateKey
	Log  wire.Hash
	Mux  *path.Mux
	View func() *view.View
	// Contacts are the vouchers that the invitation names.
	Contacts []wire.Key
	Handler  Handler
	Logger   *slog.Logger
}

// A Mesh is one device's links.
type Mesh struct {
	cfg       Config
	tls       *tls.Config
	transport *quic.Transport
	strangers *rate.Limiter
	ctx       context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup
	review    chan struct{}
	spread    spreader
	// warned is set when another voucher has told of a split.
	warned atomic.Bool

	// These belong to the goroutine that maintains the links.
	reaches   map[wire.Key]path.Reach
	ownWayOut bool
	swept     time.Time
	tellAt    time.Time // that this device is adrift; zero while it is not
	lookout   lookout

	// turn orders the Handler's LinkUp and LinkDown calls. It is taken before mu.
	turn sync.Mutex

	mu      sync.Mutex
	links   map[wire.Key]*link
	suits   map[wire.Key]*suit
	invited map[wire.Key]time.Time // peers that the user named, and until when
	tips    map[wire.Key]*tip
	// sentAcross holds when this voucher last sent each device across a split.
	sentAcross map[wire.Key]time.Time
	// siteAdrift is until when this device takes its site to have lost every other site.
	siteAdrift time.Time
	// teller last said that it was adrift, at toldAt.
	teller wire.Key
	toldAt time.Time
}

// New prepares a Mesh, which does nothing until Start.
func New(cfg Config) (*Mesh, error) {
	tlsConf, err := tlsConfig(cfg.Key, cfg.Log)
	if err != nil {
		return nil, err
	}
	m := &Mesh{
		cfg: cfg,
		tls: tlsConf,
		transport: &quic.Transport{
			Conn: cfg.Mux.PacketConn(),
			// With ids this long, a digest is big enough to draw a stateless reset.
			ConnectionIDLength: 8,
			// The same key after a restart lets this device end its old links at once.
			StatelessResetKey: new(quic.StatelessResetKey(wire.Digest("link-reset/1", cfg.Key))),
		},
		strangers:  rate.NewLimiter(strangerBytesPerSec, MaxMessage),
		review:     make(chan struct{}, 1),
		links:      map[wire.Key]*link{},
		suits:      map[wire.Key]*suit{},
		invited:    map[wire.Key]time.Time{},
		tips:       map[wire.Key]*tip{},
		sentAcross: map[wire.Key]time.Time{},
	}
	m.spread.rumours = map[rumourID]*rumour{}
	m.spread.send = func(to wire.Key, datagram []byte) { cfg.Mux.Send(to, path.Urgent, datagram) }
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m, nil
}

// Start accepts and dials links.
func (m *Mesh) Start() error {
	conf := quicConfig()
	conf.GetConfigForClient = func(client *quic.ClientInfo) (*quic.Config, error) {
		conf := quicConfig()
		if addr, _ := client.RemoteAddr.(path.Addr); !m.cfg.View().Known(wire.Key(addr)) {
			conf.InitialStreamReceiveWindow, conf.InitialConnectionReceiveWindow = strangerWindow, strangerWindow
		}
		return conf, nil
	}
	listener, err := m.transport.Listen(m.tls, conf)
	if err != nil {
		return err
	}
	m.cfg.Mux.Handle(path.Gossip, m.receiveKnock)
	m.running.Go(func() {
		for {
			conn, err := listener.Accept(m.ctx)
			if err != nil {
				return
			}
			m.running.Go(func() { m.serve(conn, false) })
		}
	})
	m.cfg.Mux.Handle(path.Urgent, m.receiveUrgent)
	m.running.Go(m.readBeats)
	m.running.Go(m.maintain)
	return nil
}

// Close tells each neighbour that this device is going.
func (m *Mesh) Close() error {
	m.cancel()
	for _, l := range m.allLinks() {
		l.close("shutting down")
	}
	err := m.transport.Close()
	m.running.Wait()
	return err
}

func (m *Mesh) link(peer wire.Key) *link {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.links[peer]
}

func (m *Mesh) allLinks() []*link {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Values(m.links))
}

// Peers returns the keys at the other ends of the live links, sorted.
func (m *Mesh) Peers() []wire.Key {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.SortedFunc(maps.Keys(m.links), wire.Key.Compare)
}

// Send queues a message on the link to a peer, or drops it if there is none. It never blocks.
// A short message that repeats the one before may arrive once more than it was sent.
func (m *Mesh) Send(to wire.Key, body []byte) {
	if l := m.link(to); l != nil {
		l.send(body)
	}
}

// serve runs one connection until it ends.
func (m *Mesh) serve(conn *quic.Conn, dialled bool) {
	addr, _ := conn.RemoteAddr().(path.Addr)
	l := &link{peer: wire.Key(addr), conn: conn, dialled: dialled, since: time.Now(), heard: time.Now()}
	l.post = func(packet []byte) { _, _ = m.transport.WriteTo(packet, addr) } // as good as lost, if it fails
	defer l.close("done")
	err := authenticate(conn, l.peer)
	if err == nil {
		err = l.keyFlows()
	}
	if err == nil {
		l.out, err = conn.OpenUniStream()
	}
	l.keepAlive = time.AfterFunc(prodAfter, l.prodIfQuiet)
	defer l.keepAlive.Stop()
	if err == nil && m.adopt(l) {
		err = l.read(func() *rate.Limiter {
			if dialled || m.cfg.View().Known(l.peer) {
				return nil
			}
			return m.strangers
		}, func(body []byte) { m.cfg.Handler.Receive(l.peer, body) })
		m.release(l)
	}
	m.cfg.Logger.Debug("link ended", "peer", l.peer.Short(), "cause", err)
}

// crossing is how close in time two links must begin to count as dialled at once.
const crossing = 2 * time.Second

// adopt makes l the link to its peer, unless another has a better claim.
func (m *Mesh) adopt(l *link) bool {
	v := m.cfg.View()
	m.turn.Lock()
	defer m.turn.Unlock()
	old := m.link(l.peer)
	// Of two links that crossed, both ends keep the one that the lower key dialled.
	// Otherwise a second link means that the peer has lost the first.
	loses := old != nil && old.dialled != l.dialled && l.since.Sub(old.since) < crossing &&
		old.dialled == (v.Self.Compare(l.peer) < 0)
	if loses || v.IsBarred(l.peer) || m.ctx.Err() != nil {
		return false
	}
	if old != nil {
		go old.close("replaced")
		m.cfg.Handler.LinkDown(l.peer)
	} else if !v.Known(l.peer) {
		m.makeRoom(v)
	}
	m.mu.Lock()
	m.links[l.peer] = l
	m.mu.Unlock()
	m.cfg.Handler.LinkUp(l.peer)
	m.Review()
	return true
}

// makeRoom ends the oldest link from a stranger when there are too many, so that
// those who came first cannot lock out the rest.
func (m *Mesh) makeRoom(v *view.View) {
	limit := maxStrangers
	if v.IsVoucher(v.Self) {
		limit = maxStrangersAtVoucher
	}
	links := m.allLinks()
	if len(links) < limit {
		return
	}
	links = slices.DeleteFunc(links, func(l *link) bool { return l.dialled || v.Known(l.peer) || l.conn.Context().Err() != nil })
	if len(links) >= limit {
		slices.MinFunc(links, func(a, b *link) int { return a.since.Compare(b.since) }).close("too many strangers")
	}
}

func (m *Mesh) release(l *link) {
	m.turn.Lock()
	defer m.turn.Unlock()
	m.mu.Lock()
	current := m.links[l.peer] == l
	if current {
		delete(m.links, l.peer)
	}
	m.mu.Unlock()
	if current {
		m.cfg.Handler.LinkDown(l.peer)
		m.Review()
	}
}
