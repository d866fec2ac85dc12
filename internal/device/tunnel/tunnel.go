// Package tunnel carries members' IP packets through WireGuard.
//
//	network stack <-> gate <-> sessions <-> transport.Mux
//
// Packets move in batches (inbound.go, outbound.go), and wait for no handshake or timer.
// Those change one peer at a time (ask.go, answer.go, stock.go, timers.go).
//
// The gate asks package policy about every packet in both directions, so that
// publishing a view is all it takes to cut a device off. Everything else here,
// from making peers on demand to dropping them, is housekeeping that may lag.
package tunnel

import (
	"cmp"
	"context"
	"crypto/ecdh"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"golang.zx2c4.com/wireguard/ratelimiter"

	"qmesh/internal/base/batch"
	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/fence"
	"qmesh/internal/device/tunnel/osnet"
	"qmesh/internal/device/tunnel/proxy"
	"qmesh/internal/device/tunnel/usernet"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// Bounds on the MTU inside the tunnel, and its default.
const (
	MinMTU     = 576
	DefaultMTU = 1280
	MaxMTU     = 9000
)

// A Mux is what a tunnel needs of a *transport.Mux.
type Mux interface {
	Send(to wire.Key, channel packet.Channel, body []byte)
	Handle(channel packet.Channel, f func(from wire.Key, body []byte))
	SendTunnel(to packet.Remote, packets ...[]byte)
	HandleTunnel(handler func(packet.Run) (rest func()))
	Withheld(peer wire.Key, onlyData bool)
	LocalAddr() netip.AddrPort
}

// Config is what Open needs. Key, Mux and View are required.
type Config struct {
	// Key is the WireGuard key.
	Key *ecdh.PrivateKey
	// FormerKeys are those of the gateways that this one replaced. They serve only its phones.
	FormerKeys []*ecdh.PrivateKey
	Mux        Mux
	View       func() *view.View
	Clock      clock.Clock
	// WantSecret is told of a peer that holds a newer group secret. It must not block.
	WantSecret func(peer wire.Key)
	Logger     *slog.Logger
	// Dir is where the fence and the openers of connections are saved, unless it is empty.
	Dir string

	// Userspace keeps the network stack in this process, in place of a TUN interface.
	Userspace bool
	// Interface names the TUN interface.
	Interface string
	MTU       int
	// Forwards, Exposes and Socks5 are the ways in and out of a userspace stack.
	Forwards []Forward
	Exposes  []Expose
	Socks5   string
	// DNS is a local address on which to answer for the mesh's names as well.
	DNS string
}

// A stack is the network stack at this end: the kernel's or our own.
type stack interface {
	// Read is tun.Device's, except that it returns no packets after Wake.
	Read(bufs [][]byte, sizes []int, offset int) (int, error)
	Wake()
	// Write takes at least the first packet, and returns how many.
	Write(bufs [][]byte, offset int) (int, error)
	BatchSize() int
	// Refresh follows a new roster.
	Refresh()
	Close() error
}

// A Tunnel is one device's end of all its tunnels.
type Tunnel struct {
	cfg    Config
	start  time.Time
	policy *policy.Gate
	stack  stack
	user   *usernet.Stack   // nil on TUN
	host   *osnet.Interface // nil in userspace
	ways   *osnet.Ways      // nil on TUN
	// saved is what the last run left, and moved has the fence saved again.
	saved                  fence.State
	moved                  chan struct{}
	gate                   *gate
	inbound, outbound      batch.Order
	deliveries, departures sync.Pool
	// identities holds this device's key, and then the former ones.
	identities []*wg.Identity
	port       uint16
	peers      peerTable
	term       term
	lag        lag
	pings      pingTable
	counts     counters
	declines   *rate.Limiter
	inquiries  *inquiries
	accepted   arrivals
	relay      proxy.Relay
	// served says, for each exposed TCP port, until when its service counts as having answered lately.
	served      map[uint16]*moment
	resolver    resolver
	whereabouts whereabouts
	owed        debts
	strays      strays
	// shrunk is signalled when a device may have been removed.
	shrunk chan struct{}

	// What the control goroutine waits for: a new view, and a first peer.
	changed, peopled chan struct{}

	// What handshakes wait in.
	wanted chan *peer
	// Notes queue by kind, so that new work cannot crowd out what is half done.
	replies, initiations, checks chan *receivedNote
	bare                         chan *bare
	// unanswered counts the daemons that are being asked, and have no session.
	unanswered atomic.Int32
	// These guard against floods of bare messages.
	hasPhones   atomic.Bool
	loadedUntil moment
	shares      ratelimiter.Ratelimiter

	ctx     context.Context
	cancel  context.CancelCauseFunc
	running sync.WaitGroup
	reading sync.WaitGroup
	closing sync.Once

	mu       sync.Mutex
	warnings map[string][]string // by source
}

// Open starts a tunnel. It passes nothing until the view admits this device.
func Open(cfg Config) (*Tunnel, error) {
	t, err := open(cfg, (*Tunnel).openStack)
	if err != nil {
		return nil, err
	}
	if t.host != nil {
		t.host.Start()
	}
	t.running.Go(t.keepFence)
	return t, nil
}

func open(cfg Config, openStack func(*Tunnel) error) (*Tunnel, error) {
	cfg.MTU = cmp.Or(cfg.MTU, DefaultMTU)
	cfg.Clock = cmp.Or[clock.Clock](cfg.Clock, clock.System{})
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.MTU < MinMTU || cfg.MTU > MaxMTU {
		return nil, fmt.Errorf("an MTU of %d is out of range: use %d to %d", cfg.MTU, MinMTU, MaxMTU)
	}
	if !cfg.Userspace && (len(cfg.Forwards)+len(cfg.Exposes) > 0 || cfg.Socks5 != "") {
		return nil, errors.New("--forward, --expose and --socks5 need --userspace: on TUN, programs use mesh addresses directly")
	}
	saved, err := fence.Read(cfg.Dir)
	if err != nil {
		cfg.Logger.Warn("the saved fence is lost, and is made afresh from the log", "cause", err)
	}
	t := &Tunnel{
		cfg: cfg, start: time.Now(), policy: saved.Memory.Gate(), saved: saved, moved: make(chan struct{}, 1),
		changed: make(chan struct{}, 1), wanted: make(chan *peer, queuedControl), peopled: make(chan struct{}, 1),
		replies: make(chan *receivedNote, queuedControl), initiations: make(chan *receivedNote, queuedControl), checks: make(chan *receivedNote, queuedControl),
		warnings: map[string][]string{}, shrunk: make(chan struct{}, 1), inquiries: newInquiries(),
		declines: rate.NewLimiter(100, 100), bare: make(chan *bare, queuedControl), port: cfg.Mux.LocalAddr().Port(),
	}
	t.peers.byKey, t.peers.byIndex, t.peers.waiting = map[wire.Key]*peer{}, map[uint32]indexed{}, map[*peer]struct{}{}
	t.strays.noted = make(chan struct{}, 1)
	t.whereabouts.phones = map[wire.Key]fence.Endpoint{}
	maps.Copy(t.whereabouts.phones, saved.Phones)
	if err := openStack(t); err != nil {
		return nil, err
	}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	t.gate = &gate{t: t}
	t.keepOpenings()
	t.deliveries.New, t.departures.New = func() any { return t.newDelivery() }, func() any { return t.newDeparture() }
	for _, key := range append([]*ecdh.PrivateKey{cfg.Key}, cfg.FormerKeys...) {
		t.identities = append(t.identities, wg.NewIdentity(key))
	}
	t.shares.Init()
	if err := t.openPorts(); err != nil {
		t.Close()
		return nil, err
	}
	cfg.Mux.Handle(packet.Handshakes, t.receiveNote)
	cfg.Mux.HandleTunnel(t.receive)
	t.reading.Go(t.serveStack)
	for range min(max(runtime.GOMAXPROCS(0)-1, 1), maxShakers) {
		t.running.Go(t.shake)
	}
	t.running.Go(t.control)
	t.running.Go(t.evict)
	t.running.Go(t.endStrays)
	t.ViewChanged()
	return t, nil
}

func (t *Tunnel) openStack() error {
	if t.cfg.Userspace {
		t.user = usernet.New(usernet.Config{MTU: t.cfg.MTU, Self: t.self, Relay: t.relayToSubnet, Echo: t.relayEcho})
		t.stack, t.ways = t.user, osnet.NewWays(t.saved.Fence.Homes)
		return nil
	}
	return t.openHost()
}

// ViewChanged prompts the housekeeping that follows a new view. It never blocks.
func (t *Tunnel) ViewChanged() {
	signal(t.changed)
	signal(t.shrunk)
	signal(t.moved)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Close ends every tunnel and releases the interface and the local ports. It
// returns the failure that stopped the tunnel earlier, if one did.
func (t *Tunnel) Close() error {
	t.closing.Do(func() {
		if t.user != nil {
			t.policy.EndStack()
		}
		t.cancel(nil)
		t.running.Wait()
		t.resolver.close()
		t.shares.Close()
		if err := t.stack.Close(); err != nil {
			t.cfg.Logger.Debug("cannot close the interface", "cause", err)
		}
		t.reading.Wait()
		for _, p := range t.peers.all() {
			t.drop(p)
		}
	})
	if err := context.Cause(t.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// Done is closed when the tunnel has stopped: by Close, or because its interface failed.
func (t *Tunnel) Done() <-chan struct{} { return t.ctx.Done() }

// uptime is the clock that sessions and their timers run on. It stands still in a suspend.
func (t *Tunnel) uptime() time.Duration { return time.Since(t.start) }

// refuses says why this device may not have a tunnel to peer now, or "".
func (t *Tunnel) refuses(peer wire.Key) wire.Refusal {
	return policy.Tunnel(t.cfg.View(), t.cfg.Clock.Now(), peer)
}
