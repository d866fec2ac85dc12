package directory

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

const maxAdvertised, maxHost, maxResolved = 8, 253, 4

// A Hint says where a device may be, as HOST:PORT or tcp://HOST:PORT.
type Hint struct {
	Key   wire.Key `cbor:"1,keyasint"`
	Addrs []string `cbor:"2,keyasint"`
}

// An Endpoint is one such address, parsed.
type Endpoint struct {
	Host    string
	Port    uint16
	TCPOnly bool
}

// hostName needs a letter, so that a mistyped IP address is not taken for a name.
var hostName = regexp.MustCompile(`^[\w.-]*[A-Za-z][\w.-]*$`)

func usableHost(host string) bool {
	usable := hostName.MatchString(host)
	if ip, err := netip.ParseAddr(host); err == nil { // its zone may be any text, and is shown to admins
		usable = !ip.WithZone("").IsUnspecified() && !strings.ContainsFunc(ip.Zone(), func(r rune) bool { return !unicode.IsPrint(r) })
	}
	return usable && len(host) <= maxHost
}

// ParseEndpoint reads HOST:PORT or tcp://HOST:PORT.
func ParseEndpoint(s string) (Endpoint, error) {
	rest, tcpOnly := strings.CutPrefix(s, "tcp://")
	host, portText, _ := net.SplitHostPort(rest) // both are empty after an error
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 || !usableHost(host) {
		return Endpoint{}, fmt.Errorf("%w: address %.80q: give the HOST:PORT or tcp://HOST:PORT that other devices can reach", wire.ErrMalformed, s)
	}
	return Endpoint{Host: host, Port: uint16(port), TCPOnly: tcpOnly}, nil
}

// CheckAddrs reports why addrs cannot be a device's endpoints.
func CheckAddrs(addrs []string) error {
	if len(addrs) > maxAdvertised {
		return fmt.Errorf("%w: %d addresses, and the most is %d", wire.ErrOversized, len(addrs), maxAdvertised)
	}
	for _, s := range addrs {
		if _, err := ParseEndpoint(s); err != nil {
			return err
		}
	}
	return nil
}

// Literal returns a host's addresses, if that takes no DNS.
func Literal(host string) []netip.Addr {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}
	}
	if host == "localhost" {
		return []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1}), netip.IPv6Loopback()}
	}
	return nil
}

// AddHints notes addresses for a key. The newest are kept.
func (d *Directory) AddHints(key wire.Key, addrs ...string) {
	e := d.entry(key)
	e.hints = AppendNew(e.hints, addrs...)
	e.hints = e.hints[max(0, len(e.hints)-maxAdvertised):]
	d.hinted, d.reachable = AppendNew(d.hinted, key), nil
}

// A Place is an address at which a device may be.
type Place struct {
	Addr netip.AddrPort
	// Name is the host name that gave Addr, if any. Firewalls filter TLS on it.
	Name string
	// Fixed is set for an endpoint, and not for an address that the device found for itself.
	Fixed, TCPOnly bool
}

// Endpoints lists the fixed addresses given for a key, by its record, by the log or by a hint.
func (d *Directory) Endpoints(key wire.Key) []string {
	var own []string
	l, listing := d.Location(key), d.listing(key)
	switch {
	case l != nil && listing != nil:
		own = l.claimed()
	case l != nil:
		own = l.Advertised
	}
	return AppendNew(nil, slices.Concat(own, listing, d.get(key).hints)...)
}

// IsPublic is false for IPv6, where nearly every laptop has a global address and a firewall.
func IsPublic(ip netip.Addr) bool { return ip.Is4() && ip.IsGlobalUnicast() && !ip.IsPrivate() }

