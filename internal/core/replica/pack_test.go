package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
)

// leavers returns the laptops of the third site and those after it, in order of key, and whether a device has barred them all.
func (m *mesh) leavers(sites, size int) (keys []wire.Key, barred func(*device) bool) {
	for site := 3; site <= sites; site++ {
		for i := 1; i < size; i++ {
			keys = append(keys, m.org.Key(laptop(site, i)))
		}
	}
	return lists.SortedSet(keys), func(d *device) bool { return lists.Every(keys, d.view.IsBarred) }
}

// decide has a desk take the entry that removes some keys, with all its signatures.
func (m *mesh) decide(desk *device, keys []wire.Key) {
	entry := chaintest.Child(m.org.Head, m.org.Change(roster.Change{Remove: keys}))
	desk.take(m.org.VoteAndOrder(entry, m.org.Quorum(entry)...))
	m.org.Accept(entry)
}

func (d *device) bytesReceived() (n int) {
	for _, bytes := range d.received {
		n += bytes
	}
	return n
}

func TestALargeRemovalCostsADeviceLessThanHalfItsList(t *testing.T) {
	const size = 1001
	for _, format := range []uint64{5, 6} {
		m := newMeshIn(t, format, 3, size)
		gateways, laptops := m.clinics(2, 3)
		gateways = append(gateways, m.start(gateway(3)))
		m.link(gateways[2], gateways[:2]...)
		m.run(time.Minute, nil)
		clear(laptops[3].received)
		keys, _ := m.leavers(3, size)
		m.decide(laptops[0], keys)
		m.await("all accept the entry", time.Second, every((*device).atHead, append(gateways, laptops...)...))
		m.run(time.Minute, nil)
		if got := laptops[3].bytesReceived(); got >= len(keys)*len(wire.Key{})/2 {
			t.Errorf("in format %d a laptop was sent %d bytes: %v", format, got, laptops[3].received)
		}
	}
}

func TestAnEntryDoesNotBringAListAgain(t *testing.T) {
	m := newMesh(t, 3, 1001)
	hub, d := m.start(gateway(1)), m.start(laptop(1, 1))
	m.link(d, hub)
	keys, barred := m.leavers(3, 1001)
	hub.take(m.org.Removal(keys, m.org.Admins[:5]...))
	m.await("it bars the keys", time.Second, every(barred, d))
	clear(d.received)
	hub.take(records(m.org.Append(m.org.Change(roster.Change{Remove: keys}))))
	if m.await("it has the entry", time.Second, d.atHead); d.bytesReceived() > 2*len(keys) {
		t.Errorf("it was sent %v", d.received)
	}
}

func TestOneDatagramBarsThreeHundredKeysThatADeviceHasNotHeardOf(t *testing.T) {
	m := newMesh(t, 3, 301)
	desk, d := m.start(laptop(1, 1)), m.start(gateway(1))
	keys, _ := m.leavers(3, 301)
	m.decide(desk, keys)
	sent, fastPath := desk.urgent[0], m.fastPathOf(d)
	bar, _ := fastPath.Receive(d.time(), desk.key, sent.Brief, replica.Hot)
	if !bar.Done || !slices.Equal(bar.Keys, keys) || len(sent.Brief) > 2000 {
		t.Fatalf("%d bytes bar %d keys", len(sent.Brief), len(bar.Keys))
	}
	if !slices.Equal(bar.Brief, sent.Brief) || !slices.Equal(bar.Body, sent.Body) || !fastPath.Holds(sent.Brief) {
		t.Error("the fast path passes on other bytes, or would verify a second copy")
	}
}

// A light device is sent no early signature, and nor is one that is away.
func TestAListGoesWithItsOrderHoweverLongAgoItWasProposed(t *testing.T) {
	m := newMesh(t, 3, 301)
	desk, d := m.start(laptop(1, 1)), m.start(laptop(2, 1))
	keys, _ := m.leavers(3, 301)
	desk.take(m.org.VoteAndOrder(chaintest.Child(m.org.Head, m.org.Change(roster.Change{Remove: keys})), m.org.Admins[0]))
	m.run(time.Minute, nil)
	desk.take(m.org.Removal(keys, m.org.Admins[:5]...))
	sent := desk.urgent[len(desk.urgent)-1]
	if bar, _ := m.fastPathOf(d).Receive(d.time(), desk.key, sent.Brief, replica.Hot); !slices.Equal(bar.Keys, keys) {
		t.Errorf("a datagram of %d bytes bars %d keys", len(sent.Brief), len(bar.Keys))
	}
}

