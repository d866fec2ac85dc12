package guard

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/host/netplan"
)

// Limits on a sign-in.
const (
	MaxSignIn      = 15 * time.Minute
	MaxSignInPorts = 4
)

// A signIn opens the fence to one host's web ports, for the page that a hotel shows
// before it lets anything else through. It ends on time, or when any way to that host changes.
type signIn struct {
	openings []netplan.Opening
	until    time.Duration
	networks []netplan.Network
	// routers holds each uplink's MAC, once that is known.
	routers map[netplan.Uplink]string
}

// waysTo returns the networks that hold a host, and those of the links that have a default route.
func waysTo(n netplan.Neighbourhood, host netip.Addr) []netplan.Network {
	return slices.DeleteFunc(slices.Clone(n.Networks), func(local netplan.Network) bool { return !local.Prefix.Contains(host) && !n.IsUplink(local.Link) })
}

func (s *signIn) moved(n netplan.Neighbourhood) bool {
	for _, u := range n.Uplinks {
		was, known := s.routers[u]
		mac := routerMAC(u.Link, u.Router)
		if s.routers[u] = cmp.Or(was, mac); !known || mac != "" && mac != s.routers[u] {
			return true
		}
	}
	return !slices.Equal(s.networks, waysTo(n, s.openings[0].Host))
}

func (s *signIn) current(now clock.Time, n netplan.Neighbourhood) []netplan.Opening {
	if s.openings != nil && (now.Boot >= s.until || s.moved(n)) {
		*s = signIn{}
	}
	return s.openings
}

func (s *signIn) warnings() []string {
	if len(s.openings) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("a sign-in page at %s is open outside the tunnel for a few minutes: 'qmesh sign-in --for 0' ends that", s.openings[0].Host)}
}

// SignIn lets TCP to some ports of a fenced host go to the local network for a while, in
// place of any earlier sign-in. With no host it takes the router. It returns the host.
func (g *Guards) SignIn(host netip.Addr, ports []uint16, d time.Duration) (netip.Addr, error) {
	if d < 0 || d > MaxSignIn || len(ports) == 0 || len(ports) > MaxSignInPorts {
		return host, fmt.Errorf("a sign-in lasts at most %v, and opens 1 to %d ports", MaxSignIn, MaxSignInPorts)
	}
	if slices.Contains(ports, 0) || slices.Contains(ports, 65535) {
		return host, errors.New("a port is between 1 and 65534")
	}
	defer g.update()
	g.updating.Lock()
	defer g.updating.Unlock()
	if d == 0 {
		g.signIn = signIn{}
		return host, nil
	}
	g.unscanned = true // the router may be newer than the last look
	g.look()
	fenced := func(a netip.Addr) bool {
		return a.IsValid() && slices.ContainsFunc(g.plan.Fenced, netplan.Single(a).Overlaps)
	}
	if at := slices.IndexFunc(g.local.Routers, fenced); at >= 0 && !host.IsValid() {
		host = g.local.Routers[at]
	}
	if !host.IsValid() {
		return host, errors.New("the router's address does not clash with the mesh: if the page is elsewhere, give its address")
	}
	if !fenced(host) || host == g.plan.Address {
		return host, fmt.Errorf("the mesh is not in the way of %s", host)
	}
	s := signIn{until: g.cfg.Clock.Now().Boot + d, networks: waysTo(g.local, host), routers: map[netplan.Uplink]string{}}
	for _, port := range slices.Compact(slices.Sorted(slices.Values(ports))) {
		s.openings = append(s.openings, netplan.Opening{Host: host, Proto: policy.TCP, Port: port})
	}
	for _, u := range g.local.Uplinks {
		s.routers[u] = routerMAC(u.Link, u.Router)
	}
	g.signIn = s
	return host, nil
}
