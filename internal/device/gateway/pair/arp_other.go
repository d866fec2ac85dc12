//go:build !linux

package pair

import (
	"net/netip"
	"time"
)

// ARP hears nothing, since only Linux can share an address.
type ARP struct{}

// Heard implements Neighbourhood.
func (ARP) Heard(Assigned, time.Duration) Landmarks { return nil }

// Ask implements Neighbourhood.
func (ARP) Ask(Assigned, []netip.Addr) {}

// Await implements Neighbourhood.
func (ARP) Await() {}
