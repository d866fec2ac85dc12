package desks

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/chromedp/chromedp"

	"qmesh/internal/people/console/browser"
)

// desks sets admins up to approve from phones.
type desks struct {
	// serve runs a command until it is stopped, and returns the first line that it prints.
	serve  func(device string, args ...string) (line string, stop func())
	t      testing.TB
	signer string
	key    *ecdsa.PrivateKey // of the last certificate
}

func newDesks(t testing.TB, serve func(string, ...string) (string, func())) *desks {
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip("chromium is not installed")
	}
	d := &desks{serve: serve, t: t, signer: t.TempDir()}
	built.once.Do(func() { built.files, built.err = buildSigner(t.TempDir()) })
	d.must(built.err)
	d.must(os.CopyFS(d.signer, built.files))
	return d
}

// built holds the browser's signer, which takes seconds to link and compress. Each test gets a copy.
var built struct {
	once  sync.Once
	files fstest.MapFS
	err   error
}

func buildSigner(dir string) (fstest.MapFS, error) {
	if out, err := exec.Command("../../packaging/signer.sh", dir).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, out)
	}
	wasm, errWasm := os.ReadFile(filepath.Join(dir, "signer.wasm.gz"))
	loader, errLoader := os.ReadFile(filepath.Join(dir, "wasm_exec.js"))
	return fstest.MapFS{"signer.wasm.gz": {Data: wasm}, "wasm_exec.js": {Data: loader}}, errors.Join(errWasm, errLoader)
}

func (d *desks) must(err error) {
	if d.t.Helper(); err != nil {
		d.t.Fatal(err)
	}
}

// A site is the flags of one desk's page.
type site struct {
	url, trust string
	flags      []string
}

// site makes a certificate for some names, of which the first is the page's.
func (d *desks) site(names ...string) site {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	d.must(err)
	return d.siteWith(key, names...)
}

func (d *desks) siteWith(key *ecdsa.PrivateKey, names ...string) site {
	d.key = key
	template := &x509.Certificate{DNSNames: names, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	d.must(err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	d.must(err)
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	d.must(err)
	file := filepath.Join(d.t.TempDir(), "site.pem")
	d.must(os.WriteFile(file, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...), 0o600))
	free, err := net.Listen("tcp", "127.0.0.1:0")
	d.must(err)
	d.must(free.Close())
	sum := sha256.Sum256(public)
	s := site{url: fmt.Sprintf("https://%s:%d", names[0], free.Addr().(*net.TCPAddr).Port), trust: base64.StdEncoding.EncodeToString(sum[:])}
	s.flags = []string{"--url", s.url, "--listen", free.Addr().String(), "--cert", file, "--cert-key", file, "--signer", d.signer}
	return s
}

// A phone is an admin's browser, and the desk behind it.
type phone struct {
	*browser.Tab
	site
	stop    func()
	link    string
	request string
}

// pair starts a desk, opens its link on a new phone and makes a key, locked by a passkey if passphrase is empty.
func (d *desks) pair(admin, device string, s site, passphrase string, more ...string) *phone {
	d.t.Helper()
	p := &phone{Tab: browser.OpenPhone(d.t, s.trust), site: s}
	p.link, p.stop = d.serve(device, append(append([]string{"desk", admin}, s.flags...), more...)...)
	p.Go(p.link)
	p.See("Make the key of " + admin)
	if p.Shoot("enrol"); passphrase == "" {
		p.Click("Lock it with a passkey")
	} else {
		p.Type("Passphrase, 12+ characters", passphrase)
		p.Type("The same again", passphrase)
		p.Click("Lock it with a passphrase")
	}
	p.See("qmesh-admin1:")
	p.Shoot("request")
	p.request = browser.Read(p.Tab, chromedp.Evaluate[string](`document.querySelector(".request").textContent`))
	return p
}

// open follows a link as a notification does, from another page.
func (p *phone) open(link string) {
	p.Go("about:blank")
	p.Go(link)
}

func (p *phone) shows(text string) bool { return strings.Contains(p.Text(), text) }

// evaluate runs the body of an async function in the page, to its end.
func (p *phone) evaluate(script string) {
	browser.Read(p.Tab, chromedp.Evaluate[bool](`(window.done = false, (async () => {`+script+`})().then(() => window.done = true), true)`))
	for !browser.Read(p.Tab, chromedp.Evaluate[bool]("window.done")) {
		time.Sleep(10 * time.Millisecond)
	}
}

// store puts values into the page's storage.
func (p *phone) store(values string) {
	p.evaluate(`await (await import("./storage.js")).put(` + values + `)`)
}
