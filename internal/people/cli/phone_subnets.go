package cli

import (
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/gateway/phone"
)

// A stock phone cannot update its list of addresses. So it gets a public subnet or range before the log does.

const phonesUpdated = "phones-updated"

func phonesUpdatedFlag(cmd *cobra.Command) {
	cmd.Flags().Bool(phonesUpdated, false, "state that every WireGuard phone's settings list these addresses already")
}

// checkPhones refuses a new change that would have phones send to some of the mesh's addresses in the clear.
func (s *sitting) checkPhones(c roster.Change) error {
	r := s.view.Roster()
	unlisted := phone.Unlisted(r, c)
	if s.phonesUpdated || len(unlisted) == 0 || len(r.AllPhones()) == 0 {
		return nil
	}
	all := strings.ReplaceAll(strings.Trim(fmt.Sprint(unlisted), "[]"), " ", ",")
	return withNext(fmt.Errorf("%w: phones would send to %s unencrypted, since their settings do not list that", roster.ErrInvalid, all),
		"use private addresses, or update each phone from 'qmesh phone show NAME --subnet %s' and then pass --%s to 'route add' or 'set range'", all, phonesUpdated)
}

// comingSubnets returns those of the waiting changes, whose proposers may not have known of a phone.
func (a *app) comingSubnets(l *chain.Ledger) (coming []netip.Prefix) {
	for _, item := range signer.Survey(l).Waiting {
		if unlisted := phone.Unlisted(l.Roster(), item.Change()); len(unlisted) > 0 && !item.Rejected {
			a.notef("The settings also list %v, which change %s would add.", unlisted, item.ID)
			coming = append(coming, unlisted...)
		}
	}
	return coming
}
