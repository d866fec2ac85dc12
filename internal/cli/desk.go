package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/net/netutil"

	"qmesh/internal/api"
	"qmesh/internal/chain"
	"qmesh/internal/desk"
	"qmesh/internal/signer"
	"qmesh/internal/wire"
)

// packagedSigner is where the Debian package puts the browser's signer.
const packagedSigner = "/usr/share/qmesh/signer"

// Limits on a desk's server, which anyone on the internet can reach.
const (
	maxDeskConnections = 4096
	slowestPhone       = 5 * time.Minute
)

type deskOptions struct {
	url, listen, cert, certKey, signer string
	afresh                             bool
}

func (a *app) deskCommand() *cobra.Command {
	var o deskOptions
	cmd := &cobra.Command{
		Use:   "desk ADMIN",
		Short: "Serve the page on which one admin approves from a phone",
		Long: `Serves one admin's approval page until interrupted. The first run prints a link, and
the browser that opens it makes the admin's key, which never leaves that browser.

Whoever controls this machine, the page's domain or its certificate could capture
that key. So none of them may serve a second admin, and that is refused.`,
		Example: `  qmesh desk admin3 --url https://approve.example.org --cert fullchain.pem --cert-key privkey.pem
  qmesh desk admin3 --url http://localhost:8700`,
		Args: operands("ADMIN"),
		RunE: a.onDaemon(func(ctx context.Context, svc api.Service, args []string) error {
			return a.serveDesk(ctx, svc, args[0], o)
		}),
	}
	cmd.Flags().StringVar(&o.url, "url", "", "the page's `ADDRESS`: https and a name, or http://localhost:PORT")
	cmd.Flags().StringVar(&o.listen, "listen", "", "serve on `ADDR:PORT` (default: the port of --url)")
	cmd.Flags().StringVar(&o.cert, "cert", "", "the certificate chain's PEM `FILE`")
	cmd.Flags().StringVar(&o.certKey, "cert-key", "", "the PEM `FILE` of the certificate's key")
	cmd.Flags().StringVar(&o.signer, "signer", "", "the `DIR` that packaging/signer.sh made, if it is not installed")
	cmd.Flags().BoolVar(&o.afresh, "new-browser", false, "shut out the paired browser, and print a link for another")
	require(cmd, "url")
	return cmd
}

func (a *app) serveDesk(ctx context.Context, svc api.Service, admin string, o deskOptions) error {
	site, err := desk.NewSite(o.url, o.cert, o.certKey)
	if err != nil {
		return withNext(err, "check --url, --cert and --cert-key")
	}
	program, _ := os.Executable() // without it, only the other places are tried
	places := []string{o.signer}
	if o.signer == "" {
		places = []string{filepath.Join(filepath.Dir(program), "qmesh-signer"), packagedSigner}
	}
	found := slices.IndexFunc(places, desk.HasSigner)
	if found < 0 {
		return withNext(errors.New("the browser's signer is not installed"), "run 'packaging/signer.sh %s' in qmesh's source", places[0])
	}
	l, err := listenDesk(ctx, site, o.listen)
	if err != nil {
		return err
	}
	defer l.Close()
	d, err := desk.New(ctx, desk.Config{
		Admin: admin, Site: site, Device: &deskDevice{Service: &receiptChecker{Service: svc}, app: a, daemon: svc},
		Dir: a.state, Signer: places[found], Afresh: o.afresh,
		Paired: func(r desk.Request) {
			a.notef("A browser has made the key %s. Another admin enrols it by giving this line to 'qmesh admin add':", r.Desk.Admin.Short())
			a.printf("%s", r)
		},
	})
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler: d, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 32 << 10,
		ReadTimeout: slowestPhone, WriteTimeout: slowestPhone, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelInfo),
	}
	go server.Serve(netutil.LimitListener(l, maxDeskConnections)) //nolint:errcheck // it ends only when closed
	defer server.Close()
	a.printf("%s", d.Link())
	if _, shown := terminal(a.Stdout); shown && strings.Contains(d.Link(), "#") {
		a.notef("Open that link on the phone of %s, and nowhere else. It works once.", admin)
		if err := a.emit(d.Link(), qrOptions{draw: true}); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return nil
}

func listenDesk(ctx context.Context, site *desk.Site, addr string) (net.Listener, error) {
	if site.Local() {
		return listenHTTP(ctx, cmp.Or(addr, ":"+cmp.Or(site.URL.Port(), "80")))
	}
	l, err := new(net.ListenConfig).Listen(ctx, "tcp", cmp.Or(addr, ":"+cmp.Or(site.URL.Port(), "443")))
	if err != nil {
		return nil, withNext(err, "give a free address with --listen")
	}
	return tls.NewListener(l, site.TLS()), nil
}

// A deskDevice is a daemon as a desk sees it.
type deskDevice struct {
	api.Service
	app    *app
	daemon api.Service

	mu     sync.Mutex
	ledger *chain.Ledger
	read   time.Time
}

// ledgerLife lets the calls of one page load share a reading of the membership.
const ledgerLife = 200 * time.Millisecond

func (d *deskDevice) Ledger(ctx context.Context) (_ *chain.Ledger, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.read) > ledgerLife {
		if d.ledger, err = peekLedger(ctx, d); err != nil {
			return nil, err
		}
		d.read = time.Now()
	}
	return d.ledger.Clone(), nil
}

// Holds runs the checks that "qmesh approve" does, for an admin who has signed nothing.
func (d *deskDevice) Holds(ctx context.Context) (map[string]string, error) {
	l, err := d.Ledger(ctx)
	if err != nil {
		return nil, err
	}
	s := &sitting{app: d.app, svc: d.daemon, ledger: l, log: l.Scope().Log}
	s.view = signer.Admin{Key: wire.KeyFromSeed([32]byte{}), Record: &signer.Record{Log: s.log}}.Begin(l)
	holds := map[string]string{}
	for _, item := range s.view.Survey().Waiting {
		if err := s.checkVouchers(ctx, item, false); err != nil {
			holds[item.ID] = failureLine(err)
		}
	}
	return holds, ctx.Err()
}
