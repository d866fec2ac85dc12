// Package tunnel carries members' IP packets through WireGuard.
//
//	network stack <-> gate <-> sessions <-> transport.Mux
//
// Packets move in batches (inbound.go, outbound.go), and wait for no handshake or timer. The gate asks package
// policy about every packet in both directions, so that publishing a view is all it takes to cut a device off.
//
// Everything else may lag, and has a package of its own, which Open wires in: session makes
// handshakes, repair makes good losses, teardown ends connections, diag explains failures, and fence saves the mesh's addresses.
package tunnel

import (
	"cmp"
	"context"
	"crypto/ecdh"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"

	"qmesh/internal/base/batch"
	"qmesh/internal/base/clock"
	"qmesh/internal/base/side"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/device/gateway/pair"
	"qmesh/internal/device/host/fence"
	"qmesh/internal/device/host/guard"
	"qmesh/internal/device/host/osnet"
	"qmesh/internal/device/tunnel/diag"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/flowlog"
	"qmesh/internal/device/tunnel/resolver"
	"qmesh/internal/device/tunnel/session"
	"qmesh/internal/device/tunnel/shaper"
	"qmesh/internal/device/tunnel/teardown"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/device/userspace"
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
	session.Mux
	Handle(channel packet.Channel, f func(from wire.Key, body []byte))
	HandleTunnel(handler func(...packet.Run) (rest func()))
	HandleCallers(f func(wire.Key))
	LocalAddr() netip.AddrPort
	Way(to packet.Remote) packet.Way
}

// Config is what Open needs. Key, Mux and View are required.
type Config struct {
	// Key is the WireGuard key.
	Key *ecdh.PrivateKey
	// FormerKeys are those of the gateways that this one replaced. They serve only its phones.
	FormerKeys []*ecdh.PrivateKey
	// Advertised is true if the owner has given an address at which other sites reach this device.
	Advertised bool
	Mux        Mux
	View       func() *view.View
	Clock      clock.Clock
	// WantSecret is told of a peer that holds a newer group secret. It must not block.
	WantSecret func(peer wire.Key)
	Logger     *slog.Logger
	// Side starts the ports that the tunnel opens on this machine.
	Side *side.Services
	// Dir is where the fence, the visits and the openers of connections are saved, unless it is empty.
	Dir string
	// Restored is true if Dir is a copy.
	Restored bool

	// Userspace keeps the network stack in this process, in place of a TUN interface.
	Userspace bool
	// Stack takes the place of either, if it is set. The tunnel closes it.
	Stack Stack
	// Interface names the TUN interface.
	Interface string
	MTU       int
	Uplink    shaper.Uplink
	// Forwards, Exposes and Socks5 are the ways in and out of a userspace stack.
	Forwards []userspace.Forward
	Exposes  []userspace.Expose
	Socks5   string
	// DNS is a local address on which to answer for the mesh's names as well.
	DNS string
}

// A Stack is the network stack at this end: the kernel's or our own.
type Stack interface {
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
	cfg      Config
	filter   *filter.Filter
	sessions *session.Table
	reaper   *teardown.Reaper
	prober   *diag.Prober
	resolver *resolver.Resolver
	seat     *pair.Seat
	finder   *pair.Finder
	phones   phones
	stamps   *wg.Stamps

	stack Stack
	user  *userspace.Stack // nil on TUN
	host  *osnet.Interface // nil in userspace
	ways  *guard.Ways      // nil on TUN
	// saved is what the last run left, and moved has the fence saved again.
	saved fence.State
	moved chan struct{}

	inbound, outbound      batch.Order
	deliveries, departures sync.Pool
	resubmitted            requeue
	shaping                shaping
	repeating              repeating
	mending                mending
	port                   uint16
	counts                 counters
	accepted               arrivals
	visits                 *flowlog.Journal
	// closeVisits comes after the last packet.
	closeVisits func()

	// changed wakes followRoster, which sets hasPhones.
	changed   chan struct{}
	hasPhones atomic.Bool

	ctx     context.Context
	cancel  context.CancelCauseFunc
	running sync.WaitGroup
	reading sync.WaitGroup
	closing sync.Once

	mu       sync.Mutex
	warnings map[string][]string // by source
}

