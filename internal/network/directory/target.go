package directory

import (
	"cmp"
	"net/netip"
)

// A Target is an address to dial, and how its device writes it. A proxy's rules may allow only the name, or only the address.
type Target struct {
	Addr netip.AddrPort
	// Name is a host name that leads to Addr, if the device gives one. It is also the server name for TLS.
	Name string
	// Written is set if the device gives Addr itself.
	Written bool
}

// TargetAt gathers what a device's places say of one address.
func TargetAt(places []Place, addr netip.AddrPort) Target {
	t := Target{Addr: addr}
	for _, place := range places {
		if place.Addr == addr {
			t.Name, t.Written = cmp.Or(t.Name, place.Name), t.Written || place.Name == ""
		}
	}
	return t
}
