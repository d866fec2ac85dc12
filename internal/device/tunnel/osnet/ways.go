package osnet

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"go4.org/netipx"

	"qmesh/internal/device/tunnel/onlink"
)

// Ways does for a gateway in userspace mode, which has no guards, what Plan.Reaches does on TUN. Once a served subnet has had
// a link of its own, it is reached by no other. Until then the default route will do, since in a container there may be no other.
type Ways struct {
	mu       sync.Mutex
	served   []netip.Prefix
	homes    []Home
	local    Neighbourhood
	surveyed time.Time
	bound    map[Link]binding
}

// A Way is the link that a served host must be reached by, or with none any.
type Way struct {
	Link string
	// Deleted ends when the link does. A socket that was bound to it is of no use with the next of that name.
	Deleted context.Context
}

type binding struct {
	Way
	cancel context.CancelFunc
}

func (w *Ways) by(link Link) Way {
	b, ok := w.bound[link]
	if !ok {
		b.Link = link.Name
		b.Deleted, b.cancel = context.WithCancel(context.Background())
		w.bound[link] = b
	}
	return b.Way
}

// NewWays begins with the homes that were saved.
func NewWays(homes []Home) *Ways { return &Ways{homes: homes, bound: map[Link]binding{}} }

// Follow looks at the machine's links. It returns the homes to save, and a warning for each that is gone.
func (w *Ways) Follow(served []netip.Prefix) (homes []Home, warnings []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.served = served
	w.survey()
	for _, home := range w.homes {
		if !w.present(home) {
			warnings = append(warnings, home.gone().Error())
		}
	}
	return w.homes, warnings
}

func (h Home) gone() error {
	return fmt.Errorf("this device routes hosts of %s, but %s no longer leads there, so nothing is passed on: "+
		"plug that network in, or if it has moved, give this machine a route to it", h.Network, h.Link)
}

func (w *Ways) present(home Home) bool {
	return slices.ContainsFunc(w.local.Networks, func(n Network) bool { return n.Prefix == home.Network && n.Link.Name == home.Link })
}

// from returns the network of one of this machine's addresses, or the zero value.
func (w *Ways) from(source netip.Addr) Network {
	if at := slices.IndexFunc(w.local.Networks, func(n Network) bool { return n.Own == source }); at >= 0 {
		return w.local.Networks[at]
	}
	return Network{}
}

func (w *Ways) survey() {
	if len(w.served) == 0 {
		w.homes = nil
		return
	}
	local, err := attachedNetworks("")
	if err != nil { // what was last known stands
		return
	}
	w.local, w.surveyed = local, time.Now()
	for _, subnet := range w.served {
		for _, host := range []netip.Addr{subnet.Addr(), netipx.PrefixLastIP(subnet)} {
			if route, ok := routeTo(host); ok && w.leads(route, subnet) {
				w.local.Networks = append(w.local.Networks, Network{common(route.Prefix, subnet), route.Link, netip.IPv4Unspecified()})
			}
		}
	}
	was := w.homes
	w.homes = keepHomes(was, w.served, w.local)
	for _, home := range was { // a link that has lost its route to a subnet, and kept its address in it, has not been renumbered
		routed := slices.ContainsFunc(w.served, func(subnet netip.Prefix) bool { return holds(subnet, home.Network) })
		covered := slices.ContainsFunc(w.homes, func(now Home) bool { return holds(now.Network, home.Network) })
		if routed && !covered && slices.ContainsFunc(w.homes, func(now Home) bool { return holds(home.Network, now.Network) }) {
			w.homes = append(w.homes, home)
		}
	}
	for link, b := range w.bound {
		if _, err := net.InterfaceByIndex(link.Index); err != nil && link.Index != 0 {
			b.cancel()
			delete(w.bound, link)
		}
	}
}

// leads reports whether a route, other than an attached network's, is a subnet's own. A wider one is only if no other link has had any of it.
func (w *Ways) leads(route Network, subnet netip.Prefix) bool {
	attached := slices.ContainsFunc(w.local.Networks, func(n Network) bool { return n.Prefix == route.Prefix })
	elsewhere := slices.ContainsFunc(w.homes, func(home Home) bool { return home.Link != route.Link.Name && home.Network.Overlaps(subnet) })
	return !attached && !isDefault(route.Prefix) && (holds(subnet, route.Prefix) || !elsewhere)
}

// To fails if the system would reach a served host by another link than its own.
func (w *Ways) To(host netip.Addr) (Way, error) {
	source := onlink.SourceFor(host)
	route, known := routeTo(host)
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.surveyed) > time.Second || source.IsValid() && !w.from(source).attached() {
		w.survey()
	}
	homes := slices.DeleteFunc(slices.Clone(w.homes), func(home Home) bool { return !home.Network.Contains(host) })
	if len(homes) == 0 || source == host {
		return w.by(Link{}), nil
	}
	if !known {
		route = w.from(source)
	}
	narrowest := slices.MinFunc(homes, func(a, b Home) int { return narrowestFirst(a.Network, b.Network) })
	used := Home{narrowest.Network, route.Link.Name}
	if ownRoute := known && holds(narrowest.Network, route.Prefix); ownRoute || slices.Contains(homes, used) && w.present(used) {
		return w.by(route.Link), nil
	}
	return Way{}, narrowest.gone()
}

// attachedNetworks lists those of all links but one.
func attachedNetworks(except string) (n Neighbourhood, _ error) {
	interfaces, err := net.Interfaces()
	for _, other := range interfaces {
		addresses, err := other.Addrs()
		if err != nil || other.Name == except {
			continue // an interface that cannot be read has just gone
		}
		for _, address := range addresses {
			switch p, err := netip.ParsePrefix(address.String()); {
			case err != nil || !p.Addr().Is4():
			case other.Flags&net.FlagUp == 0:
				n.Dormant = append(n.Dormant, Home{p.Masked(), other.Name})
			default:
				n.Networks = append(n.Networks, Network{p.Masked(), Link{Name: other.Name, Index: other.Index}, p.Addr()})
			}
		}
	}
	return n, err
}
