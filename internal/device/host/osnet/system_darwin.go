package osnet

import (
	"net"
	"net/netip"

	"golang.zx2c4.com/wireguard/tun"

	"qmesh/internal/base/command"
	"qmesh/internal/device/host/netplan"
)

const defaultName = "utun"

func newTUN(name string, mtu int) (tun.Device, error) { return tun.CreateTUN(name, mtu) }

func (d *device) index() (int, error) {
	link, err := net.InterfaceByName(d.name)
	if err != nil {
		return 0, err
	}
	return link.Index, nil
}

func (d *device) setAddress(old, next netip.Addr) error {
	if !next.IsValid() {
		return command.Run("ifconfig", d.name, "inet", old.String(), "-alias")
	}
	return command.Run("ifconfig", d.name, "inet", netplan.Single(next).String(), next.String(), "up")
}

func (d *device) route(verb string, prefix netip.Prefix) error {
	return command.Run("route", "-q", "-n", verb, "-inet", prefix.String(), "-interface", d.name)
}
