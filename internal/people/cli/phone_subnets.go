package cli

import (
	"net/netip"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
)

// comingSubnets returns the public subnets and ranges of the waiting changes, whose proposers may not have known of a phone.
func (a *app) comingSubnets(l *chain.Ledger) (coming []netip.Prefix) {
	for _, item := range signer.Survey(l).Waiting {
		if c := item.Change(); item.Rejected || c.OnlyRemoves() {
			continue
		}
		after, _ := l.Roster().Apply(item.Change())
		if unlisted := l.Roster().Unlisted(after); len(unlisted) > 0 {
			a.notef("The settings also list %v, which change %s would add.", unlisted, item.ID)
			coming = append(coming, unlisted...)
		}
	}
	return coming
}
