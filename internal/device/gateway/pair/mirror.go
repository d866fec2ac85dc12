package pair

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/envelope"
)

// refreshNotesEvery keeps the partner from forgetting a long connection, whose packets it does not see.
const refreshNotesEvery = time.Hour

// A mirror keeps the partner told of who opened each TCP connection, and of where each phone is.
// Each offers one batch until a query names it. One that has just lost the lead may have news too.
type mirror struct {
	// follower is the nonce under which the partner was sent everything, at began.
	follower nonce
	began    time.Duration
	// position is where its log stood then. It drops the notes of members that it does not know yet.
	position uint64
	offered  envelope.Handover
	notes    policy.Backlog
	// sent holds the phones as the partner has been told of them, and heard as it has told of them.
	sent, heard map[netip.Addr]envelope.Phone
	// known holds where either last heard each.
	known map[netip.Addr]envelope.Phone
}

// restart has everything sent afresh.
func (m *mirror) restart() { m.follower = nonce{} }

func (m *mirror) next(cfg Config, query envelope.LeadQuery, now time.Duration) envelope.Handover {
	continues := m.sent != nil && m.follower == query.Nonce && m.position == query.Position
	if !continues || now-m.began >= refreshNotesEvery || m.notes.Overrun() {
		m.follower, m.position, m.began, m.sent = query.Nonce, query.Position, now, map[netip.Addr]envelope.Phone{}
		m.notes = policy.Backlog{}
		m.notes.Add(cfg.Gate.PartnerNotes(true, now))
	} else if m.offered.Batch != 0 && m.offered.Batch != query.Wants.After {
		return m.offered
	}
	m.offered = envelope.Handover{Phones: m.movedPhones(cfg.Phones.PhonesHeard())}
	m.notes.Add(cfg.Gate.PartnerNotes(false, now))
	if m.offered.Phones == nil {
		m.offered.Notes = m.notes.Take(envelope.MaxHandedNotes)
	}
	if len(m.offered.Phones)+len(m.offered.Notes) > 0 {
		m.offered.Batch = rand.Uint64() | 1
	}
	return m.offered
}

func (m *mirror) movedPhones(all []envelope.Phone) (moved []envelope.Phone) {
	for _, phone := range all {
		if m.sent[phone.Addr] != phone && len(moved) < envelope.MaxHandedPhones {
			m.sent[phone.Addr], m.known[phone.Addr], moved = phone, phone, append(moved, phone)
		}
	}
	return moved
}

func (m *mirror) take(cfg Config, h envelope.Handover) {
	pass := cfg.Pass()
	pass.Mirror(h.Notes)
	for _, phone := range h.Phones {
		if _, member := cfg.View().Roster.ByAddr(phone.Addr); member {
			m.heard[phone.Addr], m.known[phone.Addr] = phone, phone
		}
	}
}

// recall adds the phones that this member has heard itself, unless the partner has told of them.
func (m *mirror) recall(phones []envelope.Phone) {
	for _, phone := range phones {
		m.heard[phone.Addr] = cmp.Or(m.heard[phone.Addr], phone)
	}
}

// recallAll adds every phone that either has heard, whether or not it has a session here.
func (m *mirror) recallAll() { maps.Copy(m.heard, m.known) }

// takePhones returns those that the partner has told of, once.
func (m *mirror) takePhones() []envelope.Phone {
	defer clear(m.heard)
	return slices.Collect(maps.Values(m.heard))
}
