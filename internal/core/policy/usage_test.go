package policy

import (
	"net/netip"
	"testing"

	"qmesh/internal/core/roster"
)

func TestAnICMPErrorIsNobodysCall(t *testing.T) {
	s := newSite(t, "archive")
	s.rules("north", "device:laptop -> any udp/7")
	query := s.udp("laptop", 5000, "archive", 7)
	s.want("", "laptop", query)
	complaint := s.icmp("archive", "laptop", icmpUnreachable, query)
	s.want("", "", complaint)
	pass := s.gate.Begin(&s.view, s.now)
	pass.Check(complaint, func(*roster.Member, netip.Prefix) bool { return true })
	if u := pass.Usage(); !u.Reply || u.Answered || u.Service != (Service{UDP, 7}) {
		t.Errorf("it is filed as %+v, and not under the unanswered query", u)
	}
}
