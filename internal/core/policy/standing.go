package policy

import (
	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// The reasons for which the gate refuses a packet, besides wire.ErrMalformed and wire.ErrBarred.
const (
	ErrNotAdmitted wire.Refusal = "not-admitted"
	ErrNotMember                = roster.ErrNotMember
	ErrNoGateway   wire.Refusal = "gateway-removed"
	ErrQuarantined wire.Refusal = "quarantined"
	ErrExpired     wire.Refusal = "expired"
	ErrSpoofed     wire.Refusal = "wrong-source"
	ErrTransit     wire.Refusal = "not-for-this-device"
	ErrLapsed      wire.Refusal = "lease-lapsed"
	ErrNoRule      wire.Refusal = "no-rule"
	ErrEnded       wire.Refusal = "flow-ended"
	ErrUnrelated   wire.Refusal = "unrelated-icmp"
)

// Tunnel says why this device may not have a tunnel to peer, or "" if it may.
func Tunnel(v *view.View, now clock.Time, peer wire.Key) wire.Refusal {
	self, ok := v.Member(v.Self)
	if !ok {
		return ErrNotAdmitted
	}
	m, ok := v.Member(peer)
	switch {
	case !ok && v.IsBarred(peer):
		return wire.ErrBarred
	case !ok:
		return ErrNotMember
	case m == self, m.Phone() && m.Via != self.Key:
		return ErrTransit
	case v.IsSuspended(peer), v.IsSuspended(v.Self):
		return ErrQuarantined
	case v.Expired(m, now), v.Expired(self, now):
		return ErrExpired
	case !v.Leased(now) && !outlastsLease(v, now, self, m):
		return ErrLapsed
	}
	return ""
}

// outlastsLease reports whether the tunnel to other stays open with no lease.
// A device that has yet to sync after a start or a wake may be about to learn
// of a removal, a voucher's too, so until then none does.
func outlastsLease(v *view.View, now clock.Time, self, other *roster.Member) bool {
	return v.Settled(now) && self.Shares(other) && (v.IsVoucher(other.Key) || v.IsVoucher(self.Key))
}

// carrier returns the daemon that sends and receives for an end.
func carrier(v *view.View, now clock.Time, e End) (*roster.Member, wire.Refusal) {
	if _, barred := v.Barred[e.Member.Key]; barred {
		return nil, wire.ErrBarred
	}
	if v.IsSuspended(e.Member.Key) {
		return nil, ErrQuarantined
	}
	if v.Expired(e.Member, now) {
		return nil, ErrExpired
	}
	if !e.Member.Phone() {
		return e.Member, ""
	}
	gateway, ok := v.Member(e.Member.Via)
	if !ok {
		return nil, ErrNoGateway
	}
	if v.Expired(gateway, now) {
		return nil, ErrExpired
	}
	return gateway, ""
}

// neighbour returns the tunnel through which this device reaches an end, or nil
// if the end is this device or lies in one of its subnets.
func neighbour(v *view.View, now clock.Time, e End) (*roster.Member, wire.Refusal) {
	via, refusal := carrier(v, now, e)
	switch {
	case refusal != "", e.Member.Key == v.Self:
		return nil, refusal
	case via.Key == v.Self:
		return e.Member, ""
	}
	return via, ""
}

// lapseAllows reports whether a packet may pass with no lease: only between
// this device itself and a neighbour itself, so that nothing is forwarded.
func lapseAllows(v *view.View, now clock.Time, a, b End) bool {
	if b.Member.Key == v.Self {
		a, b = b, a
	}
	if a.Member.Key != v.Self || a.Routed() || b.Routed() || b.Member.Phone() && b.Member.Via != v.Self {
		return false
	}
	return outlastsLease(v, now, a.Member, b.Member)
}
