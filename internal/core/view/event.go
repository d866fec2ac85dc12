package view

import (
	"time"

	"qmesh/internal/base/wire"
)

// A Kind says what happened. Packages may declare further kinds.
type Kind string

// The kinds of event that scripts rely on.
const (
	// Received: a local command handed the daemon signatures.
	Received Kind = "received"
	// Barred: the packet gate has closed to Device. The order may not be on disk yet.
	Barred Kind = "barred"
	// TooLate: Device is barred, or the change with id Hash has its quorum, by signatures which their admins have withdrawn.
	TooLate Kind = "too-late"
	// Quarantined: the gate has closed to Device before a quorum has decided. Released: it has opened again.
	Quarantined Kind = "quarantined"
	Released    Kind = "released"
	// Saved: an entry at Position, or the order against Device, is on disk.
	Saved    Kind = "saved"
	Accepted Kind = "accepted"
	Frozen   Kind = "frozen"
	Thawed   Kind = "thawed"
	Leased   Kind = "leased"
	// LeaseEnding: the lease has gone unrenewed for long enough to act on.
	LeaseEnding Kind = "lease-ending"
	Lapsed      Kind = "lapsed"
	CatchingUp  Kind = "catching-up"
	Rotated     Kind = "rotated"
	Refused     Kind = "refused"
	// SiteDark: Site has stopped answering. If it is this voucher's own, it cannot hear most others. SiteBack ends either.
	SiteDark Kind = "site-dark"
	SiteBack Kind = "site-back"
	// Problem: something needs a person, such as a full disk or an upgrade.
	Problem Kind = "problem"
)

// An Event is one line of `qmesh watch`.
type Event struct {
	// Time is stamped by the daemon, after it has published the view that the event describes.
	Time     time.Time    `json:"time"`
	Kind     Kind         `json:"event"`
	ID       string       `json:"id,omitempty"`
	Device   string       `json:"device,omitempty"`
	Site     string       `json:"site,omitempty"`
	Key      wire.Key     `json:"key,omitzero"`
	Position uint64       `json:"position,omitempty"`
	Hash     wire.Hash    `json:"hash,omitzero"`
	Reason   wire.Refusal `json:"reason,omitempty"`
	Detail   string       `json:"detail,omitempty"`
	// From sent the order that barred a key. It is zero if an entry did that.
	From wire.Key `json:"-"`
}
