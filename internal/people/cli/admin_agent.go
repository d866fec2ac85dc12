package cli

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/wait"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

func (a *app) agentCommand() *cobra.Command {
	var keyFile string
	var every time.Duration
	cmd := a.withYes(&cobra.Command{
		Use:   "agent --key FILE",
		Short: "Vote, without being asked, for what you or a quorum have approved",
		Long: `Hold an unlocked key, and vote for each change that you or a quorum have approved,
so that it gets its place in the log after a race. It never approves anything:
you still do that, with the same key file, while it runs.`,
		Example: "  qmesh agent --key admin1.key",
		Args:    operands(),
		RunE: a.onDaemon(func(ctx context.Context, svc api.Service, _ []string) error {
			if every <= 0 {
				return usagef("--every must be more than 0")
			}
			s, err := a.sit(ctx, svc, keyFile)
			if err != nil {
				return err
			}
			if err := s.view.IsAdmin(); err != nil {
				return withNext(err, "see 'qmesh admin list'")
			}
			if err := a.confirm(ctx, "Sign again, without asking, what you have approved or a quorum has signed?"); err != nil {
				return err
			}
			if err := s.key.Unlock(); err != nil {
				return err
			}
			a.notef("Watching for changes that need this key again.")
			s.runAgent(ctx, every)
			return nil
		}),
	})
	keyFlag(cmd, &keyFile)
	cmd.Flags().DurationVar(&every, "every", time.Second, "how often to look")
	require(cmd, "key")
	return cmd
}

// runAgent signs until ctx ends. It outlasts restarts of the daemon, and says each trouble once.
func (s *sitting) runAgent(ctx context.Context, every time.Duration) {
	var pace signer.Pace
	for said := ""; ; {
		trouble := ""
		if err := s.agentRound(ctx, &pace); err != nil && ctx.Err() == nil {
			trouble = failureLine(err)
		}
		if trouble != said && trouble != "" {
			s.notef("Waiting: %s.", trouble)
		}
		said = trouble
		// The jitter lets one agent's proposal reach the others before they make their own.
		if wait.For(ctx, every/2+rand.N(every)) != nil {
			return
		}
	}
}

func (s *sitting) agentRound(ctx context.Context, pace *signer.Pace) error {
	record, err := s.key.Record(s.log)
	if err != nil {
		return recordAdvice(err, s.keyFile)
	}
	status, err := s.svc.Status(ctx)
	if err != nil || status.Waiting+len(status.Barred)+len(record.Approved) == 0 {
		return err
	}
	s.loaded = time.Time{} // so that the round reads the ledger afresh
	result, _, err := s.signCaughtUp(ctx, decision{}, pace.Options(status.Position))
	if err != nil {
		return err
	}
	pace.Note(result)
	for _, r := range result.Bundle.Records {
		s.printf("%s signed entry %d in slot %v", time.Now().Format(time.RFC3339), r.Entry.Header.Position, r.Entry.Header.Slot)
	}
	return result.Held
}
