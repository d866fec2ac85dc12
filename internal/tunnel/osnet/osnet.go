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
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/clock"
	"qmesh/internal/policy"
	"qmesh/internal/tunnel/onlink"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

const (
	// Some changes are not announced, such as a new name server. They matter most while something clashes.
	surveyEvery, surveyOften = 10 * time.Second, time.Second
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
	// Fence is the one that was last saved.
	Fence  Fence
	View   func() *view.View
	Layout func() *policy.Layout
	// Port returns the daemon's own UDP port.
	Port func() uint16
	// Warn is given every current problem of one source.
	Warn func(source string, warnings []string)
}

// An Interface keeps the system's configuration in step with the layout and the local networks.
type Interface struct {
	*device
	cfg     Config
	host    *host
	names   *names
	asker   *onlink.Asker
	signIn  signIn
	changed signal
	stop    context.CancelFunc
	running sync.WaitGroup
	// obstacles is set by Start.
	obstacles atomic.Pointer[[]Obstacle]

	// updating guards the rest.
	updating sync.Mutex
	fence    Fence
	local    Neighbourhood
	plan     Plan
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
	i := &Interface{device: d, cfg: cfg, fence: cfg.Fence, changed: make(signal, 1), stop: func() {}}
	if i.host, err = openHost(d, i.Refresh); err != nil {
		d.close()
		return nil, err
	}
	i.asker = onlink.NewAsker(cfg.Clock, i.Refresh)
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

// Inspect warns of what the machine's firewall has been seen to drop.
func (i *Interface) Inspect() { i.cfg.Warn("firewall", i.host.inspect()) }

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
		return surveyEvery
	default:
	}
	var problems []string
	if local, err := survey(i.name); err != nil {
		problems = append(problems, fmt.Sprintf("cannot list the local networks: %v", err))
	} else {
		i.local = local
	}
	layout := i.cfg.Layout()
	i.fence = i.fence.Follow(layout)
	i.plan = NewPlan(i.fence, i.local, Situation{
		Port:     i.cfg.Port(),
		Verdicts: i.asker.Test(guesses(layout, i.cfg.View(), i.local)),
		SignIn:   i.signIn.current(i.cfg.Clock.Now(), i.local),
	})
	obstacles, warnings := slices.Clone(i.plan.Obstacles), slices.Concat(problems, i.plan.Warnings, i.signIn.warnings())
	for _, text := range i.host.apply(i.plan) {
		obstacles = append(obstacles, Obstacle{Text: text})
	}
	i.names.follow(i.plan, i.generation())
	i.obstacles.Store(&obstacles)
	for _, o := range obstacles {
		warnings = append(warnings, o.Text)
	}
	i.cfg.Warn("routes", slices.Concat(warnings, forwardingProblems(i.plan)))
	if len(warnings) > 0 {
		return surveyOften
	}
	return surveyEvery
}

// Obstacles says what on this machine is in the way of a host, with the line to change where there is one.
// A firewall that has dropped some packets lately is only suspected, since it may be meant to.
func (i *Interface) Obstacles(host netip.Addr) (texts, suspected []string) {
	for _, o := range *i.obstacles.Load() {
		if !o.Hosts.IsValid() || o.Hosts.Contains(host) {
			texts = append(texts, o.Text)
		}
	}
	layout := i.cfg.Layout()
	end, subnet, ok := layout.Locate(host)
	served := ok && end.Routed() && end.Member.Key == layout.Self
	if served && guarded { // only Linux reads the setting
		texts = append(texts, forwardingProblems(Plan{Served: []Served{{Hosts: subnet}}})...)
	}
	return texts, i.host.inspect()
}

func run(name string, args ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w", bytes.TrimSpace(fmt.Appendf(nil, "%s %.200s", name, bytes.Join(bytes.Fields(output), []byte(" ")))), err)
	}
	return nil
}
