package transport

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"qmesh/internal/base/errno"
	"qmesh/internal/network/timing"
)

// A nat64 reaches IPv4 addresses from a network that has only IPv6, through its translator. When there is no
// route to one, it asks the network's resolver for the translator's prefix (RFC 7050), which must be a /96.
type nat64 struct {
	prefix atomic.Pointer[netip.Prefix]
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu sync.Mutex
	// since is when this machine last got new addresses, and is zero while none is IPv6. asking paces the questions from then on.
	since  time.Time
	asking timing.Backoff
}

func (n *nat64) setPrefixes(all []netip.Prefix) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.since, n.asking = time.Time{}, timing.Backoff{}
	if slices.ContainsFunc(all, func(p netip.Prefix) bool { return p.Addr().Is6() && p.Addr().IsGlobalUnicast() }) {
		n.since = time.Now()
	}
}

func (n *nat64) mayAsk() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.since.IsZero() && n.asking.Take(time.Since(n.since), timing.ResolveAgain, timing.Resolve)
}

func (n *nat64) found(prefix netip.Prefix) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.prefix.Store(&prefix)
	n.asking = timing.Backoff{At: time.Since(n.since) + timing.Sweep}
}

// detour returns where else to send what failed with err, if anywhere.
func (n *nat64) detour(to netip.AddrPort, err error) (_ netip.AddrPort, ok bool) {
	if err == nil || !to.Addr().Is4() || !noRoute(err) {
		return to, false
	}
	if n.mayAsk() {
		go n.discover()
	}
	prefix := n.prefix.Load()
	if prefix == nil {
		return to, false
	}
	ip, v4 := prefix.Addr().As16(), to.Addr().As4()
	copy(ip[12:], v4[:])
	return netip.AddrPortFrom(netip.AddrFrom16(ip), to.Port()), true
}

func (n *nat64) discover() {
	ctx, cancel := context.WithTimeout(context.Background(), timing.Resolve)
	defer cancel()
	ips, _ := n.lookUp(ctx, "ip6", "ipv4only.arpa.") // none is the right answer to an error
	for _, ip := range ips {
		if b := ip.As16(); !ip.Is4In6() && [3]byte(b[12:]) == [3]byte{192, 0, 0} {
			n.found(netip.PrefixFrom(ip, 96).Masked())
			return
		}
	}
}

// origin undoes detour for the source of a packet.
func (n *nat64) origin(from netip.AddrPort) netip.AddrPort {
	if prefix := n.prefix.Load(); prefix != nil && prefix.Contains(from.Addr()) {
		ip := from.Addr().As16()
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(ip[12:])), from.Port())
	}
	return from
}

func noRoute(err error) bool { return errno.Is(err, syscall.ENETUNREACH, syscall.EHOSTUNREACH) }
