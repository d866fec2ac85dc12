package osnet

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/windows"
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
		return run("netsh", "interface", "ipv4", "delete", "address", d.name, old.String())
	}
	if err := run("netsh", "interface", "ipv4", "set", "address", d.name, "static", next.String(), "255.255.255.255"); err != nil {
		return err
	}
	return run("netsh", "interface", "ipv4", "set", "subinterface", d.name, fmt.Sprintf("mtu=%d", d.mtu), "store=active")
}

func (d *device) route(verb string, prefix netip.Prefix) error {
	return run("netsh", "interface", "ipv4", verb, "route", prefix.String(), d.name, "store=active")
}

// set adds a name resolution policy rule. One that a crash leaves affects
// only the mesh's names. The roster limits a suffix to letters, digits, hyphens and dots.
func (n *names) set(z zone) error {
	if err := n.forget(); err != nil || !z.Server.IsValid() {
		return err
	}
	return powershell(fmt.Sprintf("Add-DnsClientNrptRule -Namespace '.%s' -NameServers '%s' -Comment qmesh", z.Suffix, z.Server))
}

func (n *names) forget() error {
	return powershell("Get-DnsClientNrptRule | Where-Object Comment -eq qmesh | Remove-DnsClientNrptRule -Force")
}

func powershell(command string) error {
	return run("powershell", "-NoProfile", "-NonInteractive", "-Command", command)
}
