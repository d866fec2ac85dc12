package cli

import (
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/people/desk"
)

func (a *app) keygenCommand() *cobra.Command {
	var name string
	var bare bool
	cmd := &cobra.Command{
		Use:   "keygen FILE --name NAME",
		Short: "Make an admin key",
		Long: `Make an admin key as an OpenSSH Ed25519 file. FILE is the key, FILE.pub is the
half to give out, and FILE.votes is the record that keeps the key from signing
twice. Keep the key and its record together, and use one copy only.`,
		Example: "  qmesh keygen admin1.key --name admin1",
		Args:    operands("FILE"),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if err := roster.CheckName(name); err != nil {
				return err
			}
			var passphrase string
			if !bare {
				if passphrase, err = a.newPassphrase(cmd.Context()); err != nil {
					return err
				}
			}
			public, err := adminkey.Generate(args[0], name, []byte(passphrase))
			if err == nil {
				a.printf("%s", public)
				a.notef("Made key %s. Give %s.pub to whoever runs 'qmesh init' or 'qmesh admin add'.", public.Key.Short(), args[0])
			}
			return err
		},
	}
	cmd.Flags().StringVar(&name, "name", "", "the `NAME` by which the other admins see this one")
	cmd.Flags().BoolVar(&bare, "no-passphrase", false, "leave the key unencrypted")
	require(cmd, "name")
	return cmd
}

func (a *app) newPassphrase(ctx context.Context) (string, error) {
	passphrase, err := a.askSecret(ctx, "Passphrase for the new key: ")
	if errors.Is(err, io.EOF) || (err == nil && passphrase == "") {
		return "", withNext(errors.New("no passphrase was given"), "type one, or pass --no-passphrase")
	}
	if _, typed := terminal(a.Stdin); err != nil || !typed {
		return passphrase, err
	}
	repeated, err := a.askSecret(ctx, "The same again: ")
	if err == nil && repeated != passphrase {
		err = withNext(errors.New("the passphrases differ, so no key was made"), "try again")
	}
	return passphrase, err
}

func (a *app) recoverCommand() *cobra.Command {
	var keyFile string
	var ofDesk, force bool
	cmd := a.withYes(&cobra.Command{
		Use:   "recover {--key FILE | --desk}",
		Short: "Rebuild a key's vote record from the mesh",
		Long: `Start a vote record for a key that has none, or whose record is damaged, and fill
it with the key's votes that this device holds. A key made by ssh-keygen or on a
hardware token needs this once. So does one that was restored or copied.

A vote that has not reached this device cannot be recovered, and signing over it
freezes the log until the admins pardon you. So use a connected device, after
every device at which you signed lately has been in touch.

The key can approve at once. Unless every device answers, it leaves the votes to
the other admins until you propose a change. It cannot vouch for a restored
voucher's log until such a change, like 'qmesh rotate', is accepted.`,
		Example: "  qmesh recover --key admin1.key",
		Args:    operands(),
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, _ []string) error {
			if ofDesk {
				return a.recoverDesk(ctx, svc, force)
			}
			key, err := a.openKey(ctx, keyFile)
			if err != nil {
				return err
			}
			allAnswered, err := a.vouchForVotes(ctx, svc, "Has every vote made with this key reached this device?")
			if err != nil {
				return err
			}
			s := &sitting{app: a, svc: svc, key: key}
			if err := s.load(ctx); err != nil {
				return err
			}
			if err := checkRecoverable(ctx, svc); err != nil {
				return err
			}
			var advice string
			kept, err := key.Recover(s.ledger.Scope().Log, func(record *signer.Record) error {
				session := s.begin(record, s.ledger)
				a.printf("Took back %s from the mesh.", count(session.Adopted, "vote"))
				s.forfeitUses(session) // even if it looks sound, as a snapshot does
				if session.MarkRecovered(); !allAnswered {
					session.Abstain()
				}
				advice = afterRecovery(record)
				return nil
			})
			if err == nil {
				s.keepCheckpoint(ctx)
				a.notef("%s", advice)
			}
			if kept != "" {
				a.notef("The damaged record is kept as %s. Approve again whatever you had approved.", kept)
			}
			return err
		}),
	})
	keyFlag(cmd, &keyFile)
	cmd.Flags().BoolVar(&ofDesk, "desk", false, "let this device's desk vote again, after a restore")
	cmd.Flags().BoolVar(&force, "force", false, "recover a desk even if its device or the vouchers were restored too, and may lack its votes")
	cmd.MarkFlagsMutuallyExclusive("key", "force")
	cmd.MarkFlagsOneRequired("key", "desk")
	cmd.MarkFlagsMutuallyExclusive("key", "desk")
	return cmd
}

func (a *app) recoverDesk(ctx context.Context, svc api.Service, force bool) error {
	admin := desk.Admin(a.state)
	if admin == "" {
		return withNext(errors.New("no desk is paired here"), "check --state")
	}
	if err := checkRecoverable(ctx, svc); err != nil && !force { // a desk cannot be carried to another device
		return err
	}
	if _, err := a.vouchForVotes(ctx, svc, "Has every vote that "+admin+" made at this desk reached this device?"); err != nil {
		return err
	}
	if err := becomeOwner(a.state); err != nil {
		return err
	}
	return desk.Recover(a.state)
}
