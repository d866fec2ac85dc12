//go:build !linux

package osnet

import "net/netip"

// Evict does nothing here. A connection to an address that is gone is reset when it next sends.
func Evict(netip.Addr, func(local, remote netip.AddrPort) bool) error { return nil }

// Guests finds none here.
func Guests(netip.Addr, func(local, remote netip.AddrPort)) error { return nil }
