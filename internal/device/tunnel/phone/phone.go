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

// Config returns the text that the app imports from a file or a QR code. The
// phone must be in r, because its address is settled only by the log. Endpoint
// is where its gateway listens.
//
// It sets no DNS server: the app would send every look-up there, and ordinary
// names would stop resolving whenever the gateway is out of reach.
func Config(r *roster.Roster, key *ecdh.PrivateKey, endpoint string) (string, error) {
	m, ok := r.ByTunnel(wire.TunnelKey(key.PublicKey().Bytes()))
	if !ok || !m.Phone() {
		return "", fmt.Errorf("%w: no phone in the log has this key", roster.ErrNotMember)
	}
	peer, err := Peer(r, m, endpoint)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf(`[Interface]
PrivateKey = %s
Address = %s/32
MTU = 1280

%s`, base64.StdEncoding.EncodeToString(key.Bytes()), m.Addr, peer), nil
}

// Peer returns the part of a phone's configuration that can change, which holds no secret.
func Peer(r *roster.Roster, m *roster.Member, endpoint string) (string, error) {
	gateway, ok := r.Member(m.Via)
	if !ok {
		return "", fmt.Errorf("%w: the gateway of %s", roster.ErrNotMember, m.Name)
	}
	if err := CheckEndpoint(endpoint); err != nil {
		return "", err
	}
	var allowed []string
	for _, p := range tunnelled(policy.NewLayout(r, m.Key), gateway) {
		for _, part := range without(p, endpoint) {
			allowed = append(allowed, part.String())
		}
	}
	return fmt.Sprintf(`[Peer]
PublicKey = %s
Endpoint = %s
AllowedIPs = %s
PersistentKeepalive = 25
`, base64.StdEncoding.EncodeToString(gateway.Tunnel[:]), endpoint, strings.Join(allowed, ", ")), nil
}

// tunnelled lists what a phone must not send in the clear: all that a daemon would fence, and its gateway's subnets.
// The app's list is fixed, so it has those that no rule opens yet.
func tunnelled(layout *policy.Layout, gateway *roster.Member) []netip.Prefix {
	subnets := slices.Concat(layout.Subnets(), gateway.Routes)
	for _, claim := range layout.Claims {
		subnets = append(subnets, claim.Hosts)
	}
	slices.SortFunc(subnets, netipx.ComparePrefix)
	return slices.Concat(layout.Ranges, slices.Compact(subnets))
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
