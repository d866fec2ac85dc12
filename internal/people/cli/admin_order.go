package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
	"qmesh/internal/people/audit"
)

func (a *app) orderCommand() *cobra.Command {
	var code qrOptions
	var by, keyFile string
	cmd := &cobra.Command{
		Use:   "order DEVICE",
		Short: "Print a removal's signatures for a text message or a QR code",
		Long: `Print the signatures on a device's removal as text, to carry where the mesh
does not reach. One admin's signature fits one text message. At the other end,
run "qmesh import LINE". Signatures add up however they arrive, and the device
is cut off there once they make a quorum. Until then there is also a line for
each admin who has rejected the removal. There is always one for each who has
approved it again since. Send every line: a note may come first, which a site
with other admins than this one needs.

A site that has been dark since an admin took office cannot count that admin. An
admin whom it knows then adds a signature to the complete order, with --key.`,
		Example: `  qmesh order clinic-a-phone-3 --qr
  qmesh order clinic-a-phone-3 --by admin2`,
		Args:              operands("DEVICE"),
		ValidArgsFunction: a.completeDevices,
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, args []string) error {
			l, accused, said, err := a.findOrders(ctx, svc, args[0])
			partial := errors.Is(err, errPartOfOrder) && by+keyFile != ""
			if partial {
				err = nil
			}
			if err == nil && by != "" {
				said, err = signedBy(l, said, by)
			}
			if err == nil && keyFile != "" {
				said.Orders, err = a.signSpare(ctx, l, accused, said.Orders, keyFile)
			}
			if err != nil {
				return err
			}
			switch removal, _ := l.Removal(accused.Key); {
			case l.Barred(accused.Key) && (by != "" || keyFile != "" && len(said.Orders) == 1):
				a.notef("This is one of the signatures that remove %s.", accused)
			case partial:
				a.notef("These are some of the signatures that remove %s. It takes %d admins' in all.", accused, l.Roster().Authority().K)
			case l.Barred(accused.Key):
				a.notef("These signatures remove %s.", accused)
			case len(said.Withdrawals) > 0:
				a.notef("These lines say who is for and who against the removal of %s.", accused)
			default:
				a.notef("These signatures count towards the removal of %s, which has %d of %d here.", accused, len(removal.Signers), removal.Needs)
			}
			if lost := signer.LostBehind(l, said.Orders); len(lost) > 0 && l.Barred(accused.Key) && by == "" {
				a.notef("WARNING: this text will not do at a site that has missed a change of the admins or their quorum. Some of its signatures also cover another device, which has too few. "+
					"Have each of these admins run 'qmesh order %s --key FILE', and send all their lines together: %s.", accused.Key.Short(), strings.Join(lost, ", "))
			}
			return a.emit(strings.Join(signer.Text(l, accused.Key, said), "\n")+"\n", code)
		}),
	}
	cmd.Flags().StringVar(&by, "by", "", "print only the signature of the admin with this `NAME`")
	cmd.Flags().BoolVar(&code.draw, "qr", false, "draw a QR code instead")
	code.pngFlag(cmd)
	keyFlag(cmd, &keyFile)
	cmd.MarkFlagsMutuallyExclusive("by", "key")
	cmd.MarkFlagsMutuallyExclusive("qr", "png")
	return cmd
}

// signSpare adds an admin's signature to a complete order. It decides nothing, so it needs no vote record.
func (a *app) signSpare(ctx context.Context, l *chain.Ledger, whom policy.Candidate, orders []chain.Order, keyFile string) ([]chain.Order, error) {
	if !l.Barred(whom.Key) {
		return nil, withNext(fmt.Errorf("%s is not removed, and --key only adds to a complete order", whom), "run 'qmesh remove %s'", whom.Key.Short())
	}
	key, err := a.openKey(ctx, keyFile)
	if err != nil {
		return nil, err
	}
	// A site that is behind may have to leave out a list that names a device with too few signatures.
	// And no text message holds a list of several.
	signed := func(o chain.Order) bool { return o.SignedBy(key.Public()) && len(o.Keys) == 1 }
	served := lists.Filter(l.Authorities(), func(a *removal.Authority) bool { return a.Has(key.Public()) }) // a site that is behind still counts the retired
	if len(served) == 0 || slices.ContainsFunc(orders, signed) {
		return nil, withNext(errors.New("this key is no admin's, or has signed that order already"), "ask another admin")
	}
	// It must fit any of the others, which may name this admin's withdrawals.
	var heard chain.Heard
	if serial := lastNamed(orders, key.Public()); serial > 0 {
		heard = chain.Heard{{Admin: key.Public(), Serial: serial}}
	}
	if slices.ContainsFunc(orders, func(o chain.Order) bool { return o.SignedBy(key.Public()) && lists.Every(o.Keys, l.Barred) }) {
		orders = nil // the new signature adds nothing to them, so only its shortness can be wanted
	}
	spare, err := chain.Statement{Keys: []wire.Key{whom.Key}, Under: served[0], Heard: heard}.Sign(l.Scope(), key)
	return append(orders, spare), err
}

func lastNamed(orders []chain.Order, admin wire.Key) (serial uint64) {
	for _, o := range orders {
		for _, s := range o.Sigs {
			serial = max(serial, s.Heard.Of(admin))
		}
	}
	return serial
}

