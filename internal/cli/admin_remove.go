package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/api"
	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/signer"
	"qmesh/internal/wire"
)

func (a *app) removeCommand() *cobra.Command {
	var stolen bool
	cmd := a.signing(&cobra.Command{
		Use:   "remove DEVICE...",
		Short: "Propose cutting devices off for good",
		Long: `Propose and sign the removal of devices, and print its id. They are cut off
everywhere as soon as a quorum of admins has run this command or approved its id,
even while the log is frozen or the vouchers are out of reach. A removed key
never returns. A DEVICE is a name, an address or a key.

To retire a voucher, run "qmesh voucher remove" first.`,
		Example:           "  qmesh remove clinic-a-phone-3 --key admin1.key",
		Args:              operands("DEVICE..."),
		ValidArgsFunction: a.completeDevices,
	}, func(ctx context.Context, s *sitting, args []string) error {
		keys, err := parseSet(args, s.findRemovable)
		if err != nil {
			return err
		}
		left := slices.DeleteFunc(slices.Clone(keys), func(key wire.Key) bool {
			_, gone := s.ledger.Roster().Removed(key)
			return gone
		})
		if len(left) == 0 {
			s.notef("The log has removed %s already.", strings.Join(args, ", "))
			s.printf("%s", signer.ID(&roster.Change{Remove: keys}).Short())
			return nil
		}
		item, err := s.view.Prepare(signer.Proposal{Change: roster.Change{Remove: left}, Stolen: stolen})
		if errors.Is(err, roster.ErrLockout) {
			return withNext(err, "retire it first with 'qmesh voucher remove', or if it is stolen pass --stolen and then run 'qmesh reseat'")
		} else if err != nil {
			return err
		}
		return s.publish(ctx, item)
	})
	cmd.Flags().BoolVar(&stolen, "stolen", false, "remove a voucher even if that stops the log and the leases until a reseat")
	return cmd
}

// findRemovable also finds a device whose addition is saved, and one that is removed already.
func (s *sitting) findRemovable(text string) (wire.Key, error) {
	m, err := findDevice(s.ledger.Roster(), text)
	if err != nil {
		m, err = findDevice(s.view.Saved(), text)
	}
	if err == nil {
		return m.Key, nil
	}
	for gone := range s.ledger.Roster().AllRemoved() {
		if gone.Name == text || gone.Key.Matches(text) {
			return gone.Key, nil
		}
	}
	var key wire.Key
	if key.UnmarshalText([]byte(text)) == nil {
		return key, nil
	}
	return key, err
}

func (a *app) orderCommand() *cobra.Command {
	var code qrOptions
	var by string
	cmd := &cobra.Command{
		Use:   "order DEVICE",
		Short: "Print a removal's signatures for a text message or a QR code",
		Long: `Print the signatures on a device's removal as one line, to carry where the mesh
does not reach. One admin's signature fits one text message. At the other end,
run "qmesh import LINE". Signatures add up however they arrive, and the device
is cut off there once they make a quorum.`,
		Example: `  qmesh order clinic-a-phone-3 --qr
  qmesh order clinic-a-phone-3 --by admin2`,
		Args:              operands("DEVICE"),
		ValidArgsFunction: a.completeDevices,
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, args []string) error {
			l, orders, err := findOrders(ctx, svc, args[0])
			if err == nil && by != "" {
				orders, err = signedBy(l, orders, by)
			}
			if err != nil {
				return err
			}
			lines := make([]string, len(orders))
			for i, o := range orders {
				lines[i] = signer.Short(o)
			}
			return a.emit(strings.Join(lines, "\n")+"\n", code)
		}),
	}
	cmd.Flags().StringVar(&by, "by", "", "print only the signature of the admin with this `NAME`")
	cmd.Flags().BoolVar(&code.draw, "qr", false, "draw a QR code instead")
	code.pngFlag(cmd)
	return cmd
}

// findOrders returns the signatures against a device. Once the removal is
// logged, they are those that came with the votes on its entry.
func findOrders(ctx context.Context, svc api.Service, device string) (*chain.Ledger, []chain.Order, error) {
	l, err := peekLedger(ctx, svc)
	if err != nil {
		return nil, nil, err
	}
	if m, err := findDevice(l.Roster(), device); err == nil {
		if orders := l.OrdersFor(m.Key); orders != nil {
			return l, orders, nil
		}
		return nil, nil, withNext(fmt.Errorf("no admin has signed the removal of %s", m.Name), "run 'qmesh remove %s'", m.Name)
	}
	for _, what := range []api.What{api.Everything, api.History} {
		data, err := svc.Export(ctx, what)
		if err != nil {
			break // only vouchers have the whole history
		}
		b, err := chain.DecodeBundle(data)
		if err != nil {
			return nil, nil, err
		}
		for _, r := range slices.Backward(append(b.Past, l.Head().Record())) {
			if o := signer.OrderOf(r); slices.ContainsFunc(o.Keys, func(key wire.Key) bool {
				gone, _ := l.Roster().Removed(key)
				return gone.Name == device || key.Matches(device)
			}) {
				return l, []chain.Order{o}, nil
			}
		}
	}
	return nil, nil, withNext(fmt.Errorf("this device holds no removal of %.70q", device), "check the name, or ask a voucher")
}

func signedBy(l *chain.Ledger, orders []chain.Order, name string) ([]chain.Order, error) {
	admin, err := findAdmins(l.Roster().Authority(), []string{name})
	if err != nil {
		return nil, err
	}
	for _, o := range orders {
		if i := slices.IndexFunc(o.Sigs, func(s chain.Signature) bool { return s.Admin == admin[0] }); i >= 0 {
			return []chain.Order{{Keys: o.Keys, Sigs: o.Sigs[i : i+1]}}, nil
		}
	}
	return nil, withNext(fmt.Errorf("this device holds no signature by %s on that removal", name), "leave out --by")
}
