package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/api"
	"qmesh/internal/chain"
	"qmesh/internal/signer"
	"qmesh/internal/wire"
)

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
			if o := r.Order(); slices.ContainsFunc(o.Keys, func(key wire.Key) bool {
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
