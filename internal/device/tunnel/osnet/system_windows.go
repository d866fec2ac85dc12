package osnet

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/windows"

	"qmesh/internal/base/command"
)

const defaultName = "qmesh0"

func explainTUN(err error) error {
	if errors.Is(err, windows.ERROR_MOD_NOT_FOUND) || errors.Is(err, windows.ERROR_BAD_EXE_FORMAT) {
		return fmt.Errorf("%w: put the amd64 wintun.dll from wintun.net beside qmesh.exe", err)
	}
	return err
}

func (d *device) setAddress(old, next netip.Addr) error {
	if !next.IsValid() {
		return command.Run("netsh", "interface", "ipv4", "delete", "address", d.name, old.String())
	}
	if err := command.Run("netsh", "interface", "ipv4", "set", "address", d.name, "static", next.String(), "255.255.255.255"); err != nil {
		return err
	}
	return command.Run("netsh", "interface", "ipv4", "set", "subinterface", d.name, fmt.Sprintf("mtu=%d", d.mtu), "store=active")
}

func (d *device) route(verb string, prefix netip.Prefix) error {
	return command.Run("netsh", "interface", "ipv4", verb, "route", prefix.String(), d.name, "store=active")
}
