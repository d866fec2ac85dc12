// Package phone writes the configuration of a device that runs only the stock WireGuard app.
package phone

import (
	"crypto/ecdh"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/gateway/roam"
	"qmesh/internal/device/tunnel/resolver"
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

// MaxCodeBytes is what the largest QR code holds, and MaxHubs how many a phone is given.
const MaxCodeBytes, MaxHubs = 2953, 2

// A Hub is a device through which a phone reaches its gateway from elsewhere. It may be that gateway.
type Hub struct {
	*roster.Member
	Endpoint string
}

// Options are an admin's choices for one phone.
type Options struct {
	// Endpoint is where its gateway listens. With no Hubs, the phone looks only there.
	Endpoint string
	Hubs     []Hub
	// OwnSubnets leaves out the private blocks, and the other clinics' addresses that no rule opens to the phone yet.
	OwnSubnets bool
	// Coming are subnets and ranges that the log does not have yet.
	Coming []netip.Prefix
	// Names has the phone ask its gateway for every name, provided that it has another hub, or DNS.
	Names bool
	// HubNames has it ask its hubs too. It then has DNS without its gateway, and believes a hub even once that is stolen.
	HubNames bool
	// DNS is the address of a resolver outside the mesh, or empty.
	DNS string
	// ForCode shortens the list of subnets, if it must, to fit a QR code.
	ForCode bool
	// ForWGQuick adds the lines that wg-quick needs on Linux, and that the apps refuse.
	ForWGQuick bool
}

func (o Options) endpoints() []string {
	all := []string{o.Endpoint}
	for _, hub := range o.Hubs {
		all = append(all, hub.Endpoint)
	}
	return all
}

// Settings are what the app imports from a file or a QR code.
type Settings struct {
	Text string
	// Covered counts the subnets for which wider prefixes stand.
	Covered int
	// Names is true if the phone can resolve the mesh's names.
	Names bool
}

// Config returns a phone's settings. With no key it returns only those that can change, which hold no secret.
func Config(r *roster.Roster, m *roster.Member, key *ecdh.PrivateKey, o Options) (Settings, error) {
	gateway, ok := r.Member(m.Via)
	if !ok {
		return Settings{}, fmt.Errorf("%w: the gateway of %s", roster.ErrNotMember, m.Name)
	}
	for _, endpoint := range o.endpoints() {
		if err := CheckEndpoint(endpoint); err != nil {
			return Settings{}, err
		}
	}
	t, f := tunnelledBy(r, m, o), form{Options: o, phone: m, gateway: gateway, key: key, resolver: resolver.AtGateway(r, m)[0]}
	fits := func(exact int) bool { return !o.ForCode || len(f.text(t.list(exact))) <= MaxCodeBytes }
	exact := len(t.subnets)
	if !fits(exact) {
		exact = sort.Search(exact, func(n int) bool { return !fits(n) }) - 1
	}
	if exact < 0 {
		return Settings{}, errors.New("the mesh's ranges and public subnets do not fit a QR code: import the file from --text into the app, or pass --own-subnets")
	}
	allowed := t.list(exact)
	if err := checkResolver(o.DNS, allowed); err != nil {
		return Settings{}, err
	}
	return Settings{f.text(allowed), len(t.subnets) - exact, o.Names && f.nameServers() != nil}, nil
}

// checkResolver refuses one inside the tunnel, since it is to work whenever the gateway is out of reach.
func checkResolver(text string, allowed []netip.Prefix) error {
	address, err := netip.ParseAddr(text)
	if text != "" && (err != nil || address.Zone() != "") {
		return fmt.Errorf("the resolver %.80q is not an IP address", text)
	}
	for _, p := range allowed {
		if p.Contains(address.Unmap()) {
			return fmt.Errorf("the resolver %s is in %s, which the phone sends through the tunnel: choose a resolver outside the mesh", address, p)
		}
	}
	return nil
}

// A form is all that goes into a phone's settings but the list of addresses.
type form struct {
	Options
	phone, gateway *roster.Member
	key            *ecdh.PrivateKey
	resolver       netip.Addr
}

func (f form) text(allowed []netip.Prefix) string {
	var own, prefixes []string
	if f.key != nil {
		own = []string{"PrivateKey = " + base64.StdEncoding.EncodeToString(f.key.Bytes()), fmt.Sprintf("Address = %s/32", f.phone.Addr), fmt.Sprint("MTU = ", roam.MTU)}
	}
	if servers := f.nameServers(); servers != nil {
		own = append(own, "DNS = "+strings.Join(servers, ", "))
	}
	if f.ForWGQuick {
		own = append(own, wgQuickLines(f.phone.Addr, f.nameServers() == nil)...)
	}
	for _, p := range allowed {
		prefixes = append(prefixes, p.String())
	}
	sections := f.peers("AllowedIPs = " + strings.Join(prefixes, ", "))
	if own != nil {
		sections = slices.Insert(sections, 0, "[Interface]\n"+strings.Join(own, "\n"))
	}
	return strings.Join(sections, "\n\n") + "\n"
}

// peers gives the gateway's first. Package roam says what the others are for.
func (f form) peers(allowed string) []string {
	peer := func(key wire.TunnelKey, lines ...string) string {
		return "[Peer]\nPublicKey = " + base64.StdEncoding.EncodeToString(key[:]) + "\n" + strings.Join(lines, "\n")
	}
	if len(f.Hubs) == 0 {
		return []string{peer(f.gateway.Tunnel, "Endpoint = "+f.Endpoint, allowed, "PersistentKeepalive = 25")}
	}
	keepalive := fmt.Sprint("PersistentKeepalive = ", roam.Keepalive.Seconds())
	all := []string{peer(f.gateway.Tunnel, allowed), peer(roam.Inside.Key(f.gateway.Tunnel), "Endpoint = "+f.Endpoint, keepalive)}
	for i, hub := range f.Hubs {
		lines := []string{"Endpoint = " + hub.Endpoint, keepalive}
		if f.HubNames && hub.Key != f.gateway.Key {
			lines = append(lines, fmt.Sprintf("AllowedIPs = %s/32", resolver.HubAddresses[i]))
		}
		all = append(all, peer(roam.Outside.Key(hub.Tunnel), lines...))
	}
	return all
}

func (f form) nameServers() (servers []string) {
	relayed := false
	for i, hub := range f.Hubs {
		if f.Names && hub.Key != f.gateway.Key {
			if relayed = true; f.HubNames {
				servers = append(servers, resolver.HubAddresses[i].String())
			}
		}
	}
	if outside, err := netip.ParseAddr(f.DNS); err == nil {
		servers = append(servers, outside.Unmap().String())
	}
	if f.Names && (relayed || servers != nil) {
		servers = slices.Insert(servers, 0, f.resolver.String())
	}
	return servers
}
