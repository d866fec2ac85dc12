package guard

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"go4.org/netipx"

	"qmesh/internal/device/host/netplan"
)

// Owns reports whether an address is this machine's, or that of a host which it serves.
func (g *Guards) Owns(host netip.Addr) bool {
	p := g.inForce.Load()
	return host == p.Address || slices.ContainsFunc(p.Served, netplan.Single(host).Overlaps) || g.own.has(host)
}

// relistAfter keeps a flood of strangers' packets from causing a listing each.
const relistAfter = 200 * time.Millisecond

// ownAddresses are those of all the machine's links.
type ownAddresses struct {
	mu     sync.Mutex
	all    []net.Addr
	listed time.Time
}

func (o *ownAddresses) has(host netip.Addr) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.listed) > relistAfter {
		o.all, _ = net.InterfaceAddrs() // without them the sender waits for its own timeout
		o.listed = time.Now()
	}
	return slices.ContainsFunc(o.all, func(a net.Addr) bool {
		own, _ := netipx.FromStdIP(a.(*net.IPNet).IP)
		return own == host
	})
}
