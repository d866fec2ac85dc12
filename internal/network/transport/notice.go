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
	recall  atomic.Pointer[func(wire.Key) bool]
	// gateways holds those that were peers when they were removed.
	gateways concurrent[wire.Key, bool]
	// limits holds one for each removed device that has called.
	limits concurrent[wire.Key, *rate.Limiter]
	// roster is that of the last view.
	roster atomic.Pointer[roster.Roster]
	long   longNotices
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
			m.notices.gateways.Store(e.Key, true)
		}
	}
}

// HandleRemoved sets what gives the order against a removed gateway that still calls. It may block, or return nil.
func (m *Mux) HandleRemoved(compose func(gateway wire.Key) []byte) { m.notices.compose.Store(&compose) }

// HandleForgotten sets what says whether a removed device was ever a gateway, if the roster does not show that. It may block.
func (m *Mux) HandleForgotten(wasGateway func(wire.Key) bool) { m.notices.recall.Store(&wasGateway) }

// notify takes a sealed message from a barred key.
func (m *Mux) notify(v *view.View, pkt packet.Packet, from route.Hop) {
	compose, recall := m.notices.compose.Load(), m.notices.recall.Load()
	if compose == nil || len(pkt.Relays) > 0 {
		return
	}
	gateway := m.notices.gateways.get(pkt.From) || v.Roster.WasGateway(pkt.From)
	if !gateway && recall == nil {
		return
	}
	if m.notices.limits.get(pkt.From) == nil {
		limit := rate.NewLimiter(rate.Every(noticeEvery), 1)
		if !gateway { // so that the log is read only once the order has spread
			limit.Allow()
		}
		m.notices.limits.LoadOrStore(pkt.From, limit)
	}
	limit := m.notices.limits.get(pkt.From)
	if p := m.pair(pkt.From); p == nil || limit.Tokens() < 1 || !p.Open(&pkt) || !limit.Allow() {
		return
	}
	m.workers.Go(func() {
		if gateway || (*recall)(pkt.From) {
			m.sendNotice(pkt.From, from, (*compose)(pkt.From))
		}
	})
}

func (m *Mux) sendNotice(to wire.Key, hop route.Hop, body []byte) {
	send := func(channel packet.Channel, body []byte) {
		notice := packet.Packet{Type: packet.Message, Channel: channel, From: m.key, To: to, Body: body}
		m.emit([]route.Send{{Hop: hop, Limit: packet.SafeSize, Packet: notice}})
	}
	switch {
	case body == nil:
	case len(body) < packet.MaxMessage:
		send(packet.Urgent, append([]byte{packet.OrderKind}, body...))
	default:
		for _, part := range m.notices.long.nextParts(to, body) {
			send(packet.Notices, wire.Encode(part))
		}
	}
}
