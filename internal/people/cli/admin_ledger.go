package cli

import (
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
	b, err := snapshot(ctx, s.svc)
	if err == nil {
		s.ledger, s.key.Verified, err = signer.Verify(b, s.key.Verified)
	}
	if err == nil {
		s.accepted = b.Accepted()
	}
	s.loaded = time.Now()
	return err
}
