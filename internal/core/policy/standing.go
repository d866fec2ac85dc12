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
	ErrAstray      wire.Refusal = "lan-unproved"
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
	case m == self, m.Phone() && m.Via != v.Roster.Principal(self).Key:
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

// Standing says why a member may not send or receive anything now, or "".
func Standing(v *view.View, now clock.Time, m *roster.Member) wire.Refusal {
	switch _, barred := v.Barred[m.Key]; {
	case barred:
		return wire.ErrBarred
	case v.IsSuspended(m.Key):
		return ErrQuarantined
	case v.Expired(m, now):
		return ErrExpired
	}
	return ""
}

// carrier returns the daemon that sends and receives for an end.
func (l leaders) carrier(v *view.View, now clock.Time, e End) (*roster.Member, wire.Refusal) {
	if e.Routed() {
		return l.leader(v, now, e.Member)
	}
	if refusal := Standing(v, now, e.Member); refusal != "" {
		return nil, refusal
	}
	if !e.Member.Phone() {
		return e.Member, ""
	}
	gateway, ok := v.Roster.Member(e.Member.Via)
	if !ok {
		return nil, ErrNoGateway
	}
	leader, refusal := l.leader(v, now, gateway)
	if refusal == wire.ErrBarred {
		return nil, ErrNoGateway
	}
	return leader, refusal
}

// leader returns the one of a gateway and its standby that carries its subnets and phones. One that is shut out never does.
func (l leaders) leader(v *view.View, now clock.Time, gateway *roster.Member) (*roster.Member, wire.Refusal) {
	refusal := Standing(v, now, gateway)
	standby, paired := v.Roster.Standby(gateway.Key)
	switch {
	case paired && (refusal != "" || l[gateway.Key] == standby.Key) && Standing(v, now, standby) == "":
		return standby, ""
	case refusal != "":
		return nil, refusal
	}
	return gateway, ""
}

// neighbour returns the tunnel through which this device reaches an end, or nil
// if the end is this device or lies in a subnet that it carries.
func (l leaders) neighbour(v *view.View, now clock.Time, e End) (*roster.Member, wire.Refusal) {
	via, refusal := l.carrier(v, now, e)
	switch {
	case refusal != "", via.Key != v.Self:
		return via, refusal
	case e.Member.Phone():
		return e.Member, ""
	}
	return nil, ""
}

// lapseAllows reports whether a packet may pass with no lease: only between
// this device itself and a neighbour itself, so that nothing is forwarded. A pair of two vouchers counts as one for its phones.
func (l leaders) lapseAllows(v *view.View, now clock.Time, a, b End) bool {
	if withinVouchingPair(v, a, b) || withinVouchingPair(v, b, a) {
		return outlastsLease(v, now, a.Member, b.Member)
	}
	if b.Member.Key == v.Self {
		a, b = b, a
	}
	if via, _ := l.neighbour(v, now, b); a.Member.Key != v.Self || a.Routed() || b.Routed() || via != b.Member {
		return false
	}
	return outlastsLease(v, now, a.Member, b.Member)
}

// withinVouchingPair reports whether this device and its partner are both vouchers, and the ends are a phone of theirs and one of the two.
func withinVouchingPair(v *view.View, phone, daemon End) bool {
	standby, paired := v.Roster.Standby(phone.Member.Via)
	if !paired || daemon.Routed() {
		return false
	}
	inPair := func(key wire.Key) bool { return key == standby.Key || key == phone.Member.Via }
	return inPair(v.Self) && inPair(daemon.Member.Key) && v.IsVoucher(standby.Key) && v.IsVoucher(phone.Member.Via)
}
