package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
)

// adminCommands are the commands that sign, or that explain waiting changes.
func (a *app) adminCommands() []*cobra.Command {
	return []*cobra.Command{
		a.keygenCommand(), a.recoverCommand(),
		a.pendingCommand(), a.approveCommand(), a.rejectCommand(), a.agentCommand(), a.deskCommand(),
		a.addCommand(), a.phoneCommand(), a.removeCommand(), a.orderCommand(),
		a.editCommand(), a.routeCommand(), a.rulesCommand(), a.policyCommand(),
		a.adminCommand(), a.delegateCommand(), a.directoryCommand(), a.voucherCommand(), a.hubCommand(), a.setCommand(), a.rotateCommand(),
		a.evidenceCommand(), a.thawCommand(), a.pardonCommand(), a.reseatCommand(),
	}
}

// family makes a command that only holds others.
func family(name, short, long string, members ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: short, Long: long, Args: operands(),
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(members...)
	return cmd
}

// onLedger makes a command that reads the log and signs nothing.
func (a *app) onLedger(run func(l *chain.Ledger, args []string) error) runFunc {
	return a.onDevice(func(ctx context.Context, svc api.Service, args []string) error {
		l, err := peekLedger(ctx, svc)
		if err != nil {
			return err
		}
		return run(l, args)
	})
}

func keyFlag(cmd *cobra.Command, file *string) {
	cmd.Flags().StringVar(file, "key", "", "the admin's key `FILE`, or its .pub file if ssh-agent holds the key")
}

func (a *app) openKey(ctx context.Context, file string) (*adminkey.Key, error) {
	return adminkey.Open(file, a.Getenv("SSH_AUTH_SOCK"), func() ([]byte, error) {
		passphrase, err := a.askSecret(ctx, "Passphrase for "+file+": ")
		if errors.Is(err, io.EOF) {
			err = withNext(errors.New("the key needs its passphrase"), "type it, give it on standard input, or load the key into ssh-agent")
		}
		return []byte(passphrase), err
	})
}

// recordAdvice adds the next step to a failure to read a vote record.
func recordAdvice(err error, keyFile string) error {
	if errors.Is(err, adminkey.ErrNoRecord) || errors.Is(err, wire.ErrDamaged) {
		return withNext(err, "copy the key's latest record there, or run 'qmesh recover --key %s' on a connected device", keyFile)
	}
	return err
}

func findAdmins(a *roster.Authority, names []string) ([]wire.Key, error) {
	return parseSet(names, func(name string) (wire.Key, error) {
		found := slices.DeleteFunc(slices.Concat(a.Admins, a.Incoming), func(admin roster.Admin) bool { return admin.Name != name && !admin.Key.Matches(name) })
		switch len(found) {
		case 0:
			return wire.Key{}, withNext(fmt.Errorf("no admin is called %.70q", name), "see 'qmesh admin list'")
		case 1:
			return found[0].Key, nil
		}
		return wire.Key{}, withNext(fmt.Errorf("%s could be %s or %s", name, found[0].Name, found[1].Name), "give the whole key, from 'qmesh admin list --json'")
	})
}

// parseSet parses each text, and keeps each value once.
func parseSet[T comparable](texts []string, parse func(string) (T, error)) ([]T, error) {
	var values []T
	seen := map[T]bool{}
	for _, text := range texts {
		v, err := parse(text)
		if err != nil {
			return nil, err
		}
		if !seen[v] {
			seen[v], values = true, append(values, v)
		}
	}
	return values, nil
}
