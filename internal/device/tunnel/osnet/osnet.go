// Package osnet is the TUN interface, with its address, routes and name server, and the
// guards that keep the mesh's traffic from leaving any other way. It never writes the
// machine's resolver file.
package osnet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/hostconf"
	"qmesh/internal/device/tunnel/onlink"
)

const (
	// Some changes are not announced, such as a new name server. They mostly follow one that is,
	// so the pause before the next look is as long as the calm before it, within these bounds.
	shortestPause, longestPause = 100 * time.Millisecond, 5 * time.Second
	// rest keeps a storm of changes from taking more than half a core.
	rest           = 5 * time.Millisecond
	commandTimeout = 10 * time.Second
)

// Config is what Open needs.
type Config struct {
	// Name is empty for the system's default.
	Name  string
	MTU   int
	Clock clock.Clock
	// Dir is the state directory, which holds the owner's settings.
	Dir string
	// Fence is the one that was last saved.
	Fence Fence
	// UntilAdmitted gives the present ranges to a fence that is not a member's. Nothing announces a change in them.
	UntilAdmitted func(Fence) Fence
	View          func() *view.View
	Layout        func() *policy.Layout
	// Port returns the daemon's own UDP port.
	Port func() uint16
	// Warn is given every current problem of one source.
	Warn func(source string, warnings []string)
	// LearnedChanged asks for Learned to be saved. It must not block.
	LearnedChanged func()
}

// An Interface keeps the system's configuration in step with the layout and the local networks.
type Interface struct {
	*device
	cfg      Config
	asker    *onlink.Asker
	settings hostconf.File
	signIn   signIn
	changed  signal
	stop     context.CancelFunc
	running  sync.WaitGroup
	// Open sets these, since a peer may ask before Start.
	obstacles atomic.Pointer[[]Obstacle]
	learned   atomic.Pointer[Learned]
	// inForce is the last plan.
	inForce atomic.Pointer[Plan]

	// layout and obeyed are the last that the machine has been made to follow.
	layout atomic.Pointer[policy.Layout]
	obeyed atomic.Pointer[hostconf.Settings]

	// updating guards the rest.
	updating sync.Mutex
	logged   Fence
	keeper
}

// A signal coalesces the calls of send.
type signal chan struct{}

func (s signal) send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Open creates the interface, with no address.
func Open(cfg Config) (*Interface, error) {
	d, err := openDevice(cmp.Or(cfg.Name, defaultName), cfg.MTU)
	if errors.Is(err, os.ErrPermission) {
		return nil, fmt.Errorf("create the TUN interface: %w; run as root, or use --userspace", err)
	} else if err != nil {
		return nil, fmt.Errorf("create the TUN interface: %w; choose another --interface, or use --userspace", err)
	}
	i := &Interface{device: d, cfg: cfg, logged: cfg.Fence, settings: hostconf.File{Dir: cfg.Dir}, changed: make(signal, 1), stop: func() {}}
	i.learned.Store(&cfg.Fence.Learned)
	i.inForce.Store(&Plan{})
	i.obstacles.Store(new([]Obstacle))
	if i.host, err = openHost(d, i.Refresh); err != nil {
		d.close()
		return nil, err
	}
	i.takeOver(cfg.Fence)
	i.asker = onlink.NewAsker(i.Refresh)
	i.names = newNames(d.name, func(warnings []string) { cfg.Warn("names", warnings) })
	return i, nil
}

// Start configures the system, and keeps it so until Close.
func (i *Interface) Start() {
	ctx, stop := context.WithCancel(context.Background())
	i.stop = stop
	wait := i.update()
	i.running.Go(func() { i.names.keep(ctx) })
	i.running.Go(func() { repeat(ctx, i.changed, wait, i.update) })
}

// Refresh prompts a new look at the layout and the machine. It never blocks.
func (i *Interface) Refresh() { i.changed.send() }

// Heard takes a gateway's answer to a question about a link. It never blocks.
func (i *Interface) Heard(gateway wire.Key, answer onlink.Answer) { i.asker.Heard(gateway, answer) }

// Learned returns the links that are known to be a subnet's own.
func (i *Interface) Learned() Learned { return *i.learned.Load() }

// IsHome reports whether some hosts that this device serves are all on a link.
func (i *Interface) IsHome(link int, hosts netip.Prefix) bool {
	return i.inForce.Load().isHome(link, hosts)
}

