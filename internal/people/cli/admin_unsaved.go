package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
)

// unrecorded follows a round that failed. If only the vote record could not be saved, as on a full or hung disk,
// the removal orders go out all the same.
func (s *sitting) unrecorded(ctx context.Context, signed chain.Bundle, failure error) error {
	if !errors.Is(failure, adminkey.ErrUnrecorded) {
		return recordAdvice(failure, s.keyFile)
	}
	orders, ok := signer.Unrecorded(signed)
	if !ok {
		return fmt.Errorf("nothing was sent, because %w", failure)
	}
	_, err := s.svc.Import(ctx, orders.Encode())
	if err != nil && !errors.Is(err, api.ErrUnsaved) && !errors.Is(err, wire.ErrReplayed) {
		return errors.Join(failure, err)
	}
	mend := "free some space or mend the disk"
	if errors.Is(failure, adminkey.ErrLocked) {
		mend = "end that command"
	}
	return withNext(fmt.Errorf("your signature on the removal was sent and counts, but no vote was, because %w", failure),
		"see 'qmesh pending'; %s, and run 'qmesh approve' to log the removal", mend)
}

// tellUnsaved counts the signatures that a device has taken and its disk has not. It calls nothing saved.
func (s *sitting) tellUnsaved(d decision) {
	for _, item := range s.view.Survey().Waiting {
		switch o := item.Order; {
		case !slices.ContainsFunc(d.approve, func(asked signer.Item) bool { return asked.Hash() == item.Hash() }):
		case o != nil && o.Complete:
			s.notef("%s: order complete. This device obeys the order, and passes it on.", item.ID)
		case o != nil:
			s.notef("%s: order incomplete, %s.", item.ID, signer.SignedBy(len(o.Signed), o.Needs))
		default:
			s.notef("%s: %s.", item.ID, signer.SignedBy(len(item.Signed), item.Needs))
		}
	}
}

// printUnsaved names what waits only for the device's disk, and so is in no ledger that it gives out.
func (a *app) printUnsaved(ids []string) {
	for _, id := range ids {
		a.printf("%s  is signed, but NOT saved: this device's disk has not taken it, and a restart would drop it. See 'qmesh status'.", id)
	}
}