// findOrders returns the signatures and withdrawals on the removal of a device. Of several that have had
// its name, it takes the only one that has any, and says so.
func (a *app) findOrders(ctx context.Context, svc api.Service, device string) (l *chain.Ledger, whom policy.Candidate, said chain.Bundle, err error) {
	if l, err = daemon.LoadLedger(ctx, svc); err != nil {
		return nil, whom, said, err
	}
	found := a.candidates(l.Roster(), device)
	var key wire.Key
	if len(found) == 0 && key.UnmarshalText([]byte(device)) == nil {
		found = []policy.Candidate{{Key: key, Name: key.Short()}}
	}
	accused := slices.DeleteFunc(slices.Clone(found), func(c policy.Candidate) bool {
		return c.Member != nil && len(l.Signed(c.Key))+len(l.WithdrawalsFor(c.Key)) == 0
	})
	switch {
	case len(found) == 0:
		return nil, whom, said, errNoDevice(device)
	case len(accused) == 0:
		return nil, whom, said, withNext(fmt.Errorf("this device holds no signature on the removal of %s", found[0]), "run 'qmesh remove %s'", found[0].Key.Short())
	case len(accused) > 1:
		return nil, whom, said, policy.Ambiguous(device, accused)
	case len(found) > 1:
		a.notef("WARNING: this does not remove the present %s, which has key %s.", found[0].Name, found[0].Key.Short())
	}
	key = accused[0].Key
	said.Orders, said.Withdrawals = l.Signed(key), l.WithdrawalsFor(key)
	if l.Barred(key) { // a site that has heard only the rejection may need the word that ended it
		said.Withdrawals = slices.DeleteFunc(said.Withdrawals, func(w chain.Withdrawal) bool { return !w.Renews })
		if said.Orders == nil {
			said.Orders, err = loggedOrder(ctx, svc, l, key)
		}
	}
	return l, accused[0], said, err
}

// errPartOfOrder comes with signatures that are good, and too few.
var errPartOfOrder = fmt.Errorf("%w: this device heard of that removal from a reseat, and holds only part of its order", wire.ErrUnderSigned)

// withDecision completes the order in an entry that a reseat adopted while it was short of votes, by what the device noted when it barred the key.
func withDecision(l *chain.Ledger, judges *chain.Mandate, logged chain.Order, d account.Decision, key wire.Key) ([]chain.Order, error) {
	complete := func(orders []chain.Order) bool {
		by := account.Decision{Orders: orders}.Judges(l.Predecessors(), judges, key)
		barred, _, _ := by.Format3().Bars(l.Scope(), orders, func(other wire.Key) bool { return other != key })
		return len(barred) > 0
	}
	orders := []chain.Order{logged}
	if err := logged.Verify(l.Scope()); err != nil || complete(orders) || logged.AsCertificate() != nil {
		return orders, err
	}
	if complete(d.Orders) {
		return d.Orders, nil
	}
	return orders, withNext(errPartOfOrder, "run this at another device, carry a file, or have more admins each run it with --key and send all their lines")
}

// loggedOrder returns the signatures that removed a key which the log holds.
func loggedOrder(ctx context.Context, svc api.Service, l *chain.Ledger, key wire.Key) ([]chain.Order, error) {
	notes, err := audit.Notes(ctx, svc)
	if err != nil {
		return nil, err
	}
	decided, err := account.ReadDecision(notes, key)
	if err != nil || decided.Certificate != nil {
		return decided.Certificate, err
	}
	for _, what := range []api.What{api.Everything, api.History} {
		data, err := svc.Export(ctx, what)
		if err != nil {
			break // only vouchers have the whole history
		}
		b, err := chain.DecodeBundle(data)
		if err != nil {
			return nil, err
		}
		for _, r := range slices.Backward(append(b.Past, l.Head().Record())) {
			o := l.OrderIn(r)
			if !slices.Contains(o.Keys, key) {
				continue
			}
			judges, held := l.MandateAt(r.Entry.Header.Admins)
			if !held {
				judges = l.Head().Mandate()
			}
			return withDecision(l, judges, o, decided, key)
		}
	}
	return nil, withNext(fmt.Errorf("this device holds no removal of key %s", key.Short()), "ask a voucher")
}

func signedBy(l *chain.Ledger, all chain.Bundle, name string) (own chain.Bundle, err error) {
	admin, err := findAdmins(l.Roster().Authority(), []string{name})
	if err != nil {
		return own, err
	}
	own.Withdrawals = slices.DeleteFunc(all.Withdrawals, func(w chain.Withdrawal) bool { return w.Admin != admin[0] })
	for _, o := range all.Orders {
		if i := slices.IndexFunc(o.Sigs, func(s chain.Signature) bool { return s.Admin == admin[0] }); i >= 0 && own.Orders == nil {
			own.Orders = []chain.Order{{Keys: o.Keys, Sigs: o.Sigs[i : i+1]}}
		}
	}
	if own.Empty() {
		return own, withNext(fmt.Errorf("this device holds no signature by %s on that removal", name), "leave out --by")
	}
	return own, nil
}
