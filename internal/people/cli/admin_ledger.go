package cli

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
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
	// hurried is set by a command that may be about a theft. aside is then what the ledger lacks, if anything.
	hurried bool
	aside   *signer.Aside
}

// hurry is the PreRun of such a command. Some flags concern all that waits.
func (v *verifiedSnapshot) hurry(cmd *cobra.Command, _ []string) {
	v.hurried = !slices.ContainsFunc([]string{"all", "owner", "from", "never-saved", "vouchers-destroyed"}, cmd.Flags().Changed)
}

// readWhole has the sitting's ledger hold everything from now on.
func (s *sitting) readWhole(ctx context.Context) error {
	if s.verified.hurried = false; s.verified.aside == nil {
		return nil
	}
	s.verified = verifiedSnapshot{}
	return s.refresh(ctx)
}

// readForIDs is readFor, for the changes that some ids name.
func (s *sitting) readForIDs(ctx context.Context, ids []string) error {
	if s.verified.aside == nil {
		return s.readWhole(ctx)
	}
	items, err := findItems(s.view.Survey().Waiting, ids)
	if err != nil {
		return s.readWhole(ctx)
	}
	return s.readFor(ctx, lists.Map(items, signer.Item.Change)...)
}

// readFor is readWhole, unless what is set aside has no bearing on some changes.
func (s *sitting) readFor(ctx context.Context, changes ...roster.Change) error {
	bears := func(c roster.Change) bool { return s.verified.aside.Bears(s.ledger.Roster(), c) }
	if s.verified.aside != nil && len(changes) > 0 && !slices.ContainsFunc(changes, bears) {
		return nil
	}
	return s.readWhole(ctx)
}

func (s *sitting) verify(snapshot []byte) error {
	b, err := chain.DecodeSnapshot(snapshot)
	if err != nil {
		return err
	}
	var aside *signer.Aside
	if s.verified.hurried {
		b, aside = signer.SetAside(b)
	}
	l, batches, err := signer.Verify(b, s.key.Verified)
	if s.key.Verified = batches; aside != nil && (err != nil || aside.Concerns(s.key.Public(), l.Roster().Authority())) {
		s.verified.hurried = false
		return s.verify(snapshot)
	}
	if err == nil {
		s.verified = verifiedSnapshot{snapshot, l, b.Accepted(), s.verified.hurried, aside}
	}
	return err
}
