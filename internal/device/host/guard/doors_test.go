package guard

import (
	"net/netip"
	"reflect"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/view"
	"qmesh/internal/device/host/netplan"
)

func TestOnlyAHubInTheGatewaysOwnSubnetHasADoor(t *testing.T) {
	here, there := []string{"here"}, []string{"there"}
	org := chaintest.New(chaintest.Spec{Admins: 1, Cheap: true, Devices: []chaintest.Device{
		{Name: "gateway", Networks: here}, {Name: "laptop", Networks: here}, {Name: "hub", Networks: here, Voucher: true}, {Name: "far-hub", Networks: there, Voucher: true},
	}})
	v, host := &view.View{Self: org.Key("gateway"), Roster: org.Head.Roster}, netip.MustParseAddr("192.168.10.9")
	served := []netip.Prefix{netip.MustParsePrefix("192.168.10.0/24")}
	w := Whereabouts{Recorded: []netip.Addr{host}, Port: 5000, Endpoints: []string{"hub.example:5000", "tcp://hub.example:443"}}
	var sought []wire.Key
	seek := func(key wire.Key) { sought = append(sought, key) }
	if doors := findDoors(nil, served, v, func(wire.Key) Whereabouts { return w }, seek); doors != nil || len(sought) != 2 {
		t.Errorf("on their own word they get %v, and %v are sought", doors, sought)
	}
	reached := map[wire.Key]netip.Addr{org.Key("hub"): host, org.Key("laptop"): host, org.Key("far-hub"): netip.MustParseAddr("203.0.113.9")}
	doors := findDoors(nil, served, v, func(key wire.Key) Whereabouts {
		w.Reached = reached[key]
		return w
	}, seek)
	if want := []netplan.Door{{Hub: org.Key("hub"), Host: host, Ports: []uint16{5000, 443}}}; !reflect.DeepEqual(doors, want) {
		t.Errorf("got %v, want %v", doors, want)
	}
	second := func(key wire.Key) Whereabouts {
		return Whereabouts{Reached: reached[key], Recorded: []netip.Addr{host, host.Next()}}
	}
	if both := findDoors(nil, served, v, second, seek); len(both) != 2 {
		t.Errorf("a hub with two addresses has %v", both)
	}
	silent := func(wire.Key) Whereabouts { return Whereabouts{} }
	if kept := findDoors(doors, served, v, silent, seek); !reflect.DeepEqual(kept, doors) {
		t.Errorf("a silent hub is left with %v", kept)
	}
	moved := func(wire.Key) Whereabouts {
		return Whereabouts{Recorded: []netip.Addr{netip.MustParseAddr("203.0.113.9")}}
	}
	if kept := findDoors(doors, served, v, moved, seek); kept != nil {
		t.Errorf("a hub that has moved is left with %v", kept)
	}
	v.Barred = map[wire.Key]struct{}{org.Key("hub"): {}}
	if kept := findDoors(doors, served, v, silent, seek); kept != nil {
		t.Errorf("a removed hub is left with %v", kept)
	}
}

func TestAMemberOnAnotherPortHasAHatchOnlyWhereItHasAnswered(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Admins: 1, Cheap: true, Devices: []chaintest.Device{{Name: "gateway", Networks: []string{"here"}, Voucher: true}, {Name: "laptop", Networks: []string{"here"}}}})
	v, laptop := &view.View{Self: org.Key("gateway"), Roster: org.Head.Roster}, org.Key("laptop")
	at, posed := netip.MustParseAddrPort("192.168.10.9:41900"), netip.MustParseAddrPort("192.168.10.50:161")
	var w Whereabouts
	sought := 0
	find := func(known []netplan.Hatch, heard map[wire.Key]netip.AddrPort) []netplan.Hatch {
		return findHatches(known, heard, netip.MustParsePrefix("192.168.10.0/24").Contains, v, func(wire.Key) Whereabouts { return w }, func(wire.Key) { sought++ })
	}
	heard := map[wire.Key]netip.AddrPort{laptop: posed, {1}: posed}
	if got := find(nil, heard); got != nil || sought != 1 {
		t.Errorf("beacons alone open %v, and %d are sought", got, sought)
	}
	w = Whereabouts{Answers: at.Addr(), AnswersOn: at.Port()}
	want := []netplan.Hatch{{Member: laptop, At: at}}
	if got := find(nil, heard); !reflect.DeepEqual(got, want) {
		t.Errorf("an answer opens %v", got)
	}
	w, heard[laptop], sought = Whereabouts{}, at, 0
	if got := find(want, heard); !reflect.DeepEqual(got, want) || sought != 0 {
		t.Errorf("an idle member is left with %v, and %d were sought", got, sought)
	}
	for _, moved := range []netip.AddrPort{posed, netip.MustParseAddrPort("192.168.20.9:41900")} {
		if got := find(want, map[wire.Key]netip.AddrPort{laptop: moved}); got != nil {
			t.Errorf("a member that is heard at %v keeps %v", moved, got)
		}
	}
	if got := find(want, nil); got != nil {
		t.Errorf("a member that has left keeps %v", got)
	}
	v.Barred = map[wire.Key]struct{}{laptop: {}}
	if got := find(want, heard); got != nil {
		t.Errorf("a removed member keeps %v", got)
	}
}
