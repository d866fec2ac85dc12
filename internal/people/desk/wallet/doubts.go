package wallet

import (
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer"
)

const vouch = "I have asked, and nobody finished the rejected change: sign this one"

// offerWord replaces a card's vote, which the key would refuse, with one that carries the admin's word that some rejected changes were never saved.
func offerWord(card *Card, item signer.Item, doubts []signer.Doubt) {
	if len(doubts) == 0 || !item.AwaitsVotes() || len(item.WaitsFor) > 0 {
		return
	}
	var silent []string
	for _, doubt := range doubts {
		silent = append(silent, lists.Without(doubt.Silent, silent)...)
		card.Warnings = append(card.Warnings, fmt.Sprintf("You once approved change %s, which was then rejected: %.200s. "+
			"Other admins may have finished approving it at a clinic that is cut off, so your key will not sign this one ahead of it.", doubt.ID, plain(doubt.Summary)))
	}
	whom := "the other admins"
	if len(silent) > 0 {
		whom += ", above all " + strings.Join(silent, ", ") + ","
	}
	card.Warnings = append(card.Warnings, "You can leave this to admins who never approved that. Or ask "+whom+" whether any of them gave it its last approval anywhere. "+
		"The button vouches that none did. If that is wrong, the rejected change still takes effect, later and out of its order.")
	card.Approve = &Tap{
		Label: vouch, Item: item.Hash(), Read: read(item), Shown: card.Reasons, Votes: item.NeedsOnlyVotes() || item.Seating,
		NeverSaved: lists.Map(doubts, func(doubt signer.Doubt) wire.Hash { return doubt.Item.Hash() }),
	}
}

// giveWord passes on the word that a tap gives. A change that is no longer in doubt needs none.
func (t Tap) giveWord(s *signer.Session) {
	if len(t.NeverSaved) > 0 {
		s.NeverSaved(lists.Filter(signer.Doubted(s.Doubts()), func(item signer.Item) bool { return slices.Contains(t.NeverSaved, item.Hash()) })...)
	}
}
