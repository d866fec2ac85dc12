package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"qmesh/internal/receipt"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

func parseFormat(value string) (roster.Change, error) {
	format, err := strconv.ParseUint(value, 10, 64)
	if err != nil || format == 0 {
		return roster.Change{}, usagef("%.40q is not the number of a format, such as %d", value, roster.LatestFormat)
	}
	return roster.Change{Format: format}, nil
}

// checkReaders refuses a switch of format that too few vouchers could follow, and lists the
// devices that would lapse. An approver with no daemon cannot ask, and relies on the proposer, who must.
func (s *sitting) checkReaders(ctx context.Context, format uint64, proposer bool) error {
	if !s.connected() && proposer {
		return withNext(errors.New("a switch of format needs a check of which devices can follow"), "start the daemon with 'qmesh up'")
	} else if !s.connected() {
		s.notef("With no daemon running, nothing here can check which devices read format %d.", format)
		return nil
	}
	r, err := s.gatherReceipts(ctx, s.svc, receipt.ReadsFormat(format).String(), receiptPatience)
	if err != nil {
		return err
	}
	members := s.ledger.Roster()
	a := members.Authority()
	behind := slices.DeleteFunc(slices.Clone(a.Vouchers), func(key wire.Key) bool {
		_, reads := slices.BinarySearch(r.Signed, members.Name(key))
		return reads
	})
	if len(r.Missing) > 0 {
		s.notef("WARNING: %s did not say that they read format %d. Any that runs an older release stops renewing at the switch, "+
			"and lapses within %s with the phones behind it, until it is upgraded: %s.",
			count(len(r.Missing), "device"), format, a.Lease, strings.Join(r.Missing, ", "))
	}
	if ready := len(a.Vouchers) - len(behind); ready < a.Q() {
		names := make([]string, len(behind))
		for i, key := range behind {
			names[i] = members.Label(key)
		}
		slices.Sort(names)
		return withNext(fmt.Errorf("%w: %d of the %d vouchers read format %d, and sealing it takes %d", roster.ErrLockout, ready, len(a.Vouchers), format, a.Q()),
			"upgrade or start these first: %s", someOf(names, 20))
	}
	return nil
}
