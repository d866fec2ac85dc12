package policy

import (
	"testing"

	"qmesh/internal/core/roster"
)

func TestARuleThatHasEndedLeavesAPlainAddressToTheOneThatLasts(t *testing.T) {
	s := clinics(t, 1, 0, 2, 0, "records")
	s.view.Origin = noon.UnixMilli()
	destination := func(port uint16) string { return s.destination(s.udp("records", port, "192.168.7.9", 104)) }
	s.rules("c0", toTheBox+" until 2027-03-01T13:00Z")
	s.rules("c1", toTheBox+" until 2027-03-01T15:00Z")
	ends := s.view.Roster.Expiries()
	for i, want := range []string{string(ErrAmbiguous), "gw1", string(ErrAmbiguous)} {
		s.view.Ended = append([]roster.Expiry(nil), ends[:i]...)
		if got := destination(uint16(1 + i)); got != want {
			t.Errorf("once %d have ended it gives %s, want %s", i, got, want)
		}
	}
}
