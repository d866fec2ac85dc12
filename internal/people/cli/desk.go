package cli

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/crypto/acme"

	"qmesh/internal/base/errno"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/desk"
	"qmesh/internal/people/passkey"
)

// packagedSigner is where the Debian package puts the browser's signer.
const packagedSigner = "/usr/share/qmesh/signer"

type deskOptions struct {
	url, listen, cert, certKey, acme, signer, notify string
	afresh, install, front, agent, delegates         bool
}

func (a *app) deskCommand() *cobra.Command {
	var o deskOptions
	cmd := &cobra.Command{
		Use:   "desk ADMIN",
		Short: "Serve the page on which one admin approves from a phone",
		Long: `Serves one admin's approval page until interrupted.

With --agent the admin's key is at their agent on this machine, and the phone's passkey
authorises each answer. With --install too, this makes that key and installs the agent.
Without --agent, the browser that opens the printed link makes the key, and keeps it.

Whoever controls this machine, the page's domain or its certificate could misuse the
admin's taps. So none of them may serve a second admin, and that is refused.`,
		Example: `  qmesh desk admin3 --url https://approve.example.org --acme --install --agent --notify https://ntfy.sh
  qmesh desk admin3 --url http://localhost:8700`,
		Args: operands("ADMIN"),
		RunE: func(cmd *cobra.Command, args []string) error { return a.openDesk(cmd, args[0], o) },
	}
	cmd.Flags().StringVar(&o.url, "url", "", "the page's `ADDRESS`: https and a name, or http://localhost:PORT")
	cmd.Flags().StringVar(&o.listen, "listen", "", "serve on `ADDR:PORT` (default: the port of --url)")
	cmd.Flags().StringVar(&o.acme, "acme", "", "get and renew the certificate from the authority at `URL`, and accept its terms")
	cmd.Flags().Lookup("acme").NoOptDefVal = acme.LetsEncryptURL
	cmd.Flags().StringVar(&o.cert, "cert", "", "the certificate chain's PEM `FILE`")
	cmd.Flags().StringVar(&o.certKey, "cert-key", "", "the PEM `FILE` of the certificate's key")
	cmd.Flags().StringVar(&o.signer, "signer", "", "the `DIR` that packaging/signer.sh made, if it is not installed")
	cmd.Flags().BoolVar(&o.afresh, "new-browser", false, "shut out the paired browser, and print a link for another")
	cmd.Flags().BoolVar(&o.install, "install", false, "have the packaged service run this desk, from now on")
	cmd.Flags().BoolVar(&o.agent, "agent", false, "the admin's key is at this machine's agent, and not in the browser")
	cmd.Flags().BoolVar(&o.delegates, "delegates", false, "with --install and --agent, have the agent approve delegates' requests too")
	cmd.Flags().StringVar(&o.notify, "notify", "", "with --install, notify the admin by a new secret topic at the ntfy server `URL`")
	cmd.Flags().BoolVar(&o.front, "front", false, "face the network for the desk that started this process")
	cmd.Flags().Lookup("front").Hidden = true
	require(cmd, "url")
	cmd.MarkFlagsMutuallyExclusive("acme", "cert")
	cmd.MarkFlagsMutuallyExclusive("acme", "cert-key")
	return cmd
}

