package wallet

import (
	"qmesh/internal/core/signer"
)

const (
	youApproved = "You approved it."
	takeBack    = "Take my approval back"
	signIn      = "Sign it into the log"
)

// A choice is where an admin stands, and the labels of what they can do next.
type choice struct{ status, approve, reject string }

// choose goes by whether the admin's signature counts in the ledger, and only then by what they meant.
func choose(item signer.Item, card Card, counts, voted, owes bool) choice {
	c, approve := item.Change(), "Approve"
	if c.OnlyRemoves() {
		approve = "Approve the removal"
	}
	switch {
	case item.NeedsOnlyVotes():
		return chooseVote(item, counts && !card.Removed, owes)
	case item.Seating: // a vote for it is no approval, so there is none to take back
		return chooseSeating(item, voted, owes)
	case card.Removed && (counts || !owes && item.Approved):
		return choice{}
	case card.Removed:
		return choice{approve: signIn}
	case counts && item.Rejected:
		return choice{"Your approval still counts.", "", takeBack}
	case counts && owes:
		return choice{youApproved, "Sign again", takeBack}
	case counts:
		return choice{youApproved, "", takeBack}
	case item.Rejected:
		return choice{"You rejected it.", approve, ""}
	case item.Approved && card.Signed >= card.Needs && !owes:
		return choice{}
	case item.Approved && item.Reseat: // which is signed in two rounds
		return choice{"You approved it, and it needs your signature once more.", "Sign again", takeBack}
	case item.Approved && !c.Seat: // a seating is approved without asking
		return choice{"Your approval does not count at present.", "Sign again", takeBack}
	}
	return choice{"", approve, "Reject"}
}

// chooseVote is for what a quorum has decided. It offers a vote only if one would move that on.
func chooseVote(item signer.Item, approved, owes bool) (c choice) {
	switch {
	case item.Outvoted():
		c.status = "You rejected it, and enough other admins have approved it."
	case approved:
		c.status = youApproved
	}
	if owes {
		c.approve = signIn
	}
	return c
}

// chooseSeating is for the entry that finishes a change of admins. One who has not voted for it may still ask to put it off.
func chooseSeating(item signer.Item, voted, owes bool) (c choice) {
	switch {
	case item.Rejected:
		return choice{"You rejected it.", signIn, ""}
	case voted:
		c.status = "You signed it into the log."
	default:
		c.reject = "Reject"
	}
	if owes || !voted {
		c.approve = signIn
	}
	return c
}
