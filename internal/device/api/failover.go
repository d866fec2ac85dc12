package api

import (
	"context"
	"net/netip"
)

// A Pair is a gateway and its standby, as one of the two sees them.
type Pair struct {
	Gateway string `json:"gateway"`
	// Standby is empty if the gateway has lost it.
	Standby string `json:"standby,omitempty"`
	// Leader is the one that carries the subnets and phones, or empty if neither is known to.
	Leader string       `json:"leader"`
	Shared []netip.Addr `json:"shared"`
	// Ready is true if the other would take over now.
	Ready bool `json:"ready"`
	// Mirrored counts the open TCP connections that the other has told this one of.
	Mirrored int `json:"mirrored"`
}

// Failover is what a daemon wants of keepalived.
type Failover struct {
	Addresses []SharedAddress `json:"addresses"`
	// Priority is VRRP's. With 0 the machine must not have the addresses.
	Priority int `json:"priority"`
	// Fallback takes its place when the daemon stops answering.
	Fallback int `json:"fallback"`
	// Announce is true while the machine should keep telling the LAN that it has them.
	Announce bool `json:"announce"`
	// Listen is true while the daemon wants to know whether the machine hears its LAN.
	Listen bool `json:"listen"`
	// Phones are to be told one by one while it announces. They are listed by the shared address on their LAN.
	Phones map[netip.Addr][]netip.Addr `json:"phones,omitempty"`
}

// A SharedAddress belongs on a link, where the machine also has an address of its own.
type SharedAddress struct {
	Address netip.Addr `json:"address"`
	Link    string     `json:"link"`
	Own     netip.Addr `json:"own"`
}

// Failover implements Service.
func (c *Client) Failover(ctx context.Context, deaf bool) (Failover, error) {
	return call[Failover](ctx, c, "failover", deaf)
}
