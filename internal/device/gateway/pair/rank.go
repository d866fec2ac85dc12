package pair

import (
	"cmp"
	"time"

	"qmesh/internal/device/tunnel/envelope"
)

// A candidacy is all that decides one member's VRRP priority.
type candidacy struct {
	// able is false if the member is shut out, cannot take the addresses, or is not known to be on the pair's LAN.
	able    bool
	standby bool
	// alone is true if it has no partner that may carry anything.
	alone bool
	// supervised is true if something obeys its priority, and isolated if it is linked to no member.
	supervised, isolated bool
	// starting is true until it has heard its partner, or has had time to.
	starting     bool
	partnerHeard bool
	// tookOver is true from when it takes the addresses until its partner says that it lacks them.
	tookOver     bool
	own, partner envelope.Claim
}

// The priorities. The holder of the addresses outranks an equal, so they move only to a member in better shape.
const (
	abstain = 0
	// orphaned is for a machine whose daemon does not answer. It keeps the addresses if no other wants them, since it may also be the LAN's router.
	orphaned = 10
	// outcast is all that a removed member can tell of itself, since nobody speaks to it.
	outcast = 30
	unfit   = 50
	fit     = 150
	// These are added. The last two settle a meeting of two holders as standbyWins does.
	asGateway, asHolder, asSuccessor, asUsed = 1, 50, 10, 20
	// sole beats a removed partner that has not heard of its removal.
	sole = 250
)

func (s candidacy) priority() int {
	switch {
	case !s.able:
		return abstain
	case s.alone && s.isolated:
		return outcast + asGateway
	case s.alone:
		return sole
	case s.yields():
		return abstain
	case s.isolated && !s.partnerHeard:
		return outcast
	}
	priority := unfit
	if s.own.Fit {
		priority = fit
	}
	if !s.standby {
		priority += asGateway
	}
	if s.own.Leads {
		priority += asHolder
	}
	if s.own.Leads && s.tookOver {
		priority += asSuccessor
	}
	if s.own.Used {
		priority += asUsed
	}
	return priority
}

// fallback returns the priority for when the daemon stops answering. With no partner, any other contender has been removed.
func (s candidacy) fallback() int {
	if s.alone {
		return min(s.priority(), outcast+asGateway)
	}
	return min(s.priority(), orphaned)
}

// yields reports whether the partner has the better right. So there is one leader even where a switch or a firewall drops VRRP.
func (s candidacy) yields() bool {
	switch {
	case s.own.Leads:
		return !s.carries()
	case s.partner.Leads:
		return s.partner.Fit || !s.own.Fit
	}
	return s.starting
}

// carries reports whether the pair's packets are this member's to forward. While neither has the addresses, they are the gateway's.
func (s candidacy) carries() bool {
	if s.standby {
		return s.alone || standbyWins(s.partner, s.own)
	}
	return s.alone || !standbyWins(s.own, s.partner)
}

func (s candidacy) leads() bool { return s.own.Leads && s.carries() }

// announces reports whether this member should keep telling the LAN that the addresses are here. One that
// has stopped hearing others may be the faulty one, and must not draw the LAN away from its successor.
func (s candidacy) announces() bool {
	mayBeDeaf := s.isolated || !s.partnerHeard && !s.tookOver && !s.own.Used
	if s.alone {
		mayBeDeaf = s.isolated
	}
	return s.leads() && !mayBeDeaf
}

// muteAt returns when this member must stop sending to phones, unless it is judged again before that, or 0 for never.
func (s candidacy) muteAt(now time.Duration) time.Duration {
	switch {
	case s.able && s.supervised && !s.own.Leads: // phones answer to the shared address
	case s.alone:
		return 0
	case s.carries() && (s.own.Leads || !s.starting):
		return now + silentAfter
	}
	return now
}

// takeoverWithin is how soon after they last spoke a member's partner must take over, to have the earlier claim.
// That is enough for a failover, and too little to carry the partner to another LAN.
const takeoverWithin = 8 * time.Second

// A tenure is the history of a member's claim.
type tenure struct {
	since    time.Duration
	tookOver bool
	// usedAt is when a packet first came while the partner might have been leading too, or 0.
	usedAt   time.Duration
	received uint64
}

func (t *tenure) follow(holds bool, partner word, received uint64, now time.Duration) {
	switch {
	case !holds:
		*t = tenure{since: now, tookOver: true}
	case t.since == 0, partner.fresh(now) && !partner.Leads:
		*t = tenure{since: now + takeoverWithin}
	case received != t.received:
		t.usedAt = cmp.Or(t.usedAt, now)
	}
	t.received = received
}

// used leaves out the packets that reach a member in the moment of its return.
func (t *tenure) used(now time.Duration) bool { return t.usedAt != 0 && now-t.usedAt >= silentAfter }

// unsure reports whether the partner may have been carrying connections that this member has not been told of.
func (s candidacy) unsure() bool {
	return !s.alone && !s.own.Used && (!s.partnerHeard || s.partner.Leads)
}
