// Package event holds what every part of the routes shares during one call: the time, the membership,
// the LAN, the directory, an alarm clock and an outbox. It decides nothing.
package event

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/lan"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// A Context is that of the call in progress. One event sees one time and one membership.
type Context struct {
	Key wire.Key
	// Listen is the address of the device's port. Loopback is set if it sends nothing off loopback.
	Listen   netip.AddrPort
	Loopback bool
	Rand     *rand.Rand
	Logger   *slog.Logger
	Site     *lan.Site
	Dir      *directory.Directory

	Now  time.Duration
	View *view.View
	// Links is the last that was set, and Silent its Silent.
	Links  directory.Links
	Silent map[wire.Key]bool
	// Open is set if this device's record says that anyone can reach it. Only package self changes it.
	Open bool

	Out Effects
	// Probes and Lookups count those sent, and Drops the packets dropped.
	Probes, Lookups uint64
	Drops           map[wire.Refusal]uint64

	// Deadline is when the next tick is due, and ChoresAt the next that does the chores.
	Deadline, ChoresAt time.Duration
	// Busy counts the peers that a tick visits. The last began at TickedAt.
	Busy     int
	TickedAt time.Duration
}

// Wake brings the Deadline forward. A tick visits every busy peer, so with many it comes less often.
func (c *Context) Wake(at time.Duration) {
	c.Deadline = min(c.Deadline, max(at, c.Now, c.TickedAt+time.Duration(c.Busy)*50*time.Microsecond))
}

// Due reports whether a time has come, and otherwise arranges to wake for it.
func (c *Context) Due(at time.Duration) bool {
	if at > c.Now+timing.Grain {
		c.Wake(at)
	}
	return at <= c.Now+timing.Grain
}

// Review brings the next round of chores forward.
func (c *Context) Review(within time.Duration) {
	c.ChoresAt = min(c.ChoresAt, c.Now+within)
	c.Wake(c.ChoresAt)
}

// Within reports whether less than some time has passed since another.
func (c *Context) Within(age, since time.Duration) bool { return c.Now-since < age }

// Clock is Now, as a rate.Limiter wants it.
func (c *Context) Clock() time.Time { return time.Unix(0, int64(c.Now)) }

// Take takes a token if there is one.
func (c *Context) Take(l *rate.Limiter) bool { return l.AllowN(c.Clock(), 1) }

// Drop counts a packet.
func (c *Context) Drop(reason wire.Refusal) { c.Drops[reason]++ }

// IsMember reports whether this device is one.
func (c *Context) IsMember() bool { return c.View.Known(c.Key) }

// IsHub reports whether it is one.
func (c *Context) IsHub() bool { return c.Open && c.View.IsVoucher(c.Key) }

// Message returns one from this device.
func (c *Context) Message(to wire.Key, channel packet.Channel, body []byte) packet.Packet {
	return packet.Packet{Type: packet.Message, From: c.Key, To: to, Channel: channel, Body: body}
}

// SendWhole sends a packet of the routes' own, which is never split.
func (c *Context) SendWhole(to Hop, pkt packet.Packet) {
	c.Out.Sends = append(c.Out.Sends, Send{Hop: to, Limit: packet.MaxSize, Packet: pkt})
}

// Broadcast sends a beacon to the LAN, if there is one to send.
func (c *Context) Broadcast(beacon packet.Packet, ok bool) {
	if !ok || c.Loopback {
		return
	}
	c.Out.Broadcasts = append(c.Out.Broadcasts, beacon)
	for _, addr := range c.Site.BeyondBroadcast(c.View) {
		c.SendWhole(Hop{Addr: addr}, beacon)
	}
}

// ForTunnel reports whether a packet is a tunnel's, or about one. All others are control traffic.
func ForTunnel(pkt *packet.Packet) bool {
	return pkt.Type == packet.Tunnel || pkt.Channel == packet.Handshakes
}
