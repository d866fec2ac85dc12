package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/roster"
)

// missesItsHome refuses a change that takes a device out of its home network, if another that waits could land first and so give it
// another home than was shown. The home decides the device's name, and which clinic's machines its plain addresses lead to.
func (b *board) missesItsHome(item Item, q *queue) error {
	r, c := b.Tip.Roster, item.Change()
	moves := lists.Filter(r.Forward(&c).Edit, func(e roster.MemberEdit) bool {
		m, member := r.Member(e.Key)
		return member && slices.Contains(e.Leave, m.Networks[0])
	})
	if len(moves) == 0 {
		return nil
	}
	joins := func(e roster.MemberEdit) bool { return len(e.Join) > 0 }
	others := lists.Filter(q.alongside(item), func(o Item) bool {
		ordered := slices.Contains(c.Follows, o.id) || slices.Contains(o.Change().Follows, item.id)
		return !ordered && slices.ContainsFunc(o.Change().Edit, joins)
	})
	shown, _ := r.Apply(c)
	for _, other := range others {
		behind, _ := r.Apply(other.Change(), c)
		ahead, _ := shown.Apply(other.Change())
		for _, e := range moves {
			if home := homeOf(behind, e); home != homeOf(shown, e) && home != homeOf(ahead, e) {
				return fmt.Errorf("%w: if %s lands first, the home network of %s becomes %s; reject one of the two, or wait until that is accepted",
					roster.ErrOverruled, other.ID, r.Label(e.Key), home)
			}
		}
	}
	return nil
}

func homeOf(r *roster.Roster, e roster.MemberEdit) string {
	if m, member := r.Member(r.Holder(e.Key)); member {
		return m.Networks[0]
	}
	return ""
}
