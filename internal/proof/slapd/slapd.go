// Package slapd runs OpenLDAP's server for a test, from the copy that .ci/install unpacks.
package slapd

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"qmesh/internal/proof/builds"

	"github.com/go-ldap/ldap/v3"
)

// What every server has.
const (
	Host     = "ldap.example.org"
	Base     = "dc=example,dc=org"
	People   = "ou=people," + Base
	Reader   = "cn=qmesh," + Base
	Password = "open sesame"
	// Unlimited lets the Reader have every page. Without it slapd stops at 500 entries.
	Unlimited = "limits users size.prtotal=unlimited"
)

// config also declares the few attributes of Active Directory, 389 and FreeIPA that are read.
const config = `include ROOT/etc/ldap/schema/core.schema
include ROOT/etc/ldap/schema/cosine.schema
include ROOT/etc/ldap/schema/inetorgperson.schema
include ROOT/etc/ldap/schema/nis.schema
attributetype (1.2.840.113556.1.4.2 NAME 'objectGUID' SYNTAX 1.3.6.1.4.1.1466.115.121.1.40)
attributetype (1.2.840.113556.1.4.8 NAME 'userAccountControl' SYNTAX 1.3.6.1.4.1.1466.115.121.1.27)
attributetype (1.2.840.113556.1.4.159 NAME 'accountExpires' SYNTAX 1.3.6.1.4.1.1466.115.121.1.27)
attributetype (1.2.840.113556.1.4.221 NAME 'sAMAccountName' SYNTAX 1.3.6.1.4.1.1466.115.121.1.15)
attributetype (1.2.840.113556.1.4.302 NAME 'sAMAccountType' EQUALITY integerMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.27)
attributetype (2.16.840.1.113730.3.1.610 NAME 'nsAccountLock' EQUALITY caseIgnoreMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.15)
attributetype (2.16.840.1.113719.1.301.4.6.1 NAME 'krbPrincipalExpiration' SYNTAX 1.3.6.1.4.1.1466.115.121.1.24)
modulepath ROOT/usr/lib/ldap
moduleload back_mdb
moduleload ppolicy
TLSCertificateFile DIR/ca.pem
TLSCertificateKeyFile DIR/key.pem
loglevel 0
database mdb
maxsize 1073741824
dbnosync
directory DIR
suffix ` + Base + `
rootdn cn=root,` + Base + `
rootpw root
`

const top = "dn: " + Base + "\nobjectClass: domain\ndc: example\n\ndn: " + People + "\nobjectClass: organizationalUnit\nou: people\n\n" +
	"dn: " + Reader + "\nobjectClass: person\ncn: qmesh\nsn: qmesh\nuserPassword: " + Password + "\n\n"

// DN names the entry of a Person.
func DN(uid string) string { return "uid=" + uid + "," + People }

// Person returns an entry in LDIF, with some more lines.
func Person(uid string, more ...string) string {
	lines := []string{"dn: " + DN(uid), "objectClass: inetOrgPerson", "objectClass: extensibleObject", "uid: " + uid, "cn: " + uid, "sn: " + uid}
	return strings.Join(append(lines, more...), "\n") + "\n\n"
}

// A Server has its files, and may be running.
type Server struct {
	tb  testing.TB
	dir string
	// CA is the file with its certificate, which is good for Host and 127.0.0.1.
	CA    string
	Roots *x509.CertPool
}

func root() string { return filepath.Join(builds.Root(), "bin/slapd") }