// openDesk does what must not wait for the daemon, and what needs root, which it then gives up.
func (a *app) openDesk(cmd *cobra.Command, admin string, o deskOptions) error {
	site, err := desk.NewSite(o.url)
	if err != nil {
		return withNext(err, "check --url")
	}
	if o.front {
		return serveDeskFront(cmd.Context(), site)
	}
	if site.Local() && o.acme+o.cert+o.certKey != "" {
		return usagef("a page at %s has no certificate, so give it an https address or leave out --acme and --cert", site.URL)
	}
	switch {
	case o.delegates && (!o.install || !o.agent):
		return usagef("--delegates needs --install and --agent; without the service, give it to 'qmesh agent'")
	case o.install:
		return a.installDesk(cmd.Context(), site, admin, o)
	case o.notify != "":
		return usagef("--notify needs --install; without the service, give 'qmesh up' --notify and --notify-link")
	}
	passkeyStays := a.passkeyStays(o) // which takes root to find out
	l, listening := listenDesk(cmd.Context(), site, o.listen)
	if listening == nil {
		defer l.Close()
	}
	if err := becomeOwner(a.state); err != nil {
		return err
	}
	if o.afresh {
		if err := cmp.Or(desk.ShutOut(a.state, admin), passkeyStays); err != nil {
			return err
		}
		if errno.Is(listening, syscall.EADDRINUSE) && desk.Admin(a.state) == "" {
			a.notef("The port is in use, so this starts no desk. The one that runs has taken up the link below.")
			return a.showLink(site, admin)
		}
	}
	if listening != nil {
		return withNext(listening, "give a free address with --listen")
	}
	if err := a.useCertificate(site, o); err != nil {
		return err
	}
	return a.onDaemon(func(ctx context.Context, svc api.Service, _ []string) error {
		cfg := desk.Config{Admin: admin, Site: site, Dir: a.state, Signer: o.signer, Afresh: o.afresh}
		if o.agent {
			cfg.Agent = passkey.NewClient(agentSocketDir(a.state))
		}
		return a.serveDesk(ctx, svc, l, cfg)
	})(cmd, nil)
}

func (o deskOptions) checkCertificate(site *desk.Site) error {
	if hasFiles := o.cert != "" && o.certKey != ""; site.Local() || o.acme != "" || hasFiles {
		return nil
	}
	return usagef("https needs --acme, or --cert and --cert-key")
}

// useCertificate makes files in the state directory, so it must run as that directory's owner.
func (a *app) useCertificate(site *desk.Site, o deskOptions) error {
	switch err := o.checkCertificate(site); {
	case err != nil || site.Local():
		return err
	case o.acme != "":
		return site.UseACME(o.acme, a.state)
	default:
		site.UseFiles(o.cert, o.certKey)
	}
	return nil
}

func deskAddress(site *desk.Site, listen string) string {
	return cmp.Or(listen, ":"+cmp.Or(site.URL.Port(), site.URL.Scheme))
}

func listenDesk(ctx context.Context, site *desk.Site, listen string) (net.Listener, error) {
	if site.Local() {
		return listenHTTP(ctx, deskAddress(site, listen))
	}
	return new(net.ListenConfig).Listen(ctx, "tcp", deskAddress(site, listen))
}

func findSigner(given string) (string, error) {
	program, _ := os.Executable() // without it, only the other places are tried
	places := []string{given}
	if given == "" {
		places = []string{filepath.Join(filepath.Dir(program), "qmesh-signer"), packagedSigner}
	}
	if found := slices.IndexFunc(places, desk.HasSigner); found >= 0 {
		return places[found], nil
	}
	return places[0], withNext(errors.New("the browser's signer is not installed"), "run 'packaging/signer.sh %s' in qmesh's source", places[0])
}

// browserHoldsKey reports whether a desk is for a key in a browser, or still has one from before its agent.
func browserHoldsKey(cfg desk.Config) bool { return cfg.Agent == nil || desk.Admin(cfg.Dir) != "" }

var errFrontEnded = errors.New("the process that holds the desk's port has failed")

