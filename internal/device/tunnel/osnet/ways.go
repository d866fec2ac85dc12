package osnet

import (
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
}

// NewWays begins with the homes that were saved.
func NewWays(homes []Home) *Ways { return &Ways{homes: homes} }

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
		"plug that network in, or if it has moved, withdraw the route and add it again", h.Network, h.Link)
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
	networks, err := attachedNetworks("")
	if err != nil { // what was last known stands
		return
	}
	w.local, w.surveyed = Neighbourhood{Networks: networks}, time.Now()
	uplink := w.from(onlink.SourceFor(netip.AddrFrom4([4]byte{192, 0, 2, 1}))).Link
	for _, subnet := range w.served {
		host := netipx.PrefixLastIP(subnet)
		way := w.from(onlink.SourceFor(host))
		behindRouter := way.attached() && way.Link != uplink && !way.Prefix.IsSingleIP() && !way.Prefix.Overlaps(subnet)
		elsewhere := func(home Home) bool { return home.Link != way.Link.Name && holds(subnet, home.Network) }
		if behindRouter && !slices.ContainsFunc(w.homes, elsewhere) {
			w.local.Networks = append(w.local.Networks, Network{subnet, way.Link, way.Own})
		}
	}
	w.homes = keepHomes(w.homes, w.served, w.local)
}

// To returns the link that a served host must be reached by, or "" if any will do. It fails if the system would use another.
func (w *Ways) To(host netip.Addr) (link string, _ error) {
	source := onlink.SourceFor(host)
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.surveyed) > time.Second || source.IsValid() && !w.from(source).attached() {
		w.survey()
	}
	homes := slices.DeleteFunc(slices.Clone(w.homes), func(home Home) bool { return !home.Network.Contains(host) })
	if len(homes) == 0 || source == host {
		return "", nil
	}
	narrowest := slices.MinFunc(homes, func(a, b Home) int { return narrowestFirst(a.Network, b.Network) })
	used := Home{narrowest.Network, w.from(source).Link.Name}
	if !slices.Contains(homes, used) || !w.present(used) {
		return "", narrowest.gone()
	}
	return used.Link, nil
}

// attachedNetworks lists those of the links that are up, but for one.
func attachedNetworks(except string) (networks []Network, _ error) {
	interfaces, err := net.Interfaces()
	for _, other := range interfaces {
		addresses, err := other.Addrs()
		if err != nil || other.Name == except || other.Flags&net.FlagUp == 0 {
			continue // an interface that cannot be read has just gone
		}
		for _, address := range addresses {
			if p, err := netip.ParsePrefix(address.String()); err == nil && p.Addr().Is4() {
				networks = append(networks, Network{p.Masked(), Link{Name: other.Name, Index: other.Index}, p.Addr()})
			}
		}
	}
	return networks, err
}