// The device that is behind has never heard of one of the keys. It gets no answer to a pull, or no order, so each must do alone.
func TestADeviceThatCannotReadAPackedListIsSentItWhole(t *testing.T) {
	for _, withheld := range []replica.Kind{replica.KindAnswer, replica.KindUrgent} {
		m := newMesh(t, 3, 301)
		behind, ahead := m.start(laptop(1, 1)), m.start(gateway(1))
		ahead.take(records(m.org.Append(m.org.Add(newcomer("new")))))
		keys, _ := m.leavers(3, 301)
		keys = lists.SortedSet(append(keys, m.org.Key("new")))
		ahead.take(records(m.org.Append(m.org.Change(roster.Change{Remove: keys}))))
		m.tamper = func(_, _ *device, body []byte) []byte {
			if kindOf(body).Unpacked() == withheld {
				return nil
			}
			return body
		}
		m.link(behind, ahead)
		m.await("it bars every key", 10*hop, func() bool { return lists.Every(keys, behind.view.IsBarred) })
		if ahead.received[replica.KindUnread] == 0 {
			t.Error("it was sent nothing that it could not read")
		}
	}
}

// Devices come and go while members are added and removed, so the two ends of a link often know different members. Some new keys begin as a leaver's does.
func TestLargeRemovalsReachDevicesThatKnowOtherMembers(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	unread := 0
	for seed := range uint64(12) {
		random, m := rand.New(rand.NewPCG(seed, 0)), newMesh(t, 3, 601)
		hub := m.start(gateway(1))
		all := []*device{hub, m.start(laptop(1, 1)), m.start(laptop(1, 2)), m.start(laptop(2, 1))}
		left, _ := m.leavers(3, 601)
		var removed []wire.Key
		for round := range 8 {
			d, other := all[1+random.IntN(3)], all[random.IntN(4)]
			if d.crash(); d != other && random.IntN(4) > 0 {
				d.boot()
				m.link(d, other)
			} else {
				d.boot()
			}
			alike := roster.Member{Key: left[random.IntN(len(left))], Name: fmt.Sprint("new-", round), Networks: []string{"clinic-3"}}
			alike.Key[20+round]++
			alike.Tunnel = wire.TunnelKey(alike.Key)
			hub.take(records(m.org.Append(m.org.Change(roster.Change{Add: []roster.Member{alike}}))))
			left = append(left, alike.Key)
			random.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
			keys := lists.SortedSet(left[:min([]int{10, 40, 140}[random.IntN(3)], len(left)-1)])
			left, removed = left[len(keys):], append(removed, keys...)
			hub.take(m.org.Removal(keys, m.org.Admins[:5]...))
			m.run(time.Duration(random.IntN(6))*hop, nil)
			hub.take(records(m.org.Append(m.org.Change(roster.Change{Remove: keys}))))
			if m.run(time.Duration(random.IntN(6))*hop, nil); len(left) == 1 {
				break
			}
		}
		for _, d := range lists.Without(all[1:], hub.links) {
			m.link(d, hub)
		}
		m.await("all bar every key", 20*hop, every(func(d *device) bool { return lists.Every(removed, d.view.IsBarred) }, all...))
		m.await("all reach the head", 3*time.Second, every((*device).atHead, all...))
		for _, d := range all {
			if unread += d.received[replica.KindUnread]; slices.ContainsFunc(left, d.view.IsBarred) {
				t.Fatalf("seed %d: %s bars a member", seed, d.name)
			}
		}
	}
	if unread == 0 {
		t.Error("every packed message could be read")
	}
}

func TestALyingFeedDelaysAnUnreadableListByASecond(t *testing.T) {
	m := newMesh(t, 3, 301)
	d, liar, hub := m.start(laptop(1, 1)), m.start(gateway(1)), m.start(gateway(2))
	m.link(d, liar)
	m.tamper = func(from, to *device, body []byte) []byte {
		if from == liar || to == liar {
			return nil
		}
		return body
	}
	hub.take(records(m.org.Append(m.org.Add(newcomer("new")))))
	m.run(time.Second, nil)
	keys, _ := m.leavers(3, 301)
	keys = lists.SortedSet(append(keys, m.org.Key("new")))
	hub.take(m.org.Removal(keys, m.org.Admins[:5]...))
	if d.hear(hub.key, hub.urgent[len(hub.urgent)-1].Brief) == nil {
		t.Fatal("it read the list")
	}
	m.await("it bars every key", 3*time.Second/2, func() bool { return lists.Every(keys, d.view.IsBarred) })
}