func (a *app) serveDesk(ctx context.Context, svc api.Service, l net.Listener, cfg desk.Config) (err error) {
	if cfg.Signer, err = findSigner(cfg.Signer); err != nil && browserHoldsKey(cfg) {
		return err
	}
	cfg.Device = deskDevice{svc, a}
	cfg.Paired = func(r desk.Request) {
		a.notef("A browser has made the key %s. Another admin enrols it by giving this line to 'qmesh admin add':", r.Desk.Admin.Short())
		a.printf("%s", r)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	cfg.Front = a.deskFront(cfg.Site, stop)
	cfg.Uncertified = func(err error) {
		a.notef("Warning: %v. Check that %s leads to this machine on port 443.", err, cfg.Site.URL.Hostname())
	}
	d, err := desk.Serve(ctx, l, cfg)
	if errors.Is(err, desk.ErrCertificate) {
		return withNext(err, "use --acme with port 443 open, or give --cert and --cert-key current files that the owner of %s can read", a.state)
	} else if err != nil {
		return err
	}
	defer d.Close()
	if !browserHoldsKey(cfg) {
		a.printf("%s", cfg.Site.URL)
	} else if err := a.showLink(cfg.Site, cfg.Admin); err != nil {
		return err
	}
	for said, restored := "", desk.Restored(a.state); wait.For(ctx, time.Second) == nil; {
		was := restored
		if restored = desk.Restored(a.state); restored && !was {
			if err := a.showLink(cfg.Site, cfg.Admin); err != nil {
				return err
			}
		}
		if trouble := cfg.Site.Trouble(); trouble != nil && trouble.Error() != said {
			said = trouble.Error()
			a.notef("Warning: %s.", said)
		}
	}
	if cause := context.Cause(ctx); errors.Is(cause, errFrontEnded) {
		return cause
	}
	return nil
}

func (a *app) showLink(site *desk.Site, admin string) error {
	link, err := desk.Link(a.state, site)
	if err != nil {
		return err
	}
	if desk.Restored(a.state) {
		a.notef("This desk was restored or copied, so it lets no browser in until %s opens the link below. Their key stays, unless they make a new one there.", admin)
	}
	a.printf("%s", link)
	if _, shown := terminal(a.Stdout); !shown || !strings.Contains(link, "#") {
		return nil
	}
	a.notef("Open that link on the phone of %s, and nowhere else. It works once.", admin)
	return a.emit(link, qrOptions{draw: true})
}

// A deskDevice is a daemon as a desk sees it.
type deskDevice struct {
	api.Service
	app *app
}

func (d deskDevice) Verifier() api.Service { return &receiptChecker{Service: d.Service} }

func (d deskDevice) GatherVotes(ctx context.Context) error { return gatherVotes(ctx, d.Service) }

// Vet and VetCodes run the checks that "qmesh approve" does.
func (d deskDevice) Vet(ctx context.Context, l *chain.Ledger) (map[string]desk.Findings, error) {
	s, notes := d.sit(l)
	s.askVouchers(ctx, s.view)
	return findings(s, notes, func(item signer.Item) error {
		err := s.checkVouchers(ctx, item, false)
		if err == nil && s.view.RivalsASavedEntry(item) {
			err = s.view.CheckVouchers(false)
		}
		return err
	}), ctx.Err()
}

func (d deskDevice) VetCodes(ctx context.Context, l *chain.Ledger) (map[string]desk.Findings, error) {
	s, notes := d.sit(l)
	return findings(s, notes, func(item signer.Item) error { return s.checkRivals(ctx, item) }), ctx.Err()
}

// sit returns the sitting of an admin who has signed nothing, and where its notes go.
func (d deskDevice) sit(l *chain.Ledger) (*sitting, *strings.Builder) {
	const namesOnACard = 100
	notes, noting := new(strings.Builder), *d.app
	noting.Stderr = notes
	s := &sitting{app: &noting, svc: d.Service, ledger: l, log: l.Scope().Log, mostNamed: namesOnACard}
	s.view = signer.Admin{Key: wire.KeyFromSeed([32]byte{}), Record: &signer.Record{Log: s.log}}.Begin(l)
	return s, notes
}

func findings(s *sitting, notes *strings.Builder, check func(signer.Item) error) map[string]desk.Findings {
	all := map[string]desk.Findings{}
	for _, item := range s.view.Survey().Waiting {
		notes.Reset()
		var found desk.Findings
		if err := check(item); err != nil {
			found.Hold = failureLine(err)
		}
		for note := range strings.SplitSeq(notes.String(), "\n") {
			if warning, ok := strings.CutPrefix(note, "WARNING: "); ok {
				found.Warnings = append(found.Warnings, warning)
			}
		}
		all[item.ID] = found
	}
	return all
}
