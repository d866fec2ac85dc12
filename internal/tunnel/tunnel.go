// Package tunnel carries members' IP packets through wireguard-go.
//
//	network stack <-> gate <-> wireguard-go <-> bind <-> transport.Mux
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
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"

	"qmesh/internal/clock"
	"qmesh/internal/packet"
	"qmesh/internal/policy"
	"qmesh/internal/tunnel/osnet"
	"qmesh/internal/tunnel/proxy"
	"qmesh/internal/tunnel/usernet"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// Bounds on the MTU inside the tunnel, and its default.
const (
	MinMTU     = 576
	DefaultMTU = 1280
	MaxMTU     = min(9000, device.MaxContentSize&^(device.PaddingMultiple-1)) // WireGuard's buffers are small on Windows
)

// A Mux is what a tunnel needs of a *transport.Mux.
type Mux interface {
	Send(to wire.Key, channel packet.Channel, body []byte)
	Handle(channel packet.Channel, f func(from wire.Key, body []byte))
	Bind() conn.Bind
}

// Config is what Open needs. Key, Mux and View are required.
type Config struct {
	// Key is the WireGuard key.
	Key *ecdh.PrivateKey
	// FormerKeys are those of the gateways that this one replaced: see standIn.
	FormerKeys []*ecdh.PrivateKey
	Mux        Mux
	View       func() *view.View
	Clock      clock.Clock
	// WantSecret is told of a peer that holds a newer group secret. It must not block.
	WantSecret func(peer wire.Key)
	Logger     *slog.Logger
	// Dir is where the fence is saved, unless it is empty.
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
	// saved is followHost's, and moved wakes it.
	saved             savedFence
	moved             chan struct{}
	gate              *gate
	bind              *bind
	wg                *device.Device
	standIns          []*standIn
	inbound, outbound *window
	port              atomic.Uint32
	peers             peerTable
	term              term
	lag               lag
	pings             pingTable
	counts            counters
	declines          *rate.Limiter
	inquiries         *inquiries
	accepted          arrivals
	relay             proxy.Relay
	resolver          resolver
	// shrunk is signalled when a device may have been removed.
	shrunk chan struct{}

	// What the control goroutine waits for.
	changed chan struct{}
	wanted  chan *peer
	// keepalives are sent from there because Close waits for it. WireGuard panics if it closes during one.
	keepalives chan *peer
	// Letters queue by kind, so that new work cannot crowd out what is half done.
	replies, initiations, checks chan *letter
	// tried is the control goroutine's list of peers that it has asked for a session.
	tried []*peer
	// swept is the view that every peer was last checked against.
	swept *view.View

	ctx     context.Context
	cancel  context.CancelCauseFunc
	running sync.WaitGroup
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
	t.running.Go(t.followHost)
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
	saved, err := loadFence(cfg.Dir)
	if err != nil {
		cfg.Logger.Warn("the saved fence is lost, and is made afresh from the log", "cause", err)
	}
	t := &Tunnel{
		cfg: cfg, start: time.Now(), policy: saved.Memory.Gate(), saved: saved, moved: make(chan struct{}, 1),
		changed: make(chan struct{}, 1), wanted: make(chan *peer, queuedControl), keepalives: make(chan *peer),
		replies: make(chan *letter, queuedControl), initiations: make(chan *letter, queuedControl), checks: make(chan *letter, queuedControl),
		warnings: map[string][]string{}, shrunk: make(chan struct{}, 1), inquiries: newInquiries(),
		declines: rate.NewLimiter(100, 100),
	}
	t.peers.byKey, t.peers.byIndex, t.peers.waiting = map[wire.Key]*peer{}, map[uint32]*peer{}, map[*peer]struct{}{}
	if err := openStack(t); err != nil {
		return nil, err
	}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	t.gate, t.bind = newGate(t), newBind(t)
	t.inbound, t.outbound = newWindow(t.bind.BatchSize()), newWindow(t.gate.BatchSize())
	if err := errors.Join(t.openStandIns(), t.startWireGuard(), t.openPorts()); err != nil {
		t.Close()
		return nil, err
	}
	cfg.Mux.Handle(packet.Handshakes, t.receiveLetter)
	t.running.Go(t.control)
	t.running.Go(t.evict)
	t.ViewChanged()
	return t, nil
}

func (t *Tunnel) openStack() error {
	if t.cfg.Userspace {
		t.user = usernet.New(usernet.Config{MTU: t.cfg.MTU, Self: t.self, Relay: t.relayToSubnet, Echo: t.relayEcho})
		t.stack = t.user
		return nil
	}
	return t.openHost()
}

func (t *Tunnel) startWireGuard() error {
	t.wg = device.NewDevice(t.gate, t.bind, &device.Logger{
		Verbosef: device.DiscardLogf,
		Errorf: func(format string, args ...any) {
			if !strings.Contains(format, "create response") { // as every hush fails to
				t.cfg.Logger.Debug("wireguard", "error", fmt.Sprintf(format, args...))
			}
		},
	})
	// Members roam beneath the Mux, so their endpoints stay as configured. Phones have none, and still roam.
	t.wg.DisableSomeRoamingForBrokenMobileSemantics()
	if err := t.wg.IpcSet(fmt.Sprintf("private_key=%x\n", t.cfg.Key.Bytes())); err != nil {
		return fmt.Errorf("set the WireGuard key: %w", err)
	}
	if err := t.wg.Up(); err != nil {
		return fmt.Errorf("start WireGuard: %w", err)
	}
	return nil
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
		t.cancel(nil)
		t.running.Wait()
		t.resolver.close()
		for _, s := range t.standIns {
			s.wg.Close()
		}
		t.wg.Close()
	})
	if err := context.Cause(t.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// Done is closed when the tunnel has stopped: by Close, or because its interface failed.
func (t *Tunnel) Done() <-chan struct{} { return t.ctx.Done() }

func (t *Tunnel) ownPort() uint16 { return uint16(t.port.Load()) }

// uptime is the clock that WireGuard's own timers run on.
func (t *Tunnel) uptime() time.Duration { return time.Since(t.start) }

// refuses says why this device may not have a tunnel to peer now, or "".
func (t *Tunnel) refuses(peer wire.Key) wire.Refusal {
	return policy.Tunnel(t.cfg.View(), t.cfg.Clock.Now(), peer)
}
