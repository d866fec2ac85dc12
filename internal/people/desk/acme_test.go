package desk

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/acme/autocert"

	"qmesh/internal/proof/lab/disk"
)

const siteName = "approve.example.org"

// issuer is an authority that refuses everything, and tells when it is asked.
func issuer(t *testing.T) (url string, asked chan struct{}) {
	asked = make(chan struct{}, 100)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked <- struct{}{}
		w.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(server.Close)
	return server.URL, asked
}

// certified opens an authority whose cache holds a certificate of 90 days, with some of those left.
func certified(t *testing.T, url, dir string, days int) *authority {
	end := time.Now().AddDate(0, 0, days)
	leaf := &x509.Certificate{DNSNames: []string{siteName}, NotBefore: end.AddDate(0, 0, -90), NotAfter: end}
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	secret, _ := x509.MarshalECPrivateKey(key)
	der, signing := x509.CreateCertificate(rand.Reader, leaf, leaf, key.Public(), key)
	a, opening := openAuthority(url, siteName, dir)
	data := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: secret}), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	if err := errors.Join(signing, opening, a.cache.Put(t.Context(), siteName, data)); err != nil {
		t.Fatal(err)
	}
	return a
}

func TestEachAuthorityHasItsOwnCertificate(t *testing.T) {
	dir := t.TempDir()
	trial, _ := issuer(t)
	other, _ := issuer(t)
	certified(t, trial, dir, 80)
	for url, has := range map[string]bool{trial: true, other: false} {
		a, err := openAuthority(url, siteName, dir)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := a.certificate(); (err == nil) != has {
			t.Errorf("the authority that has issued one is %v, and it gives %v", has, err)
		}
	}
}

func TestACertificateIsServedFromAFullDisk(t *testing.T) {
	home := t.TempDir()
	dir := filepath.Join(home, "disk")
	d, err := disk.Mount(filepath.Join(home, "image"), dir, 32<<20)
	if errors.Is(err, disk.ErrUnavailable) {
		t.Skip(err)
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(err)
	t.Cleanup(func() { must(d.Unmount()) })
	url, _ := issuer(t)
	certified(t, url, dir, 80)
	must(os.Remove(filepath.Join(dir, "authority"))) // as the third release left it
	must(d.Fill())
	a, err := openAuthority(url, siteName, dir)
	must(err)
	_, err = a.certificate()
	must(err)
}

func TestAnAccountKeyThatAPowerCutEmptiedIsMadeAgain(t *testing.T) {
	dir := t.TempDir()
	url, asked := issuer(t)
	a, err := openAuthority(url, siteName, dir)
	if err = errors.Join(err, os.WriteFile(filepath.Join(dir, "acme_account+key"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := a.certificate(); len(asked) == 0 {
		t.Errorf("it asked nobody: %v", err)
	}
}

func TestARenewalThatIsOverdueIsTimedAgain(t *testing.T) {
	url, asked := issuer(t)
	a := certified(t, url, t.TempDir(), 20)
	a.manager = &autocert.Manager{Cache: a.cache, Client: a.manager.Client, RenewBefore: time.Hour} // its timer runs long, as if set by a slow clock
	for range 2 {
		if _, err := a.certificate(); err != nil {
			t.Fatal(err)
		}
	}
	select {
	case <-asked:
	case <-time.After(20 * time.Second):
		t.Error("it has not asked for a renewal")
	}
}

// A distantAuthority refuses everything, or cannot be reached.
type distantAuthority struct {
	reachable bool
	asked     int
}

func (d *distantAuthority) RoundTrip(*http.Request) (*http.Response, error) {
	if d.asked++; !d.reachable {
		return nil, errors.New("the uplink is down")
	}
	return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody}, nil
}

func TestADeskWithNoCertificateStaysWithinItsAuthoritysHourlyLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, _ := NewSite("https://" + siteName)
		if err := site.UseACME("https://authority.test", t.TempDir()); err != nil {
			t.Fatal(err)
		}
		attempts := func(reachable bool, span time.Duration) int {
			distant := &distantAuthority{reachable: reachable}
			site.authority.transport = distant
			ctx, cancel := context.WithTimeout(t.Context(), span)
			defer cancel()
			if err := site.awaitCertificate(ctx, func(error) {}); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("it stopped waiting: %v", err)
			}
			return distant.asked
		}
		if asked := attempts(false, time.Minute); asked < 10 {
			t.Errorf("with its uplink down it tried only %d times in a minute", asked)
		}
		for hour := range 3 {
			if asked := attempts(true, time.Hour); asked < 2 || asked > 4 {
				t.Errorf("it asked %d times in hour %d", asked, hour)
			}
		}
	})
}
