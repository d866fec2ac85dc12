package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/device/api"
	"qmesh/internal/people/audit"
)

// A verdict describes a history that passed its audit.
type verdict struct {
	Log      wire.Hash `json:"log"`
	Position uint64    `json:"position"`
	Head     wire.Hash `json:"head"`
}

func (a *app) verifyCommand() *cobra.Command {
	var want wire.Hash
	cmd := &cobra.Command{
		Use:   "verify [FILE]",
		Short: "Check a voucher's whole history from genesis, offline",
		Long: `Replays the log from genesis, and checks every vote, seal and membership. It
reads this device's history, or a FILE from "qmesh export --history". Anyone can
make a valid log of their own, so give a file's expected id with --log.`,
		Example: `  qmesh log verify
  qmesh log verify history.qmesh --log "$(qmesh status --json | jq -r .log)"`,
		Args: operands("[FILE]"),
		RunE: func(cmd *cobra.Command, args []string) error {
			var data []byte
			var err error
			if len(args) == 1 {
				data, err = a.readFile(args[0], chain.MaxBundle)
			} else {
				err = a.onDevice(func(ctx context.Context, svc api.Service, _ []string) (err error) {
					a.warnIfRestored(ctx, svc)
					data, err = svc.Export(ctx, api.History)
					return err
				})(cmd, nil)
			}
			if err != nil {
				return err
			}
			v, err := a.audit(data, want)
			if err != nil {
				return withNext(err, "verify a fresh 'qmesh export --history' from another voucher")
			}
			return report(a, v, func() {
				a.printf("verified %s from genesis", count(v.Position+1, "entry"))
				a.printf("log   %s", v.Log)
				a.printf("head  %s", v.Head)
			})
		},
	}
	cmd.Flags().TextVar(&want, "log", wire.Hash{}, "fail unless the log has this `ID`, in full")
	cmd.Flags().Lookup("log").DefValue = ""
	return a.withJSON(cmd)
}

func (a *app) audit(data []byte, want wire.Hash) (verdict, error) {
	b, err := audit.DecodeHistory(data)
	if err != nil {
		return verdict{}, err
	}
	if want != (wire.Hash{}) {
		b.Log = want
	}
	progress := a.newProgress()
	defer progress.clear()
	var v verdict
	wire.CheckAside(nil, func(scheme wire.Scheme) {
		_, err = chain.VerifyHistory(b, scheme, func(n *chain.Node) {
			if v.Position, v.Head = n.Header.Position, n.Hash; v.Position == 0 {
				v.Log = n.Hash
			}
			if v.Position%100 == 0 {
				progress.show(fmt.Sprintf("checking entry %d of %d", v.Position, len(b.Past)+1))
			}
		})
		if err == nil { // a restore needs the rest of the file too
			rest := b
			rest.Log, rest.Past = v.Log, nil
			_, err = chain.Load(rest, scheme)
			err = cmp.Or(err, rest.CheckIntact(scheme))
		}
	})
	return v, err
}
