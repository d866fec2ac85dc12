package transport_test

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	checks "qmesh/internal/network/overlay"
	"qmesh/internal/network/packet"
)

func TestThePortKnowsRemovalsAsTheirSendersWriteThem(t *testing.T) {
	for _, pkt := range []packet.Packet{
		{Type: packet.Message, Channel: packet.Urgent, Body: checks.Message{Kind: checks.Offer, Order: []byte{9}}.Encode()},
		{Type: packet.Message, Channel: packet.Replica, Body: replica.Frame(replica.KindPush, nil)},
	} {
		if !pkt.IsRemoval() || pkt.Lane() != packet.OrderLane {
			t.Errorf("%x on channel %d is not taken for a removal", pkt.Body, pkt.Channel)
		}
	}
}

// fullUplink passes every fourth large datagram, and never two of one burst.
func fullUplink() *func([]byte) bool {
	var mu sync.Mutex
	var last time.Time
	offered := 0
	return new(func(data []byte) bool {
		mu.Lock()
		defer mu.Unlock()
		if len(data) < 500 {
			return false
		}
		if time.Now().Equal(last) {
			return true
		}
		last, offered = time.Now(), offered+1
		return offered%4 != 0
	})
}

// anOrder returns one of some size from a, and a count of the copies that b gets.
func anOrder(t *testing.T, size int) (a, b *slowHost, order []byte, copies *atomic.Int32) {
	c := newCrowd(t, 1, 2, 1)
	time.Sleep(10 * time.Second)
	order, copies = make([]byte, size), new(atomic.Int32)
	_, _ = rand.NewChaCha8([32]byte{}).Read(order)
	order[0] = packet.OrderKind
	c.hosts[1].Handle(packet.Urgent, func(_ wire.Key, body []byte) {
		if bytes.Equal(body, order) {
			copies.Add(1)
		}
	})
	return c.hosts[0], c.hosts[1], order, copies
}

func TestTheLargestOrderCrossesAFullUplinkInOneTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, order, copies := anOrder(t, packet.MaxMessage)
		a.loses.Store(fullUplink())
		a.Send(b.key, packet.Urgent, order)
		if time.Sleep(3 * time.Second); copies.Load() != 1 {
			t.Fatalf("%d copies came", copies.Load())
		}
		var more atomic.Int32
		count := func(data []byte) bool {
			if packet.IsPiece(data) || packet.Requested(data) != nil {
				more.Add(1)
			}
			return false
		}
		a.loses.Store(&count)
		b.loses.Store(&count)
		if time.Sleep(time.Minute); more.Load() > 0 {
			t.Errorf("%d pieces and requests followed", more.Load())
		}
	})
}

// Every request for the missing pieces is lost.
func TestTriesAddUpAtAHopThatAsksForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, order, copies := anOrder(t, 2500)
		a.loses.Store(fullUplink())
		b.loses.Store(new(func(data []byte) bool { return packet.Requested(data) != nil }))
		for range 400 {
			a.Send(b.key, packet.Urgent, order)
			time.Sleep(2 * time.Millisecond)
		}
		if copies.Load() == 0 {
			t.Error("it never came")
		}
	})
}

func TestRepairsThatNeverArriveEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, order, _ := anOrder(t, 2500)
		var pieces atomic.Int32
		a.loses.Store(new(func(data []byte) bool { return packet.IsPiece(data) && pieces.Add(1) > 1 }))
		a.Send(b.key, packet.Urgent, order)
		if time.Sleep(time.Minute); pieces.Load() < 10 || pieces.Load() > 110 {
			t.Errorf("three pieces were sent as %d", pieces.Load())
		}
	})
}
