package path

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// Limits on the addresses of one device.
const (
	maxAdvertised = 8
	maxAddrs      = 10
	maxLocal      = 6
	maxHost       = 253
)

// An advert is one parsed entry of Config.Advertise.
type advert struct {
	host    string
	port    uint16
	tcpOnly bool
}

// hostName needs a letter, so that a mistyped IP address is not taken for a name.
var hostName = regexp.MustCompile(`^[\w.-]*[A-Za-z][\w.-]*$`)

func usableHost(host string) bool {
	if ip, err := netip.ParseAddr(host); err == nil {
		return !ip.IsUnspecified()
	}
	return len(host) <= maxHost && hostName.MatchString(host)
}

func parseAdvert(s string) (advert, error) {
	rest, tcpOnly := strings.CutPrefix(s, "tcp://")
	host, portText, err := net.SplitHostPort(rest)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || port == 0 || !usableHost(host) {
		return advert{}, fmt.Errorf("%w: address %.80q: give the HOST:PORT or tcp://HOST:PORT that other devices can reach", wire.ErrMalformed, s)
	}
	return advert{host: host, port: uint16(port), tcpOnly: tcpOnly}, nil
}

// CheckAddrs reports why addrs cannot be Config.Advertise or a Hint's.
func CheckAddrs(addrs []string) error {
	if len(addrs) > maxAdvertised {
		return fmt.Errorf("%w: %d addresses, and the most is %d", wire.ErrOversized, len(addrs), maxAdvertised)
	}
	for _, s := range addrs {
		if _, err := parseAdvert(s); err != nil {
			return err
		}
	}
	return nil
}

// mayContact keeps a Mux that listens on loopback from sending anywhere else.
func (m *Mux) mayContact(addr netip.AddrPort) bool {
	return !m.loopback || addr.Addr().IsLoopback()
}

// onLink reports whether addr is on one of this machine's LANs.
func (m *Mux) onLink(addr netip.AddrPort) bool {
	ip := addr.Addr()
	if ip.Zone() != "" {
		return true
	}
	return slices.ContainsFunc(m.self.prefixes, func(p netip.Prefix) bool { return p.Contains(ip) })
}

func (m *Mux) isOwn(ip netip.Addr) bool {
	return slices.ContainsFunc(m.self.prefixes, func(p netip.Prefix) bool { return p.Addr() == ip })
}

// worthTrying reports whether an address that someone gave could be another host's
// on the underlay.
func (m *Mux) worthTrying(addr netip.AddrPort) bool {
	ip := addr.Addr()
	if addr.Port() == 0 || ip.Is4In6() || ip.Zone() != "" || !m.mayContact(addr) {
		return false
	}
	if addr.Port() == m.socket.Port() && m.isOwn(ip) { // private ranges repeat from site to site
		return false
	}
	if _, overlay := m.view.Roster.ByAddr(ip); overlay && !m.onLink(addr) {
		return false
	}
	return ip.IsGlobalUnicast() || ip.IsLoopback()
}

// readAddrs reloads this machine's addresses, less the tunnel's.
func (m *Mux) readAddrs() {
	if m.loopback {
		return
	}
	self, member := m.view.Roster.Member(m.key)
	pools := m.view.Roster.Pools()
	m.self.prefixes = slices.DeleteFunc(m.socket.Prefixes(), func(p netip.Prefix) bool {
		resolver := slices.ContainsFunc(pools, func(pool roster.Pool) bool { return pool.Resolver() == p.Addr() })
		return resolver || member && p.Addr() == self.Addr
	})
}

// adverts lists the fixed addresses given for p, by itself or by a hint.
func (p *peer) adverts() []string {
	if p.record == nil {
		return p.hints
	}
	return slices.Concat(p.record.Advertised, p.hints)
}

// candidates lists the UDP addresses at which p may be.
func (m *Mux) candidates(p *peer) []netip.AddrPort {
	addrs := m.expand(p, p.adverts(), false)
	if p.record != nil {
		for _, addr := range p.record.Addrs {
			if m.worthTrying(addr) {
				addrs = appendNew(addrs, addr)
			}
		}
	}
	if near, ok := m.lan.addr(p.key); ok {
		addrs = slices.Insert(slices.DeleteFunc(addrs, func(a netip.AddrPort) bool { return a == near }), 0, near)
	}
	return addrs
}

func appendNew[T comparable](list []T, v T) []T {
	if slices.Contains(list, v) {
		return list
	}
	return append(list, v)
}

// expand turns adverts into addresses. Names that are not resolved yet are left out,
// and p's search hears of them later.
func (m *Mux) expand(p *peer, adverts []string, tcp bool) (addrs []netip.AddrPort) {
	for _, s := range adverts {
		a, err := parseAdvert(s)
		if err != nil || a.tcpOnly && !tcp {
			continue
		}
		ips, literal := m.literal(a.host)
		if !literal {
			ips = m.resolved(p, a.host)
		}
		for _, ip := range ips {
			if addr := netip.AddrPortFrom(ip.Unmap(), a.port); m.worthTrying(addr) {
				addrs = appendNew(addrs, addr)
			}
		}
	}
	return addrs
}

// literal returns a host's addresses, if that takes no DNS or none may be used.
func (m *Mux) literal(host string) ([]netip.Addr, bool) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, true
	}
	if host == "localhost" {
		return []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1}), netip.IPv6Loopback()}, true
	}
	return nil, m.loopback
}

// A resolution is the last answer for a name. It is kept when DNS fails.
type resolution struct {
	ips []netip.Addr
	at  time.Duration
}

const (
	resolveEvery = 10 * time.Second
	maxResolved  = 4
)

func (m *Mux) resolved(p *peer, host string) []netip.Addr {
	r := m.names[host]
	if r == nil {
		r = &resolution{}
		m.names[host] = r
	}
	if m.now-r.at < resolveEvery {
		return r.ips
	}
	r.at = m.now
	m.spawn(func() {
		ctx, cancel := context.WithTimeout(m.ctx, resolveEvery)
		defer cancel()
		ips, err := m.config.Network.Resolve(ctx, host)
		if err != nil {
			m.config.Logger.Debug("cannot resolve a peer's address", "host", host, "error", err)
			return
		}
		m.lock()
		defer m.mu.Unlock()
		r.ips = ips[:min(len(ips), maxResolved)]
		m.learned(p)
	})
	return r.ips
}
