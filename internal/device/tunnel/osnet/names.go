package osnet

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"
)

// A zone is what the system's resolver is told. With no Server it only keeps the suffix from other resolvers.
type zone struct {
	Server netip.Addr
	Suffix string
	// Searched and Reverse are Plan's, joined by spaces.
	Searched, Reverse string
	// Spare is a mesh address that nobody has.
	Spare netip.Addr
	// generation is the interface's, with which the system forgets.
	generation int
}

// names runs the system's tools apart from the guards, which must never wait for them.
type names struct {
	link    string
	warn    func([]string)
	wanted  atomic.Pointer[zone]
	changed signal
	applied zone
	// unsafe are the links that have kept a domain within the suffix, in order.
	unsafe []string
}

func newNames(link string, warn func([]string)) *names {
	n := &names{link: link, warn: warn, changed: make(signal, 1)}
	n.wanted.Store(&zone{})
	return n
}

// follow also has the claim checked, and made again if need be.
func (n *names) follow(p Plan, generation int) {
	n.wanted.Store(&zone{p.Resolver, p.Suffix, strings.Join(p.Searched, " "), strings.Join(p.Reverse, " "), p.Spare, generation})
	n.changed.send()
}

// keep tries again after a failure, since the system's resolver may start later than the daemon.
// Nothing announces that another program has cleared the claim, so it looks as often.
func (n *names) keep(ctx context.Context) {
	const retry, never = 10 * time.Second, math.MaxInt64
	var err error
	repeat(ctx, n.changed, never, func() time.Duration {
		z := *n.wanted.Load()
		if z.Suffix == "" {
			return never
		}
		if err == nil && z == n.applied && n.intact() {
			return retry
		}
		var warnings []string
		if err = n.set(z); err != nil && z.Server.IsValid() {
			warnings = []string{fmt.Sprintf("mesh names are not set up (%v): have this machine's resolver send %s to %s", err, z.Suffix, z.Server)}
		}
		for _, link := range n.unsafe {
			warnings = append(warnings, fmt.Sprintf("a domain of systemd-resolved's (%s) lies within the mesh's suffix, so another server may be asked for mesh names: take it out", link))
		}
		n.applied = z
		n.warn(warnings)
		return retry
	})
}
