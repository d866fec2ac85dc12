package guard

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"

	"github.com/gaissmai/bart"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/network/netmon"
)

// A lookout follows the machine's links. Windows keeps no count of a link's carrier changes,
// so only a running process can see a move, and a proof ends with the lookout that saw it made.
type lookout struct {
	// device is nil where no daemon runs.
	device      Device
	monitor     *netmon.Monitor
	id          string
	unsubscribe func()
	// tunnel is the device's index. What is announced of it is mostly our own doing.
	tunnel atomic.Int64
	news   atomic.Bool
}

func openLookout(d Device, monitor *netmon.Monitor, changed func()) (_ *lookout, err error) {
	l := &lookout{device: d, monitor: monitor, id: rand.Text()}
	l.unsubscribe, err = monitor.Subscribe(func(link int) bool { return link == 0 || int64(link) != l.tunnel.Load() }, func() {
		l.news.Store(true)
		changed()
	})
	if err != nil {
		return nil, fmt.Errorf("listen for changes of the network: %w", err)
	}
	return l, nil
}

func (l *lookout) inspect() []string { return nil }
func (l *lookout) dropped() []string { return nil }
func (l *lookout) stirred() bool     { return l.news.Swap(false) }

func (l *lookout) generation() int {
	if l.device == nil {
		return 0
	}
	return l.device.Generation()
}

func dropQueued(...netplan.Network) error { return nil }

func endFlows(netplan.Plan, []netplan.Network) error { return nil }
func forwards() bool                                 { return false }

// scan counts only the attached networks and the default routes as Networks.
func (l *lookout) scan(*bart.Lite) (netplan.Neighbourhood, error) {
	var tunnel string
	if l.device != nil {
		tunnel = l.device.Name()
	}
	interfaces, linksErr := net.Interfaces()
	attached, addressesErr := attachedNetworks(tunnel)
	routers, routesErr := netmon.Routers()
	n := netplan.Neighbourhood{Links: map[int]netplan.Link{}}
	for _, i := range interfaces {
		if i.Name == tunnel {
			l.tunnel.Store(int64(i.Index))
		} else if i.Flags&net.FlagUp != 0 {
			n.Links[i.Index] = netplan.Link{Name: i.Name, Index: i.Index, Epoch: l.monitor.Losses(i.Index), Boot: l.id, MAC: i.HardwareAddr.String()}
		}
	}
	for _, local := range attached.Networks {
		if link, up := n.Links[local.Link.Index]; up {
			n.Networks = append(n.Networks, netplan.Network{Prefix: local.Prefix, Link: link, Own: local.Own})
		}
	}
	for _, router := range routers {
		if link, up := n.Links[router.Link]; up {
			n.Networks = append(n.Networks, netplan.Network{Prefix: netplan.Everywhere, Link: link})
			n.Routers, n.Uplinks = append(n.Routers, router.Addr), append(n.Uplinks, netplan.Uplink{Link: link, Router: router.Addr})
		}
	}
	routes, othersErr := netmon.Routes()
	for _, route := range routes {
		if link, up := n.Links[route.Link]; up && !netplan.IsDefault(route.Prefix) {
			n.Routes = append(n.Routes, netplan.Route{Prefix: route.Prefix, Uplink: netplan.Uplink{Link: link, Router: route.Addr}})
		}
	}
	return n, cmp.Or(linksErr, addressesErr, routesErr, othersErr)
}

// routerMAC returns the MAC that has lately answered for a router, if any has.
func routerMAC(link netplan.Link, router netip.Addr) string {
	return netmon.MACs()[netmon.Neighbour{Link: link.Index, Addr: router}].String()
}

// lastMAC knows none, since no filter here could use it.
func lastMAC(netplan.Link, netip.Addr) string { return "" }

// someNeighbour returns a host whose MAC is known on a link, if there is one.
func someNeighbour(link netplan.Link, hosts netip.Prefix) netip.Addr {
	for n := range netmon.MACs() {
		if n.Link == link.Index && hosts.Contains(n.Addr) {
			return n.Addr
		}
	}
	return netip.Addr{}
}

func forwardingProblems(serves bool) []string {
	if !serves {
		return nil
	}
	return []string{"this device has subnet routes: make sure that IP forwarding is on, or use --userspace"}
}
