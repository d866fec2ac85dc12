package roster

import (
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
)

// How many devices one admin's signatures may help to suspend at once.
const (
	DefaultSuspensions = 3
	MaxSuspensions     = 100
)

// A Quarantine lets fewer signatures than a quorum's suspend a device, while its removal waits. The zero value is off.
type Quarantine struct {
	// Signatures is how many admins it takes. As many as the quorum suspend nothing, since they remove.
	Signatures int `cbor:"1,keyasint,omitempty"`
	// Tags says which devices it applies to: those with any of these.
	Tags []string `cbor:"2,keyasint,omitempty"`
	// Most is how many devices one admin's signatures count towards at once.
	Most int `cbor:"3,keyasint,omitempty"`
}

// On reports whether any device can be suspended.
func (q Quarantine) On() bool { return q.Signatures > 0 }

// Compare puts first the setting under which fewer admins can cut off less: off, then more signatures, fewer devices and fewer tags.
func (q Quarantine) Compare(o Quarantine) int {
	return cmp.Or(cmp.Compare(min(q.Signatures, 1), min(o.Signatures, 1)), cmp.Compare(o.Signatures, q.Signatures),
		cmp.Compare(q.Most, o.Most), cmp.Compare(len(q.Tags), len(o.Tags)), slices.Compare(q.Tags, o.Tags))
}

// Quarantine returns what the quorum has allowed.
func (r *Roster) Quarantine() Quarantine { return r.settings.Quarantine }

// IsGateway reports whether other devices depend on a member: it is a voucher, a listed hub or a standby, or has phones or routes.
func (r *Roster) IsGateway(m *Member) bool {
	_, hub := r.Hub(m.Key)
	return hub || r.Authority().IsVoucher(m.Key) || m.IsStandby() || len(m.Routes)+len(r.Phones(m.Key)) > 0
}

// MaySuspend reports whether the quarantine applies to a key. It never does to a gateway.
func (r *Roster) MaySuspend(key wire.Key) bool {
	m, ok := r.Member(key)
	if !ok {
		return false
	}
	return !r.IsGateway(m) && slices.ContainsFunc(m.Tags, func(tag string) bool { return slices.Contains(r.Quarantine().Tags, tag) })
}

func (d *draft) changeQuarantine(q *Quarantine) error {
	switch {
	case q == nil:
		return nil
	case q.Compare(Quarantine{}) == 0:
		d.settings.Quarantine = Quarantine{}
		return nil
	case q.Signatures < 1 || q.Signatures >= MaxAdmins: // not K, which a change that waits at the same time may lower
		return fmt.Errorf("%w: a quarantine takes between 1 and %d signatures", ErrInvalid, MaxAdmins-1)
	case q.Most < 1 || q.Most > MaxSuspensions:
		return fmt.Errorf("%w: one admin may suspend between 1 and %d devices at once", ErrInvalid, MaxSuspensions)
	case len(q.Tags) == 0:
		return fmt.Errorf("%w: a quarantine applies only to the tags that it names", ErrInvalid)
	}
	if err := checkNames("tags", q.Tags, MaxTags); err != nil {
		return err
	}
	d.settings.Quarantine = Quarantine{Signatures: q.Signatures, Tags: slices.Sorted(slices.Values(q.Tags)), Most: q.Most}
	return nil
}
