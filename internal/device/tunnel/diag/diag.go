// Package diag finds out why a flow does not pass, for `qmesh why` and `qmesh ping`.
package diag

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/network/packet"
)

// A Flow is what `qmesh why` asks about, and a Finding is one daemon's answer.
type (
	Flow    = envelope.Flow
	Finding = envelope.Finding
)

// Userspace is what a Prober needs of a *userspace.Stack.
type Userspace interface {
	DialTCP(ctx context.Context, to netip.AddrPort) (net.Conn, error)
}

// Config is what New needs.
type Config struct {
	*filter.Filter
	Mux interface {
		Send(to wire.Key, channel packet.Channel, body []byte)
	}
	// Connected reports whether a member has a session.
	Connected func(wire.Key) bool
	// Inject sends a packet of this device's through the gate.
	Inject func(packet []byte) wire.Refusal
	// Obstacles says what is in the way of an address on this machine, and what may be. behind is true of a host in this device's subnets.
	Obstacles func(address netip.Addr, behind bool) (certain, suspected []string)
	// Userspace is nil on TUN.
	Userspace Userspace
	Logger    *slog.Logger
}

// A Prober tries flows from this device, and asks other daemons about them.
type Prober struct {
	ctx       context.Context
	cfg       Config
	trials    trials
	pings     pingTable
	inquiries sync.Map // inquiryKey to chan Finding
	answers   *rate.Limiter
}

// New returns a prober that answers ten inquiries a second, however many members ask.
func New(ctx context.Context, cfg Config) *Prober {
	p := &Prober{ctx: ctx, cfg: cfg, answers: rate.NewLimiter(10, 30)}
	p.trials.sources, p.trials.services = rate.NewLimiter(rate.Every(sourceEvery), sourceBurst), rate.NewLimiter(rate.Every(serviceEvery), serviceBurst)
	return p
}
