package send

import (
	"bytes"
	"slices"
	"time"

	"qmesh/internal/core/view"
	"qmesh/internal/network/column"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

const maxHeld = 8

// Held keeps the packets that wait for a path or for a peer's record, or that may have been lost.
type Held struct {
	ev     *event.Context
	sender *Sender
	leased func(*view.View) bool

	packets *column.Column[[]held]
}

type held struct {
	packet packet.Packet
	at     time.Duration
	// left is the path by which it left, if any.
	left peers.Path
	// tried lists the unproven paths by which it has left too.
	tried []peers.Path
	// lease is the view whose lease a tunnel's packet depends on.
	lease *view.View
}

// keptFor lets a handshake outlast the longest pause before its repeat.
func (h *held) keptFor() time.Duration {
	if h.packet.Channel == packet.Handshakes {
		return timing.Idle / 2
	}
	return timing.Persist
}

// NewHeld returns a store of none. leased reports whether a view's lease holds now, and may be nil.
func NewHeld(s *Sender, leased func(*view.View) bool) *Held {
	if leased == nil {
		leased = func(*view.View) bool { return false }
	}
	return &Held{ev: s.ev, sender: s, leased: leased, packets: column.New[[]held](&s.peers.Slots, nil)}
}

// Hold keeps a copy of a packet, which has left by some path or by none.
func (h *Held) Hold(p *peers.Peer, pkt packet.Packet, left peers.Path) {
	pkt.Sample, pkt.Body = false, bytes.Clone(pkt.Body)
	added := held{packet: pkt, at: h.ev.Now, left: left}
	if pkt.Type == packet.Tunnel && h.leased(h.ev.View) {
		added.lease = h.ev.View
	}
	list := h.packets.Edit(p.Slot)
	*list = append(slices.Delete(*list, 0, max(0, len(*list)-maxHeld+1)), added) // in place, or the array would double
}

// TryHandshake sends a peer's newest packet on some unproven paths, once, if that is a handshake. It then needs no round trip after the probes'.
func (h *Held) TryHandshake(p *peers.Peer, paths []peers.Path) {
	list := *h.packets.Read(p.Slot)
	if len(list) == 0 {
		return
	}
	if last := &list[len(list)-1]; last.packet.Channel == packet.Handshakes && last.left.None() && last.tried == nil {
		last.tried = paths
		for _, r := range paths {
			h.sender.On(p, r, last.packet)
		}
	}
}

// Release sends a peer's packets on its path. Those that left by that very path go again only with all.
func (h *Held) Release(p *peers.Peer, all bool) {
	for _, each := range h.take(p) {
		switch {
		case each.lease != nil && !h.leased(each.lease), !h.ev.Within(each.keptFor(), each.at):
		case all, each.left != p.Path && !slices.Contains(each.tried, p.Path):
			h.sender.On(p, p.Path, each.packet)
		}
	}
}

// Drop forgets a peer's packets.
func (h *Held) Drop(p *peers.Peer) { h.packets.Reset(p.Slot) }

func (h *Held) take(p *peers.Peer) []held {
	list := *h.packets.Read(p.Slot)
	h.Drop(p)
	return list
}
