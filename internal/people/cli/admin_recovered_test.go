package cli

import (
	"context"
	"errors"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/challenge"
	"qmesh/internal/core/signer"
)

// A waitingVoucher was restored, and waits for the admins.
type waitingVoucher struct {
	*returningDevice
	answers []challenge.Answer
}

func (*waitingVoucher) Challenges(context.Context, wire.Key) ([]challenge.Challenge, error) {
	return []challenge.Challenge{{Nonce: wire.Hash{1}}}, nil
}

func (v *waitingVoucher) AnswerChallenges(_ context.Context, a challenge.Answer) error {
	v.answers = append(v.answers, a)
	return nil
}

func TestCommandsAndAgentsTellARestoredVoucherWhetherTheirRecordIsSound(t *testing.T) {
	v := &waitingVoucher{returningDevice: &returningDevice{}}
	v.Ledger = chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 2)}).Ledger()
	g := v.agent(t, chaintest.AdminName(0))
	g.svc = v
	declined := errors.New("declined")
	if err := g.attending(t.Context(), func() error { return declined }); !errors.Is(err, declined) || len(v.answers) > 0 {
		t.Errorf("a command that its owner declined gave %d answers: %v", len(v.answers), err)
	}
	for _, recovered := range []bool{false, true} {
		v.answers = nil
		needed(t, g.attending(t.Context(), func() error { return nil }))
		needed(t, g.answerChallenges(t.Context()))
		if len(v.answers) != 2 || v.answers[0].Recovered != recovered || v.answers[1].Recovered != recovered {
			t.Errorf("recovered is %t, and it answers %+v", recovered, v.answers)
		}
		needed(t, g.key.Update(g.log, func(record *signer.Record) error { g.begin(record, g.ledger).MarkRecovered(); return nil }))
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

func (ledgerService) Challenges(context.Context, wire.Key) ([]challenge.Challenge, error) {
	return nil, nil
}
