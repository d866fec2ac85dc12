package transport

import (
	"context"
	"io"
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/packet"
)

func from(host int) *place {
	return &place{conn: io.NopCloser(nil), source: sourceOf(netip.AddrFrom4([4]byte{192, 0, 2, byte(host)}))}
}

func TestMembersThatHaveUDPCannotKeepOthersFromATCPPlace(t *testing.T) {
	var all places
	holders := map[*place]claim{}
	add := func(count int, c claim) (added []*place) {
		for range count {
			p := from(int(c))
			all.take(p, func(p *place) claim { return holders[p] })
			holders[p], added = c, append(added, p)
		}
		return added
	}
	kept := func(some []*place) int { return len(lists.Among(some, all.held)) }
	walled, crowd := add(100, needed), add(maxAccepted-100, spare)
	if site := add(50, unclaimed); kept(site) != 50 || kept(walled) != 100 {
		t.Errorf("%d of a site's 50 dials have a place, and %d of 100 connections that are needed", kept(site), kept(walled))
	}
	if add(maxAccepted, unclaimed); kept(crowd) != len(crowd)-openingRoom {
		t.Errorf("strangers left members %d of %d spare connections", kept(crowd), len(crowd))
	}
}

func TestStrangersCannotKeepAMemberFromATCPPlace(t *testing.T) {
	var all places
	member, newcomer := from(0), from(100)
	claimOf := func(p *place) claim { return map[*place]claim{member: needed}[p] }
	for _, p := range []*place{member, newcomer} {
		all.take(p, claimOf)
		for i := range maxAccepted {
			all.take(from(i%8), claimOf)
		}
	}
	if len(all.held) != maxAccepted || !slices.Contains(all.held, member) || !slices.Contains(all.held, newcomer) {
		t.Errorf("%d places are held, or the member or the newcomer has none", len(all.held))
	}
	if all.take(from(1), func(*place) claim { return needed }) {
		t.Error("a member lost its place")
	}
}

func TestABulkConnectionTakesNoPlaceAndHasNoneOfItsOwn(t *testing.T) {
	var all streams
	accept := func() *stream {
		s, p := new(stream), from(1)
		s.ctx, s.end = context.WithCancel(t.Context())
		all.accepted.take(p, nil)
		all.answerTokens(s, p)
		return s
	}
	owner, bulk, offerer := accept(), accept(), accept()
	owner.onToken(packet.FirstOffer, token{1})
	offerer.onToken(packet.FirstOffer, token{2})
	if offerer.onToken(packet.FirstJoin, token{1}); offerer.ctx.Err() == nil {
		t.Error("a connection that has made an offer was let join")
	}
	if bulk.onToken(packet.FirstJoin, token{1}); !bulk.isBulk() || len(all.accepted.held) != 2 {
		t.Errorf("it has joined: %t, and %d places are held", bulk.isBulk(), len(all.accepted.held))
	}
}
