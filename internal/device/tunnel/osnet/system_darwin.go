package osnet

import (
	"net/netip"

	"qmesh/internal/base/command"
	"qmesh/internal/device/tunnel/netplan"
)

const defaultName = "utun"

func explainTUN(err error) error { return err }

func (d *device) setAddress(old, next netip.Addr) error {
	if !next.IsValid() {
		return command.Run("ifconfig", d.name, "inet", old.String(), "-alias")
	}
	return command.Run("ifconfig", d.name, "inet", netplan.Single(next).String(), next.String(), "up")
}

func (d *device) route(verb string, prefix netip.Prefix) error {
	return command.Run("route", "-q", "-n", verb, "-inet", prefix.String(), "-interface", d.name)
}
