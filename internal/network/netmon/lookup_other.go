//go:build !linux

package netmon

import (
	"context"
	"net"
	"net/netip"
)

// LookupIP asks the system's resolver.
func LookupIP(ctx context.Context, network, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, network, host)
}
