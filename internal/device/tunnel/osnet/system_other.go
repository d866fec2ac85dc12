//go:build darwin || windows

package osnet

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"github.com/gaissmai/bart"
	"golang.zx2c4.com/wireguard/tun"

	"qmesh/internal/device/tunnel/hostconf"
	"qmesh/internal/device/tunnel/onlink"
)

// These systems have only routes, which go with the daemon.
const guarded = false

type host struct {
	device    *device
	installer installer
}

func createTUN(name string, mtu int) (reader, string, error) {
	t, err := tun.CreateTUN(name, mtu)
	if err != nil {
		return reader{}, "", explainTUN(err)
	}
	if name, err = t.Name(); err != nil {
		return reader{}, "", errors.Join(err, t.Close())
	}
	go func() {
		for range t.Events() { // its sender blocks unless they are read
		}
	}()
	return newReader(t), name, nil
}

// Write hands over the first packet.
func (r reader) Write(bufs [][]byte, offset int) (int, error) {
	_, err := r.Device.Write(bufs[:1], offset)
	return 1, err
}

func openHost(d *device, _ func()) (*host, error) {
	d.off.Store(true)
	return &host{d, installer{setAddress: d.setAddress, route: d.route, source: onlink.SourceFor}}, nil
}

func (h *host) close() error                      { return nil }
func (h *host) inspect() []string                 { return nil }
func (h *host) dropped() []string                 { return nil }
func (h *host) stirred() bool                     { return false }
func (h *host) generation() int                   { return h.device.generation() }
func routerMAC(Link, netip.Addr) string           { return "" }
func (h *host) standing() standing                { return standing{} }
func someNeighbour(Link, netip.Prefix) netip.Addr { return netip.Addr{} }
func endFlows(Plan, []Network) error              { return nil }
func forwards() bool                              { return false }
func (n *names) intact() bool                     { return true }

// apply keeps the tunnel off unless every route is in force. Routes go with the interface.
func (h *host) apply(plan Plan) []string {
	var err error
	if h.device.failed() {
		h.installer.address, err = netip.Addr{}, h.device.remake()
	}
	if err == nil {
		err = h.installer.apply(plan)
	}
	if h.device.off.Store(err != nil || plan.Off); err != nil {
		return []string{fmt.Sprintf("the tunnel is off until its routes are in force, and mesh traffic may leave in the clear: %v", err)}
	}
	return nil
}

// survey takes the first host of each network for its router, which it usually is.
func (h *host) survey(*bart.Lite) (Neighbourhood, error) {
	n, err := attachedNetworks(h.device.name)
	for _, local := range n.Networks {
		n.Routers = append(n.Routers, local.Prefix.Addr().Next())
	}
	return n, err
}

// routeTo knows only the attached networks, so any other route counts as the default. Own is set only if the host is this machine.
func routeTo(host netip.Addr) Network {
	source := onlink.SourceFor(host)
	if source == host || host.IsLoopback() {
		return Network{Own: host}
	}
	n, _ := attachedNetworks("") // without them there is no route
	for _, local := range n.Networks {
		if local.Own == source && local.Prefix.Contains(host) {
			return Network{Prefix: local.Prefix, Link: local.Link}
		} else if local.Own == source {
			return Network{Prefix: everywhere, Link: local.Link}
		}
	}
	return Network{}
}

func forwardingProblems(serves bool) []string {
	if !serves {
		return nil
	}
	return []string{"this device has subnet routes: make sure that IP forwarding is on, or use --userspace"}
}

var errNoGuard = errors.New("only Linux has guards")

// Guard fails here.
func Guard(Fence, hostconf.Settings) error { return errNoGuard }

// KeepGuard fails here.
func KeepGuard(context.Context, func() (Fence, hostconf.Settings), func([]string)) error {
	return errNoGuard
}

// RemoveGuard fails here.
func RemoveGuard() error { return errNoGuard }
