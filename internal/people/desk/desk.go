// Package desk serves the page on which one admin approves changes, from a phone or any browser.
//
// A desk says what waits. If the admin's key is at an agent, the desk only forwards their taps: see package passkey.
//
// Otherwise the key is made and unlocked only in the browser, where package wallet verifies the log and signs.
// The desk then keeps the locked key's vote record, and carries signatures to a daemon. But it
// also serves the page's code, so whoever controls it could capture that key.
package desk

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/people/console"
	"qmesh/internal/people/passkey"
)

//go:embed web
var embedded embed.FS

// A Device is the daemon behind a desk.
type Device interface {
	api.Service
	// Vet checks each waiting change against the network, and returns the findings by its id.
	Vet(ctx context.Context, l *chain.Ledger) (map[string]Findings, error)
	// VetCodes asks the hubs about enrolment codes. It is apart from Vet so that a slow hub holds up no other card.
	VetCodes(ctx context.Context, l *chain.Ledger) (map[string]Findings, error)
	// Verifier returns the daemon behind a check of every receipt, for one removal.
	Verifier() api.Service
	// GatherVotes has the daemon fetch what waits at every device, or says why some vote may not have reached it.
	GatherVotes(ctx context.Context) error
}

// Findings are what the checks of one change found.
type Findings struct {
	// Hold says why it should not be approved. Most have no reason.
	Hold     string
	Warnings []string
}

// Config is what Serve needs.
type Config struct {
	// Admin is the name of the one admin whom the desk serves.
	Admin  string
	Site   *Site
	Device Device
	// Dir is the device's state directory, and Signer the one that packaging/signer.sh made.
	Dir, Signer string
	// Agent is nil unless the admin's key is at one.
	Agent *passkey.Client
	// Afresh forgets a browser that was paired for another admin.
	Afresh bool
	// Paired is told when a browser has made its key.
	Paired func(Request)
	// Uncertified is told why Serve is still waiting for a certificate.
	Uncertified func(error)
	// Front, if set, starts the process that is to face the network in this one's place.
	Front StartFront
}

// A Desk is an http.Handler.
type Desk struct {
	cfg        Config
	pairingDir pairingDir
	log        wire.Hash
	device     wire.Key
	mux        *http.ServeMux

	// keeping is held while the vault or the pairing changes.
	keeping  sync.Mutex
	recovery recovery
	memo     memo
	probes   probes
}

const signerFile, loaderFile = "signer.wasm.gz", "wasm_exec.js"

// HasSigner reports whether a directory holds the browser's signer.
func HasSigner(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, signerFile))
	return err == nil
}

// Serve starts a desk, unless it would share a part with another admin's.
func Serve(ctx context.Context, l net.Listener, cfg Config) (io.Closer, error) {
	if err := roster.CheckName(cfg.Admin); err != nil {
		return nil, err
	}
	status, err := cfg.Device.Status(ctx)
	if err != nil {
		return nil, err
	}
	d := &Desk{cfg: cfg, pairingDir: pairingDir(cfg.Dir), log: status.Log, device: status.Key}
	d.probes.removals = map[wire.Key]*removal{}
	d.route()
	if err := d.pairingDir.adopt(); err != nil {
		return nil, err
	}
	// It listens first, since an authority calls back before it issues a certificate. Each call makes its own checks.
	server, err := d.listen(l)
	if err != nil {
		return nil, err
	}
	if err := d.open(ctx); err != nil {
		return nil, errors.Join(err, server.Close())
	}
	return server, nil
}

func (d *Desk) listen(l net.Listener) (io.Closer, error) {
	if d.cfg.Front != nil {
		return d.serveBehind(d.cfg.Front, l)
	}
	if !d.cfg.Site.Local() {
		l = listenTLS(l, d.cfg.Site.handshake)
	}
	server := newServer(d)
	go server.Serve(l) //nolint:errcheck // it ends only when closed
	return server, nil
}

