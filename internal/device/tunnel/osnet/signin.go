package osnet

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/core/policy"
)

// Limits on a sign-in.
const (
	MaxSignIn      = 15 * time.Minute
	MaxSignInPorts = 4
)

// A signIn opens the fence to one host's web ports, for the page that a hotel shows
// before it lets anything else through. It ends on time, or when any way to that host changes.
type signIn struct {
	openings []Opening
	until    time.Duration
	networks []Network
	// routers holds each uplink's MAC, once that is known.
	routers map[Uplink]string
}

// ways returns the networks that hold a host, and those of the links that have a default route.
func (n Neighbourhood) ways(host netip.Addr) []Network {
	return slices.DeleteFunc(slices.Clone(n.Networks), func(local Network) bool { return !local.Prefix.Contains(host) && !n.uplink(local.Link) })
}

func (s *signIn) moved(n Neighbourhood) bool {
	for _, u := range n.Uplinks {
		was, known := s.routers[u]
		mac := routerMAC(u.Link, u.Router)
		if s.routers[u] = cmp.Or(was, mac); !known || mac != "" && mac != s.routers[u] {
			return true
		}
	}
	return !slices.Equal(s.networks, n.ways(s.openings[0].Host))
}

func (s *signIn) current(now clock.Time, n Neighbourhood) []Opening {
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
func (i *Interface) SignIn(host netip.Addr, ports []uint16, d time.Duration) (netip.Addr, error) {
	if d < 0 || d > MaxSignIn || len(ports) == 0 || len(ports) > MaxSignInPorts {
		return host, fmt.Errorf("a sign-in lasts at most %v, and opens 1 to %d ports", MaxSignIn, MaxSignInPorts)
	}
	if slices.Contains(ports, 0) || slices.Contains(ports, 65535) {
		return host, errors.New("a port is between 1 and 65534")
	}
	defer i.update()
	i.updating.Lock()
	defer i.updating.Unlock()
	if d == 0 {
		i.signIn = signIn{}
		return host, nil
	}
	i.unsurveyed = true // the router may be newer than the last look
	i.look()
	fenced := func(a netip.Addr) bool { return a.IsValid() && slices.ContainsFunc(i.plan.Fenced, single(a).Overlaps) }
	if at := slices.IndexFunc(i.local.Routers, fenced); at >= 0 && !host.IsValid() {
		host = i.local.Routers[at]
	}
	if !host.IsValid() {
		return host, errors.New("the router's address does not clash with the mesh: if the page is elsewhere, give its address")
	}
	if !fenced(host) || host == i.plan.Address {
		return host, fmt.Errorf("the mesh is not in the way of %s", host)
	}
	s := signIn{until: i.cfg.Clock.Now().Boot + d, networks: i.local.ways(host), routers: map[Uplink]string{}}
	for _, port := range slices.Compact(slices.Sorted(slices.Values(ports))) {
		s.openings = append(s.openings, Opening{Host: host, Proto: policy.TCP, Port: port})
	}
	for _, u := range i.local.Uplinks {
		s.routers[u] = routerMAC(u.Link, u.Router)
	}
	i.signIn = s
	return host, nil
}
