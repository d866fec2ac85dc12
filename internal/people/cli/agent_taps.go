package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/signer"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/people/desk"
	"qmesh/internal/people/desk/wallet"
	"qmesh/internal/people/passkey"
)

// agentSocketDir is where the agent and the desk of a state directory meet. The packaged agent may not write to the daemon's.
func agentSocketDir(state string) string {
	if state == serviceState {
		return "/run/qmesh-agent"
	}
	return state
}

// serveTaps takes the taps that the desk forwards, until it is closed. The key must be unlocked.
func (g *agent) serveTaps(ctx context.Context) (io.Closer, error) {
	dir := agentSocketDir(g.state)
	if os.Mkdir(dir, 0) == nil { // which the service manager has done, if there is one
		_ = os.Chmod(dir, 0o755) // Listen reports a directory that is of no use
	}
	l, err := passkey.Listen(ctx, dir, g.state)
	if err != nil {
		return nil, err
	}
	key := *g.key
	key.Verified = slices.Clone(key.Verified)
	t := tapper{&sitting{app: g.app, svc: g.svc, keyFile: g.keyFile, key: &key, log: g.log, isAgent: true}}
	return passkey.Serve(l, passkey.NewGuard(passkey.File{KeyFile: g.keyFile, Admin: key.Public()}, g.log), t), nil
}

// A tapper signs beside the agent's rounds, as a command with the same key file would. So no theft waits for a round.
type tapper struct{ *sitting }

func (t tapper) Record() ([]byte, error) {
	record, err := t.key.Record(t.log)
	if err != nil {
		return nil, errors.New("your agent cannot read its record of what you have signed, so tell your IT lead")
	}
	return wallet.LendRecord(t.key.Public(), record), nil
}

func (t tapper) Tap(ctx context.Context, tap wallet.Tap) (outcome passkey.Outcome, _ error) {
	open, err := t.svc.Reports(ctx)
	if err = cmp.Or(err, t.load(ctx)); err != nil {
		return outcome, desk.InPlainWords(err)
	}
	var dismiss []wire.Hash
	say := func(s *signer.Session) (err error) {
		if err = s.IsAdmin(); err == nil {
			outcome.Answers, dismiss, err = tap.Decide(s, desk.Reports(open))
		}
		return err
	}
	before := t.view
	result, _, err := t.sign(ctx, decision{say: say}, signer.Options{})
	switch recorded := t.view != before; {
	case errors.Is(err, adminkey.ErrUnrecorded):
		return outcome, passkey.Unsure("%v. Tell your IT lead", err)
	case !recorded:
		return outcome, err
	case err != nil:
		outcome.Held = "your agent has kept your answer, and hands it over as soon as the mesh on its machine takes it"
	case result.Held != nil:
		outcome.Held = wallet.Plainly(result.Held)
	}
	t.printf("%s the passkey said: %s", time.Now().Format(time.RFC3339), tap)
	if err := t.dismiss(ctx, dismiss); err != nil {
		return outcome, passkey.Unsure("your answer is kept, but its report is not closed: %v", desk.InPlainWords(err))
	}
	return outcome, nil
}

func (t tapper) dismiss(ctx context.Context, open []wire.Hash) error {
	for _, report := range open {
		dismissal, err := reports.Dismiss(t.ledger.Scope(), t.key, report)
		if err == nil {
			err = t.svc.Dismiss(ctx, dismissal)
		}
		if err != nil && !errors.Is(err, wire.ErrReplayed) {
			return err
		}
	}
	return nil
}
