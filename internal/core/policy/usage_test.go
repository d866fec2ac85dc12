package policy

import (
	"net/netip"
	"testing"

	"qmesh/internal/core/roster"
)

func TestAnICMPErrorIsNoCallByItsReceiver(t *testing.T) {
	s := newSite(t, "archive")
	s.rules("north", "device:laptop -> any udp/7")
	query := s.udp("laptop", 5000, "archive", 7)
	s.want("", "laptop", query)
	complaint := s.icmp("archive", "laptop", icmpUnreachable, query)
	s.want("", "", complaint)
	pass := s.gate.Begin(&s.view, s.now)
	if pass.Check(complaint, func(*roster.Member, netip.Prefix) bool { return true }); pass.Usage().Reply {
		t.Errorf("it is filed as %+v", pass.Usage())
	}
}
