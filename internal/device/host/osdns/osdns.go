// Package osdns has the system's resolver send the mesh's names to the mesh, and to nobody else. It never writes /etc/resolv.conf.
package osdns

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/device/host/netplan"
)

// A zone is what the system's resolver is told. With no Server it only keeps the suffix from other resolvers.
type zone struct {
	Server netip.Addr
	Suffix string
	// Searched and Reverse are Plan's, joined by spaces. Searched has the former suffixes too.
	Searched, Reverse string
	// Spare is a mesh address that nobody has.
	Spare netip.Addr
	// generation is the interface's, with which the system forgets.
	generation int
}

// A Manager runs the system's tools apart from the guards, which must never wait for them.
type Manager struct {
	link string
	warn func([]string)
	// daemonRuns is nil in the daemon itself.
	daemonRuns func() bool
	wanted     atomic.Pointer[zone]
	changed    chan struct{}
	applied    zone
	// unsafe are the links that have kept a domain within the suffix, in order.
	unsafe []string
}

// New returns the Manager for the daemon, whose interface is link.
func New(link string, warn func([]string)) *Manager {
	m := &Manager{link: link, warn: warn, changed: make(chan struct{}, 1)}
	m.wanted.Store(&zone{})
	return m
}

// ForWatch returns a Manager that only keeps the mesh's names from other resolvers.
func ForWatch(daemonRuns func() bool) *Manager {
	m := New("", func([]string) {})
	m.daemonRuns = daemonRuns
	return m
}

// Close takes back what would outlive the interface and lead to it.
func (m *Manager) Close() error { return m.forget() }

// Follow takes a plan, and never blocks. It also has the claim checked, and made again if need be.
func (m *Manager) Follow(p netplan.Plan, generation int) {
	m.wanted.Store(&zone{p.Resolver, p.Suffix, strings.Join(append(p.FormerSuffixes(), p.Searched...), " "), strings.Join(p.Reverse, " "), p.Spare, generation})
	wait.Signal(m.changed)
}

// Keep works until ctx ends. It tries again after a failure, since the system's resolver may start later than the daemon.
// Nothing announces that another program has cleared the claim, so it looks as often.
func (m *Manager) Keep(ctx context.Context) {
	const retry, longestRest = 10 * time.Second, 100 * time.Millisecond
	var again <-chan time.Time
	for ok := true; ; {
		select {
		case <-ctx.Done():
			return
		case <-m.changed:
		case <-again:
		}
		z, began := *m.wanted.Load(), time.Now()
		if z.Suffix == "" {
			continue
		}
		if !ok || z != m.applied || !m.intact() {
			ok = m.apply(z)
		}
		again = time.After(wait.Coalesced(retry))
		time.Sleep(min(time.Since(began), longestRest)) // so that a storm of changes takes no whole core
	}
}

func (m *Manager) apply(z zone) (ok bool) {
	var warnings []string
	err := m.set(z)
	if err != nil && z.Server.IsValid() {
		warnings = []string{fmt.Sprintf("mesh names are not set up (%v): have this machine's resolver send %s to %s", err, z.Suffix, z.Server)}
	}
	for _, link := range m.unsafe {
		warnings = append(warnings, fmt.Sprintf("a domain of systemd-resolved's (%s) lies within the mesh's suffix, so another server may be asked for mesh names: take it out", link))
	}
	m.applied = z
	m.warn(warnings)
	return err == nil
}
