package guard

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"

	"qmesh/internal/core/view"
	"qmesh/internal/device/host/hostconf"
	"qmesh/internal/device/host/netplan"
)

// Ways does for a gateway in userspace mode, which has no guards, what Plan.Reaches does on TUN.
type Ways struct {
	view     func() *view.View
	settings hostconf.File

	mu    sync.Mutex
	bound map[netplan.Link]binding
}

// A Way is the link that a served host must be reached by. It has none if the host is this machine.
type Way struct {
	Link string
	// Deleted ends when the link does. A socket that was bound to it is of no use with the next of that name.
	Deleted context.Context
}

type binding struct {
	Way
	cancel context.CancelFunc
}

// NewWays takes a state directory, and the view that lists the subnets behind this device.
func NewWays(dir string, current func() *view.View) *Ways {
	return &Ways{view: current, settings: hostconf.File{Dir: dir}, bound: map[netplan.Link]binding{}}
}

func (w *Ways) served() []netip.Prefix {
	v := w.view()
	if self, ok := v.Member(v.Self); ok {
		return v.Roster.Principal(self).Routes
	}
	return nil
}

// hosted adds the closed subnets whose LANs it proves.
func (w *Ways) hosted() []netip.Prefix {
	v := w.view()
	if self, ok := v.Member(v.Self); ok {
		return v.Roster.Hosted(self)
	}
	return nil
}

// Follow ends the ways whose links have been deleted, and returns a warning for each subnet that no link leads to.
func (w *Ways) Follow() (warnings []string) {
	w.mu.Lock()
	for link, b := range w.bound {
		if _, err := net.InterfaceByIndex(link.Index); err != nil && link.Index != 0 {
			b.cancel()
			delete(w.bound, link)
		}
	}
	w.mu.Unlock()
	for _, subnet := range w.served() {
		if err := w.reachesAny(subnet); err != nil {
			warnings = append(warnings, err.Error())
		}
	}
	if _, err := w.settings.Read(); err != nil {
		warnings = append(warnings, err.Error())
	}
	return warnings
}

// reachesAny tries the last host of a subnet, and of each part of it that is known.
func (w *Ways) reachesAny(subnet netip.Prefix) (err error) {
	local, _ := attachedNetworks("") // without them the subnet itself is tried
	settings, _ := w.settings.Read() // Follow tells of a failure
	var parts []netip.Prefix
	for _, n := range local.Networks {
		parts = append(parts, n.Prefix)
	}
	for _, named := range settings.Subnets {
		parts = append(parts, named.Hosts)
	}
	for _, part := range append(parts, subnet) {
		if !netplan.Holds(subnet, part) {
			continue
		}
		if _, err = w.link(netplan.LastHost(part)); err == nil {
			break
		}
	}
	return err
}

// To fails if the system would reach a served host by another link than its own.
// Package netlink grows its caller's stack to 128 KiB, and a relayed flow would keep that, so another goroutine asks.
func (w *Ways) To(host netip.Addr) (way Way, err error) {
	var asking sync.WaitGroup
	asking.Go(func() { way, err = w.find(host) })
	asking.Wait()
	return way, err
}

func (w *Ways) find(host netip.Addr) (Way, error) {
	link, err := w.link(host)
	if err != nil {
		return Way{}, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	b, ok := w.bound[link]
	if !ok {
		b.Link = link.Name
		b.Deleted, b.cancel = context.WithCancel(context.Background())
		w.bound[link] = b
	}
	return b.Way, nil
}

// IsHome reports whether a link leads to some served hosts.
func (w *Ways) IsHome(link int, hosts netip.Prefix) bool {
	last := netplan.LastHost(hosts)
	by, err := w.link(last)
	if err == nil && by.Index == 0 && hosts.Contains(last.Prev()) { // this machine has that address
		last = last.Prev()
		by, err = w.link(last)
	}
	if err == nil && by.Index == 0 { // no route names the link of its own address
		return w.besideOwn(last, link)
	}
	return err == nil && by.Index == link
}

// besideOwn reports whether a link leads to the nearest host on either side of this machine's address. An uplink with the same numbers does not.
func (w *Ways) besideOwn(own netip.Addr, link int) bool {
	return slices.ContainsFunc([]netip.Addr{own.Next(), own.Prev(), own.Next().Next()}, func(host netip.Addr) bool {
		by, err := w.link(host)
		return err == nil && by.Index == link
	})
}

// link returns no link for an address of this machine.
func (w *Ways) link(host netip.Addr) (netplan.Link, error) {
	route, served := routeTo(host), w.hosted()
	if route.Own == host {
		return netplan.Link{}, nil
	}
	settings, _ := w.settings.Read() // Follow tells of a failure
	if named, ok := settings.SubnetOf(host); ok {
		narrower := route.Prefix.Bits() > named.Hosts.Bits() && netplan.SetOf(served).ContainsPrefix(route.Prefix) && !slices.Contains(served, route.Prefix)
		if !narrower && (route.Link.Index == 0 || route.Link.Name != named.Link) {
			return netplan.Link{}, netplan.LinkGone(named.Hosts, named.Link)
		}
		return route.Link, nil
	}
	if route.Prefix.IsValid() && netplan.SetOf(served).ContainsPrefix(route.Prefix) {
		return route.Link, nil
	}
	subnet := netplan.Single(host)
	if at := slices.IndexFunc(served, subnet.Overlaps); at >= 0 {
		subnet = served[at]
	}
	return netplan.Link{}, netplan.NoLink(subnet, subnet)
}

// attachedNetworks lists those of all links but one.
func attachedNetworks(except string) (n netplan.Neighbourhood, _ error) {
	interfaces, err := net.Interfaces()
	for _, other := range interfaces {
		addresses, err := other.Addrs()
		if err != nil || other.Name == except || other.Flags&net.FlagUp == 0 {
			continue // an interface that cannot be read has just gone
		}
		for _, address := range addresses {
			if p, err := netip.ParsePrefix(address.String()); err == nil && p.Addr().Is4() {
				n.Networks = append(n.Networks, netplan.Network{Prefix: p.Masked(), Link: netplan.Link{Name: other.Name, Index: other.Index}, Own: p.Addr()})
			}
		}
	}
	return n, err
}
