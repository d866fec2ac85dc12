// Package teardown ends the TCP connections that a removal or a rule has stopped. The gate already drops their packets.
//
// Such a connection is reset at both ends, whichever gate finds that out: at once, so that a program which waits
// to read does not hang, and again for each segment that still comes. This device's own sockets are aborted from within.
package teardown

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/ippacket"
)

// settleFor lets the packets that passed the gate before it closed arrive, and keeps this work off the CPU while a removal order spreads.
const settleFor = 100 * time.Millisecond

// Sessions is what a Reaper needs of a *session.Table.
type Sessions interface {
	Connected(wire.Key) bool
	Connect(*roster.Member)
	SendUnfiltered(to wire.Key, bufs ...[]byte)
}

// A Kernel holds the TCP connections at this device's address on TUN.
type Kernel interface {
	// Abort closes the sockets that are over, and sends nothing.
	Abort(over func(local, remote netip.AddrPort) bool) error
	// Translated lists the connections that reach the address by NAT, as a container's do.
	Translated(found func(local, remote netip.AddrPort)) error
}

// Userspace is what a Reaper needs of a *usernet.Stack.
type Userspace interface {
	Evict(gone func(remote netip.Addr) bool)
}

// Config is what New needs.
type Config struct {
	*filter.Filter
	Sessions Sessions
	// Deliver gives this device's stack a packet that lies behind headroom.
	Deliver func(buf []byte)
	// At most one of these is set.
	Kernel    Kernel
	Userspace Userspace
	Logger    *slog.Logger
}

// A Reaper ends the connections that the gate has found to be over.
type Reaper struct {
	cfg            Config
	ctx            context.Context
	changed        chan struct{}
	retransmitters retransmitters
	orphans        orphans
}

// New returns a reaper that works until ctx ends.
func New(ctx context.Context, cfg Config) *Reaper {
	return &Reaper{cfg: cfg, ctx: ctx, changed: make(chan struct{}, 1), orphans: orphans{added: make(chan struct{}, 1)}}
}

// Run follows the view until the reaper's context ends.
func (r *Reaper) Run() {
	var running sync.WaitGroup
	defer running.Wait()
	if r.cfg.Kernel != nil {
		running.Go(r.abortOrphans)
	}
	r.evict()
}

// ViewChanged must follow each new view. It never blocks.
func (r *Reaper) ViewChanged() { wait.Signal(r.changed) }

// SessionEstablished sends the resets that have waited for a peer.
func (r *Reaper) SessionEstablished(peer wire.Key) { r.retransmitters.wake(peer) }

// RefuseInbound answers a segment from a peer, whose verdict says that its connection is over.
func (r *Reaper) RefuseInbound(from wire.Key, pass *policy.Pass, verdict policy.Verdict, packet []byte) {
	if buf := ippacket.Reset(packet, policy.ErrEnded); buf != nil {
		r.cfg.Sessions.SendUnfiltered(from, buf)
	}
	if verdict.Abandoned {
		r.resetReceiver(pass, verdict, packet)
	} else {
		r.addOrphan(packet)
	}
}

// RefuseOutbound is RefuseInbound for a segment from this device's stack.
func (r *Reaper) RefuseOutbound(pass *policy.Pass, verdict policy.Verdict, packet []byte) {
	if buf := ippacket.Reset(packet, policy.ErrEnded); buf != nil {
		r.cfg.Deliver(buf)
	}
	if verdict.Abandoned {
		r.resetReceiver(pass, verdict, packet)
	}
}
