package tunnels

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/device/userspace/proxy"
	ns "qmesh/internal/proof/netnstest"
)

// serveEach handles each connection to a port of h, and counts those that are being handled.
func serveEach(t *testing.T, h *ns.Host, address string, handle func(net.Conn)) (open *atomic.Int64) {
	l, err := ns.Inside(h, func() (net.Listener, error) { return net.Listen("tcp", address) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	open = new(atomic.Int64)
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			open.Add(1)
			go func() {
				defer open.Add(-1)
				defer c.Close()
				handle(c)
			}()
		}
	}()
	return open
}

func reaches(t *testing.T, what string, count *atomic.Int64, want int) {
	t.Helper()
	ns.Eventually(t, what, func() error {
		if n := count.Load(); n != int64(want) {
			return fmt.Errorf("%d, want %d", n, want)
		}
		return nil
	})
}

// The stolen device holds idle connections, and has data queued for a slow service.
func TestARemovedDevicesConnectionsEnd(t *testing.T) {
	t.Parallel()
	for name, mode := range map[string][]string{
		"TUN":       nil,
		"userspace": {"--userspace", "--expose", "tcp/104=127.0.0.1:104", "--expose", "tcp/105=127.0.0.1:105"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := ns.NewMesh(t, 1)
			archive, laptop, stolen := m.Join("archive", "clinic", mode...), m.Join("laptop", "clinic"), m.Join("stolen", "clinic")
			echoing := serveEach(t, archive.Host, ":104", func(c net.Conn) { _, _ = io.Copy(c, c) })
			reading := serveEach(t, archive.Host, ":105", func(c net.Conn) {
				_ = c.(*net.TCPConn).SetReadBuffer(32 << 10)
				for _, err := c.Read(make([]byte, 1<<10)); err == nil; _, err = c.Read(make([]byte, 1<<10)) {
					time.Sleep(100 * time.Millisecond)
				}
			})
			care := rig.StartTransfer(t, laptop.Host, archive.Addr+":104")
			dial := func(port string) net.Conn {
				c, err := stolen.Dial("tcp", archive.Addr+port, 30*time.Second)
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { c.Close() })
				return c
			}
			go dial(":105").Write(make([]byte, 64<<20)) //nolint:errcheck // it never finishes
			const held = 100
			for range held {
				dial(":104")
			}
			reaches(t, "connections before the removal", echoing, held+1)

			m.Forget(stolen)
			if err := syscall.Kill(stolen.Daemon.PID, syscall.SIGSTOP); err != nil { // so that it ends nothing itself
				t.Fatal(err)
			}
			m.Change("remove", "stolen")
			reaches(t, "connections after the removal", echoing, 1)
			reaches(t, "the slow service's connections", reading, 0)
			rig.MustEcho(t, laptop.Host, "tcp", archive.Addr+":104", 1000)
			failsAtOnce(t, laptop.Host, "tcp", stolen.Addr+":104")
			care.Advances(t)
			if err := care.Stop(); err != nil {
				t.Errorf("the laptop's transfer: %v", err)
			}
		})
	}
}

// failsAtOnce wants an error other than a timeout.
func failsAtOnce(t *testing.T, from *ns.Host, network, address string) {
	t.Helper()
	if err := rig.Echoes(from, network, address, 100); err == nil || os.IsTimeout(err) {
		t.Errorf("%s to %s/%s: %v, want a refusal", from.Name, network, address, err)
	}
}

func TestAUserspaceGatewayKeepsTakingUDPFlows(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop, monitor, wiring := m.Join("laptop", "clinic"), m.Join("monitor", "clinic"), ns.NewSwitch(t)
	m.Gateway.Plug(wiring, "192.168.1.1/24")
	box := ns.NewHost(t, "box").Plug(wiring, "192.168.1.9/24")
	service, err := ns.Inside(box, func() (net.PacketConn, error) { return net.ListenPacket("udp4", ":53") })
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	go func() {
		buf := make([]byte, 100)
		for _, from, err := service.ReadFrom(buf); err == nil; _, from, err = service.ReadFrom(buf) {
			_, _ = service.WriteTo([]byte(from.String()), from)
		}
	}()
	m.Gateway.Daemon.Stop(syscall.SIGTERM)
	m.Gateway.Up("--userspace")
	m.Change("route", "add", "gateway", "192.168.1.0/24")

	ask := func(h *ns.Host, port int) (seenAs string, err error) {
		c, err := ns.Inside(h, func() (*net.UDPConn, error) {
			return net.DialUDP("udp4", &net.UDPAddr{Port: port}, &net.UDPAddr{IP: net.IPv4(192, 168, 1, 9), Port: 53})
		})
		if err != nil {
			return "", err
		}
		defer c.Close()
		buf := make([]byte, 100)
		_ = c.SetDeadline(time.Now().Add(10 * time.Second))
		_, _ = c.Write([]byte("query"))
		n, err := c.Read(buf)
		return string(buf[:n]), err
	}
	var before string
	ns.Eventually(t, "the routes", func() (err error) {
		if _, err = ask(laptop.Host, 5000); err == nil {
			before, err = ask(monitor.Host, 5000)
		}
		return err
	})
	for i := range 3 * proxy.MaxFlows {
		if _, err := ask(laptop.Host, 20_000+i); err != nil {
			t.Fatalf("query %d: %v", i, err)
		}
	}
	if after, err := ask(monitor.Host, 5000); err != nil || after != before {
		t.Errorf("another member's flow was displaced: the box saw %s and then %s (%v)", before, after, err)
	}
}

