package guards

import (
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

func addInterfaces(h *ns.Host, pairs int) {
	var batch strings.Builder
	for i := range pairs {
		fmt.Fprintf(&batch, "link add v%d type veth peer name w%[1]d\nlink set v%[1]d up\nlink set w%[1]d up\n", i)
	}
	h.Run("ip", "-batch", h.Write("interfaces", batch.String()))
}

func TestTheDaemonSurvivesWhatTheHostDoesToItsInterfaces(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop, elsewhere := m.Join("laptop", "clinic"), ns.NewHost(t, "container")
	m.Gateway.Echo(":104")
	care := rig.StartTransfer(t, laptop.Host, m.Gateway.Addr+":104")

	// While it is paused, as under memory pressure, the announcements overflow.
	m.Gateway.Shell(fmt.Sprint("kill -STOP ", m.Gateway.Daemon.PID))
	addInterfaces(m.Gateway.Host, 100)
	m.Gateway.Shell(fmt.Sprint("for i in 1 2 3 4 5 6; do seq 0 4999 | awk '{print \"route replace 172.16.\" int($1/250) \".\" $1%250 \" dev v0 metric '$i'\"}' | ip -batch -; done; ",
		"ip link del v0; kill -CONT ", m.Gateway.Daemon.PID))
	care.Advances(t)
	for _, blow := range []string{"link del qmesh0", "link set qmesh0 down", "addr flush dev qmesh0", "link set qmesh0 mtu 600",
		"link set qmesh0 down name renamed", "link set qmesh0 netns " + elsewhere.PID()} {
		t.Log(blow)
		m.Gateway.Shell("ip " + blow)
		rig.MustEcho(t, laptop.Host, "udp", m.Gateway.Addr+":104", 5000)
		ns.Eventually(t, "the interface", func() error {
			_, err := m.Gateway.Try("sh", "-c", "ip addr show qmesh0 | grep -q 'UP.*mtu 1280'")
			return err
		})
	}
	if care.Advances(t); care.Stop() != nil {
		t.Error("a connection did not outlive all that")
	}
}

func TestTheDaemonUnderNohupWithMetricsOnItsMeshAddress(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nohup")
	if signal.Ignored(syscall.SIGHUP) { // the tests run under nohup. A child inherits that, but not a handler
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic", "--metrics", "10.52.0.3:9747") // which it does not have until it is admitted
	scrape := func() {
		ns.Eventually(t, "the metrics", func() error {
			c, err := m.Gateway.Dial("tcp", laptop.Addr+":9747", 1e9)
			if err == nil {
				c.Close()
			}
			return err
		})
	}
	scrape()
	program := laptop.Run("readlink", fmt.Sprintf("/proc/%d/exe", laptop.Daemon.PID))
	laptop.Daemon.Stop(syscall.SIGHUP) // without nohup a hang-up still stops it
	daemon := laptop.Start("nohup", program, "up", "--state", "state", "--metrics", laptop.Addr+":9747")
	scrape()
	laptop.Shell(fmt.Sprintf("kill -HUP %d; sleep 1", daemon.PID))
	if !laptop.Status().Running {
		t.Error("a hang-up under nohup stopped the daemon")
	}
}

const tailscale = `ip tuntap add tailscale0 mode tun; ip addr add 100.71.7.9/32 dev tailscale0; ip link set tailscale0 up
	ip route add 100.100.100.100 dev tailscale0 table 52; ip rule add priority 5270 lookup 52
	iptables -N ts-input; iptables -A INPUT -j ts-input; iptables -A ts-input -s 100.64.0.0/10 ! -i tailscale0 -j DROP`

// The other programs are stood in for by their interfaces and rules.
func TestBesideOtherProgramsItWorksOrNamesTheLine(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft", "iptables")
	for name, c := range map[string]struct {
		options     []string
		setUp, line string
	}{
		"Tailscale":                   {setUp: tailscale},
		"Tailscale and the old range": {[]string{"--range", "100.96.0.0/12"}, tailscale, "iptables -I ts-input"},
		"Docker":                      {nil, "iptables -N DOCKER-USER; iptables -P FORWARD DROP; iptables -A FORWARD -j DOCKER-USER", "iptables -I DOCKER-USER"},
		"iptables":                    {nil, "iptables -P INPUT DROP; iptables -A INPUT -i lo -j ACCEPT", "iptables -t filter -I INPUT"},
		"nftables": {nil, `nft 'table inet filter { chain input { type filter hook input priority 0; iif lo accept; udp dport 41820 accept; reject; }
			chain output { type filter hook output priority 0; policy drop; oif { lo, eth0, eth1 } accept; }; }'`, "nft insert rule inet filter"},
		"wg-quick": {setUp: `ip tuntap add wg0 mode tun; ip link set wg0 up; ip route add default dev wg0 table 51820
			ip rule add not fwmark 51820 table 51820; ip rule add table main suppress_prefixlength 0`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := ns.NewMesh(t, 1, c.options...)
			gateway, laptop := m.Gateway, m.Join("laptop", "clinic")
			routedBox(t, gateway, "box")
			greet(t, gateway.Host, ":104")
			m.Change("route", "add", "gateway", "192.168.1.0/24")
			awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
			gateway.Shell(c.setUp)
			var typed []string
			ns.Eventually(t, "the mesh to work", func() error {
				got := greeter(laptop.Host, gateway.Addr+":104") + " " + greeter(laptop.Host, "192.168.1.9:104")
				if got == "gateway box" {
					return nil
				}
				for _, line := range regexp.MustCompile(`firewall has dropped .*run '(.*)'`).FindAllStringSubmatch(strings.Join(gateway.Status().Warnings, "\n"), -1) {
					gateway.Shell(line[1])
					typed = append(typed, line[1])
				}
				return fmt.Errorf("got %s after %q", got, typed)
			})
			if all := strings.Join(typed, "\n"); !strings.Contains(all, c.line) || (c.line == "") != (all == "") {
				t.Errorf("it took %q, want %q", typed, c.line)
			}
			gateway.Await("the warning to end", func(s api.Status) bool { return !rig.HasWarning(s, "has dropped") })
			if c.setUp == tailscale {
				ns.Eventually(t, "Tailscale's own resolver", func() error {
					_, err := gateway.Try("sh", "-c", "ip route get 100.100.100.100 | grep tailscale0")
					return err
				})
			}
		})
	}
}

// Neither machine hears of the tunnel's smaller MTU, since their own firewalls drop ICMP.
func TestSubnetToSubnetTCPWithoutICMP(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	far, wiring := m.Join("far", "clinic"), ns.NewSwitch(t)
	box, _ := routedBox(t, m.Gateway, "box")
	far.Plug(wiring, "192.168.2.1/24").Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	scanner := ns.NewHost(t, "scanner").Plug(wiring, "192.168.2.9/24")
	scanner.Shell("ip route add default via 192.168.2.1")
	for _, h := range []*ns.Host{box, scanner} {
		h.Shell("ip link set eth0 gso_max_segs 1; nft 'table ip f { chain c { type filter hook input priority 0; ip protocol icmp drop; }; }'")
	}
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	m.Change("route", "add", "far", "192.168.2.0/24")
	m.Change("rules", "add", "clinic", "192.168.2.9 -> 192.168.1.9 tcp/105")
	box.Echo(":105")
	rig.MustEcho(t, scanner, "tcp", "192.168.1.9:105", 1_000_000)
}

func TestASecondDaemonOnTUNIsRefused(t *testing.T) {
	t.Parallel()
	gateway := ns.NewMesh(t, 1).Gateway
	gateway.Qmesh("--state", "second", "join", gateway.Qmesh("invite"), "--name", "second")
	if _, err := gateway.TryQmesh("--state", "second", "up", "--interface", "qmesh1", "--listen", ":41821"); err == nil || !strings.Contains(err.Error(), "another qmesh daemon") {
		t.Errorf("got %v", err)
	}
}

func TestADamagedFenceIsNamedAndMadeAfresh(t *testing.T) {
	t.Parallel()
	gateway := ns.NewMesh(t, 1).Gateway
	gateway.Daemon.Stop(os.Kill)
	gateway.Write("state/fence", `{"version":1,"fen`)
	if _, err := gateway.TryQmesh("guard"); err == nil || !strings.Contains(err.Error(), "state/fence") {
		t.Errorf("got %v", err)
	}
	gateway.Up()
	gateway.Shell("until grep -q 10.52.0.0/14 state/fence; do sleep 0.05; done")
}
