// Package osnet is the TUN interface, with its address, routes and name server.
// It never writes the machine's resolver file.
package osnet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.zx2c4.com/wireguard/tun"

	"qmesh/internal/policy"
)

const (
	// surveyEvery bounds how long a new local network goes unnoticed where the system does not announce it.
	surveyEvery    = 10 * time.Second
	commandTimeout = 10 * time.Second
)

// Config is what Open needs.
type Config struct {
	// Name is empty for the system's default.
	Name   string
	MTU    int
	Layout func() *policy.Layout
	// Port returns the daemon's own UDP port, or 0 while it has none.
	Port func() uint16
	// Warn is given every current problem. It hears of a clash before any route changes.
	Warn func(warnings []string)
}

// An Interface keeps the system's configuration in step with the layout and the local networks.
type Interface struct {
	reader
	cfg     Config
	name    string
	changed chan struct{}
	closed  chan struct{}
	running sync.WaitGroup

	// What the system was last told, and what came of it.
	applied     Plan
	problems    []string
	resolverErr error
	resolverSet time.Time
	guarded     guardState
}

// A guardState is what the firewall rules depend on.
type guardState struct {
	address netip.Addr
	port    uint16
}

// Open creates the interface, with no address.
func Open(cfg Config) (*Interface, error) {
	device, err := tun.CreateTUN(cmp.Or(cfg.Name, defaultName), cfg.MTU)
	if errors.Is(err, os.ErrPermission) {
		return nil, fmt.Errorf("create the TUN interface: %w; run as root, or use --userspace", err)
	} else if err != nil {
		return nil, fmt.Errorf("create the TUN interface: %w; choose another --interface, or use --userspace", err)
	}
	name, err := device.Name()
	if err != nil {
		device.Close()
		return nil, fmt.Errorf("name the TUN interface: %w", err)
	}
	i := &Interface{cfg: cfg, name: name, changed: make(chan struct{}, 1), closed: make(chan struct{})}
	i.reader = newReader(device)
	i.running.Go(func() {
		for range device.Events() { // its sender blocks unless they are read
		}
	})
	i.running.Go(i.maintain)
	return i, nil
}

// Refresh prompts a new look at the layout. It never blocks.
func (i *Interface) Refresh() {
	select {
	case i.changed <- struct{}{}:
	default:
	}
}

// Close removes the interface.
func (i *Interface) Close() error {
	close(i.closed)
	err := i.reader.Close()
	i.running.Wait()
	return errors.Join(err, i.forgetResolver())
}

func (i *Interface) maintain() {
	i.watch()
	tick := time.NewTicker(surveyEvery)
	defer tick.Stop()
	for {
		select {
		case <-i.closed:
			return
		case <-i.changed:
		case <-tick.C:
		}
		i.update()
	}
}

func (i *Interface) update() {
	local, err := i.survey()
	if err != nil {
		i.cfg.Warn([]string{fmt.Sprintf("cannot list the local networks, so no route was changed: %v", err)})
		return
	}
	plan := NewPlan(i.cfg.Layout(), local)
	if !plan.Address.IsValid() && !i.applied.Address.IsValid() {
		i.cfg.Warn(plan.Clashes)
		return
	}
	if !reflect.DeepEqual(plan, i.applied) {
		i.cfg.Warn(slices.Concat(plan.Clashes, i.problems))
	}
	i.problems = nil
	if err := i.guard(plan.Address); err != nil {
		i.problems = append(i.problems, fmt.Sprintf("%v; so %s stays unconfigured: load the nf_tables and nft_fib_ipv4 modules, or use --userspace", err, i.name))
		plan = Plan{Clashes: plan.Clashes}
	} else if err := i.setRoutes(plan); err != nil {
		i.problems = append(i.problems, fmt.Sprintf("cannot configure %s: %v", i.name, err))
	}
	if err := i.updateResolver(plan); err != nil {
		i.problems = append(i.problems, fmt.Sprintf("mesh names are not set up (%v): have this machine's resolver send %s to %s", err, plan.Suffix, plan.Resolver))
	}
	i.applied = plan
	i.cfg.Warn(slices.Concat(plan.Clashes, i.problems, forwardingProblems(plan)))
}

// updateResolver runs the system's tool after a change, and now and then after a
// failure, since the system's resolver may start later than the daemon.
func (i *Interface) updateResolver(plan Plan) error {
	if plan.Resolver != i.applied.Resolver || plan.Suffix != i.applied.Suffix || i.resolverErr != nil && time.Since(i.resolverSet) > time.Minute {
		i.resolverSet = time.Now()
		if i.resolverErr = i.forgetResolver(); plan.Resolver.IsValid() {
			i.resolverErr = i.setResolver(plan)
		}
	}
	return i.resolverErr
}

// survey describes the other interfaces.
func (i *Interface) survey() (Neighbourhood, error) {
	var n Neighbourhood
	interfaces, err := net.Interfaces()
	if err != nil {
		return n, err
	}
	for _, other := range interfaces {
		addresses, err := other.Addrs()
		if err != nil || other.Name == i.name || other.Flags&net.FlagUp == 0 {
			continue // an interface that cannot be read has just gone
		}
		for _, address := range addresses {
			if p, err := netip.ParsePrefix(address.String()); err == nil && p.Addr().Is4() {
				n.Networks = append(n.Networks, Network{p.Masked(), other.Name, true})
				n.Vital = append(n.Vital, p.Addr())
			}
		}
	}
	n.NameServers = nameServers()
	return n, i.surveyRoutes(&n, interfaces)
}

func nameServers() (servers []netip.Addr) {
	for _, file := range []string{"/etc/resolv.conf", "/run/systemd/resolve/resolv.conf"} {
		text, _ := os.ReadFile(file) // a system may have neither
		for line := range bytes.Lines(text) {
			if words := bytes.Fields(line); len(words) >= 2 && string(words[0]) == "nameserver" {
				if a, err := netip.ParseAddr(string(words[1])); err == nil && a.Is4() {
					servers = append(servers, a)
				}
			}
		}
	}
	return servers
}

func run(name string, args ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w", bytes.TrimSpace(fmt.Appendf(nil, "%s %.200s", name, bytes.Join(bytes.Fields(output), []byte(" ")))), err)
	}
	return nil
}
