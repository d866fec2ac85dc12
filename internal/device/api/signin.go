package api

import (
	"context"
	"net/netip"
	"time"
)

// A SignIn opens one host's web ports to the local network, though its address is one of the mesh's.
type SignIn struct {
	// Host is zero for the router.
	Host  netip.Addr `json:"host,omitzero"`
	Ports []uint16   `json:"ports"`
	// For is 0 to end a sign-in.
	For time.Duration `json:"for"`
}

// SignIn implements Service.
func (c *Client) SignIn(ctx context.Context, s SignIn) (netip.Addr, error) {
	return call[netip.Addr](ctx, c, "sign-in", s)
}
