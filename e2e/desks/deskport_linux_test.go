package desks

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/base/wire"
)

const deskName = "approve.admin4.test"

// A deskPort is a gateway and its desk's port, as anyone on the internet meets them. No browser comes, so the signer is empty.
type deskPort struct {
	loopback
	addr  string
	flags []string
}

func newDeskPort(t *testing.T) deskPort {
	t.Parallel()
	d := deskPort{loopback: loopback{t, t.TempDir()}}
	d.addr = d.freeTCP()
	d.flags = []string{"desk", "admin4", "--url", "https://" + deskName, "--listen", d.addr, "--signer", "."}
	d.write("signer.wasm.gz", "")
	return d
}

func (d deskPort) must(err error) {
	if d.t.Helper(); err != nil {
		d.t.Fatal(err)
	}
}

func (d deskPort) write(name, text string) {
	d.must(os.WriteFile(filepath.Join(d.dir, name), []byte(text), 0o644))
}

// certify writes site.pem, and returns the desk's arguments with it.
func (d deskPort) certify(left time.Duration, more ...string) []string {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	d.must(err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), DNSNames: []string{deskName}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(left),
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	d.must(err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	d.must(err)
	d.write("new.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}))+string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})))
	d.must(os.Rename(filepath.Join(d.dir, "new.pem"), filepath.Join(d.dir, "site.pem")))
	return append(append(d.flags[:len(d.flags):len(d.flags)], "--cert", "site.pem", "--cert-key", "site.pem"), more...)
}

func (d deskPort) dial(from string) (*tls.Conn, error) {
	dialer := &net.Dialer{Timeout: 10 * time.Second, LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
	return tls.DialWithDialer(dialer, "tcp", d.addr, &tls.Config{ServerName: deskName, InsecureSkipVerify: true})
}

func (d deskPort) call(conn net.Conn, path, token, body string) int {
	d.t.Helper()
	req, err := http.NewRequest(map[bool]string{true: "GET", false: "POST"}[body == ""], "https://"+deskName+"/api/"+path, strings.NewReader(body))
	d.must(err)
	req.Header.Set("Authorization", "Bearer "+token)
	d.must(conn.SetDeadline(time.Now().Add(10 * time.Second)))
	d.must(req.Write(conn))
	resp, err := http.ReadResponse(bufio.NewReader(conn), req)
	d.must(err)
	defer resp.Body.Close()
	return resp.StatusCode
}

// pair uses a link as a browser would, and returns the connection and the token.
func (d deskPort) pair(link string) (net.Conn, string) {
	d.t.Helper()
	conn, err := d.dial("127.0.0.1")
	d.must(err)
	d.t.Cleanup(func() { conn.Close() })
	_, secret, _ := strings.Cut(link, "#pair=")
	token := rand.Text()
	if status := d.call(conn, "pair", secret, fmt.Sprintf(`{"key": "%s", "token": %q}`, wire.KeyFromSeed([32]byte{1}).Public(), token)); status != http.StatusOK {
		d.t.Fatalf("pairing by %s: %d", link, status)
	}
	return conn, token
}

func TestALostPhoneIsShutOutOfARunningDesk(t *testing.T) {
	d := newDeskPort(t)
	stopDaemon := d.found()
	link, _ := d.serve("gateway", d.certify(time.Hour)...)
	lost, token := d.pair(link)
	if _, err := d.try("gateway", "desk", "admin5", "--url", "https://"+deskName, "--listen", d.addr, "--new-browser"); err == nil || d.call(lost, "hello", token, "") != http.StatusOK {
		t.Errorf("another admin's name shut the phone out, or gave no error: %v", err)
	}
	stopDaemon()
	next := d.run("gateway", append(d.flags, "--new-browser")...)
	d.upGateway()
	_, used, _ := strings.Cut(link, "#pair=")
	for _, token := range []string{token, used, ""} {
		if status := d.call(lost, "hello", token, ""); status != http.StatusUnauthorized {
			t.Errorf("the lost phone got %d on its open connection", status)
		}
	}
	d.pair(next)
}

func TestAFloodOfSlowRequestsKeepsNoAdminOut(t *testing.T) {
	d := newDeskPort(t)
	d.found()
	link, _ := d.serve("gateway", d.certify(time.Hour)...)
	before, token := d.pair(link)
	for range 4200 {
		conn, err := d.dial("127.0.0.9")
		d.must(err)
		defer conn.Close()
		_, err = io.WriteString(conn, "POST /api/pair HTTP/1.1\r\nHost: "+deskName+"\r\nContent-Length: 10\r\n\r\n")
		d.must(err)
	}
	conns := []net.Conn{before}
	for _, from := range []string{"127.0.0.1", "127.0.0.9"} {
		conn, err := d.dial(from)
		d.must(err)
		defer conn.Close()
		conns = append(conns, conn)
	}
	for _, conn := range conns {
		if status := d.call(conn, "hello", token, ""); status != http.StatusOK {
			t.Errorf("the admin at %v got %d", conn.LocalAddr(), status)
		}
	}
}

// watch runs a command until the test ends. says waits for it to print something.
func (d deskPort) watch(cmd *exec.Cmd) (says func(text string)) {
	out, err := os.CreateTemp(d.dir, "printed")
	d.must(err)
	cmd.Stdout, cmd.Stderr = out, out
	d.must(cmd.Start())
	d.t.Cleanup(func() {
		_, _, _ = cmd.Process.Kill(), cmd.Wait(), out.Close() // it may have ended
		if printed, _ := os.ReadFile(out.Name()); d.t.Failed() {
			d.t.Logf("%v printed:\n%s", cmd.Args, printed)
		}
	})
	return func(text string) {
		d.t.Helper()
		d.wait("it prints "+text, func() bool { printed, _ := os.ReadFile(out.Name()); return strings.Contains(string(printed), text) })
	}
}

func TestAnExpiredCertificateIsNeverServedInSilence(t *testing.T) {
	d := newDeskPort(t)
	d.found()
	d.watch(d.command("gateway", d.certify(-time.Minute)...))("the certificate expired")
	d.wait("the refused desk has ended", func() bool { _, err := net.Dial("tcp", d.addr); return err != nil })
	says := d.watch(d.command("gateway", d.certify(5*time.Minute)...))
	says("has not been renewed")
	d.certify(-time.Minute)
	says("the certificate expired")
	if _, err := d.dial("127.0.0.1"); err == nil {
		t.Error("it serves the expired certificate")
	}
	d.certify(time.Hour)
	_, err := d.dial("127.0.0.1")
	d.must(err)
}

func TestADeskStartedByRootGivesItUp(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	d := newDeskPort(t)
	d.found()()
	d.must(exec.Command("sh", "-c", `chmod 755 "$0/.." && chown -R 61003:61003 "$0"`, d.dir).Run())
	daemon := d.command("gateway", "up", "--userspace")
	daemon.Path, daemon.SysProcAttr = "/proc/self/exe", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 61003, Gid: 61003}}
	d.watch(daemon)
	d.wait("the gateway runs", func() bool {
		_, err := os.Stat(filepath.Join(d.dir, "gateway", "api.sock"))
		return err == nil && d.status("gateway").Running
	})
	desk := d.command("gateway", d.certify(time.Hour)...)
	d.watch(desk)("#pair=")
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", desk.Process.Pid))
	d.must(err)
	rig.WantText(t, string(status), "Uid:\t61003\t61003\t61003", "Gid:\t61003\t61003\t61003", "CapPrm:\t0000000000000000")
	d.pair(d.run("gateway", append(d.flags, "--new-browser")...))
}

func TestNoProcessOfRootsHoldsADesksPort(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	d := newDeskPort(t)
	d.found()
	desk := d.command("gateway", d.certify(time.Hour)...)
	d.watch(desk)("#pair=")
	conn, token := d.pair(d.run("gateway", append(d.flags, "--new-browser")...))
	if status := d.call(conn, "hello", token, ""); status != http.StatusOK {
		t.Fatalf("the admin got %d", status)
	}
	sockets, err := exec.Command("ss", "-Htanp", "src", d.addr).Output()
	d.must(err)
	holders := regexp.MustCompile(`pid=(\d+)`).FindAllStringSubmatch(string(sockets), -1)
	if len(holders) == 0 {
		t.Fatalf("nobody holds the port: %s", sockets)
	}
	for _, holder := range holders {
		status, err := os.ReadFile("/proc/" + holder[1] + "/status")
		d.must(err)
		rig.WantText(t, string(status), "Uid:\t65534\t65534\t65534", "CapPrm:\t0000000000000000")
	}
	d.must(desk.Process.Kill())
	d.wait("a killed desk leaves its port free", func() bool { _, err := net.Dial("tcp", d.addr); return err != nil })
}
