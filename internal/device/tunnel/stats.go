package tunnel

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/tunnel/repair"
)

// ErrLoop is the reason for dropping the daemon's own packet, which a route led into its tunnel.
const ErrLoop wire.Refusal = "routing-loop"

// Stats counts what a tunnel has done since it opened.
type Stats struct {
	// Peers is the number of neighbours with a usable session now.
	Peers int
	// Handshakes counts each one that completed, at either end.
	Handshakes uint64
	// The IP packets that passed the gate.
	RxPackets, TxPackets, RxBytes, TxBytes uint64
	// Repairs counts the messages of the far peers that send bulk data here. Repeated and Parity count what this device sent for their like.
	Repairs          repair.Counts
	Repeated, Parity uint64
	// Drops counts packets by the reason for refusing them.
	Drops map[string]uint64
}

type traffic struct{ packets, bytes atomic.Uint64 }

// add counts packets that lie behind headroom.
func (t *traffic) add(bufs [][]byte) {
	total := 0
	for _, buf := range bufs {
		total += len(buf) - ippacket.Headroom
	}
	t.packets.Add(uint64(len(bufs)))
	t.bytes.Add(uint64(total))
}

type counters struct {
	rx, tx traffic
	// The first three are a repair.Counts.
	expected, lost, repaired, repeated, parity atomic.Uint64

	mu    sync.Mutex
	drops map[string]uint64
}

func (c *counters) addRepairs(t repair.Counts) {
	c.expected.Add(t.Sent)
	c.lost.Add(t.Lost)
	c.repaired.Add(t.Repaired)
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
		RxPackets: c.rx.packets.Load(), RxBytes: c.rx.bytes.Load(),
		TxPackets: c.tx.packets.Load(), TxBytes: c.tx.bytes.Load(),
		Repairs: repair.Counts{Sent: c.expected.Load(), Lost: c.lost.Load(), Repaired: c.repaired.Load()}, Repeated: c.repeated.Load(), Parity: c.parity.Load(),
	}
	s.Peers, s.Handshakes = t.sessions.Count()
	c.mu.Lock()
	defer c.mu.Unlock()
	s.Drops = maps.Clone(c.drops)
	return s
}

// A Loss is the share of a peer's bulk data that the path has lately lost, congestion aside.
type Loss struct {
	Peer  wire.Key
	Share float64
}

// Losses lists the far peers whose paths lose a packet in a thousand or more, the worst first.
func (t *Tunnel) Losses() (losses []Loss) {
	t.mending.menders.Range(func(_, value any) bool {
		m := value.(*mender)
		if share := float64(m.loss.Load()) / 1e6; share >= 0.001 && t.sessions.Known(m.peer.Remote().Key) == m.peer {
			losses = append(losses, Loss{m.peer.Remote().Key, share})
		}
		return true
	})
	lists.Sort(losses, func(a, b Loss) int { return cmp.Compare(b.Share, a.Share) })
	return losses
}

// Packets counts the packets that have passed the gate, either way. Unlike Stats it costs nothing.
func (t *Tunnel) Packets() uint64 { return t.counts.rx.packets.Load() + t.counts.tx.packets.Load() }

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
