// Package guard is the kill switch. It scans the machine, has netplan say what its configuration
// must be, and keeps it so through linuxfw, router and osdns: for the daemon, at boot, and while no daemon runs.
package guard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/device/host/hostconf"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/onlink"
	"qmesh/internal/device/host/osdns"
	"qmesh/internal/network/netmon"
)

const (
	// Some changes are not announced, such as a new name server. They mostly follow one that is,
	// so the pause before the next look is as long as the calm before it, within these bounds.
	shortestPause, longestPause = 100 * time.Millisecond, 5 * time.Second
	// rest keeps a storm of changes from taking more than half a core.
	rest = 5 * time.Millisecond
	// Only Linux announces every change that matters.
	onLinux = runtime.GOOS == "linux"
)

// Available is false on a system with no guards. It may have no TUN interface, since packets for the mesh would leave in the clear once that had gone.
const Available = runtime.GOOS != "darwin"

// ErrNone is the refusal on such a system.
var ErrNone = errors.New("only Linux and Windows have guards")

var errSecondDaemon = errors.New("another qmesh daemon has a TUN interface on this machine: stop it, or use --userspace")

// A Device is the daemon's TUN interface.
type Device interface {
	Name() string
	MTU() int
	// Generation counts the times that it has been made again, and Failed reports whether it must be.
	Generation() int
	Failed() bool
	// Configure gives it the plan's address, and returns its index. Where routes go with the interface, it sets those too.
	Configure(netplan.Plan) (index int, _ error)
	Close() error
}

// Config is what New needs.
type Config struct {
	// Monitor may be nil.
	Monitor *netmon.Monitor
	Clock   clock.Clock
	// Dir is the state directory, which holds the owner's settings.
	Dir string
	// Fence is the one that was last saved.
	Fence netplan.Fence
	// UntilAdmitted gives the present ranges to a fence that is not a member's. Nothing announces a change in them.
	UntilAdmitted func(netplan.Fence) netplan.Fence
	View          func() *view.View
	Layout        func() *policy.Layout
	// Astray is pair.Seat's.
	Astray func() bool
	// Locate says what is known of a member's addresses, and Seek has a route to it found.
	Locate func(wire.Key) Whereabouts
	Seek   func(wire.Key)
	// OffPort returns where the neighbours that use another port than the usual one were last heard.
	OffPort func() map[wire.Key]netip.AddrPort
	// Port returns the daemon's own UDP port.
	Port func() uint16
	// Warn is given every current problem of one source.
	Warn func(source string, warnings []string)
	// LearnedChanged asks for Learned to be saved. It must not block.
	LearnedChanged func()
}

// Guards keep the system's configuration in step with the layout and the local networks.
type Guards struct {
	device   Device
	cfg      Config
	asker    *onlink.Asker
	settings hostconf.File
	signIn   signIn
	own      ownAddresses
	changed  chan struct{}
	stop     context.CancelFunc
	running  sync.WaitGroup
	// New sets these, since a peer may ask before Start.
	obstacles atomic.Pointer[[]netplan.Obstacle]
	learned   atomic.Pointer[netplan.Learned]
	// inForce is the last plan.
	inForce atomic.Pointer[netplan.Plan]

	// layout and obeyed are the last that the machine has been made to follow.
	layout atomic.Pointer[policy.Layout]
	obeyed atomic.Pointer[hostconf.Settings]

	// updating guards the rest.
	updating sync.Mutex
	closed   bool
	began    time.Time
	logged   netplan.Fence
	keeper
}

// New returns the guards of an interface, which their Close closes. They change nothing before Start.
func New(d Device, cfg Config) (_ *Guards, err error) {
	g := &Guards{device: d, cfg: cfg, logged: cfg.Fence, settings: hostconf.File{Dir: cfg.Dir}, changed: make(chan struct{}, 1), stop: func() {}, began: time.Now()}
	g.learned.Store(&cfg.Fence.Learned)
	g.inForce.Store(&netplan.Plan{})
	g.obstacles.Store(new([]netplan.Obstacle))
	if g.host, err = openHost(d, cmp.Or(cfg.Monitor, new(netmon.Monitor)), g.Refresh); err != nil {
		return nil, err
	}
	g.takeOver(cfg.Fence)
	g.asker = onlink.NewAsker(g.Refresh)
	g.names = osdns.New(d.Name(), func(warnings []string) { cfg.Warn("names", warnings) })
	return g, nil
}

// Start configures the system, and keeps it so until Close.
func (g *Guards) Start() {
	ctx, stop := context.WithCancel(context.Background())
	g.stop = stop
	pause := g.update()
	g.running.Go(func() { g.names.Keep(ctx) })
	g.running.Go(func() { repeat(ctx, g.changed, pause, g.update) })
}

// Refresh prompts a new look at the layout and the machine. It never blocks.
func (g *Guards) Refresh() { wait.Signal(g.changed) }

// Heard takes a gateway's answer to a question about a link. It never blocks.
func (g *Guards) Heard(gateway wire.Key, answer onlink.Answer) { g.asker.Heard(gateway, answer) }

// Learned returns the links that are known to be a subnet's own.
func (g *Guards) Learned() netplan.Learned { return *g.learned.Load() }

// LeadsTo is netplan.Plan.LeadsTo.
func (g *Guards) LeadsTo(link int, hosts netip.Prefix) bool {
	return g.inForce.Load().LeadsTo(link, hosts)
}

// IsHome reports whether some hosts that this device serves are all on a link.
func (g *Guards) IsHome(link int, hosts netip.Prefix) bool {
	return g.inForce.Load().IsHome(link, hosts)
}

// Forwards reports whether the kernel passes packets on.
func (*Guards) Forwards() bool { return forwards() }

