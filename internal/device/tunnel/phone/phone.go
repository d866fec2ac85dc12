// Package phone writes the configuration of a device that runs only the stock WireGuard app.
package phone

import (
	"crypto/ecdh"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go4.org/netipx"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// NewKey makes a phone's WireGuard key.
func NewKey() (*ecdh.PrivateKey, error) { return ecdh.X25519().GenerateKey(rand.Reader) }

var hostAndPort = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9.-]*:([0-9]{1,5})$`)

const maxHost = 253

// CheckEndpoint accepts a HOST:PORT that can stand in a configuration file.
func CheckEndpoint(endpoint string) error {
	if a, err := netip.ParseAddrPort(endpoint); err == nil && a.Port() != 0 && a.Addr().Zone() == "" {
		return nil
	}
	if match := hostAndPort.FindStringSubmatch(endpoint); match != nil && len(endpoint) <= maxHost+len(":")+len(match[1]) {
		if port, err := strconv.ParseUint(match[1], 10, 16); err == nil && port != 0 {
			return nil
		}
	}
	return fmt.Errorf("the gateway's endpoint %.80q is not HOST:PORT", endpoint)
}

// Rank orders a gateway's addresses for a phone, and leaves out those that the app cannot use. Its private IPv4 addresses
// come first, since many routers cannot reach their own outside address from within. With outside they count only if announced.
func Rank(announced []string, own []netip.AddrPort, outside bool) (ranked []string) {
	var lan, public []string
	for _, a := range own {
		if private := a.Addr().Is4() && a.Addr().IsPrivate(); !private {
			public = append(public, a.String())
		} else if !outside {
			lan = append(lan, a.String())
		}
	}
	for _, endpoint := range slices.Concat(lists.Among(announced, lan), lan, announced, public) {
		if CheckEndpoint(endpoint) == nil && !slices.Contains(ranked, endpoint) {
			ranked = append(ranked, endpoint)
		}
	}
	return ranked
}

// Options are an admin's choices for one phone.
type Options struct {
	// Endpoint is where its gateway listens.
	Endpoint string
	// OwnSubnets leaves out the other clinics' addresses that no rule opens to the phone yet.
	OwnSubnets bool
	// DNS is the address of a resolver to use in place of each Wi-Fi's own, or empty.
	DNS string
}

// Config returns the text that the app imports from a file or a QR code. The
// phone must be in r, because its address is settled only by the log.
func Config(r *roster.Roster, key *ecdh.PrivateKey, o Options) (string, error) {
	m, ok := r.ByTunnel(wire.TunnelKey(key.PublicKey().Bytes()))
	if !ok || !m.Phone() {
		return "", fmt.Errorf("%w: no phone in the log has this key", roster.ErrNotMember)
	}
	peer, err := Peer(r, m, o)
	if err != nil {
		return "", err
	}
	dns, err := dnsLine(r, m, o)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf(`[Interface]
PrivateKey = %s
Address = %s/32
MTU = 1280
%s
%s`, base64.StdEncoding.EncodeToString(key.Bytes()), m.Addr, dns, peer), nil
}

// Peer returns the part of a phone's configuration that can change, which holds no secret.
func Peer(r *roster.Roster, m *roster.Member, o Options) (string, error) {
	gateway, ok := r.Member(m.Via)
	if !ok {
		return "", fmt.Errorf("%w: the gateway of %s", roster.ErrNotMember, m.Name)
	}
	if err := CheckEndpoint(o.Endpoint); err != nil {
		return "", err
	}
	var allowed []string
	for _, p := range tunnelled(r, m, o) {
		allowed = append(allowed, p.String())
	}
	return fmt.Sprintf(`[Peer]
PublicKey = %s
Endpoint = %s
AllowedIPs = %s
PersistentKeepalive = 25
`, base64.StdEncoding.EncodeToString(gateway.Tunnel[:]), o.Endpoint, strings.Join(allowed, ", ")), nil
}

// dnsLine refuses a resolver inside the tunnel, or ordinary names would stop resolving whenever the gateway is out of reach.
func dnsLine(r *roster.Roster, m *roster.Member, o Options) (string, error) {
	if o.DNS == "" {
		return "", nil
	}
	resolver, err := netip.ParseAddr(o.DNS)
	if err != nil || resolver.Zone() != "" {
		return "", fmt.Errorf("the resolver %.80q is not an IP address", o.DNS)
	}
	for _, p := range tunnelled(r, m, o) {
		if p.Contains(resolver.Unmap()) {
			return "", fmt.Errorf("the resolver %s is in %s, which the phone sends through the tunnel: choose a resolver outside the mesh", resolver, p)
		}
	}
	return fmt.Sprintf("DNS = %s\n", resolver.Unmap()), nil
}

// tunnelled lists what a phone must not send in the clear. The app's list is fixed, and a later rule
// may open any of the mesh's ranges and subnets to the phone, so the list holds them all.
func tunnelled(r *roster.Roster, m *roster.Member, o Options) (list []netip.Prefix) {
	layout := policy.NewLayout(r, m.Key)
	ranges, subnets := layout.Ranges, layout.Subnets()
	for _, claim := range layout.Claims {
		subnets = append(subnets, claim.Hosts)
	}
	for _, router := range r.Routers() {
		if !o.OwnSubnets || router.Key == m.Via {
			subnets = append(subnets, router.Routes...)
		}
	}
	if !o.OwnSubnets {
		ranges = nil
		for _, pool := range r.Pools() {
			ranges = append(ranges, pool.Range)
		}
		for _, v := range r.Vacancies() {
			if !v.Released {
				subnets = append(subnets, v.Subnet)
			}
		}
	}
	// Neighbouring subnets are not merged, since a Wi-Fi's own route would win over a wider one.
	slices.SortFunc(subnets, netipx.ComparePrefix)
	for _, p := range slices.Concat(ranges, slices.Compact(subnets)) {
		list = append(list, without(p, o.Endpoint)...)
	}
	return list
}

// without leaves the endpoint's address out of a prefix, or wg-quick would route the tunnel into itself.
func without(p netip.Prefix, endpoint string) []netip.Prefix {
	var b netipx.IPSetBuilder
	b.AddPrefix(p)
	if a, err := netip.ParseAddrPort(endpoint); err == nil {
		b.Remove(a.Addr())
	}
	rest, _ := b.IPSet() // both are valid
	return rest.Prefixes()
}
