package cli

import (
	"bytes"
	"context"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

func snapshot(ctx context.Context, svc api.Service) (chain.Bundle, error) {
	data, err := svc.Export(ctx, api.Signing)
	if err != nil {
		return chain.Bundle{}, err
	}
	return chain.DecodeSnapshot(data)
}

// peekLedger takes the device's word for its signatures, as status does. It is
// for showing things. Nothing may be signed on its say-so.
func peekLedger(ctx context.Context, svc api.Service) (*chain.Ledger, error) {
	b, err := snapshot(ctx, svc)
	if err != nil {
		return nil, err
	}
	return chain.Load(b, func([]wire.Claim) bool { return true })
}

// load reads the device's ledger, for signing.
func (s *sitting) load(ctx context.Context) error {
	if s.ledger == nil {
		if err := s.introduce(ctx); err != nil {
			return err
		}
	}
	data, err := s.svc.Export(ctx, api.Signing)
	if err == nil && !bytes.Equal(data, s.verified.snapshot) {
		err = s.verify(data)
	}
	if err == nil {
		s.ledger, s.accepted = s.verified.ledger, s.verified.accepted
	}
	s.loaded = time.Now()
	return err
}

// A verifiedSnapshot saves reading a long queue again, as an agent would at each step of a request.
type verifiedSnapshot struct {
	snapshot []byte
	ledger   *chain.Ledger
	accepted chain.Bundle
}

func (s *sitting) verify(snapshot []byte) error {
	b, err := chain.DecodeSnapshot(snapshot)
	if err != nil {
		return err
	}
	l, batches, err := signer.Verify(b, s.key.Verified)
	if s.key.Verified = batches; err == nil {
		s.verified = verifiedSnapshot{snapshot, l, b.Accepted()}
	}
	return err
}
