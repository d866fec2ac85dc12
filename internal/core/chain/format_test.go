package chain_test

import (
	"errors"
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func TestALogKeepsItsFormatUntilAChangeSwitchesIt(t *testing.T) {
	o := chaintest.New(chaintest.Spec{Admins: 3, Format: 1, Devices: []chaintest.Device{{Name: "gateway", Networks: []string{"a"}, Voucher: true}}})
	l := o.Ledger()
	for i, step := range []struct {
		change    roster.Change
		format    uint64
		authority bool
		refusal   error
	}{
		{change: roster.Change{Suffix: "one.internal"}, format: 1},
		{change: roster.Change{Format: 1}, refusal: chain.ErrInvalid}, // format 1 has no such field
		{change: roster.Change{Format: roster.MaxFormat + 1}, refusal: chain.ErrInvalid},
		{change: roster.Change{Format: 2}, format: 2, authority: true},
		{change: roster.Change{Suffix: "two.internal"}, format: 2},
		{change: roster.Change{Format: 1}, format: 2},
		{change: roster.Change{Format: roster.MaxFormat + 1}, refusal: chain.ErrInvalid},
	} {
		n := chaintest.Child(o.Head, o.Change(step.change))
		if _, err := l.Add(chain.Bundle{Records: []chain.Record{o.Sealed(n)}}); !errors.Is(err, step.refusal) {
			t.Fatalf("step %d gave %v, want %v", i, err, step.refusal)
		}
		if step.refusal != nil {
			continue
		}
		o.Accept(n)
		if h := l.Head().Header; h.Format != step.format || h.IsAuthority() != step.authority {
			t.Errorf("step %d has format %d, authority %t", i, h.Format, h.IsAuthority())
		}
	}
	if _, err := chain.VerifyHistory(o.History(), nil, nil); err != nil {
		t.Error(err)
	}
}
