package tunnel

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"qmesh/internal/base/wire"
)

// The reasons for a drop besides those of package policy.
const (
	// ErrQueueFull is for a packet that waited for a session behind too many others.
	ErrQueueFull wire.Refusal = "queue-full"
	// ErrNoSession is for a packet whose peer never answered, or that belongs to no session.
	ErrNoSession wire.Refusal = "no-session"
	// ErrLoop is for the daemon's own packet, which a route led into its tunnel.
	ErrLoop wire.Refusal = "routing-loop"
)

// Stats counts what a tunnel has done since it opened.
type Stats struct {
	// Peers is the number of neighbours with a usable session now.
	Peers int
	// Handshakes counts each one that completed, at either end.
	Handshakes uint64
	// The IP packets that passed the gate.
	RxPackets, TxPackets, RxBytes, TxBytes uint64
	// Drops counts packets by the reason for refusing them.
	Drops map[string]uint64
}

type traffic struct{ packets, bytes atomic.Uint64 }

// add counts packets that lie behind headroom.
func (t *traffic) add(bufs [][]byte) {
	total := 0
	for _, buf := range bufs {
		total += len(buf) - headroom
	}
	t.packets.Add(uint64(len(bufs)))
	t.bytes.Add(uint64(total))
}

type counters struct {
	handshakes atomic.Uint64
	rx, tx     traffic

	mu    sync.Mutex
	drops map[string]uint64
}

func (c *counters) drop(reason wire.Refusal, packets int) {
	if packets == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.drops == nil {
		c.drops = map[string]uint64{}
	}
	c.drops[string(reason)] += uint64(packets)
}

// Stats returns the counters.
func (t *Tunnel) Stats() Stats {
	c := &t.counts
	s := Stats{
		Handshakes: c.handshakes.Load(),
		RxPackets:  c.rx.packets.Load(), RxBytes: c.rx.bytes.Load(),
		TxPackets: c.tx.packets.Load(), TxBytes: c.tx.bytes.Load(),
	}
	now := t.uptime()
	for _, p := range t.peers.all() {
		if p.usable(now) {
			s.Peers++
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s.Drops = maps.Clone(c.drops)
	return s
}

// Warnings lists what a user should put right, such as an address clash.
func (t *Tunnel) Warnings() []string {
	if t.host != nil {
		t.host.Inspect()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(t.warnings))...)))
}

// warn replaces one source's warnings, and logs those that are new.
func (t *Tunnel) warn(source string, warnings []string) {
	t.mu.Lock()
	old := t.warnings[source]
	t.warnings[source] = warnings
	t.mu.Unlock()
	for _, text := range warnings {
		if !slices.Contains(old, text) {
			t.cfg.Logger.Warn(text)
		}
	}
}
