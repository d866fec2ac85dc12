package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/secret"
	"qmesh/internal/core/signer"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/people/desk"
)

func (a *app) adminCommand() *cobra.Command {
	var replace []string
	var force bool
	add := a.signing(&cobra.Command{
		Use:   "add {FILE.pub | REQUEST}...",
		Short: "Propose new admins",
		Long: `Propose new admins, each named by the comment in its .pub file, or by the line that
their phone showed (see "qmesh desk"). Every old quorum must
share an admin with every new one, so a large step raises the quorum for one
entry, which the admins sign with "qmesh approve --all". That lowers it again.

--replace never raises it. The change retires the old admin, and the new one
takes office with the next entry, which needs signatures and no new approval.`,
		Example: "  qmesh admin add admin10.key.pub --replace admin4 --key admin1.key",
		Args:    operands("FILE.pub..."),
	}, func(ctx context.Context, s *sitting, args []string) error {
		s.force = force
		added, err := s.readAdmins(args)
		if err != nil {
			return err
		}
		return s.proposeBuilt(ctx, func(r *roster.Roster) (c roster.Change, err error) {
			c = added
			c.DropAdmins, err = findAdmins(r.Authority(), replace)
			return c, err
		})
	})
	add.Flags().StringSliceVar(&replace, "replace", nil, "also retire the admin with this `NAME`; repeatable")
	remove := a.proposingAt(&cobra.Command{
		Use:     "remove NAME...",
		Short:   "Propose retiring admins",
		Example: "  qmesh admin remove admin4 --key admin1.key",
		Args:    operands("NAME..."),
	}, func(s *sitting, r *roster.Roster, names []string) (c roster.Change, err error) {
		s.force = force
		c.DropAdmins, err = findAdmins(r.Authority(), names)
		return c, err
	})
	for _, cmd := range []*cobra.Command{add, remove} {
		cmd.Flags().BoolVar(&force, "force", false, "let a large step close today's quorum even if a site is cut off")
	}
	list := a.listCommand("admin", func(r *roster.Roster) (rows []keyRow, footer string) {
		auth := r.Authority()
		for _, admin := range auth.Admins {
			rows = append(rows, keyRow{Name: admin.Name, Key: admin.Key})
		}
		footer = fmt.Sprintf("A change needs %d of them, and a reseat %d.", auth.K, auth.ReseatK())
		for _, admin := range auth.Incoming {
			footer += fmt.Sprintf(" %s takes office with the next entry: see 'qmesh pending'.", admin.Name)
		}
		return rows, footer
	})
	return family("admin", "List admins, or propose changing them", "", list, add, remove, a.closeCommand())
}

// readAdmins returns the change that adds admins, each given as a .pub file, a browser's request, or a file that holds one.
func (s *sitting) readAdmins(args []string) (c roster.Change, err error) {
	for _, arg := range args {
		requests := pastedAdmins(arg)
		if requests == nil {
			text, _ := s.readText(arg) // ReadPublic says what is wrong with the file
			requests = pastedAdmins(text)
		}
		for _, token := range requests {
			r, err := wire.ParseToken[desk.Request](desk.RequestPrefix, token)
			if err != nil {
				return c, err
			} else if r.Log != s.log {
				return c, fmt.Errorf("%w: the key of %.70q was made for log %s", wire.ErrForeign, r.Name, r.Log.Short())
			}
			c.AddAdmins, c.Desks = append(c.AddAdmins, roster.Admin{Key: r.Desk.Admin, Name: r.Name}), append(c.Desks, r.Desk)
		}
		if requests != nil {
			continue
		}
		public, err := adminkey.ReadPublic(arg)
		if err == nil {
			err = withNext(roster.CheckName(public.Name), "put the admin's name after the key in %s", arg)
		}
		if err != nil {
			return c, err
		}
		if admin := (roster.Admin{Key: public.Key, Name: public.Name}); !slices.Contains(c.AddAdmins, admin) {
			c.AddAdmins = append(c.AddAdmins, admin)
		}
	}
	return c, nil
}

type keyRow struct {
	Name string   `json:"name"`
	Key  wire.Key `json:"key"`
	// Local marks a voucher that is no sealer.
	Local bool `json:"local,omitempty"`
}

