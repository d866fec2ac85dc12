package transport

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
)

// noticeEvery is how often one removed gateway is answered.
const noticeEvery = 2 * time.Second

// notices tell a removed gateway of its removal, which is all that a barred key is ever sent.
// Until it knows, it passes packets between its phones and its subnets by a log that has stopped.
type notices struct {
	compose atomic.Pointer[func(wire.Key) []byte]
	// limits holds one for each removed gateway that has called, or was a peer when it was removed.
	limits concurrent[wire.Key, *rate.Limiter]
	// roster is that of the last view.
	roster atomic.Pointer[roster.Roster]
}

func (n *notices) owe(gateway wire.Key) {
	n.limits.LoadOrStore(gateway, rate.NewLimiter(rate.Every(noticeEvery), 1))
}

// noteRemovedGateways follows a change of view. A roster remembers only its latest removals, so after a long one it cannot say who was a gateway.
func (m *Mux) noteRemovedGateways() {
	is := m.config.View().Roster
	was := m.notices.roster.Swap(is)
	if was == nil || is == nil || is.Removals().Count == was.Removals().Count {
		return
	}
	for id := range m.table.byID.Range {
		e := m.table.byID.get(id.(packet.ID))
		if e == nil {
			continue
		}
		if _, removed := is.Removed(e.Key); removed && was.WasGateway(e.Key) {
			m.notices.owe(e.Key)
		}
	}
}

// HandleRemoved sets what gives the order against a removed gateway that still calls. It may block, or return nil.
func (m *Mux) HandleRemoved(compose func(gateway wire.Key) []byte) { m.notices.compose.Store(&compose) }

// notify takes a sealed message from a barred key.
func (m *Mux) notify(v *view.View, pkt packet.Packet, from route.Hop) {
	compose := m.notices.compose.Load()
	if compose == nil || len(pkt.Relays) > 0 {
		return
	}
	if m.notices.limits.get(pkt.From) == nil {
		if !v.Roster.WasGateway(pkt.From) {
			return
		}
		m.notices.owe(pkt.From)
	}
	limit := m.notices.limits.get(pkt.From)
	if p := m.pair(pkt.From); p == nil || limit.Tokens() < 1 || !p.Open(&pkt) || !limit.Allow() {
		return
	}
	m.workers.Go(func() {
		if body := (*compose)(pkt.From); body != nil {
			notice := packet.Packet{Type: packet.Message, Channel: packet.Urgent, From: m.key, To: pkt.From, Body: append([]byte{packet.OrderKind}, body...)}
			m.emit([]route.Send{{Hop: from, Limit: packet.SafeSize, Packet: notice}})
		}
	})
}
