package desk

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"

	"qmesh/internal/base/store"
)

// An authority issues and renews the certificate for one name.
type authority struct {
	directory, name string
	cache           autocert.Cache

	mu      sync.Mutex
	manager *autocert.Manager
	// hurried is the end of the last certificate whose renewal was found to be overdue.
	hurried time.Time

	// asking is held while a certificate is fetched. It guards the last failure, which stands until retryAt.
	asking   sync.Mutex
	failure  error
	retryAt  time.Time
	refusals int
	// reached is set when the authority answers a request.
	reached   atomic.Bool
	transport http.RoundTripper
}

// A public authority allows a name five failed validations an hour. These waits use four, and leave one for a restart.
// An attempt that did not reach the authority costs none, as when the uplink comes up after the desk.
const firstRefusalWait, longestRefusalWait, unreachedWait = 5 * time.Minute, 30 * time.Minute, 5 * time.Second

// errNotIssued means that the authority has given no certificate yet, and will be asked again.
var errNotIssued = errors.New("the certificate authority has issued no certificate")

// RoundTrip notes whether the authority was reached.
func (a *authority) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := a.transport.RoundTrip(r)
	if err == nil {
		a.reached.Store(true)
	}
	return response, err
}

// openAuthority keeps each authority's account and certificate apart. The first has dir itself, as in earlier releases.
func openAuthority(directory, name, dir string) (*authority, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	owner := filepath.Join(dir, "authority")
	_ = store.CreateFile(owner, []byte(directory)) // It may be there already, and a full disk must not stop a desk that has its certificate.
	first, err := os.ReadFile(owner)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err == nil && string(first) != directory {
		dir = filepath.Join(dir, fmt.Sprintf("%.8x", sha256.Sum256([]byte(directory))))
	}
	a := &authority{directory: directory, name: name, transport: http.DefaultTransport, cache: durableCache{autocert.DirCache(dir)}}
	a.manager = a.newManager()
	return a, os.MkdirAll(dir, 0o700)
}

func (a *authority) newManager() *autocert.Manager {
	client := &acme.Client{DirectoryURL: a.directory, HTTPClient: &http.Client{Transport: a}}
	return &autocert.Manager{Prompt: autocert.AcceptTOS, Client: client, Cache: a.cache, HostPolicy: autocert.HostWhitelist(a.name)}
}

func (a *authority) current() *autocert.Manager {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.manager
}

// fetch returns the stored certificate, or asks for one unless an attempt has failed lately. Any visitor's handshake calls it.
func (a *authority) fetch() (*tls.Certificate, error) {
	a.asking.Lock()
	defer a.asking.Unlock()
	if time.Now().Before(a.retryAt) {
		return nil, a.failure
	}
	// The log records one key for a desk, so every browser gets the same kind.
	cert, err := a.current().GetCertificate(&tls.ClientHelloInfo{ServerName: a.name, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}})
	if err == nil {
		a.refusals = 0
		return cert, nil
	}
	pause := unreachedWait
	if a.reached.Swap(false) {
		pause = min(firstRefusalWait<<a.refusals, longestRefusalWait)
		a.refusals = min(a.refusals+1, 3)
	}
	a.failure, a.retryAt = fmt.Errorf("%w, and is asked again in %v or at a restart: %w", errNotIssued, pause, err), time.Now().Add(pause)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.manager = a.newManager() // or it would repeat this failure for a minute
	return nil, a.failure
}

// certificate starts a new manager if a renewal is overdue. A manager times it once, so it is as late as the clock was slow, or the machine asleep.
func (a *authority) certificate() (*tls.Certificate, error) {
	cert, err := a.fetch()
	if err != nil {
		return nil, err
	}
	end := cert.Leaf.NotAfter
	due := min(end.Sub(cert.Leaf.NotBefore)/3, 30*24*time.Hour) // as autocert has it
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Until(end) < due*4/5 && !a.hurried.Equal(end) {
		a.manager, a.hurried = a.newManager(), end
	}
	return cert, nil
}

// A durableCache outlasts a power cut, and takes a file that one has emptied for none.
type durableCache struct{ autocert.DirCache }

func (c durableCache) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := c.DirCache.Get(ctx, name)
	if block, _ := pem.Decode(data); err == nil && block == nil {
		return nil, autocert.ErrCacheMiss
	}
	return data, err
}

func (c durableCache) Put(_ context.Context, name string, data []byte) error {
	return store.WriteFile(filepath.Join(string(c.DirCache), filepath.Base(name)), data)
}
