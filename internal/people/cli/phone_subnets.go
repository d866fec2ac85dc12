package cli

import (
	"net/netip"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// comingSubnets returns the public subnets and ranges of the waiting changes, whose proposers may not have known of a phone.
// From roster.PhoneFormat on, the log refuses them instead.
func (a *app) comingSubnets(l *chain.Ledger) (coming []netip.Prefix) {
	if l.Roster().Format() >= roster.PhoneFormat {
		return nil
	}
	for _, item := range signer.Survey(l).Waiting {
		if unlisted := l.Roster().Unlisted(new(item.Change())); len(unlisted) > 0 && !item.Rejected {
			a.notef("The settings also list %v, which change %s would add.", unlisted, item.ID)
			coming = append(coming, unlisted...)
		}
	}
	return coming
}
