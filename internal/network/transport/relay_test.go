package transport_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
)

// throughOneRelay returns the only relay between three senders and a receiver, and a function that has the senders offer so many packets in a second.
func (c *crowd) throughOneRelay(t *testing.T, offered []int) (relay *slowHost, offer func() (got [3]int64)) {
	receiver, relay := c.hosts[3], c.hosts[4]
	for _, h := range c.hosts[:relay.index] {
		h.overlay.follow(relay.overlay, true)
		every(t, time.Second, func() { h.overlay.check(relay.key) })
	}
	time.Sleep(30 * time.Second)
	c.mu.Lock()
	for from := range relay.index {
		for to := range relay.index {
			c.ailing[[2]int{from, to}] = ailment{}
		}
	}
	c.mu.Unlock()
	var arrived [3]atomic.Int64
	receiver.HandleTunnel(func(runs ...packet.Run) func() {
		for _, run := range runs {
			for body := range run.Bodies() {
				arrived[body[1]].Add(1)
			}
		}
		return nil
	})
	send := func(i int) {
		c.hosts[i].SendTunnel(packet.Remote{Key: receiver.key}, 0, append([]byte{4, byte(i)}, make([]byte, 1000)...))
	}
	for i := range offered {
		retry(t, patience, func() bool { send(i); return c.hosts[i].Route(receiver.key).Kind == route.Relayed })
	}
	time.Sleep(time.Second)
	return relay, func() (got [3]int64) {
		for i := range arrived {
			arrived[i].Store(0)
		}
		for tick := range 10_000 {
			for i, rate := range offered {
				if tick%(10_000/rate) == 0 {
					send(i)
				}
			}
			time.Sleep(time.Second / 10_000)
		}
		for i := range arrived {
			got[i] = arrived[i].Load()
		}
		return got
	}
}

// The relay can send 1,000 packets a second. One member offers 10,000, another 2,000 and a third 100.
func TestAFullRelayIsSharedFairly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		offered := []int{10_000, 2000, 100}
		relay, offer := newCrowd(t, 1, 5, 1).throughOneRelay(t, offered)
		wire := make(chan struct{}, 1)
		relay.toll.Store(new(func() {
			wire <- struct{}{}
			time.Sleep(time.Millisecond)
			<-wire
		}))
		if got := offer(); min(got[0], got[1]) < 400 || got[2] < 95 {
			t.Errorf("of %v packets, %v arrived in time", offered, got)
		}
		relay.toll.Store(nil)
		time.Sleep(time.Minute)
	})
}

// The ration is about 200 packets a second.
func TestARationHoldsHeavySendersBackUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		offered := []int{2000, 1000, 100}
		relay, offer := newCrowd(t, 1, 5, 1).throughOneRelay(t, offered)
		relay.overlay.change(func() { relay.overlay.links.Ration = 200_000 })
		offer()
		given := relay.Relayed().Heeding
		if got := offer(); max(got[0], got[1]) > 220 || min(got[0], got[1]) < 170 || got[2] < 99 {
			t.Errorf("of %v packets, %v arrived", offered, got)
		}
		if given = relay.Relayed().Heeding - given; given < 450_000 || given > 600_000 {
			t.Errorf("the senders gave the relay %d bytes", given)
		}
		relay.overlay.change(func() { relay.overlay.links.Ration = 0 })
		time.Sleep(5 * time.Second)
		if got := offer(); got[0] < 1990 {
			t.Errorf("afterwards %v arrived", got)
		}
		time.Sleep(time.Minute)
	})
}

func TestWhatABarredKeyWantsRelayedIsCountedApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t, 1, 5, 1)
		relay, offer := c.throughOneRelay(t, []int{1000, 100})
		v := *relay.view.Load()
		v.Barred = map[wire.Key]struct{}{c.hosts[0].key: {}}
		relay.view.Store(&v)
		before := relay.Relayed()
		offer()
		if given := relay.Relayed(); given.Heedless-before.Heedless < 900_000 || given.Heeding-before.Heeding > 200_000 {
			t.Errorf("it had been given %+v, and then %+v", before, given)
		}
		time.Sleep(time.Minute)
	})
}
