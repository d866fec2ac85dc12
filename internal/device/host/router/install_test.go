package router

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/netplan/plantest"
	"qmesh/internal/device/host/onlink"
)

// The tool fails, then claims to succeed as Apple's does, then works, and later a route vanishes.
func TestARouteCountsOnlyOnceItIsReadBack(t *testing.T) {
	plan := netplan.New(plantest.Fence(2, 4), plantest.LAN("10.0.0.5/24", "10.0.0.1"), netplan.Situation{})
	var held []netip.Prefix
	var tool string
	in := Installer{
		SetAddress: func(_, _ netip.Addr) error { return nil },
		Route: func(_ string, prefix netip.Prefix) error {
			if tool == "works" || prefix != plan.Fenced[1] {
				held = append(held, prefix)
			} else if tool == "fails" {
				return errors.New("exit status 1")
			}
			return nil
		},
		Source: func(host netip.Addr) netip.Addr {
			if plantest.Covers(held, host.String()) {
				return plan.Address
			}
			return netip.MustParseAddr("10.0.0.5")
		},
	}
	for _, tool = range []string{"fails", "fails", "lies", "works", "lies", "works"} {
		if err := in.Apply(plan); (err == nil) != (tool == "works") {
			t.Errorf("with a tool that %s: %v", tool, err)
		}
		held = held[:1]
	}
	if loopback := netip.MustParseAddr("127.0.0.1"); onlink.SourceFor(loopback) != loopback {
		t.Error("the system's choice of source cannot be read")
	}
}

// The routing table here is a model: the longest prefix wins, the LAN's own route wins a tie, and the router and this machine have routes of their own.
func TestWithRoutesAloneALANWithAClinicsNumbersGetsNoneOfItsTraffic(t *testing.T) {
	for _, own := range []string{"192.168.1.5/24", "192.168.1.254/24", "192.168.1.2/25", "192.168.1.5/16"} {
		n := plantest.LAN(own, "192.168.1.1")
		var held []netip.Prefix
		in := Installer{SetAddress: func(_, _ netip.Addr) error { return nil }}
		in.Route = func(verb string, prefix netip.Prefix) error {
			if held = slices.DeleteFunc(held, func(p netip.Prefix) bool { return p == prefix }); verb == "add" {
				held = append(held, prefix)
			}
			return nil
		}
		in.Source = func(host netip.Addr) netip.Addr {
			home := n.Networks[0]
			wins := func(p netip.Prefix) bool {
				return p.Contains(host) && (!home.Prefix.Contains(host) || p.Bits() > home.Prefix.Bits())
			}
			if host == home.Own || host == n.Routers[0] || !slices.ContainsFunc(held, wins) {
				return home.Own
			}
			return in.address
		}
		for _, link := range []string{"wifi", "eth0", "wifi"} {
			plan := netplan.New(plantest.Fence(2, 4), n, netplan.Situation{TrustsNamedLinks: true, Settings: plantest.Named("192.168.1.0/24", link)})
			err := in.Apply(plan)
			if tunnelled := in.Source(netip.MustParseAddr("192.168.1.9")) == plan.Address; err != nil || tunnelled != (link != "eth0") {
				t.Errorf("at %s with the clinic on %s, the routes are %v: %v", own, link, held, err)
			}
		}
	}
}
