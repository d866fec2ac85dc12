package cli

import (
	"context"
	"errors"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/device/api"
	"qmesh/internal/device/enrol"
)

// An inventingDaemon says that every code has one slip.
type inventingDaemon struct {
	api.Service
	slip enrol.Slip
}

func (d inventingDaemon) Gather(_ context.Context, q enrol.Query) (api.Gathered, error) {
	return api.Gathered{Slips: map[enrol.Ticket][]enrol.Slip{q.Tickets[0]: {d.slip}}}, nil
}

func TestADaemonCannotSwapTheKeyUnderACode(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Admins: 1, Devices: chaintest.Clinics(1, 1)})
	code, thief := enrol.NewCode(org.Scope.Log), store.NewIdentity("thief", nil)
	real := code.Sign(new(store.NewIdentity("laptop", nil)))
	swapped := real
	swapped.Tunnel = thief.TunnelPublic()
	for slip, want := range map[enrol.Slip]error{real: nil, swapped: wire.ErrForged, enrol.NewCode(org.Scope.Log).Sign(&thief): wire.ErrForged} {
		s := &sitting{app: &app{}, svc: inventingDaemon{slip: slip}, ledger: org.Ledger()}
		if _, err := s.gather(t.Context(), enrol.Query{Tickets: []enrol.Ticket{code.Ticket()}}); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
