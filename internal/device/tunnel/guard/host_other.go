//go:build darwin || windows

package guard

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"github.com/gaissmai/bart"

	"qmesh/internal/device/tunnel/hostconf"
	"qmesh/internal/device/tunnel/netplan"
	"qmesh/internal/device/tunnel/onlink"
	"qmesh/internal/network/netmon"
)

// These systems have only routes, which go with the daemon.
const guarded = false

type host struct{ device Device }

func openHost(d Device, _ *netmon.Monitor, _ func()) (*host, error) { return &host{d}, nil }

func (h *host) close() error                              { return nil }
func (h *host) inspect() []string                         { return nil }
func (h *host) dropped() []string                         { return nil }
func (h *host) stirred() bool                             { return false }
func (h *host) generation() int                           { return h.device.Generation() }
func (h *host) standing() netplan.Standing                { return netplan.Standing{} }
func routerMAC(netplan.Link, netip.Addr) string           { return "" }
func someNeighbour(netplan.Link, netip.Prefix) netip.Addr { return netip.Addr{} }
func endFlows(netplan.Plan, []netplan.Network) error      { return nil }
func forwards() bool                                      { return false }

func (h *host) apply(plan netplan.Plan) []string {
	if _, err := h.device.Configure(plan); err != nil {
		return []string{fmt.Sprintf("the tunnel is off until its routes are in force, and mesh traffic may leave in the clear: %v", err)}
	}
	return nil
}

// survey takes the first host of each network for its router, which it usually is.
func (h *host) survey(*bart.Lite) (netplan.Neighbourhood, error) {
	n, err := attachedNetworks(h.device.Name())
	for _, local := range n.Networks {
		n.Routers = append(n.Routers, local.Prefix.Addr().Next())
	}
	return n, err
}

// routeTo knows only the attached networks, so any other route counts as the default. Own is set only if the host is this machine.
func routeTo(host netip.Addr) netplan.Network {
	source := onlink.SourceFor(host)
	if source == host || host.IsLoopback() {
		return netplan.Network{Own: host}
	}
	n, _ := attachedNetworks("") // without them there is no route
	for _, local := range n.Networks {
		if local.Own == source && local.Prefix.Contains(host) {
			return netplan.Network{Prefix: local.Prefix, Link: local.Link}
		} else if local.Own == source {
			return netplan.Network{Prefix: netplan.Everywhere, Link: local.Link}
		}
	}
	return netplan.Network{}
}

func forwardingProblems(serves bool) []string {
	if !serves {
		return nil
	}
	return []string{"this device has subnet routes: make sure that IP forwarding is on, or use --userspace"}
}

var errNoGuard = errors.New("only Linux has guards")

// Raise fails here.
func Raise(netplan.Fence, hostconf.Settings) error { return errNoGuard }

// Watch fails here.
func Watch(context.Context, func() (netplan.Fence, hostconf.Settings), func([]string)) error {
	return errNoGuard
}

// Remove fails here.
func Remove() error { return errNoGuard }
