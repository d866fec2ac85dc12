package transport_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/packet"
)

func TestOnlyARemovedGatewayIsToldAndNotOften(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, hub, gateway, laptop := trio(t, easy, easy)
		v := *hub.view.Load()
		routes := []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}
		v.Roster, _ = v.Roster.Apply(roster.Change{Edit: []roster.MemberEdit{{Key: gateway.key, AddRoutes: routes}}})
		v.Barred = map[wire.Key]struct{}{gateway.key: {}, laptop.key: {}}
		hub.view.Store(&v)
		var told, atGateway, atLaptop atomic.Int64
		gateway.Handle(packet.Urgent, func(_ wire.Key, body []byte) { atGateway.Add(int64(len(body))) })
		laptop.Handle(packet.Urgent, func(_ wire.Key, body []byte) { atLaptop.Add(int64(len(body))) })
		notice := m.message(5000)
		hub.HandleRemoved(func(wire.Key) []byte { told.Add(1); return notice })
		for range 100 {
			gateway.Try(hub.key, packet.Gossip, m.message(100), true)
			laptop.Try(hub.key, packet.Gossip, m.message(100), true)
			time.Sleep(50 * time.Millisecond)
		}
		if atGateway.Load() == 0 || atLaptop.Load() > 0 || told.Load() > 3 {
			t.Errorf("%d notices in 5 s; the gateway got %d bytes, and the laptop %d", told.Load(), atGateway.Load(), atLaptop.Load())
		}
	})
}

func TestAGatewayIsToldThoughTheRosterHasForgottenItsPlace(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, hub, gateway, laptop := trio(t, easy, easy)
		v := *hub.view.Load()
		var others []chaintest.Device
		for i := range roster.MaxPlaces {
			others = append(others, chaintest.Device{Name: fmt.Sprint("old-", i), Networks: []string{"old"}})
		}
		org := chaintest.New(chaintest.Spec{Seed: 9, Admins: 1, Cheap: true, Devices: chaintest.Clinics(1, 1)})
		enrol := org.Add(others...)
		enrol.Edit = []roster.MemberEdit{{Key: gateway.key, AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}}}
		v.Roster, _ = v.Roster.Apply(enrol)
		hub.view.Store(new(v))
		hub.ViewChanged()
		v.Roster, _ = v.Roster.Apply(roster.Change{Remove: []wire.Key{gateway.key, laptop.key}})
		for _, d := range others {
			v.Roster, _ = v.Roster.Apply(roster.Change{Remove: []wire.Key{org.Key(d.Name)}})
		}
		hub.view.Store(&v)
		hub.ViewChanged()
		if v.Roster.WasGateway(gateway.key) {
			t.Fatal("the roster still remembers it")
		}
		var toGateway, toLaptop atomic.Bool
		hub.HandleRemoved(func(key wire.Key) []byte {
			map[wire.Key]*atomic.Bool{gateway.key: &toGateway, laptop.key: &toLaptop}[key].Store(true)
			return nil
		})
		gateway.Try(hub.key, packet.Gossip, m.message(100), true)
		laptop.Try(hub.key, packet.Gossip, m.message(100), true)
		time.Sleep(time.Second)
		if !toGateway.Load() || toLaptop.Load() {
			t.Errorf("told the gateway: %v; told the laptop: %v", toGateway.Load(), toLaptop.Load())
		}
	})
}

func TestALongNoticeArrivesInParts(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, hub, gateway, laptop := trio(t, easy, easy)
		v := *hub.view.Load()
		v.Barred = map[wire.Key]struct{}{gateway.key: {}, laptop.key: {}}
		v.Roster = roster.Empty() // which has forgotten their places, as has a hub that restarted
		hub.view.Store(&v)
		notice := bytes.Repeat(m.message(1001), 320)
		hub.HandleRemoved(func(wire.Key) []byte { return notice })
		hub.HandleForgotten(func(key wire.Key) bool { return key == gateway.key })
		var atGateway, atLaptop atomic.Bool
		gateway.HandleLongNotice(func(_ wire.Key, order []byte) { atGateway.Store(bytes.Equal(order, notice)) })
		laptop.Handle(packet.Notices, func(wire.Key, []byte) { atLaptop.Store(true) })
		for range 60 {
			gateway.Try(hub.key, packet.Gossip, m.message(100), false)
			laptop.Try(hub.key, packet.Gossip, m.message(100), false)
			time.Sleep(time.Second / 2)
		}
		if !atGateway.Load() || atLaptop.Load() {
			t.Errorf("told the gateway: %v; told the laptop: %v", atGateway.Load(), atLaptop.Load())
		}
	})
}

// It has not heard that either, and so still carries its subnet.
func TestAGatewayIsToldThoughItLostItsRoutesBeforeItsRemoval(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, hub, gateway, laptop := trio(t, easy, easy)
		v := *hub.view.Load()
		v.Barred = map[wire.Key]struct{}{gateway.key: {}, laptop.key: {}}
		hub.view.Store(&v)
		var toGateway, toLaptop atomic.Bool
		hub.HandleRemoved(func(key wire.Key) []byte {
			map[wire.Key]*atomic.Bool{gateway.key: &toGateway, laptop.key: &toLaptop}[key].Store(true)
			return nil
		})
		hub.HandleForgotten(func(key wire.Key) bool { return key == gateway.key })
		for range 6 {
			gateway.Try(hub.key, packet.Gossip, m.message(100), true)
			laptop.Try(hub.key, packet.Gossip, m.message(100), true)
			time.Sleep(time.Second / 2)
		}
		if !toGateway.Load() || toLaptop.Load() {
			t.Errorf("told the gateway: %v; told the laptop: %v", toGateway.Load(), toLaptop.Load())
		}
	})
}
