package removal

import (
	"bytes"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// Grounds say why an admin has signed against a key. The quarantine goes by them. They are the start of the signed reason.
type Grounds int

// The grounds.
const (
	// Theft is assumed unless the admin says otherwise.
	Theft Grounds = iota
	Leaver
	// Delegation is an agent's, for a request that a quorum has approved already.
	Delegation
)

const leaverPrefix, delegatePrefix = "leaver: ", "by delegation to "

// LeaverReason returns the reason for removing the devices of a person who has left. More may be empty.
func LeaverReason(owner, more string) string {
	return strings.TrimSuffix(leaverPrefix+owner+"; "+more, "; ")
}

// IsLeaverReason reports whether a reason is a LeaverReason.
func IsLeaverReason(reason string) bool { return strings.HasPrefix(reason, leaverPrefix) }

// MayNameALeaver reports whether some encoded changes can hold a LeaverReason. It saves decoding them.
func MayNameALeaver(encoded []byte) bool { return bytes.Contains(encoded, []byte(leaverPrefix)) }

// SaysLeft reports whether a reason is a LeaverReason for a person.
func SaysLeft(reason, owner string) bool {
	return owner != "" && strings.HasPrefix(strings.ToLower(reason+"; "), strings.ToLower(leaverPrefix+owner+"; "))
}

// Outlived returns the keys in a leaver's removal whose successors that person still owns.
func Outlived(r *roster.Roster, c *roster.Change) []wire.Key {
	if !IsLeaverReason(c.Reason) || !c.OnlyRemoves() {
		return nil
	}
	return lists.Filter(c.Remove, func(key wire.Key) bool {
		heir, stays := r.Member(r.Holder(key))
		return stays && heir.Key != key && SaysLeft(c.Reason, heir.Owner) && !r.IsGateway(heir)
	})
}

// DelegatedReason returns the reason for a delegate's change. Its own may be empty.
func DelegatedReason(delegate, own string) string {
	return strings.TrimSuffix(delegatePrefix+delegate+"; "+own, "; ")
}

// DelegateIn returns the delegate that a DelegatedReason names, or nothing for any other reason.
func DelegateIn(reason string) string {
	rest, delegated := strings.CutPrefix(reason, delegatePrefix)
	if !delegated {
		return ""
	}
	name, _, _ := strings.Cut(rest, "; ")
	if roster.CheckName(name) != nil {
		return ""
	}
	return name
}

// ReasonFor returns the reason that an admin signs with the order for a change. No proposer can have it pass for a delegate's.
func ReasonFor(c *roster.Change) string {
	switch {
	case c.Warrant != nil:
		reason := DelegatedReason(c.Warrant.Name, c.Reason)
		return strings.ToValidUTF8(reason[:min(len(reason), roster.MaxReason)], "")
	case roster.CheckReason(c.Reason) != nil || strings.HasPrefix(c.Reason, delegatePrefix):
		return ""
	}
	return c.Reason
}

// GroundsOf returns those that an admin gives in all its approvals, among some signatures against a key.
func GroundsOf(sigs []Signature, admin wire.Key) Grounds {
	switch approvals := lists.Filter(sigs, func(s Signature) bool { return s.Admin == admin && s.Approves() }); {
	case len(approvals) == 0:
	case lists.Every(approvals, Signature.Delegated):
		return Delegation
	case lists.Every(approvals, func(s Signature) bool { return s.Delegated() || s.gives(leaverPrefix) }):
		return Leaver
	}
	return Theft
}

// Delegated reports whether the signature says that it was made for a delegate.
func (s Signature) Delegated() bool { return s.gives(delegatePrefix) }

func (s Signature) gives(prefix string) bool {
	return s.Reason != nil && strings.HasPrefix(s.Reason.Text, prefix)
}
