package guard

import (
	"context"
	"net/netip"

	"github.com/gaissmai/bart"

	"qmesh/internal/device/host/hostconf"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/network/netmon"
)

// Raise fails here.
func Raise(netplan.Fence, hostconf.Settings) error { return ErrNone }

// Watch fails here.
func Watch(context.Context, func() (netplan.Fence, hostconf.Settings), func([]string)) error {
	return ErrNone
}

// Remove fails here.
func Remove() error { return ErrNone }

func openHost(Device, *netmon.Monitor, func()) (*host, error) { return nil, ErrNone }

// No host is ever opened, so the rest only lets the package compile.
type host struct {
	scan             func(*bart.Lite) (netplan.Neighbourhood, error)
	apply            func(netplan.Plan) []string
	leftover         func() netplan.Leftover
	stirred          func() bool
	generation       func() int
	inspect, dropped func() []string
	close            func() error
}

var (
	forwards           func() bool
	forwardingProblems func(serves bool) []string
	dropQueued         func(...netplan.Network) error
	endFlows           func(netplan.Plan, []netplan.Network) error
	routerMAC, lastMAC func(netplan.Link, netip.Addr) string
	someNeighbour      func(netplan.Link, netip.Prefix) netip.Addr
)
