package rig

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	ns "qmesh/internal/proof/netnstest"
)

// A NATSite is a LAN behind a Linux router, whose outside is on the mesh's switch.
type NATSite struct {
	m      *ns.Mesh
	Router *ns.Host
	LAN    *ns.Host
	hosts  int
}

// NewNATSite takes the flags of the masquerade. As on real routers, nothing unasked gets in.
func NewNATSite(t testing.TB, m *ns.Mesh, flags string) *NATSite {
	s := &NATSite{m: m, Router: m.NewHost("router"), LAN: ns.NewSwitch(t), hosts: 1}
	s.Router.Plug(s.LAN, "192.168.1.1/24").Shell("echo 1 > /proc/sys/net/ipv4/ip_forward")
	s.Router.Run("nft", `table ip router {
		chain out { type nat hook postrouting priority 100; oif eth0 masquerade `+flags+`; }
		chain in { type filter hook input priority 0; iif eth0 ct state new drop; }
		chain through { type filter hook forward priority 0; iif eth0 ct state new drop; }
	}`)
	return s
}

// Join admits a device that has an interface on this LAN and no other.
func (s *NATSite) Join(name string, options ...string) *ns.Device {
	s.hosts++
	d := s.m.NewDevice(name)
	d.Plug(s.LAN, fmt.Sprintf("192.168.1.%d/24", s.hosts)).Shell("ip link del eth0; ip route add default via 192.168.1.1")
	request := d.Qmesh("join", s.m.Gateway.Qmesh("invite"), "--name", name)
	d.Up(options...)
	s.m.Change("add", request, "--network", "clinic")
	return d
}

func KernelRoute(t testing.TB, from, to *ns.Device, route string) {
	t.Helper()
	ns.Eventually(t, fmt.Sprintf("%s to reach %s by %q", from.Name, to.Name, route), func() error {
		out, err := from.TryQmesh("ping", to.Name, "--count", "1", "--json")
		if err == nil && !strings.Contains(out, `"`+route) {
			return errors.New(out)
		}
		return err
	})
}