// Check refuses settings with which no tunnel could open.
func (cfg *Config) Check() error {
	if mtu := cmp.Or(cfg.MTU, DefaultMTU); mtu < MinMTU || mtu > MaxMTU {
		return fmt.Errorf("an MTU of %d is out of range: use %d to %d", cfg.MTU, MinMTU, MaxMTU)
	}
	if !cfg.Userspace && (len(cfg.Forwards)+len(cfg.Exposes) > 0 || cfg.Socks5 != "") {
		return errors.New("--forward, --expose and --socks5 need --userspace: on TUN, programs use mesh addresses directly")
	}
	return nil
}

// Open starts a tunnel. It passes nothing until the view admits this device.
func Open(cfg Config) (*Tunnel, error) {
	cfg.MTU = cmp.Or(cfg.MTU, DefaultMTU)
	cfg.Clock = cmp.Or[clock.Clock](cfg.Clock, clock.System{})
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	cfg.Side = cmp.Or(cfg.Side, &side.Services{Logger: cfg.Logger})
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	saved, err := fence.Read(cfg.Dir)
	if err != nil {
		cfg.Logger.Warn("the saved fence is lost, and is made afresh from the log", "cause", err)
	}
	t := &Tunnel{
		cfg: cfg, filter: &filter.Filter{Gate: saved.Memory.Gate(), View: cfg.View, Clock: cfg.Clock}, saved: saved, port: cfg.Mux.LocalAddr().Port(),
		moved: make(chan struct{}, 1), changed: make(chan struct{}, 1), warnings: map[string][]string{},
	}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	t.deliveries.New, t.departures.New = func() any { return t.newDelivery() }, func() any { return t.newDeparture() }
	t.shaping = shaping{Shaper: shaper.New[session.Staged](cfg.Uplink.Rate), sooner: make(chan struct{}, 1)}
	t.repeating.requests = make(chan request, queuedRequests)
	t.stamps = wg.NewStamps(saved.Stamps, func() { wait.Signal(t.moved) })
	t.sessions = t.newSessions()
	if err := t.openStack(); err != nil {
		t.cancel(nil)
		return nil, err
	}
	t.openVisits()
	t.attachToStack()
	t.attachToPhones()
	t.attachToPairs()
	if err := t.openPorts(); err != nil {
		t.Close()
		return nil, err
	}
	cfg.Mux.Handle(packet.Handshakes, t.receiveEnvelope)
	cfg.Mux.Handle(packet.Echoes, t.receiveEnvelope)
	cfg.Mux.HandleTunnel(t.phones.roaming.Before(t.receive))
	cfg.Mux.HandleCallers(t.sessions.Recall)
	t.reading.Go(t.serveStack)
	t.running.Go(t.serveShaper)
	t.running.Go(t.serveRepeats)
	t.running.Go(t.sessions.Run)
	t.running.Go(t.reaper.Run)
	t.running.Go(t.followRoster)
	t.ViewChanged()
	if t.host != nil {
		t.host.Start()
	}
	if cfg.Stack == nil || cfg.Dir != "" { // or else nothing on this machine is the tunnel's
		t.running.Go(t.keepFence)
	}
	return t, nil
}

func (t *Tunnel) newSessions() *session.Table {
	return session.New(t.ctx, session.Config{
		Filter: t.filter, Keys: append([]*ecdh.PrivateKey{t.cfg.Key}, t.cfg.FormerKeys...), Mux: leaderMux{t.cfg.Mux, t}, MTU: t.cfg.MTU,
		Endpoints: t.saved.Phones, HasPhones: t.hasPhones.Load, WantSecret: t.cfg.WantSecret, Resubmit: t.resubmit, Dropped: t.counts.drop,
		Stamps:      t.stamps,
		Roamed:      func() { wait.Signal(t.moved) },
		Established: func(peer wire.Key) { t.reaper.SessionEstablished(peer) },
		Reject:      func(syn []byte, reason wire.Refusal) { t.refuseLocal(t.cfg.View(), syn, reason) },
	})
}

