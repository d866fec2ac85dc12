package policy

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func (s *site) expire(name string) {
	s.change(roster.Change{Edit: []roster.MemberEdit{{Key: s.key(name), Expires: 1_800_000_000}}})
	s.view.Origin = 1_900_000_000_000
}

func TestWhatShutsATunnelAlsoShutsTheGate(t *testing.T) {
	for want, shut := range map[wire.Refusal]func(s *site, name string){
		wire.ErrBarred: (*site).bar,
		ErrExpired:     (*site).expire,
		ErrQuarantined: func(s *site, name string) { s.view.Suspended = map[wire.Key]struct{}{s.key(name): {}} },
		ErrLapsed:      func(s *site, _ string) { s.view.LeaseEnd = 0 },
		"":             func(*site, string) {},
	} {
		s := newSite(t, "archive")
		shut(s, "laptop")
		s.want(want, "laptop", s.udp("laptop", 1, "archive", 2))
		s.want(want, "", s.udp("archive", 1, "laptop", 2))
		if got := Tunnel(&s.view, s.now, s.key("laptop")); got != want {
			t.Errorf("the tunnel gave %q, want %q", got, want)
		}
	}
}

func TestAPhoneIsOutOnceItsGatewayHasExpired(t *testing.T) {
	s := newSite(t, "archive", chaintest.Device{Name: "pager", Networks: []string{"north"}, Via: "laptop"})
	s.want("", "laptop", s.udp("pager", 1, "archive", 2))
	s.expire("laptop")
	s.want(ErrExpired, "laptop", s.udp("pager", 1, "archive", 2))
}

func TestConnectionsEndOnlyOnceAnExpiryIsKnownToHavePassed(t *testing.T) {
	s := newSite(t, "archive")
	s.expire("laptop")
	laptop, _ := s.view.Member(s.key("laptop"))
	for origin, want := range map[int64]wire.Refusal{s.view.Origin: ErrExpired, 0: ""} {
		s.view.Origin = origin
		s.want(ErrExpired, "laptop", s.udp("laptop", 1, "archive", 2))
		pass := s.gate.Begin(&s.view, s.now)
		if got := pass.Gone(laptop.Addr); got != want {
			t.Errorf("with the date counted from %d: got %q, want %q", origin, got, want)
		}
	}
}
