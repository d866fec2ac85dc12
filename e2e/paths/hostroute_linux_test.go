package paths

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// countPackets starts counting the packets that reach h and match an nftables expression.
func countPackets(h *ns.Host, name, match string) (count func() int) {
	h.Run("nft", fmt.Sprintf("table ip %s { chain c { type filter hook prerouting priority -400; %s counter; }; }", name, match))
	return func() int {
		n, _ := strconv.Atoi(regexp.MustCompile(`packets (\d+)`).FindStringSubmatch(h.Run("nft", "list table ip "+name))[1])
		return n
	}
}

const refuseTCPFallback = "table ip udponly { chain c { type filter hook input priority 0; tcp dport 41820 drop; }; }"

func TestKernelGatewayFollowsItsRouteToASpareUplinkAndBack(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	const byMetric, fibreAgain = "ip route add default via 192.168.1.1 metric 50", "ip route del default metric 50"
	const bySource = `ip rule add from 203.0.113.10 lookup 10; ip route add default via 203.0.113.1 table 10
		ip rule add from 192.168.1.2 lookup 11; ip route add default via 192.168.1.1 table 11`
	for name, c := range map[string]struct{ setUp, away, back string }{
		"the route is replaced":     {"", "ip route replace default via 192.168.1.1 metric 100", "ip route replace default via 203.0.113.1 metric 100"},
		"a better metric":           {"", byMetric, fibreAgain},
		"each address has its rule": {bySource, byMetric, fibreAgain},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, fibre := ns.NewMesh(t, 1), ns.NewSwitch(t)
			provider, mobile := m.NewHost("provider").Plug(fibre, "203.0.113.1/24"), rig.NewNATSite(t, m, "")
			provider.Shell("echo 1 > /proc/sys/net/ipv4/ip_forward")
			m.Gateway.Shell("ip route add 203.0.113.0/24 via 10.0.0.2")
			m.Gateway.Run("nft", refuseTCPFallback)
			m.Gateway.Echo(":104")
			clinic := m.NewDevice("clinic-gateway")
			clinic.Plug(fibre, "203.0.113.10/24").Plug(mobile.LAN, "192.168.1.2/24")
			clinic.Shell("ip link del eth0; ip route add default via 203.0.113.1 metric 100\n" + c.setUp)
			rig.AdmitPlugged(m, clinic, "--endpoint", "203.0.113.10:41820")
			x := rig.StartTransfer(t, clinic.Host, m.Gateway.Addr+":104")

			provider.Run("nft", "table ip dead { chain c { type filter hook forward priority 0; policy drop; }; }")
			clinic.Shell(c.away)
			began := time.Now()
			x.Advances(t)
			t.Log("gap:", time.Since(began))
			metered := countPackets(mobile.Router, "metered", "iif eth1")
			misaddressed := countPackets(mobile.Router, "misaddressed", "ip saddr 203.0.113.10")
			x.Advances(t)
			if metered() == 0 || misaddressed() > 0 {
				t.Errorf("the spare uplink got %d packets, %d of them from the fibre's address", metered(), misaddressed())
			}

			provider.Run("nft", "delete table ip dead")
			clinic.Shell(c.back)
			ns.Eventually(t, "the transfer to leave the spare uplink", func() error {
				before := metered()
				if x.Advances(t); metered() > before {
					return fmt.Errorf("it carried %d more packets", metered()-before)
				}
				return nil
			})
			if err := x.Stop(); err != nil {
				t.Error(err)
			}
		})
	}
}

