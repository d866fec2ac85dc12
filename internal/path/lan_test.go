package path

import (
	"testing"

	"qmesh/internal/wire"
)

func TestADeviceClaimsToBeADoorOnlyIfItWillKeepSayingSo(t *testing.T) {
	for _, c := range []struct {
		neighbours          int
		open, voucher, want bool
	}{
		{neighbours: 0, open: true, want: true},
		{neighbours: 4, open: true, want: true},
		{neighbours: 69, open: true},
		{neighbours: 69, open: true, voucher: true, want: true},
		{neighbours: 69, want: true},
	} {
		m := &Mux{lan: newLAN(wire.Hash{}), self: identity{open: c.open, voucher: c.voucher}}
		for i := range c.neighbours {
			m.lan.neighbours[id(i)] = &neighbour{}
		}
		m.lan.door = true
		if b, err := wire.Decode[beacon](m.beacon(askNobody, 0)[1:]); err != nil || b.Door != c.want {
			t.Errorf("%+v: door is %v, error %v", c, b.Door, err)
		}
	}
}