func (a *app) listCommand(noun string, list func(*roster.Roster) (rows []keyRow, footer string)) *cobra.Command {
	return a.withJSON(&cobra.Command{
		Use: "list", Short: "List the " + noun + "s", Example: "  qmesh " + noun + " list", Args: operands(),
		RunE: a.onLedger(func(l *chain.Ledger, _ []string) error {
			rows, footer := list(l.Roster())
			lists.Sort(rows, func(x, y keyRow) int { return strings.Compare(x.Name, y.Name) })
			return report(a, rows, func() {
				t := newTable(a.Stdout, "NAME", "KEY")
				for _, row := range rows {
					key := row.Key.Short()
					if row.Local {
						key += " (no sealer)"
					}
					t.row(row.Name, key)
				}
				t.flush()
				a.notef("%s", footer)
			})
		}),
	})
}

func (a *app) voucherCommand() *cobra.Command {
	var replace []string
	add := a.proposing(&cobra.Command{
		Use:               "add DEVICE...",
		Short:             "Propose making running members vouchers",
		Example:           "  qmesh voucher add clinic-a-gateway-2 --replace clinic-a-gateway --key admin1.key",
		Args:              operands("DEVICE..."),
		ValidArgsFunction: a.completeDevices,
	}, func(r *roster.Roster, args []string) (c roster.Change, err error) {
		if c.DropVouchers, err = a.findDevices(r, replace); err == nil {
			c.AddVouchers, err = a.findDevices(r, args)
		}
		return c, err
	})
	add.Flags().StringSliceVar(&replace, "replace", nil, "also retire this voucher `DEVICE`; repeatable")
	remove := a.proposing(&cobra.Command{
		Use:               "remove DEVICE...",
		Short:             "Propose retiring vouchers, which stay members",
		Example:           "  qmesh voucher remove clinic-a-gateway --key admin1.key",
		Args:              operands("DEVICE..."),
		ValidArgsFunction: a.completeDevices,
	}, func(r *roster.Roster, args []string) (c roster.Change, err error) {
		c.DropVouchers, err = a.findDevices(r, args)
		return c, err
	})
	list := a.listCommand("voucher", func(r *roster.Roster) (rows []keyRow, footer string) {
		auth := r.Authority()
		for _, key := range auth.Vouchers {
			rows = append(rows, keyRow{Name: signer.DeviceName(r, key), Key: key, Local: !auth.IsSealer(key)})
		}
		if n := len(auth.Sealers()); n < len(rows) {
			return rows, fmt.Sprintf("A seal needs %d of the %d sealers, and a lease any %d vouchers.", auth.Q(), n, auth.M()) + panelNote(r)
		}
		return rows, fmt.Sprintf("A seal needs %d of them, and a lease %d.", auth.Q(), auth.M()) + panelNote(r)
	})
	return family("voucher", "List vouchers, or propose changing them",
		`Vouchers are the always-on devices that seal the log and grant leases. A change of
vouchers is refused unless a quorum of the new set answers.`, list, add, remove)
}

// checkVouchers refuses a change after which too few vouchers would answer, and
// a reseat while enough still do. An approver with no daemon cannot ask, and
// relies on the proposer, who must.
func (s *sitting) checkVouchers(ctx context.Context, item signer.Item, proposer bool) error {
	c := item.Change()
	if item.Stage == signer.Saved || item.Approved {
		return nil
	}
	if err := s.view.Misapplied(item); err != nil {
		return err
	}
	if err := s.checkStepCloses(item); err != nil {
		return err
	}
	if c.Format != 0 {
		if err := s.checkReaders(ctx, c.Format, proposer); err != nil {
			return err
		}
		if err := s.checkSwitchCloses(ctx, c, proposer); err != nil {
			return err
		}
	}
	if len(c.AddVouchers)+len(c.DropVouchers) == 0 && c.M == nil {
		return s.checkRemoval(ctx, item)
	}
	if !s.connected() && proposer {
		return withNext(errors.New("a change of vouchers needs a check of which of them answer"), "start the daemon with 'qmesh up'")
	} else if !s.connected() {
		s.notef("With no daemon running, nothing here can check that the vouchers of %s answer.", item.ID)
		return nil
	}
	if w, err := s.svc.Introduce(ctx, nil); err == nil && w.Waiting && !item.Reseat { // no voucher answers it
		if proposer {
			return withNext(errors.New("a change of vouchers needs a check of which of them answer"), "run this at a device that is a member")
		}
		s.notef("This computer is not a member yet, so it cannot check that the vouchers of %s answer.", item.ID)
		return nil
	}
	if item.Reseat {
		return s.checkReseat(ctx, item, proposer)
	}
	beside := s.view.Beside()
	if item.Settled() { // it lands whatever else does
		beside = nil
	}
	return seatingAdvice(s.view.Seals(c, beside).Ask(ctx, s.svc))
}

