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
	doors := findDoors(nil, served, v, func(wire.Key) Whereabouts {
		return Whereabouts{Recorded: []netip.Addr{host}, Port: 5000, Endpoints: []string{"hub.example:5000", "tcp://hub.example:443"}}
	})
	if want := []netplan.Door{{Hub: org.Key("hub"), Host: host, Ports: []uint16{5000, 443}}}; !reflect.DeepEqual(doors, want) {
		t.Errorf("got %v, want %v", doors, want)
	}
	silent := func(wire.Key) Whereabouts { return Whereabouts{} }
	if kept := findDoors(doors, served, v, silent); !reflect.DeepEqual(kept, doors) {
		t.Errorf("a silent hub is left with %v", kept)
	}
	v.Barred = map[wire.Key]struct{}{org.Key("hub"): {}}
	if kept := findDoors(doors, served, v, silent); kept != nil {
		t.Errorf("a removed hub is left with %v", kept)
	}
}
