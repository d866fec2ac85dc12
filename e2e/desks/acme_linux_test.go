package desks

import (
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/proof/netnstest"
)

func (d deskPort) served() *x509.Certificate {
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
	d := newDeskPort(t)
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

// systemctlStandIn stands in for the service manager. It runs each unit's own commands, with its files, as its user.
const systemctlStandIn = `#!/bin/sh -e
echo "$@" >>/run/calls
[ "$1" = restart ] || exit 0
unit=$UNITS/$2.service
if [ -e /run/$2.pid ] && kill $(cat /run/$2.pid); then while ps -o stat= -p $(cat /run/$2.pid) | grep -qv Z; do sleep 0.05; done; fi
for file in $(sed -n 's/^EnvironmentFile=-//p' $unit); do [ ! -e $file ] || . $file; done
grep -qx User=qmesh $unit
eval "$(sed -n 's/qmesh:qmesh/61004:61004/; s/-user qmesh/-user 61004/; s/^ExecStartPre=+//p' $unit)"
eval "setpriv --reuid 61004 --regid 61004 --clear-groups --inh-caps +net_bind_service --ambient-caps +net_bind_service \
	/run/bin$(sed -n 's#^ExecStart=/usr/bin##p' $unit) >>/run/$2.log 2>&1 &"
echo $! >/run/$2.pid
[ $2 != qmesh ] || until qmesh status --json | grep -q '"running": *true'; do sleep 0.05; done
`

// The manual's one command is typed on a machine whose own loopback has the authority and the ntfy server.
func TestADeskInOneCommand(t *testing.T) {
	netnstest.Need(t, "pebble", "ntfy", "setpriv", "curl", "ps")
	t.Parallel()
	h, program := netnstest.NewHost(t, "home"), netnstest.Build(t, "qmesh/cmd/qmesh")
	units, err := filepath.Abs("../../packaging/deb")
	d := deskPort{loopback: loopback{t, h.Dir}}
	d.must(err)
	d.certify(time.Hour)
	h.Write("systemctl", systemctlStandIn)
	h.Write("pebble.json", `{"pebble": {"listenAddress": "127.0.0.1:14000", "certificate": "site.pem", "privateKey": "site.pem", "tlsPort": 443}}`)
	h.Shell(`mount -t tmpfs none /var/lib; mount -t tmpfs none /etc/default; mkdir -p /run/bin/qmesh-signer
		install systemctl ` + program + ` site.pem /run/bin; touch /run/bin/qmesh-signer/signer.wasm.gz; echo QMESH_FLAGS=--userspace >/etc/default/qmesh`)
	t.Cleanup(func() {
		logs, _ := h.Try("sh", "-c", "kill $(cat /run/*.pid); cat /run/*.log")
		t.Log(logs)
	})
	h.Start("pebble-challtestsrv", "-dns01", "127.0.0.1:8053", "-management", "127.0.0.1:8055", "-http01", "", "-https01", "", "-tlsalpn01", "", "-defaultIPv6", "")
	h.Start("PEBBLE_VA_NOSLEEP=1", "pebble", "-config", "pebble.json", "-dnsserver", "127.0.0.1:8053")
	h.Start("ntfy", "serve", "--listen-http", "127.0.0.1:8099")
	run := func(script string) string {
		return h.Run("PATH=/run/bin:"+os.Getenv("PATH"), "QMESH_STATE=", "UNITS="+units, "SSL_CERT_FILE=/run/bin/site.pem", "GOMAXPROCS=2", "sh", "-ec", script)
	}
	run(`for i in 1 2 3; do qmesh keygen admin$i --name admin$i --no-passphrase; done
		qmesh init --admin admin1.pub --admin admin2.pub --admin admin3.pub --name gateway --network clinic --endpoint 127.0.0.1:41820
		systemctl restart qmesh
		curl -sk --retry 30 --retry-all-errors --retry-delay 1 https://127.0.0.1:14000/dir http://127.0.0.1:8099/v1/health http://127.0.0.1:8055`)

	command := strings.NewReplacer("sudo ", "", " --agent --delegates", "", "admin3", "admin4", "--acme", "--acme=https://127.0.0.1:14000/dir", "https://ntfy.sh", "http://127.0.0.1:8099", "\n", "").
		Replace(rig.ManualBlocks(t, "docs/guides/approving-from-a-phone.md", "Setting a desk up")[0]) + " 2>/run/said.log"
	printed := run(command)
	link, topic, _ := strings.Cut(printed, "\n")
	_, secret, _ := strings.Cut(link, "#pair=")
	rig.WantText(t, run(`curl -sk --resolve approve.example.org:443:127.0.0.1 -H "Authorization: Bearer `+secret+`" https://approve.example.org/api/hello`), `"admin":"admin4"`)
	rig.WantText(t, run("cat /run/calls"), "enable qmesh-desk")
	if again := run(command); again != printed || strings.Count(run("cat /run/calls")+"\n", "restart qmesh\n") != 2 {
		t.Errorf("running it again restarted the daemon, or changed %q to %q", printed, again)
	}

	id := run("qmesh set lease 24h --key admin1 --yes 2>/run/said.log")
	d.wait("the phone is notified", func() bool {
		return strings.Contains(run("curl -s "+topic+"/json?poll=1"), "https://approve.example.org/#id="+id)
	})
	if lost := run(command + " --new-browser"); strings.Contains(lost, secret) || strings.Contains(lost, topic) {
		t.Errorf("a lost phone keeps its link or its topic: %s", lost)
	}
	// This restarts no daemon, whose service would take over what root has made.
	rig.WantText(t, run("rm -r /var/lib/qmesh/desk-certificate; "+command), "#pair=")
}
