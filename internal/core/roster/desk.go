package roster

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
)

// A Desk is where the page is served in which an admin's browser holds that admin's key. Whoever
// controls any part of it can capture the key, so no part may serve two admins.
type Desk struct {
	_     struct{} `cbor:",toarray"`
	Admin wire.Key
	// Device is the member that serves the page.
	Device wire.Key
	// Domain is the registered domain of the page's name. Certificate is the hash of the key in
	// its certificate at the enrolment. Both are empty for a page on the admin's own loopback.
	Domain      string
	Certificate wire.Hash
}

// ErrSharedDesk refuses a desk that has a part in common with another admin's.
const ErrSharedDesk wire.Refusal = "shared-desk"

const (
	maxDesks  = 100 * MaxAdmins
	maxDomain = 253
)

// Desk returns the desk at which a key was enrolled.
func (r *Roster) Desk(admin wire.Key) (Desk, bool) {
	i := slices.IndexFunc(r.settings.Desks, func(d Desk) bool { return d.Admin == admin })
	if i < 0 {
		return Desk{}, false
	}
	return r.settings.Desks[i], true
}

// CheckDesk refuses a desk that shares a part with that of another admin, serving or incoming.
func (r *Roster) CheckDesk(d Desk) error { return checkDesk(r.Authority(), r.settings.Desks, d) }

func checkDesk(a *Authority, desks []Desk, d Desk) error {
	for _, admin := range slices.Concat(a.Admins, a.Incoming) {
		for _, other := range desks {
			if part := d.shared(other); part != "" && other.Admin == admin.Key && other.Admin != d.Admin {
				return fmt.Errorf("%w: %s serves %s already, and whoever controls it could capture both keys", ErrSharedDesk, part, admin.Name)
			}
		}
	}
	return nil
}

func (d Desk) shared(other Desk) (part string) {
	switch {
	case d.Device == other.Device:
		return "that machine"
	case d.Domain != "" && d.Domain == other.Domain:
		return "the domain " + d.Domain
	case d.Certificate != wire.Hash{} && d.Certificate == other.Certificate:
		return "that certificate's key"
	}
	return ""
}

// addDesk keeps a desk even if it is shared, so that the order of two enrolments
// does not matter. Neither desk then serves its page.
func (d *draft) addDesk(desk Desk) error {
	if len(desk.Domain) > maxDomain || len(d.settings.Desks) >= maxDesks {
		return fmt.Errorf("%w: %d desks, and %d bytes in a domain", ErrLimit, maxDesks, maxDomain)
	}
	i, held := slices.BinarySearchFunc(d.settings.Desks, desk, func(a, b Desk) int { return slices.Compare(wire.Encode(a), wire.Encode(b)) })
	if !held {
		d.settings.Desks = slices.Insert(slices.Clone(d.settings.Desks), i, desk)
	}
	return checkDesk(&d.authority, d.settings.Desks, desk)
}
