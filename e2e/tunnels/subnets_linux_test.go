package tunnels

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/network/packet"
	ns "qmesh/internal/proof/netnstest"
)

const scanner = "192.168.1.50"

// A twin is one of many clinics with the same numbers. Its scanner says which it is.
type twin struct {
	network      string
	gateway      *ns.Device
	lan, scanner *ns.Host
	// unique is the scanner's address in the mesh.
	unique string
}

// newTwin proposes and completes its changes, and does not wait for other devices.
func newTwin(t *testing.T, m *ns.Mesh, network string, options ...string) *twin {
	c := &twin{network: network, gateway: m.NewDevice(network + "-gateway"), lan: ns.NewSwitch(t)}
	c.gateway.Plug(c.lan, "192.168.1.1/24").Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	c.scanner = ns.NewHost(t, network+"-scanner").Plug(c.lan, scanner+"/24")
	c.scanner.Shell("ip route add 10.52.0.0/14 via 192.168.1.1")
	c.scanner.Echo(":7")
	answerWith(t, c.scanner, ":104", func(net.Addr) string { return network })
	request := c.gateway.Qmesh("join", m.Gateway.Qmesh("invite"), "--name", c.gateway.Name)
	c.gateway.Up(options...)
	for _, change := range [][]string{{"add", request, "--network", network}, {"route", "add", c.gateway.Name, "192.168.1.0/24"}} {
		before := m.Gateway.Status().Position
		m.Sign(0, change...)
		m.Gateway.Await("the change", func(s api.Status) bool { return s.Position > before })
	}
	return c
}

func (c *twin) name() string { return "192-168-1-50." + c.network + ".qmesh.internal" }

// answerWith answers each connection and each datagram with a word.
func answerWith(t *testing.T, h *ns.Host, address string, word func(from net.Addr) string) {
	streams, err := ns.Inside(h, func() (net.Listener, error) { return net.Listen("tcp4", address) })
	datagrams, udpErr := ns.Inside(h, func() (net.PacketConn, error) { return net.ListenPacket("udp4", address) })
	if err != nil || udpErr != nil {
		t.Fatal(err, udpErr)
	}
	t.Cleanup(func() { streams.Close(); datagrams.Close() })
	go func() {
		for c, err := streams.Accept(); err == nil; c, err = streams.Accept() {
			go func() { // a caller whose gateway is killed never sends its byte
				_, _ = c.Read(make([]byte, 1))
				_, _ = io.WriteString(c, word(c.RemoteAddr()))
				c.Close()
			}()
		}
	}()
	go func() {
		for _, from, err := datagrams.ReadFrom(nil); err == nil; _, from, err = datagrams.ReadFrom(nil) {
			_, _ = datagrams.WriteTo([]byte(word(from)), from)
		}
	}()
}

func greeting(from *ns.Host, network, address string) (string, error) {
	c, err := from.Dial(network, address, time.Second)
	if err != nil {
		return "", err
	}
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(time.Second))
	if _, err := c.Write([]byte("?")); err != nil {
		return "", err
	}
	word := make([]byte, 100)
	n, err := c.Read(word)
	return string(word[:n]), err
}

// mustGreet waits for an answer, by TCP and by UDP. A wrong one is never waited out.
func mustGreet(t *testing.T, from *ns.Host, address, want string) {
	t.Helper()
	for _, network := range []string{"tcp", "udp"} {
		ns.Eventually(t, fmt.Sprint(from.Name, " to ", network, "/", address), func() error {
			got, err := greeting(from, network, address)
			if err == nil && got != want {
				t.Fatalf("%s reached %s at %s/%s, and not %s", from.Name, got, network, address, want)
			}
			return err
		})
	}
}

// prompted makes a change, and checks what its prompt says.
func prompted(t *testing.T, m *ns.Mesh, want string, args ...string) {
	t.Helper()
	if prompt := m.Prompt(args...); !strings.Contains(prompt, want) {
		t.Errorf("the prompt for %q lacks %q:\n%s", args, want, prompt)
	}
}