// Inspect warns of what the guards and the machine's firewall have been seen to drop. It first waits for
// the machine to follow the layout and the settings, so that a program can connect as soon as a status has shown a change.
func (i *Interface) Inspect() {
	if settings, _ := i.settings.Read(); i.layout.Load() != i.cfg.Layout() || !reflect.DeepEqual(i.obeyed.Load(), &settings) {
		i.update()
	}
	i.cfg.Warn("drops", slices.Concat(i.host.dropped(), i.host.inspect()))
	i.warnOfForwarding()
}

func (i *Interface) warnOfForwarding() {
	l := i.cfg.Layout()
	self, ok := l.Roster.Member(l.Self)
	i.cfg.Warn("forwarding", forwardingProblems(ok && len(self.Routes) > 0))
}

// Close removes the interface. The guards stay.
func (i *Interface) Close() error {
	i.stop()
	i.running.Wait()
	i.updating.Lock()
	defer i.updating.Unlock()
	i.asker.Test(nil)
	return errors.Join(i.close(), i.host.close(), i.names.forget())
}

// repeat calls update after each signal, and when the wait that it last returned is over.
func repeat(ctx context.Context, changed signal, wait time.Duration, update func() time.Duration) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(wait):
		}
		began := time.Now()
		wait = update()
		time.Sleep(min(time.Since(began), 20*rest) + rest)
	}
}

func (i *Interface) update() (wait time.Duration) {
	i.updating.Lock()
	defer i.updating.Unlock()
	select {
	case <-i.closed: // a sign-in came too late
		return longestPause
	default:
	}
	layout := i.cfg.Layout()
	if layout != i.layout.Load() {
		if layout.Since().Position >= i.standing.position {
			i.standing = standing{}
		}
		i.logged = i.logged.Follow(layout)
		i.follow(i.logged)
	}
	awaitsLog := !i.logged.Address.IsValid()
	if awaitsLog {
		i.logged = i.cfg.UntilAdmitted(i.logged)
		i.follow(i.logged)
	}
	defer i.layout.Store(layout)
	i.look()
	settings, unread := i.settings.Read()
	defer i.obeyed.Store(&settings)
	s := Situation{Port: i.cfg.Port(), Settings: settings, NoProofs: !guarded, Learned: i.keep(i.Learned()), SignIn: i.signIn.current(i.cfg.Clock.Now(), i.local)}
	s.Proofs, s.Pending = prove(i.asker, s.Proofs, layout, i.cfg.View(), i.local)
	obstacles := i.enforce(s)
	i.inForce.Store(new(i.plan))
	if was := i.learned.Swap(&s.Learned); !reflect.DeepEqual(*was, s.Learned) {
		i.cfg.LearnedChanged()
	}
	i.obstacles.Store(&obstacles)
	warnings := slices.Concat(i.plan.Warnings, i.signIn.warnings())
	for _, o := range obstacles {
		warnings = append(warnings, o.Text)
	}
	if unread != nil {
		warnings = append(warnings, unread.Error())
	}
	i.cfg.Warn("routes", warnings)
	i.warnOfForwarding()
	if s.SignIn != nil || awaitsLog {
		return min(i.pause(), time.Second)
	}
	return i.pause()
}

// Obstacles says what on this machine is in the way of a host, with the line to change where there is one.
// A firewall that has dropped some packets lately is only suspected, since it may be meant to.
func (i *Interface) Obstacles(host netip.Addr) (texts, suspected []string) {
	for _, o := range *i.obstacles.Load() {
		if !o.Hosts.IsValid() || o.Hosts.Contains(host) && !slices.ContainsFunc(o.Except, single(host).Overlaps) {
			texts = append(texts, o.Text)
		}
	}
	layout := i.cfg.Layout()
	end, _, ok := layout.Locate(host)
	served := ok && end.Routed() && end.Member.Key == layout.Self
	if served && guarded { // only Linux reads the setting
		texts = append(texts, forwardingProblems(true)...)
	}
	return texts, i.host.inspect()
}

func run(name string, args ...string) error {
	_, err := output(name, args...)
	return err
}

func output(name string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	said, err := exec.CommandContext(ctx, name, args...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w", bytes.TrimSpace(fmt.Appendf(nil, "%s %.200s", name, bytes.Join(bytes.Fields(said), []byte(" ")))), err)
	}
	return string(said), nil
}
