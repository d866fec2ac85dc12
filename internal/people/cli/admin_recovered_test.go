package cli

import (
	"context"
	"errors"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/seal"
)

// A waitingVoucher was restored, and waits for the admins.
type waitingVoucher struct {
	*returningDevice
	told bool
}

func (*waitingVoucher) Challenge(context.Context) (wire.Hash, error) { return wire.Hash{1}, nil }

func (*waitingVoucher) Attend(context.Context, seal.Attendance) error { return nil }

func (v *waitingVoucher) Forgot(context.Context, wire.Key) ([]wire.Key, error) {
	v.told = true
	return nil, nil
}

func TestARecoveredKeyTellsARestoredVoucherBeforeItSigns(t *testing.T) {
	v := &waitingVoucher{returningDevice: &returningDevice{}}
	v.Ledger = chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 2)}).Ledger()
	s := v.agent(t, chaintest.AdminName(0)).sitting
	s.svc = v
	for _, recovered := range []bool{false, true} {
		var told bool
		declined := errors.New("declined")
		if err := s.attending(t.Context(), func() error { told = v.told; return declined }); !errors.Is(err, declined) || told != recovered {
			t.Errorf("recovered is %t, and told is %t: %v", recovered, told, err)
		}
		s.view.MarkRecovered()
	}
}

func TestAKeyKeepsTheLogThatItSeesAsItAttends(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 2)})
	v := &waitingVoucher{returningDevice: &returningDevice{}}
	v.Ledger = org.Ledger()
	s := v.agent(t, chaintest.AdminName(0)).sitting
	s.svc = v
	needed(t, s.attending(t.Context(), func() error {
		org.Fill(1, 0)
		v.Ledger = org.Ledger()
		return nil
	}))
	record, err := s.key.Record(s.log)
	needed(t, err)
	if kept, err := s.key.Checkpoint(s.log); record.Head != org.Head.Hash || kept == nil {
		t.Errorf("it has seen slot %v, and kept %d bytes: %v", record.Seen, len(kept), err)
	}
}