func TestOneAddressAtManyClinics(t *testing.T) {
	t.Parallel()
	ns.Need(t, "ping", "nft", "dig")
	clinics := make([]*twin, 6)
	if os.Getenv("QMESH_LONG") != "" {
		clinics = make([]*twin, 140)
	}
	m := ns.NewMesh(t, 1)
	records := m.Join("records", "hq")
	records.Shell("ip route add default via 10.0.0.1")
	// The daemon may look for a gateway's daemon at its address on the LAN, from its main port or a spare one. Nothing else may leave.
	probe := fmt.Sprintf("meta mark %d ip daddr 192.168.1.1 udp dport 41820", packet.SocketMark)
	leaks := rig.Counter(records.Host, "postrouting", probe+" accept; oifname != qmesh0 ip daddr { 192.168.1.0/24, 10.52.0.0/14 }")
	for i := range clinics {
		clinics[i] = newTwin(t, m, fmt.Sprint("clinic-", i), [][]string{nil, nil, {"--userspace"}}[i%3]...)
	}
	allow := func(c *twin) []string {
		return []string{"rules", "add", c.network, "network:hq -> " + scanner + " any", "network:clinic-0,192.168.1.0/24 -> " + scanner + " any"}
	}
	prompted(t, m, "for records, 192.168.1.0/24 leads to clinic-0-gateway (clinic-0)", allow(clinics[0])...)
	mustGreet(t, records.Host, scanner+":104", "clinic-0")
	prompted(t, m, "WARNING: for records, 192.168.1.0/24 stops leading to clinic-0-gateway (clinic-0). It is refused as ambiguous", allow(clinics[1])...)
	for _, c := range clinics[2:] {
		m.Sign(0, allow(c)...)
	}
	for _, c := range clinics {
		ns.Eventually(t, c.name(), func() (err error) {
			if c.unique, err = records.Try("dig", "+short", "@10.52.0.1", c.name()); c.unique == "" {
				return errors.Join(err, errors.New("no answer"))
			}
			return err
		})
		mustGreet(t, records.Host, c.unique+":104", c.network)
		rig.MustEcho(t, records.Host, "tcp", c.unique+":7", 100_000)
		rig.MustEcho(t, records.Host, "udp", c.unique+":7", 5000)
		if out := records.Run("ping", "-c1", "-W5", c.unique); !strings.Contains(out, "from "+c.unique) {
			t.Errorf("another address answered the echo:\n%s", out)
		}
	}
	first, second, third := clinics[0], clinics[1], clinics[2]
	rig.Resolves(t, records.Host, second.name()+".", "@10.52.0.1", "-x", second.unique)
	if err := rig.Echoes(records.Host, "udp", second.unique+":9", 100); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a closed UDP port gave %v, want its ICMP error", err)
	}
	if why := records.Qmesh("why", second.name()+":7"); !strings.Contains(why, "records can reach") {
		t.Errorf("why says:\n%s", why)
	}

	for _, network := range []string{"tcp", "udp"} {
		if got, err := greeting(records.Host, network, scanner+":104"); err == nil || os.IsTimeout(err) {
			t.Errorf("the plain address gave %q, %v by %s, want a refusal", got, err, network)
		}
	}
	status, why := records.Status(), records.Qmesh("why", scanner+":104")
	if !rig.Warns("192.168.1.0/24 is refused as ambiguous")(status) || status.Counters.Drops["ambiguous"] == 0 || !strings.Contains(why, first.name()) {
		t.Errorf("status has %q and %v, and why says:\n%s", status.Warnings, status.Counters.Drops, why)
	}

	// A scanner that calls out is known by its unique address, and reaches its twin at another clinic.
	answerWith(t, records.Host, ":105", func(from net.Addr) string { return strings.Split(from.String(), ":")[0] })
	m.Change("rules", "add", "hq", "network:clinic-1,"+scanner+" -> any any")
	mustGreet(t, second.scanner, records.Addr+":105", second.unique)
	mustGreet(t, first.scanner, second.unique+":104", second.network)

	m.Join("portal", "hq", "--userspace", "--forward", "tcp/127.0.0.1:104="+third.name()+":104", "--forward", "udp/127.0.0.1:104="+third.unique+":104")
	mustGreet(t, m.Devices[len(m.Devices)-1].Host, "127.0.0.1:104", third.network)
	third.scanner.Shell("echo 1 >/proc/sys/net/ipv4/icmp_echo_ignore_all")
	if _, err := records.Try("ping", "-c1", "-W1", third.unique); err == nil {
		t.Error("a gateway in userspace answered for a silent machine")
	}

	stop := askEveryClinic(t, records.Host, clinics[:6])
	study := rig.StartTransfer(t, records.Host, first.unique+":7")
	for _, d := range []*ns.Device{first.gateway, records} {
		d.Daemon.Stop(os.Kill)
		d.Up()
		study.Advances(t)
	}
	m.Forget(second.gateway)
	second.gateway.Daemon.Stop(os.Kill)
	second.gateway.Shell("ip link del eth1")
	spare := m.NewDevice("spare")
	spare.Plug(second.lan, "192.168.1.1/24").Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	second.scanner.Shell("ip neigh flush all")
	request := spare.Qmesh("join", m.Gateway.Qmesh("invite"), "--name", "spare")
	spare.Up()
	prompted(t, m, "the unique addresses of 192.168.1.0/24 in clinic-1, then lead through spare", "add", request, "--replace", second.gateway.Name)
	mustGreet(t, records.Host, second.unique+":104", second.network)
	stop()
	if err := study.Stop(); err != nil || leaks() != 0 {
		t.Errorf("the study ended with %v, and %d packets left in the clear", err, leaks())
	}
}

// askEveryClinic asks each scanner who it is until stopped. Any may be silent for a while, and none may be another.
func askEveryClinic(t *testing.T, from *ns.Host, clinics []*twin) (stop func()) {
	var asking sync.WaitGroup
	done := make(chan struct{})
	for _, c := range clinics {
		asking.Go(func() {
			for round, answers := 0, 0; ; round++ {
				select {
				case <-done:
					if answers == 0 {
						t.Errorf("%s never answered", c.network)
					}
					return
				case <-time.After(5 * time.Millisecond):
				}
				got, err := greeting(from, []string{"tcp", "udp"}[round%2], c.unique+":104")
				if err != nil {
					continue
				}
				if answers++; got != c.network {
					t.Errorf("%s answered for %s", got, c.network)
				}
			}
		})
	}
	stop = sync.OnceFunc(func() { close(done); asking.Wait() })
	t.Cleanup(stop)
	return stop
}
