package desk

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strings"

	"golang.org/x/net/publicsuffix"

	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// A Site is the address of a desk's page, and the certificate for it.
type Site struct {
	URL *url.URL
	// domain is empty for localhost, which needs no certificate.
	domain            string
	certFile, keyFile string
}

// NewSite takes an https address with its certificate, or one on http://localhost.
func NewSite(address, certFile, keyFile string) (*Site, error) {
	u, err := url.Parse(strings.ToLower(strings.TrimSuffix(address, "/")))
	if err != nil || u.Hostname() == "" || u.String() != u.Scheme+"://"+u.Host {
		return nil, fmt.Errorf("%.80q is not an address like https://approve.example.org, with no path", address)
	}
	s := &Site{URL: u, certFile: certFile, keyFile: keyFile}
	if u.Scheme == "http" && u.Hostname() == "localhost" {
		return s, nil
	}
	if _, err := netip.ParseAddr(u.Hostname()); err == nil || u.Scheme != "https" {
		return nil, errors.New("a browser keeps a key only for https and a name, or for http://localhost")
	}
	if s.domain, err = publicsuffix.EffectiveTLDPlusOne(u.Hostname()); err != nil {
		return nil, err
	}
	if certFile == "" || keyFile == "" {
		return nil, errors.New("https needs a certificate and its key")
	}
	_, err = s.certificate()
	return s, err
}

// Local reports whether the page is for a browser on this machine.
func (s *Site) Local() bool { return s.domain == "" }

// certificate reads the files each time, so that a renewal needs no restart. It refuses one
// that is also good for another domain, which might be another admin's.
func (s *Site) certificate() (*tls.Certificate, error) {
	cert, err := tls.LoadX509KeyPair(s.certFile, s.keyFile)
	if err != nil {
		return nil, err
	}
	if err := cert.Leaf.VerifyHostname(s.URL.Hostname()); err != nil {
		return nil, err
	}
	for _, name := range cert.Leaf.DNSNames {
		if name = strings.ToLower(name); name != s.domain && !strings.HasSuffix(name, "."+s.domain) {
			return nil, fmt.Errorf("%w: the certificate is also for %.80s, outside %s", roster.ErrSharedDesk, name, s.domain)
		}
	}
	return &cert, nil
}

// TLS returns how to serve a site that is not Local.
func (s *Site) TLS() *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.certificate() }}
}

// describe returns what the log is to know of a desk here.
func (s *Site) describe(admin, device wire.Key) (roster.Desk, error) {
	d := roster.Desk{Admin: admin, Device: device, Domain: s.domain}
	if s.Local() {
		return d, nil
	}
	cert, err := s.certificate()
	if err == nil {
		d.Certificate = keyOf(cert.Leaf)
	}
	return d, err
}

func keyOf(c *x509.Certificate) wire.Hash { return sha256.Sum256(c.RawSubjectPublicKeyInfo) }

func (s *Site) serves(host string) bool {
	return strings.EqualFold((&url.URL{Host: host}).Hostname(), s.URL.Hostname())
}
