package path

import (
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"qmesh/internal/clock"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// A Mux is one device's port. Its methods are safe for concurrent use.
type Mux struct {
	config   Config
	key      wire.Key
	exchange *ecdh.PrivateKey
	// run tells this start of the daemon from any other with the same key.
	run uint64
	// secret keys the challenges in probes.
	secret   [32]byte
	loopback bool
	started  time.Time
	socket   Socket
	bind     *bind
	quic     *packetConn
	changed  chan struct{}
	ctx      context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	mu sync.Mutex
	// now and view are read once by lock, so one event sees one time and one membership.
	now  time.Duration
	view *view.View

	handlers [channels]func(from wire.Key, body []byte)
	peers    map[id]*peer
	// sources says who answered a challenge at each address or connection.
	sources map[route]*peer
	// busy holds the peers with a search or a measurement under way.
	busy              map[*peer]struct{}
	pressing, routine budget
	links             []*peer
	// plain holds when WireGuard last wrote to each stock phone.
	plain map[netip.AddrPort]time.Duration
	stats Stats

	timer     *time.Timer
	timerAt   time.Duration
	tickedAt  time.Duration
	choresAt  time.Duration
	sweptAt   time.Duration
	slept     time.Duration
	limits    limits
	pieces    reassembly
	self      identity
	uplink    uplink
	lan       lan
	directory directory
	names     map[string]*resolution
	streams   streams
	saving    saving
}

// never is later than any reading of Mux.now.
const never = time.Duration(math.MaxInt64)

// epoch is what Mux.now starts at, so that a zero time is always long ago.
const epoch = 24 * time.Hour

// Open starts a Mux.
func Open(config Config) (*Mux, error) {
	if config.Network == nil {
		config.Network = system{offload: config.Batch}
	}
	if config.Clock == nil {
		config.Clock = clock.System{}
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if err := CheckAddrs(config.Advertise); err != nil {
		return nil, err
	}
	socket, err := config.Network.ListenUDP(config.Listen)
	if err != nil {
		return nil, fmt.Errorf("opening the mesh port: %w", err)
	}
	m := &Mux{
		config:   config,
		key:      config.Key.Public(),
		exchange: config.Key.Exchange(),
		run:      mathrand.Uint64() | 1,
		loopback: config.Listen.Addr().IsLoopback(),
		started:  time.Now(),
		socket:   socket,
		changed:  make(chan struct{}, 1),
		peers:    map[id]*peer{},
		sources:  map[route]*peer{},
		busy:     map[*peer]struct{}{},
		plain:    map[netip.AddrPort]time.Duration{},
		names:    map[string]*resolution{},
		stats:    Stats{Drops: map[wire.Refusal]uint64{}},
		slept:    config.Clock.Now().Slept,
		pressing: budget{perSecond: pressingPerSecond},
		routine:  budget{perSecond: routinePerSecond},
		limits:   newLimits(),
		lan:      newLAN(config.Log),
	}
	_, _ = rand.Read(m.secret[:]) // never fails
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.bind, m.quic = newBind(m), newPacketConn(m)

	m.lock()
	m.timer, m.timerAt = time.AfterFunc(0, m.tick), m.now
	m.self.lazyUntil = m.now + mathrand.N(20*time.Second)
	m.restore()
	m.readAddrs()
	err = m.listenTCP()
	m.mu.Unlock()
	if err != nil {
		return nil, errors.Join(err, m.Close())
	}
	m.workers.Go(func() { socket.Serve(receiver{m}) })
	return m, nil
}

func (m *Mux) lock() {
	m.mu.Lock()
	m.now, m.view = epoch+time.Since(m.started), m.config.View()
}

// Close stops the Mux, and returns once no handler is running.
func (m *Mux) Close() error {
	m.lock()
	m.cancel()
	m.timer.Stop()
	m.mu.Unlock()
	err := m.socket.Close()
	m.workers.Wait()
	m.lock()
	unsaved := m.snapshot()
	m.mu.Unlock()
	if unsaved != nil {
		m.config.Save(unsaved)
	}
	if errors.Is(err, net.ErrClosed) {
		err = nil
	}
	return errors.Join(err, m.bind.Close(), m.quic.Close())
}

// spawn runs f in the background, unless the Mux is closing. Close waits for it.
func (m *Mux) spawn(f func()) {
	if m.ctx.Err() == nil {
		m.workers.Go(f)
	}
}

// Handle sets a channel's handler. It runs on a reading goroutine, perhaps on
// several at once, so it must not block. It owns body. The sender is
// authenticated and not barred, but may be a stranger, and the network may have
// duplicated or replayed the message.
func (m *Mux) Handle(channel Channel, f func(from wire.Key, body []byte)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.handlers[channel] = f
}

// SetLinks names the peers that gossip exchanges something with at least every
// 10 s. That traffic holds NATs open, so they can relay for this device.
func (m *Mux) SetLinks(peers []wire.Key) {
	m.lock()
	defer m.mu.Unlock()
	old := m.links
	m.links = nil
	for _, key := range peers {
		if p := m.peer(key); p != nil {
			m.links = append(m.links, p)
			if !slices.Contains(old, p) {
				m.linked(p)
			}
		}
	}
	for _, p := range old {
		if !slices.Contains(m.links, p) {
			m.shun(p) // its relay, if it has one, may be what broke the link
		}
	}
	m.review(settle)
}

// Warm finds routes to those peers that have none, so that a later Send leaves at once.
// It may be called often: a peer that stays silent is tried less and less.
func (m *Mux) Warm(peers ...wire.Key) {
	for _, key := range peers {
		m.lock()
		if p := m.peer(key); p != nil && !p.reachable() && !m.enterable(p) && p.warm.take(m.now, persistence, time.Hour) {
			m.demand(p, m.own())
			m.seek(p, 0)
		}
		m.mu.Unlock()
	}
}

// Changed fires when Nearby changes, Reaches first has an answer, this device's address changes or its uplink returns.
func (m *Mux) Changed() <-chan struct{} { return m.changed }

func (m *Mux) notify() {
	select {
	case m.changed <- struct{}{}:
	default:
	}
}

// ViewChanged prompts the Mux to publish its address to any new anchors. It does
// no work itself. Barring a key needs no call: every packet is checked against View.
func (m *Mux) ViewChanged() {
	m.lock()
	defer m.mu.Unlock()
	if m.view.Roster != m.self.roster {
		m.review(settle)
	}
}

// LocalAddr is the address that the Mux listens on.
func (m *Mux) LocalAddr() netip.AddrPort {
	addr := m.config.Listen.Addr()
	if !addr.IsValid() {
		addr = netip.IPv6Unspecified()
	}
	return netip.AddrPortFrom(addr, m.socket.Port())
}

// Route says how peer is reached. It sends nothing.
func (m *Mux) Route(peer wire.Key) Route {
	m.lock()
	defer m.mu.Unlock()
	p := m.find(peer)
	if p == nil || m.kind(p) == None {
		return Route{Kind: None}
	}
	first := p.firstHop()
	r := Route{Kind: m.kind(p), Addr: first.route.addr, RTT: p.rtt, MaxPacket: first.mtu.limit}
	if first.route.stream != nil {
		r.Addr = first.route.stream.remote
	}
	if p.route.relay != nil {
		r.Relay = p.route.relay.key
	}
	return r
}

// LostOutside reports whether the route to a peer beyond the LAN has stopped answering checks.
func (m *Mux) LostOutside(peer wire.Key) bool {
	m.lock()
	defer m.mu.Unlock()
	p := m.find(peer)
	return p != nil && p.lost && m.outside(p.route)
}

// Stats returns the counters.
func (m *Mux) Stats() Stats {
	m.lock()
	defer m.mu.Unlock()
	s := m.stats
	s.Addrs, s.Open = m.whereabouts(), m.self.open
	s.Drops, s.Routes = maps.Clone(s.Drops), map[Kind]int{}
	s.Twins = slices.SortedFunc(maps.Keys(m.directory.twins), wire.Key.Compare)
	for _, p := range m.peers {
		if kind := m.kind(p); kind != None {
			s.Routes[kind]++
		}
	}
	return s
}

func (m *Mux) drop(reason wire.Refusal) { m.stats.Drops[reason]++ }
