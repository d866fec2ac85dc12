package cli

import (
	"context"
	"crypto/rand"
	"net"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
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
			defer serveHTTP(l, console.Handler(&surveyor{Service: svc}, token))()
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

// A surveyor is a device that can also explain its waiting changes, and whose receipts are checked.
type surveyor struct {
	api.Service
	mu sync.Mutex
	// checkers has the one that was used last at its end.
	checkers []deviceChecker
}

type deviceChecker struct {
	device string
	*receiptChecker
}

// removalsAtOnce is how many removals a page asks about by turns: the one that it shows, and the one that it is counting.
const removalsAtOnce = 2

// Receipts implements api.Service.
func (s *surveyor) Receipts(ctx context.Context, device string) (api.Receipts, error) {
	return s.checker(device).Receipts(ctx, device)
}

func (s *surveyor) checker(device string) deviceChecker {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := deviceChecker{device, &receiptChecker{Service: s.Service}}
	if i := slices.IndexFunc(s.checkers, func(held deviceChecker) bool { return held.device == device }); i >= 0 {
		c = s.checkers[i]
		s.checkers = slices.Delete(s.checkers, i, i+1)
	}
	s.checkers = append(s.checkers[max(0, len(s.checkers)-removalsAtOnce+1):], c)
	return c
}

func (s *surveyor) Waiting(ctx context.Context) (signer.Situation, error) {
	l, err := peekLedger(ctx, s)
	if err != nil {
		return signer.Situation{}, err
	}
	return removalsFirst(signer.Survey(l)), nil
}

func (s *surveyor) Barred(ctx context.Context) ([]console.Barred, error) {
	l, err := peekLedger(ctx, s)
	if err != nil {
		return nil, err
	}
	return lists.Map(l.BarredKeys(), func(key wire.Key) console.Barred { return console.Barred{Name: l.Roster().Label(key), Key: key} }), nil
}
