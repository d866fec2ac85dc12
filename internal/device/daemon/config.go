// Package daemon wires one device together: the replica, its disk, its links,
// its tunnels and the local API.
package daemon

import (
	"log/slog"
	"net/netip"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/device/notify"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/network/transport"
)

// Config is what Start needs. Only Dir is required.
type Config struct {
	// Dir is the state directory.
	Dir string
	// Listen defaults to the port of the device's first endpoint, or else transport.DefaultPort,
	// on every address. If that endpoint is a loopback address, on that alone.
	Listen netip.AddrPort
	// Endpoints, if any, replace those given when the device was made.
	Endpoints []string
	// NoDSCP and SharesTCP are transport.Config's.
	NoDSCP, SharesTCP bool
	// Tunnel holds the user's choices. Start fills in what ties it to this device.
	Tunnel tunnel.Config
	Logger *slog.Logger
	// Hooks are told of what needs an admin, and again after NotifyEvery, which has a default.
	Hooks       []notify.Hook
	NotifyEvery time.Duration
	// Attended says that this process reports the changes that wait, so the device is never light.
	Attended bool
	// Version is the program's, for Status.
	Version string
	// Abandon, once closed, ends Start's wait for a directory that a command has open.
	Abandon <-chan struct{}
	// Waiting, if set, is signalled every few seconds of that wait.
	Waiting chan struct{}

	// Clock and Network default to the machine's own.
	Clock   clock.Clock
	Network transport.Network
	// OnEvent sees every event from the start. It must not block or call the Daemon.
	OnEvent func(view.Event)
	// Tamper lets the lab make a device misbehave.
	Tamper Tamper

	// fresh means that the device is being made, so it has lost no database.
	fresh bool
	// command means that the device will not go on the network.
	command bool
}

// Tamper stands between the replica and everything else. Any field may be nil.
// None may block or call the Daemon, but for Inject and View. View may run beside the others.
type Tamper struct {
	// Incoming returns what the replica is to see of a message, or nil for nothing.
	Incoming func(from wire.Key, body []byte) []byte
	// Outgoing returns what to send instead, or nil for nothing. For an order or a
	// proof, which goes to everyone, to is zero.
	Outgoing func(to wire.Key, body []byte) []byte
	// View returns what the gate and the links are to see.
	View func(*view.View) *view.View
}
