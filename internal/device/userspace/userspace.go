// Package userspace joins this machine to the mesh without a TUN interface: forwarded and exposed ports, SOCKS5, and a gateway's subnets.
package userspace

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"

	"qmesh/internal/base/side"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/host/guard"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/userspace/proxy"
	"qmesh/internal/device/userspace/usernet"
)

// Config is what New needs.
type Config struct {
	*filter.Filter
	MTU      int
	Forwards []Forward
	Exposes  []Expose
	Socks5   string
	// Ways finds the link that leads to a host in this device's subnets.
	Ways *guard.Ways
	// Inject sends a packet of this device's through the gate.
	Inject func(packet []byte) wire.Refusal
	// DeclinedBy reports whether the daemon that carries an address has just said that it has lapsed.
	DeclinedBy func(netip.Addr) bool
	Dropped    func(reason wire.Refusal, packets int)
	Warn       func(source string, warnings []string)
	Logger     *slog.Logger
	// Running is given the goroutines that serve ports.
	Running *sync.WaitGroup
	Side    *side.Services
}

// A Stack is a network stack inside the process, with its ways in and out.
type Stack struct {
	*usernet.Stack
	cfg   Config
	ctx   context.Context
	relay proxy.Relay
	// relayedEchoes counts those that wait for a machine in a subnet.
	relayedEchoes atomic.Int32
}

// New returns a stack whose ports and relayed flows end with ctx.
func New(ctx context.Context, cfg Config) *Stack {
	s := &Stack{cfg: cfg, ctx: ctx}
	s.Stack = usernet.New(usernet.Config{MTU: cfg.MTU, Self: cfg.Self, Relay: s.relayToSubnet, Echo: s.relayEcho})
	return s
}