func (t *Tunnel) openStack() error {
	switch cfg := t.cfg; {
	case cfg.Stack != nil:
		t.stack = cfg.Stack
	case cfg.Userspace:
		t.ways = guard.NewWays(t.cfg.Dir, t.cfg.View)
		t.user = userspace.New(t.ctx, userspace.Config{
			Filter: t.filter, MTU: cfg.MTU, Forwards: cfg.Forwards, Exposes: cfg.Exposes, Socks5: cfg.Socks5, Ways: t.ways,
			Inject: t.inject, DeclinedBy: t.sessions.DeclinedBy, Dropped: t.counts.drop, Warn: t.warn, Logger: cfg.Logger, Running: &t.running, Side: cfg.Side,
		})
		t.stack = t.user
	default:
		return t.openHost()
	}
	return nil
}

// attachToStack makes the parts that depend on which stack is open.
func (t *Tunnel) attachToStack() {
	reaping := teardown.Config{Filter: t.filter, Sessions: t.sessions, Deliver: t.deliver, Logger: t.cfg.Logger}
	probing := diag.Config{Filter: t.filter, Mux: t.cfg.Mux, Connected: t.sessions.Connected, Inject: t.inject, Obstacles: t.obstacles, Logger: t.cfg.Logger}
	if t.user != nil {
		reaping.Userspace, probing.Userspace = t.user, t.user
	}
	if t.host != nil {
		reaping.Kernel = kernelSockets{t.filter.Self}
	}
	t.reaper, t.prober = teardown.New(t.ctx, reaping), diag.New(t.ctx, probing)
	t.resolver = resolver.New(t.ctx, t.cfg.View, t.cfg.MTU, t.deliver)
	if t.cfg.Dir != "" {
		t.running.Go(flowlog.Open(t.ctx, flowlog.Config{Filter: t.filter, Dir: t.cfg.Dir, Userspace: t.user != nil, Warn: t.warn}))
	}
}

// openPorts starts what the configuration asks to listen on.
func (t *Tunnel) openPorts() error {
	if t.user != nil {
		if err := t.user.OpenPorts(); err != nil {
			return err
		}
	}
	if t.cfg.DNS == "" {
		return nil
	}
	return t.cfg.Side.Start(t.ctx, &t.running, "--dns "+t.cfg.DNS, func() error {
		serve, err := t.resolver.Listen(userspace.OnLoopback(t.cfg.DNS))
		if err == nil {
			t.running.Go(serve)
		}
		return err
	})
}

// Gate returns what judges this device's packets.
func (t *Tunnel) Gate() *policy.Gate { return t.filter.Gate }

// Sessions returns this device's peers and their sessions.
func (t *Tunnel) Sessions() *session.Table { return t.sessions }

// Prober returns what tries and explains flows from this device.
func (t *Tunnel) Prober() *diag.Prober { return t.prober }

// ViewChanged prompts the housekeeping that follows a new view. It never blocks.
func (t *Tunnel) ViewChanged() {
	t.sessions.ViewChanged()
	wait.Signal(t.changed)
	t.reaper.ViewChanged()
	t.seat.ViewChanged()
	wait.Signal(t.moved)
}

func (t *Tunnel) followRoster() {
	for last := (*policy.Layout)(nil); ; {
		select {
		case <-t.ctx.Done():
			return
		case <-t.changed:
		}
		if l := t.filter.Layout(); l != last {
			last = l
			t.hasPhones.Store(len(l.Phones(l.Principal)) > 0)
			if gateway, ok := l.Roster.Member(l.Principal); ok {
				t.stamps.SetEra(gateway.Era)
			}
			t.warn("layout", l.Warnings)
			t.stack.Refresh()
			t.reaper.ResetEnded()
		}
	}
}

// Close ends every tunnel and releases the interface and the local ports. It
// returns the failure that stopped the tunnel earlier, if one did.
func (t *Tunnel) Close() error {
	t.closing.Do(func() {
		t.reaper.ResetEnded() // the next gate may no longer see why they ended
		if t.user != nil {
			t.filter.Gate.EndStack()
		}
		t.cancel(nil)
		t.running.Wait()
		t.resolver.Close()
		if err := t.stack.Close(); err != nil {
			t.cfg.Logger.Debug("cannot close the interface", "cause", err)
		}
		t.reading.Wait()
		t.sessions.Close()
		t.closeVisits()
	})
	if err := context.Cause(t.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// Done is closed when the tunnel has stopped: by Close, or because its interface failed.
func (t *Tunnel) Done() <-chan struct{} { return t.ctx.Done() }
