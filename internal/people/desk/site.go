package desk

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/net/publicsuffix"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A Site is the address of a desk's page, and the certificate for it.
type Site struct {
	URL *url.URL
	// domain is empty for localhost, which needs no certificate.
	domain string
	// load returns the newest certificate, and authority answers the challenges of the one that issues it.
	load      func() (*tls.Certificate, error)
	authority *authority
}

// NewSite takes an address on http://localhost, or an https one, which then needs UseFiles or UseACME.
func NewSite(address string) (*Site, error) {
	u, err := url.Parse(strings.ToLower(strings.TrimSuffix(address, "/")))
	if err != nil || u.Hostname() == "" || u.String() != u.Scheme+"://"+u.Host {
		return nil, fmt.Errorf("%.80q is not an address like https://approve.example.org, with no path", address)
	}
	s := &Site{URL: u}
	if u.Scheme == "http" && u.Hostname() == "localhost" {
		return s, nil
	}
	if _, err := netip.ParseAddr(u.Hostname()); err == nil || u.Scheme != "https" {
		return nil, errors.New("a browser keeps a key only for https and a name, or for http://localhost")
	}
	s.domain, err = publicsuffix.EffectiveTLDPlusOne(u.Hostname())
	return s, err
}

// UseFiles reads the certificate for each connection, so that a renewal needs no restart.
func (s *Site) UseFiles(certFile, keyFile string) {
	s.load = func() (*tls.Certificate, error) {
		cert, err := tls.LoadX509KeyPair(certFile, keyFile)
		return &cert, err
	}
}

// UseACME gets and renews the certificate from the authority with a directory's URL, whose terms
// it accepts, and keeps it in a state directory. The authority must reach the site on port 443.
func (s *Site) UseACME(directory, dir string) (err error) {
	s.authority, err = openAuthority(directory, s.URL.Hostname(), filepath.Join(dir, "desk-certificate"))
	s.load = s.authority.certificate
	return err
}

// AnswersAt tells this site's desk from another program that has its port on this machine. It sends no secret.
func (s *Site) AnswersAt(ctx context.Context, address string) bool {
	named := func(c tls.ConnectionState) error { return c.PeerCertificates[0].VerifyHostname(s.URL.Hostname()) }
	here := &http.Transport{
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, address)
		},
		TLSClientConfig:   &tls.Config{InsecureSkipVerify: true, VerifyConnection: named},
		DisableKeepAlives: true,
	}
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, s.URL.JoinPath("api/vault").String(), nil) // the address is parsed already
	response, err := here.RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	refusal := errUnknown.Error()
	text, _ := io.ReadAll(io.LimitReader(response.Body, int64(len(refusal))))
	return string(text) == refusal
}

// Local reports whether the page is for a browser on this machine.
func (s *Site) Local() bool { return s.domain == "" }

// certificate refuses one that has expired, since an admin who learns to click past the browser's
// warning would do so for a thief too, and one that is also good for another domain, which might be another admin's.
func (s *Site) certificate() (*tls.Certificate, error) {
	cert, err := s.load()
	if err != nil {
		return nil, err
	}
	if time.Now().After(cert.Leaf.NotAfter) {
		return nil, fmt.Errorf("the certificate expired on %s, so no phone can open the page", cert.Leaf.NotAfter.Format(time.DateOnly))
	}
	if err := cert.Leaf.VerifyHostname(s.URL.Hostname()); err != nil {
		return nil, err
	}
	for _, name := range cert.Leaf.DNSNames {
		if name = strings.ToLower(name); name != s.domain && !strings.HasSuffix(name, "."+s.domain) {
			return nil, fmt.Errorf("%w: the certificate is also for %.80s, outside %s", roster.ErrSharedDesk, name, s.domain)
		}
	}
	return cert, nil
}

// awaitCertificate returns once the site's authority has issued one, if it has an authority. It tells of each new failure.
func (s *Site) awaitCertificate(ctx context.Context, failed func(error)) error {
	for said := ""; ; {
		err := s.Trouble()
		if !errors.Is(err, errNotIssued) {
			return nil
		}
		if err.Error() != said {
			said = err.Error()
			failed(err)
		}
		if err := wait.For(ctx, time.Second); err != nil {
			return err
		}
	}
}

// Trouble says why the certificate does not serve, or soon will not. A renewal is due with a third of its life left.
func (s *Site) Trouble() error {
	if s.Local() {
		return nil
	}
	cert, err := s.certificate()
	if err == nil && time.Until(cert.Leaf.NotAfter) < cert.Leaf.NotAfter.Sub(cert.Leaf.NotBefore)/6 {
		return fmt.Errorf("the certificate has not been renewed, and the page will not open after %s", cert.Leaf.NotAfter.Format(time.DateOnly))
	}
	return err
}

// handshake returns the certificate for a visitor, or the one that answers the authority's challenge.
func (s *Site) handshake(challenge bool) (*tls.Certificate, error) {
	if challenge && s.authority != nil {
		return s.authority.current().GetCertificate(&tls.ClientHelloInfo{ServerName: s.URL.Hostname(), SupportedProtos: []string{acme.ALPNProto}})
	}
	return s.certificate()
}

// listenTLS serves the certificates that handshake gives.
func listenTLS(l net.Listener, handshake func(challenge bool) (*tls.Certificate, error)) net.Listener {
	return tls.NewListener(l, &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return handshake(false) },
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if !slices.Equal(hello.SupportedProtos, []string{acme.ALPNProto}) {
				return nil, nil
			}
			answer := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return handshake(true) }
			return &tls.Config{NextProtos: hello.SupportedProtos, GetCertificate: answer}, nil
		},
	})
}

// ErrCertificate wraps the reason why a site has no certificate that it can serve.
var ErrCertificate = errors.New("no https")

// describe returns what the log is to know of a desk here.
func (s *Site) describe(admin, device wire.Key) (roster.Desk, error) {
	d := roster.Desk{Admin: admin, Device: device, Domain: s.domain}
	if s.Local() {
		return d, nil
	}
	cert, err := s.certificate()
	if err != nil {
		return d, fmt.Errorf("%w: %w", ErrCertificate, err)
	}
	d.Certificate = keyOf(cert.Leaf)
	return d, nil
}

func keyOf(c *x509.Certificate) wire.Hash { return sha256.Sum256(c.RawSubjectPublicKeyInfo) }

func (s *Site) serves(host string) bool {
	return strings.EqualFold((&url.URL{Host: host}).Hostname(), s.URL.Hostname())
}