// socksReply returns the code with which a SOCKS5 proxy answers a CONNECT.
func socksReply(t *testing.T, h *ns.Host, proxyAddr, name string, port byte) byte {
	t.Helper()
	c, err := h.Dial("tcp", proxyAddr, time.Second)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(10 * time.Second))
	_, _ = fmt.Fprintf(c, "\x05\x01\x00\x05\x01\x00\x03%c%s\x00%c", len(name), name, port)
	reply := make([]byte, 12)
	if _, err := io.ReadFull(c, reply); err != nil {
		t.Fatalf("SOCKS5 to %s:%d: %v", name, port, err)
	}
	return reply[3]
}

func TestSocksNamesTheFailure(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic", "--userspace", "--socks5", ":1080")
	m.Gateway.Echo(":104")
	m.Change("rules", "add", "clinic", "any -> any tcp/104,105")
	for _, c := range []struct {
		name       string
		port, want byte
	}{{"gateway", 104, 0}, {"gateway", 105, 5}, {"gateway", 106, 2}, {"nobody", 104, 4}} {
		if got := socksReply(t, laptop.Host, "127.0.0.1:1080", c.name, c.port); got != c.want {
			t.Errorf("%s:%d gave reply %d, want %d", c.name, c.port, got, c.want)
		}
	}
}

func TestALapsedDeviceRefusesAtOnce(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1, "--lease", "10s")
	archive, laptop := m.Join("archive", "clinic"), m.Join("laptop", "clinic")
	spare := m.Join("spare", "clinic", "--userspace", "--socks5", ":1080")
	archive.Echo(":104")
	open, err := laptop.Dial("tcp", archive.Addr+":104", 30*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	defer open.Close()

	m.Gateway.Daemon.Stop(syscall.SIGTERM)
	for _, d := range []*ns.Device{laptop, spare} {
		d.Await("the lapse", func(s api.Status) bool { return s.Lease == api.LeaseLapsed })
	}
	survived := make(chan error, 1)
	go func() { survived <- rig.RoundTrip(open, 100, time.Minute) }()
	failsAtOnce(t, laptop.Host, "tcp", archive.Addr+":104")
	failsAtOnce(t, laptop.Host, "udp", archive.Addr+":104")
	if got := socksReply(t, spare.Host, "127.0.0.1:1080", "archive", 104); got != 2 {
		t.Errorf("SOCKS5 gave reply %d, want 2", got)
	}
	ns.Eventually(t, "the daemon's log", func() error {
		if !strings.Contains(spare.Daemon.Output(), "lease-lapsed") {
			return errors.New("it does not name the lapse")
		}
		return nil
	})

	m.Gateway.Up()
	if err := <-survived; err != nil {
		t.Errorf("a connection that was open did not outlive the lapse: %v", err)
	}
}

// The archive sleeps through its lease, and wakes just after the only voucher has gone.
func TestALapsedDeviceRefusesOneThatIsLeased(t *testing.T) {
	t.Parallel()
	const lease = 25 * time.Second
	m := ns.NewMesh(t, 1, "--lease", lease.String())
	archive, laptop := m.Join("archive", "clinic"), m.Join("laptop", "clinic")
	archive.Echo(":104")
	archive.Daemon.Stop(syscall.SIGTERM)
	time.Sleep(lease)
	laptop.Await("a fresh lease", func(s api.Status) bool { return s.LeaseLeft > 0.8*s.LeaseLength })
	m.Gateway.Daemon.Stop(syscall.SIGTERM)
	archive.Up()
	ns.Eventually(t, "a refusal", func() error {
		if err := rig.Echoes(laptop.Host, "tcp", archive.Addr+":104", 100); !errors.Is(err, syscall.EHOSTUNREACH) {
			return fmt.Errorf("got %w", err)
		}
		return nil
	})
	if laptop.Status().Lease != api.LeaseValid {
		t.Fatal("nothing was refused until the laptop had lapsed too")
	}
	wantWhy(t, laptop, "archive:104", api.ReachBlocked, "archive has no lease")
}

func TestNamesOverTCPAndEDNS(t *testing.T) {
	t.Parallel()
	ns.Need(t, "dig")
	m := ns.NewMesh(t, 1, "--range", "100.96.0.0/16")
	spare := m.Join("spare", "clinic", "--userspace", "--dns", ":5353")
	for h, server := range map[*ns.Host][]string{m.Gateway.Host: {"@100.96.0.1"}, spare.Host: {"@127.0.0.1", "-p5353"}} {
		query := append(server, "spare.clinic.qmesh.internal")
		rig.Resolves(t, h, spare.Addr, append(query, "+tcp")...)
		for option, want := range map[string]string{"+edns=0": "EDNS: version: 0", "+edns=1": "status: BADVERS"} {
			if got := h.Run(append([]string{"dig", "+noednsnegotiation", option}, query...)...); !strings.Contains(got, want) {
				t.Errorf("dig %s lacks %q:\n%s", option, want, got)
			}
		}
	}
	failsAtOnce(t, m.Gateway.Host, "tcp", "100.96.0.1:853")
}
