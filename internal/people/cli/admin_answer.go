package cli

import (
	"context"
	"errors"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/challenge"
	"qmesh/internal/core/signer"
)

const markedAdvice = "Until a change that it proposes is accepted, this key's word counts for less with a restored voucher and in a reseat. If you have nothing else to propose, run 'qmesh rotate'."

// afterRecovery says what a recovered record cannot do yet, and what ends that.
func afterRecovery(r *signer.Record) string {
	if !r.Abstains() {
		return markedAdvice
	}
	return "The key approves changes and signs removals, but leaves the votes to the other admins, since a second vote in one place would freeze the log. " +
		"It votes again once you propose a change. First let every device at which you signed lately come online. " + markedAdvice
}

// A deposition is what a key is about to tell some restored vouchers.
type deposition struct {
	open []challenge.Challenge
	challenge.Testimony
	// sharesADisk means that the backup which brought a voucher back may have brought this key's record back too.
	sharesADisk bool
}

// attending runs a command, and then answers the restored vouchers that wait for the admins.
// The answer is as of the command's start, so that the command's own votes raise no doubt.
func (s *sitting) attending(ctx context.Context, command func() error) error {
	if s.delegated() {
		return command()
	}
	d, err := s.depose(ctx)
	s.awaited = d != nil
	outcome := command()
	if outcome != nil && !heldByTheRestore(outcome) {
		return outcome
	}
	if d == nil { // a voucher may have started meanwhile
		d, err = s.depose(ctx)
	}
	if d != nil {
		err = s.answer(ctx, d)
	}
	if err != nil {
		s.notef("WARNING: a restored voucher waits for the admins, and this key could not answer it: %s.", failureLine(err))
	}
	if outcome == nil && s.view.Record.OwesAProposal() {
		s.notef("This key's vote record was recovered. %s", afterRecovery(s.view.Record))
	}
	return outcome
}

// heldByTheRestore reports whether the owner agreed to sign, and only what a restore brings about stood in the way.
func heldByTheRestore(outcome error) bool {
	return errors.Is(outcome, signer.ErrUnsealed) || errors.Is(outcome, signer.ErrBehind) || errors.Is(outcome, signer.ErrOldRecord)
}

// depose returns nil unless some voucher waits for this key.
func (s *sitting) depose(ctx context.Context) (*deposition, error) {
	open, _ := s.svc.Challenges(ctx, s.key.Public()) // an earlier release's daemon has none
	if len(open) == 0 {
		return nil, nil //nolint:nilnil // nobody asks
	}
	if err := s.refresh(ctx); err != nil { // a record that was read before a challenge says nothing of it
		return nil, err
	}
	shares, err := s.agentWasRestored(ctx, open)
	if err != nil {
		return nil, err
	}
	return &deposition{open, s.view.Testify(shares), shares}, nil
}

// agentWasRestored reports whether this key has an agent, on a machine that came back from a backup.
// A snapshot rewinds the record and the voucher together, and leaves no sign on the record.
func (s *sitting) agentWasRestored(ctx context.Context, open []challenge.Challenge) (bool, error) {
	if !s.hasAgent() {
		return false, nil
	}
	here, err := s.svc.Status(ctx)
	if err != nil {
		return false, err
	}
	return here.Restored || slices.ContainsFunc(open, func(c challenge.Challenge) bool { return c.Voucher == here.Key }), nil
}

// answer hands over the signatures that the device lacks, and then the deposition.
func (s *sitting) answer(ctx context.Context, d *deposition) error {
	if err := errors.Join(s.key.Unlock(), s.load(ctx)); err != nil {
		return err
	}
	var session *signer.Session
	if err := s.key.Update(s.log, func(record *signer.Record) error { session = s.begin(record, s.ledger); return nil }); err != nil {
		return err
	}
	defer s.keepCheckpoint(ctx)
	if lacked := session.Undelivered(); !lacked.Empty() {
		if _, err := s.svc.Import(ctx, lacked.Encode()); err != nil && !errors.Is(err, wire.ErrReplayed) {
			return err
		}
	}
	d.Recovered = d.Recovered || s.key.Copied() || session.Record.Recovered() // only an Update shows up a copy
	answer, err := d.Sign(s.ledger.Scope(), s.key, challenge.Nonces(d.open))
	if err != nil {
		return err
	}
	if err := s.svc.AnswerChallenges(ctx, answer); errors.Is(err, wire.ErrReplayed) { // the vouchers have stopped waiting
		return nil
	} else if err != nil {
		return err
	}
	s.tellAnswered(d, session.Behind())
	return nil
}

func (s *sitting) tellAnswered(d *deposition, behind bool) {
	names := lists.Map(d.open, func(c challenge.Challenge) string { return s.ledger.Roster().Label(c.Voucher) })
	slices.Sort(names)
	vouchers := someOf(slices.Compact(names), 5)
	switch {
	case behind:
		s.notef("WARNING: this key has seen a newer log than this device, so its word counts only once these restored vouchers have that log: %s.", vouchers)
	case d.Recovered && d.sharesADisk:
		s.notef("WARNING: this key cannot vouch for the log, since its agent runs on a machine that was restored. It has told these restored vouchers so: %s.", vouchers)
	case d.Recovered:
		s.notef("WARNING: this key cannot vouch for the log, since its vote record was recovered or copied. It has told these restored vouchers so: %s.", vouchers)
	default:
		s.notef("These restored vouchers are being sent this key's word on what it has signed and seen: %s.", vouchers)
	}
}