// Places lists them for a key. Names that are not resolved yet are left out, and the key is in Learned later.
func (d *Directory) Places(key wire.Key) (places []Place) {
	for _, s := range d.Endpoints(key) {
		e, err := ParseEndpoint(s)
		if err != nil { // from a damaged cache, or from the log, which does not parse them
			continue
		}
		ips, name := Literal(e.Host), ""
		if ips == nil {
			ips, name = d.resolve(key, e.Host), e.Host
		}
		for _, ip := range ips {
			places = append(places, Place{Addr: netip.AddrPortFrom(ip.Unmap(), e.Port), Name: name, Fixed: true, TCPOnly: e.TCPOnly})
		}
	}
	if l := d.Location(key); l != nil {
		for _, addr := range l.Addrs {
			places = append(places, Place{Addr: addr})
		}
	}
	return places
}

// Hints returns addresses for up to limit vouchers, for an invitation. Those that anyone can reach
// come first. This device is included, at self, if it is one.
func (d *Directory) Hints(self Location, limit int) []Hint {
	var open, closed []Hint
	own := map[wire.Key][]netip.AddrPort{}
	for _, key := range append([]wire.Key{d.cfg.Key}, d.view.Roster.Anchors(d.cfg.Key)...) {
		l := d.Location(key)
		switch {
		case key == d.cfg.Key:
			l = &self
		case l == nil && d.Listed(key):
			l = &Location{}
		case l == nil:
			l = &Location{Open: true, Advertised: d.get(key).hints}
		}
		h := Hint{Key: key, Addrs: l.Advertised}
		if d.Listed(key) && len(h.Addrs) == 0 {
			h.Addrs = lists.Filter(d.listing(key), func(s string) bool { return CheckAddrs([]string{s}) == nil })
		}
		own[key] = l.Addrs
		if len(h.Addrs) == 0 {
			for _, addr := range l.Addrs[:min(len(l.Addrs), 2)] {
				h.Addrs = append(h.Addrs, addr.String())
			}
		}
		switch {
		case len(h.Addrs) == 0 || !d.view.IsVoucher(key):
		case l.Open, d.Listed(key):
			open = append(open, h)
		default:
			closed = append(closed, h)
		}
	}
	all := append(LeadWithEveryWay(open, own), closed...)
	return all[:min(len(all), limit)]
}

// LeadWithEveryWay moves to the front the first hint with a TCP endpoint, the first with IPv6 and the first with IPv4.
// A device that can use only one of those has nobody to ask for more addresses, unless its invitation names such a voucher.
// own holds the addresses that a device found for itself, which show the families of one that gives a name.
func LeadWithEveryWay(hints []Hint, own map[wire.Key][]netip.AddrPort) []Hint {
	offers := func(family func(netip.Addr) bool) func(Hint) bool {
		return func(h Hint) bool { return slices.ContainsFunc(h.likelyIPs(own[h.Key]), family) }
	}
	var leading []Hint
	rest := slices.Clone(hints)
	for _, way := range []func(Hint) bool{func(h Hint) bool { return OffersTCP(h.Addrs) }, offers(netip.Addr.Is6), offers(netip.Addr.Is4)} {
		if i := slices.IndexFunc(rest, way); i >= 0 && !slices.ContainsFunc(leading, way) {
			leading = append(leading, rest[i])
			rest = slices.Delete(rest, i, i+1)
		}
	}
	return append(leading, rest...)
}

// likelyIPs takes a name to stand for its device's own addresses, but for private IPv6, which no router translates.
func (h Hint) likelyIPs(own []netip.AddrPort) (ips []netip.Addr) {
	for _, s := range h.Addrs {
		e, _ := ParseEndpoint(s) // hints and records have been checked
		if literal := Literal(e.Host); literal != nil {
			ips = append(ips, literal...)
			continue
		}
		for _, addr := range own {
			if ip := addr.Addr(); ip.Is4() || !ip.IsPrivate() {
				ips = append(ips, ip)
			}
		}
	}
	return ips
}

// OffersTCP reports whether any of a device's endpoints is for TCP alone.
func OffersTCP(endpoints []string) bool {
	return slices.ContainsFunc(endpoints, func(s string) bool { return strings.HasPrefix(s, "tcp://") })
}
