package osnet

import (
	"fmt"
	"net/netip"
)

const defaultName = "qmesh0"

func (i *Interface) setAddress(plan Plan) error {
	if !plan.Address.IsValid() {
		return run("netsh", "interface", "ipv4", "delete", "address", i.name, i.applied.Address.String())
	}
	if err := run("netsh", "interface", "ipv4", "set", "address", i.name, "static", plan.Address.String(), "255.255.255.255"); err != nil {
		return err
	}
	return run("netsh", "interface", "ipv4", "set", "subinterface", i.name, fmt.Sprintf("mtu=%d", i.cfg.MTU), "store=active")
}

func (i *Interface) route(verb string, prefix netip.Prefix) error {
	return run("netsh", "interface", "ipv4", verb, "route", prefix.String(), i.name, "store=active")
}

// setResolver adds a name resolution policy rule. One that a crash leaves affects
// only the mesh's names. The roster limits a suffix to letters, digits, hyphens and dots.
func (i *Interface) setResolver(plan Plan) error {
	return powershell(fmt.Sprintf("Add-DnsClientNrptRule -Namespace '.%s' -NameServers '%s' -Comment qmesh", plan.Suffix, plan.Resolver))
}

func (i *Interface) forgetResolver() error {
	return powershell("Get-DnsClientNrptRule | Where-Object Comment -eq qmesh | Remove-DnsClientNrptRule -Force")
}

func powershell(command string) error {
	return run("powershell", "-NoProfile", "-NonInteractive", "-Command", command)
}
