package transport_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
)

// A check that names silent hubs is as long as an order, so the same reader takes both.
func TestAnOrderPassesWhatOnlyLooksLikeOneWhileTheNodeIsBusy(t *testing.T) {
	t.Parallel()
	muxes, keys := onLoopback(t, "127.0.0.1", []spec{{voucher: true}, {}, {stranger: true}})
	hub, member, stranger := muxes[0], muxes[1], muxes[2]
	long := func(kind byte) []byte { return bytes.Repeat([]byte{kind}, packet.LongestCheck) }
	const checkKind = packet.OrderKind + 4
	var orders, checks, greetings atomic.Int32
	hub.Handle(packet.Replica, func(wire.Key, []byte) { greetings.Add(1) })
	hub.Handle(packet.Urgent, func(from wire.Key, body []byte) {
		if body[0] == checkKind {
			checks.Add(1)
		} else if from == keys[1] {
			orders.Add(1)
		}
	})
	for _, from := range muxes[1:] {
		was := greetings.Load()
		retry(t, 20*time.Second, func() bool { from.Send(keys[0], packet.Replica, []byte("hello")); return greetings.Load() > was })
	}

	release := hub.Occupy()
	defer release()
	member.Send(keys[0], packet.Urgent, long(checkKind))
	stranger.Send(keys[0], packet.Urgent, long(packet.OrderKind))
	member.Send(keys[0], packet.Urgent, long(packet.OrderKind))
	retry(t, 20*time.Second, func() bool { return orders.Load() > 0 })
	release()
	retry(t, 20*time.Second, func() bool { return checks.Load() > 0 })
}