// seatingAdvice says how to get vouchers that can seal.
func seatingAdvice(err error) error {
	if errors.As(err, new(signer.UnreadError)) {
		return withNext(err, "upgrade them first")
	} else if errors.Is(err, roster.ErrLockout) {
		return withNext(err, "add a new gateway without --voucher, start it, and then run 'qmesh voucher add' on it")
	}
	return err
}

// checkRemoval refuses the first signature against a voucher, if too few of the others answer.
func (s *sitting) checkRemoval(ctx context.Context, item signer.Item) error {
	seals := s.view.FirstAgainst(item)
	err := seals.Check(nil)
	if s.connected() {
		err = seals.Ask(ctx, s.svc)
	}
	return lockoutAdvice(err)
}

// lockoutAdvice says how to remove a voucher all the same.
func lockoutAdvice(err error) error {
	if errors.Is(err, roster.ErrLockout) {
		return withNext(err, "retire it first with 'qmesh voucher remove', or if it is stolen run 'qmesh remove' with --stolen and then 'qmesh reseat'")
	}
	return err
}

func (a *app) setCommand() *cobra.Command {
	member := func(use, short, example string, build func(value string) (roster.Change, error)) *cobra.Command {
		words := strings.Fields(use)
		return a.proposing(&cobra.Command{
			Use: use, Short: short, Args: operands(words[1]),
			Example: fmt.Sprintf("  qmesh set %s %s --key admin1.key", words[0], example),
		}, func(_ *roster.Roster, args []string) (roster.Change, error) { return build(args[0]) })
	}
	var network string
	addresses := member("range SUBNET", "Propose the range from which later devices get addresses",
		"10.80.0.0/16 --network clinic-a", func(value string) (roster.Change, error) {
			subnet, err := parseSubnet(value)
			return roster.Change{Networks: []roster.NetworkEdit{{Name: network, Range: subnet}}}, err
		})
	addresses.Flags().StringVar(&network, "network", "", "only for devices whose home is this `NET`work")
	var release bool
	suffix := a.proposing(&cobra.Command{
		Use: "suffix SUFFIX", Short: "Propose the end of every device's DNS name", Args: operands("SUFFIX"),
		Example: "  qmesh set suffix mesh.internal --key admin1.key",
	}, func(r *roster.Roster, args []string) (roster.Change, error) {
		switch {
		case !release:
			return r.SuffixChange(args[0]), nil
		case args[0] == r.Suffix(), args[0] == roster.DefaultSuffix:
			return roster.Change{}, fmt.Errorf("%w: the present suffix and %s are always guarded", roster.ErrInvalid, roster.DefaultSuffix)
		}
		return roster.SuffixRelease(args[0]), roster.CheckSuffix(args[0])
	})
	suffix.Flags().BoolVar(&release, "release", false, "stop guarding this former suffix, so that any name server may be asked for its names")
	return family("set", "Propose a quorum, M, lease length, quarantine, panel, address range, DNS suffix or format", "",
		member("quorum {K|default}", "Propose how many admins a change needs; always a majority", "6",
			func(value string) (c roster.Change, err error) {
				c.Quorum, err = parseThreshold(value)
				return c, err
			}),
		member("m {M|default}", "Propose how many vouchers must grant a lease", "3",
			func(value string) (c roster.Change, err error) {
				c.M, err = parseThreshold(value)
				return c, err
			}),
		member("lease DURATION", "Propose how long a cut-off device keeps its tunnels", "72h",
			func(value string) (c roster.Change, err error) {
				if c.Lease, err = time.ParseDuration(value); err != nil || c.Lease <= 0 {
					err = usagef("%.40q is not a duration such as 48h or 90m", value)
				}
				return c, err
			}),
		addresses, a.quarantineCommand(), a.panelCommand(),
		a.formatCommand(), suffix)
}

func parseThreshold(value string) (*int, error) {
	n, err := strconv.Atoi(value)
	if value != "default" && (err != nil || n < 1) {
		return nil, usagef("%.40q is neither a number from 1 up nor \"default\"", value)
	}
	return &n, nil
}

func (a *app) rotateCommand() *cobra.Command {
	return a.proposing(&cobra.Command{
		Use:   "rotate",
		Short: "Propose a fresh group secret",
		Long: `Propose a fresh group secret. Every removal brings one anyway, so this is needed
only when status says that no voucher could open the last one.`,
		Example: "  qmesh rotate --key admin1.key",
		Args:    operands(),
	}, func(*roster.Roster, []string) (roster.Change, error) {
		return roster.Change{Secret: &secret.Envelope{}}, nil
	})
}
