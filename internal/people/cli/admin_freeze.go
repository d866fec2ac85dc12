package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
)

func (a *app) thawCommand() *cobra.Command {
	var pardon []string
	var force bool
	cmd := a.signing(&cobra.Command{
		Use:   "thaw [ADMIN...]",
		Short: "Propose ending a freeze by retiring whoever signed twice",
		Long: `Propose ending a freeze by retiring the admins who signed twice, and print the id
for the others to approve. With no names it retires every convicted admin whom
--pardon does not name. Every saved change is kept, on both sides of the conflict.`,
		Example: "  qmesh thaw admin5 --key admin1.key",
		Args:    operands("[ADMIN...]"),
	}, func(ctx context.Context, s *sitting, names []string) error {
		s.force = force
		return s.thaw(ctx, names, pardon, len(names) == 0)
	})
	cmd.Flags().StringSliceVar(&pardon, "pardon", nil, "keep the convicted admin with this `NAME`; repeatable")
	cmd.Flags().BoolVar(&force, "force", false, "let the retirement close a former quorum even if a site is cut off")
	return cmd
}

func (a *app) pardonCommand() *cobra.Command {
	return a.signing(&cobra.Command{
		Use:   "pardon ADMIN...",
		Short: "Propose ending a freeze and keeping whoever signed twice",
		Long: `Propose ending a freeze that an accident caused, such as a key restored from a
backup, and print the id for the others to approve. The admin stays. If the key
may be in other hands, use "qmesh thaw" instead.`,
		Example: "  qmesh pardon admin5 --key admin1.key",
		Args:    operands("ADMIN..."),
	}, func(ctx context.Context, s *sitting, names []string) error { return s.thaw(ctx, nil, names, false) })
}

// thaw proposes a verdict on every convict. With rest, it retires all who are not pardoned.
func (s *sitting) thaw(ctx context.Context, retire, pardon []string, rest bool) error {
	if !s.ledger.Frozen() {
		return withNext(errors.New("the log is not frozen"), "to retire an admin, run 'qmesh admin remove'")
	}
	auth, convicts := s.ledger.Roster().Authority(), s.ledger.Convicted()
	retired, err := findAdmins(auth, retire)
	pardoned, err2 := findAdmins(auth, pardon)
	if err = errors.Join(err, err2); err != nil {
		return err
	}
	if both := lists.Among(retired, pardoned); len(both) > 0 {
		return usagef("%s is named both to be retired and to be pardoned", signer.AdminName(auth, both[0]))
	}
	for _, key := range slices.Concat(retired, pardoned) {
		if !slices.Contains(convicts, key) {
			return withNext(fmt.Errorf("there is no proof against %s", signer.AdminName(auth, key)), "see 'qmesh evidence'")
		}
	}
	d := decision{proposal: true}
	var retiring []wire.Key
	for _, key := range convicts {
		switch name := signer.AdminName(auth, key); {
		case slices.Contains(pardoned, key):
			item, err := s.view.PreparePardon(key)
			if err != nil {
				return err
			}
			d.approve = append(d.approve, item)
		case rest || slices.Contains(retired, key):
			waiting := s.view.Beside()
			retires := func(item signer.Item) bool { return item.Approved && slices.Contains(item.Change().DropAdmins, key) }
			if i := slices.IndexFunc(waiting, retires); i < 0 {
				retiring = append(retiring, key)
			} else if !slices.ContainsFunc(d.approve, retires) { // signing that again is the thaw
				d.approve = append(d.approve, waiting[i])
			}
		default:
			return withNext(fmt.Errorf("%s signed twice too", name), "decide on them all at once, with 'qmesh thaw NAME --pardon NAME'")
		}
	}
	if len(retiring) > 0 {
		p := signer.Proposal{Change: signer.Retiring(auth, retiring)}
		if _, err := s.view.Prepare(p); err != nil {
			return withNext(err, "pardon them, and replace them afterwards")
		}
		item, err := s.check(ctx, p)
		if err != nil {
			return err
		}
		d.approve = append(d.approve, item)
	}
	return s.decideAndName(ctx, d)
}

func (a *app) evidenceCommand() *cobra.Command {
	return a.withJSON(&cobra.Command{
		Use:   "evidence [FILE]",
		Short: "Check and explain the proofs that froze the log",
		Long: `Check each proof that an admin signed twice, and say what it shows. Given a file
from "qmesh export", it needs no state directory and no network: it follows the
file's signatures from the start of the log whose id it prints.`,
		Example: "  qmesh evidence\n  qmesh evidence frozen.qmesh",
		Args:    operands("[FILE]"),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return a.onDevice(func(ctx context.Context, svc api.Service, _ []string) error {
					l, err := daemon.LoadLedger(ctx, svc)
					if err != nil {
						return err
					}
					return a.printEvidence(l)
				})(cmd, args)
			}
			data, err := a.readFile(args[0], chain.MaxBundle)
			if err != nil {
				return err
			}
			bundle, err := chain.DecodeBundle(data)
			if err != nil {
				return err
			}
			l, err := chain.Load(bundle, nil)
			if err != nil {
				return err
			}
			return a.printEvidence(l)
		},
	})
}

func (a *app) printEvidence(l *chain.Ledger) error {
	type vote struct {
		Entry wire.Hash `json:"entry"`
		Slot  string    `json:"slot"`
	}
	type finding struct {
		Log     wire.Hash     `json:"log"`
		Admin   string        `json:"admin"`
		Key     wire.Key      `json:"key"`
		Offence chain.Offence `json:"offence"`
		Votes   []vote        `json:"votes"`
	}
	findings := []finding{}
	for _, p := range l.Proofs() {
		f := finding{Log: l.Scope().Log, Admin: signer.AdminName(l.Roster().Authority(), p.Admin), Key: p.Admin, Offence: p.Offence()}
		for _, h := range []chain.Header{p.A.Header, p.B.Header} {
			f.Votes = append(f.Votes, vote{h.Hash(), h.Slot.String()})
		}
		findings = append(findings, f)
	}
	return report(a, findings, func() {
		if len(findings) == 0 {
			a.printf("There is no proof against any admin of log %s.", l.Scope().Log.Short())
		}
		for _, f := range findings {
			a.printf("In log %s, %s (key %s) %s. Both signatures verify:", f.Log.Short(), f.Admin, f.Key.Short(), f.Offence)
			for _, v := range f.Votes {
				a.printf("    entry %s in slot %s", v.Entry.Short(), v.Slot)
			}
		}
	})
}
