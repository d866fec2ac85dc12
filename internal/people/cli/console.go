package cli

import (
	"context"
	"crypto/rand"
	"net"

	"github.com/spf13/cobra"

	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/console"
)

func (a *app) consoleCommand() *cobra.Command {
	var listen string
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Serve a read-only web console",
		Long: `Serves a read-only page about this device's view until interrupted, and prints
its link. The link holds a secret that lasts for this run, so that other users
of the machine can't read the page.`,
		Example: `  qmesh console
  ssh -L 8080:127.0.0.1:8080 clinic-a-gateway sudo qmesh console --listen :8080`,
		Args: operands(),
		RunE: a.onDaemon(func(ctx context.Context, svc api.Service, _ []string) error {
			l, err := listenHTTP(ctx, listen)
			if err != nil {
				return err
			}
			token := rand.Text()
			defer serveHTTP(l, console.Handler(surveyor{&receiptChecker{Service: svc}}, token))()
			a.printf("http://%s/#token=%s", l.Addr(), token)
			a.notef("Open that link in a browser. Ctrl-C stops the console.")
			if addr, ok := l.Addr().(*net.TCPAddr); ok && !addr.IP.IsLoopback() {
				a.notef("It is plain HTTP, so use it only on a mesh address.")
			}
			<-ctx.Done()
			return nil
		}),
	}
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "serve on `ADDR:PORT`")
	return cmd
}

// A surveyor is a device that can also explain its waiting changes.
type surveyor struct{ api.Service }

func (s surveyor) Waiting(ctx context.Context) (signer.Situation, error) {
	l, err := peekLedger(ctx, s)
	if err != nil {
		return signer.Situation{}, err
	}
	return removalsFirst(signer.Survey(l)), nil
}
