package e2e

import (
	"crypto/x509"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func (d frontDoor) served() *x509.Certificate {
	conn, err := d.dial("127.0.0.1")
	d.must(err)
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0]
}

// Pebble is the test authority of Let's Encrypt. It calls the desk back, and its certificates last 12 s.
func TestADeskGetsAndRenewsItsCertificate(t *testing.T) {
	if _, err := exec.LookPath("pebble"); err != nil {
		t.Skip("pebble is not installed")
	}
	d := newFrontDoor(t)
	d.found()
	d.certify(time.Hour) // for the authority's own https
	authority, dns := d.freeTCP(), d.freeTCP()
	_, port, _ := net.SplitHostPort(d.addr)
	d.write("pebble.json", fmt.Sprintf(`{"pebble": {"listenAddress": %q, "certificate": "site.pem", "privateKey": "site.pem", "tlsPort": %s, "certificateValidityPeriod": 12}}`, authority, port))
	d.watch(exec.Command("pebble-challtestsrv", "-dns01", dns, "-management", d.freeTCP(), "-http01", "", "-https01", "", "-tlsalpn01", "", "-defaultIPv6", ""))("Starting management")
	pebble := exec.Command("pebble", "-config", "pebble.json", "-dnsserver", dns)
	pebble.Dir, pebble.Env = d.dir, []string{"PEBBLE_VA_NOSLEEP=1"}
	d.watch(pebble)
	d.wait("the authority listens", func() bool { _, err := net.Dial("tcp", authority); return err == nil })

	desk := d.command("gateway", append(d.flags, "--acme=https://"+authority+"/dir")...)
	desk.Env = append(desk.Env, "SSL_CERT_FILE=site.pem")
	d.watch(desk)("#pair=")
	first := d.served()
	if !strings.Contains(first.Issuer.CommonName, "Pebble") || first.VerifyHostname(deskName) != nil {
		t.Errorf("it serves a certificate for %v from %v", first.DNSNames, first.Issuer)
	}
	d.wait("the renewal", func() bool {
		conn, err := d.dial("127.0.0.1") // a busy machine may renew late
		if err != nil {
			return false
		}
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].NotAfter.After(first.NotAfter)
	})
}
