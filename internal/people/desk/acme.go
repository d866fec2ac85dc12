package desk

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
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
	a := &authority{directory: directory, name: name, cache: durableCache{autocert.DirCache(dir)}}
	a.manager = a.newManager()
	return a, os.MkdirAll(dir, 0o700)
}

func (a *authority) newManager() *autocert.Manager {
	return &autocert.Manager{Prompt: autocert.AcceptTOS, Client: &acme.Client{DirectoryURL: a.directory}, Cache: a.cache, HostPolicy: autocert.HostWhitelist(a.name)}
}

func (a *authority) current() *autocert.Manager {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.manager
}

// certificate starts a new manager if a renewal is overdue. A manager times it once, so it is as late as the clock was slow, or the machine asleep.
func (a *authority) certificate() (*tls.Certificate, error) {
	// The log records one key for a desk, so every browser gets the same kind.
	cert, err := a.current().GetCertificate(&tls.ClientHelloInfo{ServerName: a.name, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}})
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