// New loads some entries under some more settings. It skips the test if there is no slapd.
func New(tb testing.TB, settings, ldif string) *Server {
	tb.Helper()
	if _, err := os.Stat(root()); err != nil {
		tb.Skip("needs slapd: run .ci/install")
	}
	dir, err := os.MkdirTemp("", "slapd") // a test's own is too long for a socket's name
	s := &Server{tb: tb, dir: dir, CA: filepath.Join(dir, "ca.pem"), Roots: x509.NewCertPool()}
	s.must(err)
	tb.Cleanup(func() { s.must(os.RemoveAll(dir)) })
	s.certify()
	s.write("slapd.conf", []byte(strings.NewReplacer("ROOT", root(), "DIR", dir).Replace(config)+settings+"\n"))
	line := s.program("-Tadd", "-q")
	load := exec.CommandContext(tb.Context(), line[0], line[1:]...)
	load.Stdin = strings.NewReader(top + ldif)
	if out, err := load.CombinedOutput(); err != nil {
		tb.Fatalf("loading slapd: %v: %s", err, out)
	}
	return s
}

func (s *Server) must(err error) {
	if s.tb.Helper(); err != nil {
		s.tb.Fatal(err)
	}
}

func (s *Server) write(name string, data []byte) {
	s.must(os.WriteFile(filepath.Join(s.dir, name), data, 0o600))
}

func (s *Server) certify() {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	s.must(err)
	template := &x509.Certificate{DNSNames: []string{Host}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().AddDate(0, 0, 1), NotBefore: time.Now().AddDate(0, 0, -1)}
	template.Subject.CommonName = Host
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	s.must(err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	s.must(err)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	s.Roots.AppendCertsFromPEM(certificate)
	s.write("ca.pem", certificate)
	s.write("key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}))
}

func (s *Server) program(args ...string) []string {
	libraries, _ := filepath.Glob(root() + "/usr/lib/*-linux-*")
	line := append([]string{"env", "LD_LIBRARY_PATH=" + strings.Join(libraries, ":"), root() + "/usr/sbin/slapd"}, args...)
	return append(line, "-f", filepath.Join(s.dir, "slapd.conf"))
}

func (s *Server) socket() string { return filepath.Join(s.dir, "socket") }

// Command returns the one that serves at a URL, for a caller that runs it on a host of its own. Await then waits for it.
func (s *Server) Command(at string) []string {
	return s.program("-d", "0", "-h", at+" ldapi://"+url.QueryEscape(s.socket()))
}

// Start serves on loopback until the test ends, and returns the URL, whose scheme is "ldaps" or "ldap".
func (s *Server) Start(scheme string) string {
	for range 5 { // another test may take the port first
		l, err := new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0")
		s.must(err)
		s.must(l.Close())
		at := fmt.Sprint(scheme, "://", l.Addr())
		line, ended := s.Command(at), make(chan struct{})
		cmd := exec.CommandContext(s.tb.Context(), line[0], line[1:]...)
		s.must(cmd.Start())
		go func() { _ = cmd.Wait(); close(ended) }()
		s.tb.Cleanup(func() { <-ended })
		if conn := s.dial(ended); conn != nil {
			s.must(conn.Close())
			return at
		}
	}
	s.tb.Fatal("slapd does not start")
	return ""
}

func (s *Server) dial(ended <-chan struct{}) *ldap.Conn {
	for deadline := time.After(time.Minute); ; {
		if raw, err := new(net.Dialer).DialContext(s.tb.Context(), "unix", s.socket()); err == nil {
			conn := ldap.NewConn(raw, false)
			if conn.Start(); conn.Bind("cn=root,"+Base, "root") == nil {
				return conn
			}
			_ = conn.Close()
		}
		select {
		case <-ended:
			return nil
		case <-deadline:
			s.tb.Fatal("slapd does not answer")
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// Change waits for the server, and then edits the directory as its manager.
func (s *Server) Change(edit func(*ldap.Conn) error) {
	s.tb.Helper()
	conn := s.dial(nil)
	defer conn.Close()
	s.must(edit(conn))
}

// Await returns once the server answers.
func (s *Server) Await() { s.Change(func(*ldap.Conn) error { return nil }) }

// Delete takes a Person out.
func (s *Server) Delete(uid string) {
	s.tb.Helper()
	s.Change(func(conn *ldap.Conn) error { return conn.Del(ldap.NewDelRequest(DN(uid), nil)) })
}
