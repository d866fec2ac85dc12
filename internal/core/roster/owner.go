package roster

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"qmesh/internal/base/wire"
)

// MaxOwner bounds the name of a device's owner, in bytes.
const MaxOwner = 100

// CheckOwner accepts a person's name, address or staff number, or nobody's.
func CheckOwner(owner string) error {
	if len(owner) > MaxOwner || !utf8.ValidString(owner) || strings.ContainsFunc(owner, unicode.IsControl) {
		return fmt.Errorf("%w: %.70q: an owner is one line of at most %d bytes", ErrBadName, owner, MaxOwner)
	}
	return nil
}

// ownerAfter returns what the edit makes of an owner.
func (e *MemberEdit) ownerAfter(owner string) string {
	if e.Owner == nil {
		return owner
	}
	return *e.Owner
}

func compareOwners(a, b *string) int { return strings.Compare(*a, *b) }

// splitStaleOwners takes out of some edits the owners of devices whose successors have been given their own.
func (r *Roster) splitStaleOwners(edits []MemberEdit) (rest, stale []MemberEdit) {
	for _, e := range edits {
		if e.Owner != nil && r.reassigned(e.Key) {
			stale, e.Owner = append(stale, MemberEdit{Key: e.Key, Owner: e.Owner}), nil
			if e.empty() {
				continue
			}
		}
		rest = append(rest, e)
	}
	return rest, stale
}

func (r *Roster) reassigned(key wire.Key) bool {
	place, _ := r.Place(key)
	return place.Reassigned || place.Successor != wire.Key{} && r.reassigned(place.Successor)
}

// disowns reports whether an edit would take a successor from its owner. Before MergeFormat no place says whether that was inherited.
func (r *Roster) disowns(e MemberEdit) bool {
	if e.Owner == nil || r.Has(e.Key) {
		return false
	}
	heir, ok := r.Member(r.Holder(e.Key))
	return ok && heir.Owner != "" && heir.Owner != *e.Owner
}