// The router keeps its NAT entries when its address changes, for as long as packets use them.
func TestKernelLaptopLeavesAStaleNATEntry(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	m.Gateway.Run("nft", refuseTCPFallback)
	m.Gateway.Echo(":104")
	home := rig.NewNATSite(t, m, "")
	renumber := func(last int) {
		home.Router.Shell(fmt.Sprintf("ip -4 addr flush dev eth0; ip addr add 10.0.0.%d/24 dev eth0", last))
		home.Router.Run("nft", fmt.Sprintf("flush chain ip router out; add rule ip router out oif eth0 snat to 10.0.0.%d", last))
		m.Gateway.Shell("ip neigh flush all")
	}
	renumber(100)
	laptop := home.Join("laptop")
	x := rig.StartTransfer(t, laptop.Host, m.Gateway.Addr+":104")
	for _, last := range []int{101, 102} { // the second time, it is the spare port's entry
		renumber(last)
		began := time.Now()
		x.Advances(t)
		t.Log("gap:", time.Since(began))
	}
	if err := x.Stop(); err != nil {
		t.Error(err)
	}

	laptop.Daemon.Stop(os.Kill) // it starts again on the first port, whose entry is still there
	laptop.Up()
	rig.KernelRoute(t, laptop, m.Gateway, "direct 10.0.0.1:41820")
}

func TestKernelContainersLeaveTheTCPFallbackAlone(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	m.Gateway.Echo(":104")
	site := rig.NewNATSite(t, m, "")
	site.Router.Run("nft", "table ip walled { chain c { type filter hook forward priority 0; meta l4proto udp drop; }; }")
	server, container := site.Join("server"), ns.NewHost(t, "container")
	rig.KernelRoute(t, server, m.Gateway, "tcp 10.0.0.1:41820")
	x := rig.StartTransfer(t, server.Host, m.Gateway.Addr+":104")
	dials := countPackets(site.Router, "dials", "iif eth1 tcp flags == syn")
	for i := range 3 {
		server.Shell(fmt.Sprintf(`ip link add docker0 type bridge; ip addr add 172.17.%d.1/24 dev docker0; ip link set docker0 up
			ip link add veth0 type veth peer name eth0 netns %s; ip link set veth0 master docker0 up`, i, container.PID()))
		container.Shell("ip link set eth0 up")
		time.Sleep(1500 * time.Millisecond) // the kernel may hold the news of a carrier for a second
		server.Shell("ip link del veth0")
		x.Advances(t)
		server.Shell("ip link del docker0")
		x.Advances(t)
	}
	if n := dials(); n > 0 {
		t.Errorf("the server dialled %d times", n)
	}
	if err := x.Stop(); err != nil {
		t.Error(err)
	}
}

// serveWebProxy lets one user reach port 443 of the gateway, which only the proxy knows as gateway.example.
func serveWebProxy(l net.Listener, h *ns.Host) {
	_ = http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		known := r.Host == "10.0.0.1:443" || r.Host == "gateway.example:443"
		if r.Method != http.MethodConnect || !known || r.Header.Get("Proxy-Authorization") != "Basic bnVyc2U6cEBzcw==" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		far, err := h.Dial("tcp4", "10.0.0.1:443", 5*time.Second)
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		defer far.Close()
		near, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer near.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go io.Copy(near, far) //nolint:errcheck // it ends with the connection
		_, _ = io.Copy(far, near)
	}))
}

func TestKernelLaptopWhoseOnlyWayOutIsAWebProxy(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	for _, endpoint := range []string{"tcp://10.0.0.1:443", "tcp://gateway.example:443"} {
		t.Run(endpoint[len("tcp://"):], func(t *testing.T) {
			t.Parallel()
			m := ns.NewMesh(t, 1, "--endpoint", endpoint)
			m.Gateway.Echo(":104")
			office := rig.NewNATSite(t, m, "")
			office.Router.Shell("echo 0 > /proc/sys/net/ipv4/ip_forward")
			go serveWebProxy(listenInside(t, office.Router, net.Listen, "tcp4", ":3128"), office.Router)
			laptop := m.NewDevice("laptop")
			laptop.Plug(office.LAN, "192.168.1.2/24").Shell("ip link del eth0; ip route add default via 192.168.1.1")
			laptop.Env = []string{"HTTPS_PROXY=http://nurse:p%40ss@192.168.1.1:3128", "NO_PROXY=", "no_proxy="}
			rig.AdmitPlugged(m, laptop)
			if err := rig.StartTransfer(t, laptop.Host, m.Gateway.Addr+":104").Stop(); err != nil {
				t.Error(err)
			}
			m.Join("stolen", "clinic").Daemon.Stop(os.Kill)
			m.Sign(0, "remove", "stolen")
			rig.Lacks(t, laptop, "stolen")
		})
	}
}
