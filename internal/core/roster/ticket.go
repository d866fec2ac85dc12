package roster

import "net/netip"

// A Ticket is the public name of an enrolment code: see package enrol.
//
// A change that adds a device by code records the ticket, so the admins sign which key had which code, and the log keeps it.
// The ticket takes the place of the new member's Addr, which every format holds and Apply overwrites. See journal/codes-in-the-log.md.
type Ticket [16]byte

// Under returns m as a change adds it under a code.
func (m Member) Under(t Ticket) Member {
	m.Addr = netip.AddrFrom16(t)
	return m
}

// Ticket returns the code under which a change adds m, if it records one. A roster's members have none.
func (m *Member) Ticket() (t Ticket, recorded bool) { return m.Addr.As16(), m.Addr.Is6() }
