package cli

import (
	"context"
	"io"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
)

// A reseatedVoucher joined by checkpoint, and so lacks the first entries.
type reseatedVoucher struct{ api.Service }

func (reseatedVoucher) Export(context.Context, api.What) ([]byte, error) {
	return nil, chain.ErrMissing
}

func TestASwitchNeedsNoHistoryThatIsLost(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Format: 1, Admins: 3, Devices: chaintest.Clinics(1, 3), Cheap: true})
	org.Append(org.Change(roster.Change{Remove: []wire.Key{org.Key("clinic-1-device-1")}}))
	try := func(force bool) error {
		s := &sitting{app: &app{}, svc: reseatedVoucher{}, ledger: org.Ledger(), force: force}
		s.Stderr = io.Discard
		_, err := s.forgottenTunnels(t.Context(), s.ledger.Roster())
		return err
	}
	if try(false) == nil {
		t.Error("the switch does without the history unasked")
	}
	if err := try(true); err != nil {
		t.Errorf("with --force: %v", err)
	}
	org.Append(org.Change(roster.Change{Format: 3}))
	if err := try(false); err != nil {
		t.Errorf("in format 3: %v", err)
	}
}