func (d *Desk) open(ctx context.Context) error {
	if err := d.cfg.Site.awaitCertificate(ctx, d.cfg.Uncertified); err != nil {
		return err
	}
	if err := d.checkAlone(ctx); err != nil {
		return err
	}
	switch p, err := d.pairingDir.paired(); {
	case err != nil:
		return nil
	case p.Request.Name == d.cfg.Admin:
		d.copied(p.Request.Desk.Admin) // which stamps the vault of an earlier release
		return nil
	case d.cfg.Afresh:
		return d.pairingDir.forget()
	default:
		return fmt.Errorf("%w: this machine is paired with the browser of %s", roster.ErrSharedDesk, p.Request.Name)
	}
}

// checkAlone leaves out the admin's own earlier key, which a new one is to replace.
func (d *Desk) checkAlone(ctx context.Context) error {
	l, err := d.ledger(ctx)
	if err != nil {
		return err
	}
	r := l.Roster()
	if r.Format() < 2 {
		return fmt.Errorf("%w: the log records desks from format 2; see 'qmesh set format'", roster.ErrOldFormat)
	}
	var own wire.Key
	admins := slices.Concat(r.Authority().Admins, r.Authority().Incoming)
	if i := slices.IndexFunc(admins, func(a roster.Admin) bool { return a.Name == d.cfg.Admin }); i >= 0 {
		own = admins[i].Key
	}
	here, err := d.cfg.Site.describe(own, d.device)
	if err != nil {
		return err
	}
	return r.CheckDesk(here)
}

var (
	errNotEnrolled = errors.New("your key is not an admin's at this desk")
	errRetired     = fmt.Errorf("%w any more", errNotEnrolled)
)

// serves refuses a key that is not an admin's, or that was enrolled at another desk. The
// membership is for admins only, and a desk that has moved might now be beside another.
func (d *Desk) serves(ctx context.Context, key wire.Key) error {
	l, err := d.ledger(ctx)
	if err != nil {
		return err
	}
	r := l.Roster()
	here, err := d.cfg.Site.describe(key, d.device)
	if err != nil {
		return err
	}
	if !r.Authority().IsAdmin(key) {
		for _, earlier := range l.Predecessors() {
			if earlier.Authority.IsAdmin(key) {
				return errRetired
			}
		}
	}
	enrolled, _ := r.Desk(key)
	if !r.Authority().IsAdmin(key) || enrolled.Device != here.Device || enrolled.Domain != here.Domain {
		return errNotEnrolled
	}
	return r.CheckDesk(here)
}

// signerTag tells one installed signer from another. It is empty if there is none.
func (d *Desk) signerTag() string {
	info, err := os.Stat(filepath.Join(d.cfg.Signer, signerFile))
	if err != nil {
		return ""
	}
	return fmt.Sprintf(`"%d-%d"`, info.Size(), info.ModTime().UnixNano())
}

// serveSigner lets a browser keep a file by its tag alone, since a newer release's may have the older date.
func (d *Desk) serveSigner(w http.ResponseWriter, r *http.Request, name string) {
	r.Header.Del("If-Modified-Since")
	w.Header().Set("ETag", d.signerTag())
	http.ServeFile(w, r, filepath.Join(d.cfg.Signer, name))
}

func (d *Desk) route() {
	web, err := fs.Sub(embedded, "web")
	if err != nil {
		panic(err) // the name is a constant
	}
	d.mux = http.NewServeMux()
	d.mux.Handle("GET /", http.FileServerFS(web))
	d.mux.Handle("GET /common/", http.StripPrefix("/common", http.FileServerFS(console.Assets())))
	d.mux.HandleFunc("GET /wasm_exec.js", func(w http.ResponseWriter, r *http.Request) {
		d.serveSigner(w, r, loaderFile)
	})
	d.mux.HandleFunc("GET /signer.wasm", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/wasm")
		w.Header().Set("Content-Encoding", "gzip")
		d.serveSigner(w, r, signerFile)
	})
	d.routeCalls()
	d.routeAgent()
}

// ServeHTTP answers only under the desk's own name, since a key belongs to the name that it was made under.
func (d *Desk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !d.cfg.Site.serves(r.Host) {
		http.Error(w, "open this page at "+d.cfg.Site.URL.String(), http.StatusMisdirectedRequest)
		return
	}
	console.Isolate(w.Header(), "script-src 'self' 'wasm-unsafe-eval'")
	w.Header().Set("Cache-Control", "no-cache")
	d.mux.ServeHTTP(w, r)
}
