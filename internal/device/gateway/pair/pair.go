// Package pair decides which of a gateway and its standby carries the gateway's subnets and phones.
//
// The one that has the pair's shared addresses leads, and keepalived moves those (package failover).
// A Seat is one member's part in that. A Finder is how every other device learns who leads.
//
// Nothing here permits a packet. A wrong answer only sends packets to the member that drops them.
package pair

import (
	"crypto/rand"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/envelope"
)

const (
	tickEvery = 100 * time.Millisecond
	askEvery  = 200 * time.Millisecond
	// silentAfter is how long a member's word stands.
	silentAfter = time.Second
	// maxRoundTrip bounds the age of a query whose reply is believed.
	maxRoundTrip = 5 * time.Second
)

// A Send passes a message to a daemon over the authenticated channel. It must not block.
type Send = func(to wire.Key, m envelope.Message)

// A nonce marks the queries of one run of a daemon, until it yields the lead. The channel may replay a reply, so each echoes that and its query's time.
type nonce [16]byte

func newNonce() (n nonce) {
	rand.Read(n[:])
	return n
}

func (n nonce) query(now time.Duration) envelope.LeadQuery {
	return envelope.LeadQuery{Nonce: n, Sent: now}
}

// A word is the latest claim of one member of a pair.
type word struct {
	envelope.Claim
	// asked is when its query was sent, and heard when it came. Both are 0 until then.
	asked, heard time.Duration
}

// take reports whether a reply is to a newer query than the last, and keeps it if so.
func (w *word) take(reply envelope.LeadReply, own nonce, now time.Duration) bool {
	if reply.Nonce != own || reply.Sent <= max(w.asked, now-maxRoundTrip) || reply.Sent > now {
		return false
	}
	*w = word{reply.Claim, reply.Sent, now}
	return true
}

func (w word) fresh(now time.Duration) bool { return w.heard != 0 && now-w.heard < silentAfter }

// claim returns what the member would say now, or no claim if it has fallen silent.
func (w word) claim(now time.Duration) envelope.Claim {
	if !w.fresh(now) {
		return envelope.Claim{}
	}
	w.For += now - w.heard
	return w.Claim
}

// standbyWins settles two claims alike at every device. If both lead, a fit one wins. Of two that parted on one LAN,
// the one that members still reached wins. Otherwise the earlier does. So neither one that returns, nor one that is plugged in elsewhere, takes the lead.
func standbyWins(gateway, standby envelope.Claim) bool {
	switch {
	case !gateway.Leads || !standby.Leads:
		return standby.Leads
	case gateway.Fit != standby.Fit:
		return standby.Fit
	case gateway.Used != standby.Used && (gateway.For-standby.For).Abs() <= takeoverWithin:
		return standby.Used
	}
	return standby.For > gateway.For+askEvery
}
