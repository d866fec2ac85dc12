package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/device/api"
)

func (a *app) agentCommand() *cobra.Command {
	var keyFile string
	var install, desk bool
	var g agent
	cmd := a.withYes(&cobra.Command{
		Use:   "agent --key FILE",
		Short: "Vote, without being asked, for what a quorum has approved",
		Long: `Hold an unlocked key, and vote for each change that a quorum has approved, so that
it gets its place in the log. You still approve changes yourself, with the same key
file, while it runs. After a change of admins it also seats the new ones, and closes
the former quorum once every site has heard. Run it on a machine that is not a voucher.

With --delegates it also approves what a delegate asks for, within the limits
that a quorum has logged. See "qmesh delegate".

With --desk it also signs each answer that you give on your desk's page, if your
phone's passkey has authorised it. See "qmesh agent pair" and "qmesh desk".`,
		Example: "  qmesh agent --key admin1.key\n  sudo qmesh agent --install --delegates --key admin1.key",
		Args:    operands(),
		RunE: a.onDaemon(func(ctx context.Context, svc api.Service, _ []string) (err error) {
			if g.every <= 0 {
				return usagef("--every must be more than 0")
			}
			g.sitting = &sitting{app: a, svc: svc, keyFile: keyFile, isAgent: desk}
			if err := g.open(ctx); err != nil {
				return err
			}
			if desk { // whose page asks the admins to enrol a new key
				err = a.checkApart(keyFile)
			} else {
				err = g.checkAdmin()
			}
			if err != nil {
				return err
			}
			question := "Sign again, without asking, what you have approved or a quorum has signed?"
			if g.delegates {
				question = "Approve, without asking, all that delegates may ask for, and sign what a quorum has approved?"
			}
			if err := a.confirm(ctx, question); err != nil {
				return err
			}
			if install {
				return g.install(ctx, desk)
			}
			if err := g.key.Unlock(); err != nil {
				return err
			}
			if desk {
				taps, err := g.serveTaps(ctx)
				if err != nil {
					return err
				}
				defer taps.Close()
			}
			a.notef("Watching for changes that need this key again.")
			g.run(ctx)
			return nil
		}),
	})
	keyFlag(cmd, &keyFile)
	cmd.Flags().DurationVar(&g.every, "every", time.Second, "how often to look")
	cmd.Flags().BoolVar(&g.delegates, "delegates", false, "approve delegates' requests too")
	cmd.Flags().BoolVar(&desk, "desk", false, "sign what your passkey authorises at this machine's desk")
	cmd.Flags().BoolVar(&install, "install", false, "run it as the packaged service, from now on and after each boot")
	cmd.MarkFlagsMutuallyExclusive("every", "install")
	require(cmd, "key")
	cmd.AddCommand(a.pairCommand(), a.pauseCommand("pause", "Stop your agent approving delegates' requests", true),
		a.pauseCommand("resume", "Let your agent approve delegates' requests again", false))
	return cmd
}

func (a *app) pauseCommand(verb, short string, paused bool) *cobra.Command {
	var keyFile string
	cmd := &cobra.Command{
		Use: verb + " --key FILE", Short: short, Example: fmt.Sprintf("  qmesh agent %s --key admin1.key", verb), Args: operands(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			key, err := a.openKey(cmd.Context(), keyFile)
			if err == nil {
				err = key.SetPaused(paused)
			}
			if err == nil && paused {
				a.notef("This key approves no more requests until 'qmesh agent resume'. To stop every agent, run 'qmesh delegate remove'.")
			}
			return err
		},
	}
	keyFlag(cmd, &keyFile)
	require(cmd, "key")
	return cmd
}