// Inspect warns of what the guards and the machine's firewall have been seen to drop. It first waits for
// the machine to follow the layout and the settings, so that a program can connect as soon as a status has shown a change.
func (g *Guards) Inspect() {
	if settings, _ := g.settings.Read(); g.layout.Load() != g.cfg.Layout() || !reflect.DeepEqual(g.obeyed.Load(), &settings) {
		g.update()
	}
	g.cfg.Warn("drops", slices.Concat(g.host.dropped(), g.host.inspect()))
	g.warnOfForwarding()
}

func (g *Guards) warnOfForwarding() {
	l := g.cfg.Layout()
	self, ok := l.Roster.Member(l.Self)
	g.cfg.Warn("forwarding", forwardingProblems(ok && len(l.Roster.Principal(self).Routes) > 0))
}

// Close removes the interface. The guards stay.
func (g *Guards) Close() error {
	g.stop()
	g.running.Wait()
	g.updating.Lock()
	defer g.updating.Unlock()
	g.asker.Test(nil)
	g.closed = true
	return errors.Join(g.device.Close(), g.host.close(), g.names.Close())
}

// repeat calls update after each signal, and when the pause that it last returned is over.
func repeat(ctx context.Context, changed <-chan struct{}, pause time.Duration, update func() time.Duration) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(wait.Coalesced(pause)):
		}
		began := time.Now()
		pause = update()
		time.Sleep(min(time.Since(began), 20*rest) + rest)
	}
}

func (g *Guards) update() (pause time.Duration) {
	g.updating.Lock()
	defer g.updating.Unlock()
	if g.closed { // a sign-in came too late
		return longestPause
	}
	wasAstray := g.cfg.Astray() // a pair may end, or begin, just as the layout is read
	layout := g.cfg.Layout()
	if layout != g.layout.Load() {
		if layout.Since().Position >= g.leftover.Position {
			g.leftover = netplan.Leftover{}
		}
		g.logged = g.logged.Follow(layout)
		g.follow(g.logged)
	}
	awaitsLog := !g.logged.Address.IsValid()
	if awaitsLog {
		g.logged = g.cfg.UntilAdmitted(g.logged)
		g.follow(g.logged)
	}
	defer g.layout.Store(layout)
	g.look()
	settings, unread := g.settings.Read()
	defer g.obeyed.Store(&settings)
	s := netplan.Situation{
		Port: g.cfg.Port(), ProofPort: onlink.Port, Settings: settings, TrustsNamedLinks: !onLinux,
		Learned: g.keep(g.Learned()), SignIn: g.signIn.current(g.cfg.Clock.Now(), g.local),
	}
	s.Astray = wasAstray || g.cfg.Astray()
	s.Proofs, s.Pending = prove(g.asker, s.Learned, layout, g.cfg.View(), g.local)
	s.Proofs = findGateways(s.Proofs, layout.Roster, g.local, g.cfg.Locate, g.cfg.Seek)
	s.Callers = callers(s.Callers, layout, g.local)
	v, beside := g.cfg.View(), subnetsBeside(s.Proofs, layout, g.logged.Served)
	s.Outdated = v.IsBarred(v.Self) || v.Restored || s.Outdated && !layout.Roster.Has(v.Self)
	lans := append(lists.Map(beside, func(e policy.End) netip.Prefix { return e.Hosts }), g.logged.Served...)
	s.Doors = findDoors(s.Doors, lans, v, g.cfg.Locate, g.cfg.Seek)
	s.Hatches = g.findHatches(s.Hatches, lans, v)
	s.Familiar = familiar(s.Learned, g.local)
	s.CrossingsBeside = layout.CrossingsBeside(beside)
	var timed bool
	s.Timed, timed = layout.TimedCrossings(v, g.cfg.Clock.Now(), beside)
	_, dated := v.Date(g.cfg.Clock.Now())
	s.Undated = timed && !dated || v.Restored
	obstacles := g.enforce(s)
	g.inForce.Store(new(g.plan))
	if was := g.learned.Swap(&s.Learned); !reflect.DeepEqual(*was, s.Learned) {
		g.cfg.LearnedChanged()
	}
	g.obstacles.Store(&obstacles)
	warnings := slices.Concat(g.plan.Warnings, g.signIn.warnings())
	for _, o := range obstacles {
		warnings = append(warnings, o.Text)
	}
	if unread != nil {
		warnings = append(warnings, unread.Error())
	}
	g.cfg.Warn("routes", warnings)
	g.warnOfForwarding()
	if s.SignIn != nil || awaitsLog || timed {
		return min(g.pause(), time.Second)
	}
	return g.pause()
}

// Obstacles says what on this machine is in the way of a host, with the line to change where there is one.
// A firewall that has dropped some packets lately is only suspected, since it may be meant to.
func (g *Guards) Obstacles(host netip.Addr) (texts, suspected []string) {
	for _, o := range *g.obstacles.Load() {
		if !o.Hosts.IsValid() || o.Hosts.Contains(host) && !slices.ContainsFunc(o.Except, netplan.Single(host).Overlaps) {
			texts = append(texts, o.Text)
		}
	}
	if slices.Contains(g.inForce.Load().Borrowed, host) {
		texts = append(texts, fmt.Sprintf("the local network has given %s to this machine itself: call the clinic's machine by its name or its unique address. "+
			"If this machine has taken its place, run 'qmesh local subnet %[1]s/32 LINK'", host))
	}
	layout := g.cfg.Layout()
	end, _, ok := layout.Locate(host)
	served := ok && end.Routed() && layout.Holds(end)
	if served && onLinux { // only Linux reads the setting
		texts = append(texts, forwardingProblems(true)...)
	}
	return texts, g.host.inspect()
}
