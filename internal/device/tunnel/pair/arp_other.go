//go:build !linux

package pair

import "net/netip"

// ARP hears nothing, since only Linux can share an address.
type ARP struct{}

// Heard implements Neighbourhood.
func (ARP) Heard(int) Landmarks { return nil }

// Ask implements Neighbourhood.
func (ARP) Ask(Assigned, netip.Addr) {}
