package transport

import (
	"io"
	"net/netip"
	"slices"
	"testing"
)

func TestStrangersCannotKeepAMemberFromATCPPlace(t *testing.T) {
	from := func(host int) *place {
		return &place{conn: io.NopCloser(nil), source: sourceOf(netip.AddrFrom4([4]byte{192, 0, 2, byte(host)}))}
	}
	var all places
	member, newcomer := from(0), from(100)
	isMembers := func(p *place) bool { return p == member }
	for _, p := range []*place{member, newcomer} {
		all.take(p, isMembers)
		for i := range maxAccepted {
			all.take(from(i%8), isMembers)
		}
	}
	if len(all.held) != maxAccepted || !slices.Contains(all.held, member) || !slices.Contains(all.held, newcomer) {
		t.Errorf("%d places are held, or the member or the newcomer has none", len(all.held))
	}
	if all.take(from(1), func(*place) bool { return true }) {
		t.Error("a member lost its place")
	}
}
