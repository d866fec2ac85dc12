package bench

import (
	"os"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// BenchmarkProxy has a hub send a video through Squid, while the link beyond that falls from 50 Mbit/s to 128 kbit/s.
// It reports how long a removal then takes, and how long until a small call gets through. QMESH names another build to measure.
//
//	go test ./e2e/bench -run '^$' -bench Proxy -benchtime 1x -count 3
func BenchmarkProxy(b *testing.B) {
	ns.Need(b, "nft", "tc", "iperf3", "squid")
	const patience = 150 * time.Second
	m := ns.NewMeshOf(b, program(b), 1, "--endpoint", "tcp://10.0.0.1:443")
	m.Gateway.Echo(":104")
	office := rig.NewNATSite(b, m, "")
	office.Router.Shell("echo 0 > /proc/sys/net/ipv4/ip_forward")
	office.Router.Start("squid", "-N", "-f", office.Router.Write("squid.conf", `http_port 3128
http_access allow all
pid_filename none
access_log none
cache_log /dev/null
pinger_enable off
dns_nameservers 127.0.0.1
visible_hostname proxy
shutdown_lifetime 0 seconds
`))
	laptop := m.NewDevice("laptop")
	laptop.Plug(office.LAN, "192.168.1.2/24").Shell("ip link del eth0; ip route add default via 192.168.1.1")
	laptop.Env = []string{"HTTPS_PROXY=http://192.168.1.1:3128", "NO_PROXY=", "no_proxy="}
	rig.AdmitPlugged(m, laptop)
	m.Join("stolen", "clinic").Daemon.Stop(os.Kill)
	limit := func(rate string) {
		office.Router.Shell("tc qdisc replace dev eth1 root tbf burst 16k latency 300ms rate " + rate)
	}
	limit("50mbit")
	laptop.Start("iperf3", "-s")
	ns.Eventually(b, "the tunnel", func() error { return rig.Echoes(laptop.Host, "tcp", m.Gateway.Addr+":104", 100) })
	m.Gateway.Start("iperf3", "-c", laptop.Addr, "-u", "-b", "5M", "-l", "1000", "-t", "300")
	time.Sleep(10 * time.Second)
	limit("128kbit")
	time.Sleep(5 * time.Second)

	began := time.Now()
	m.Sign(0, "remove", "stolen")
	for strings.Contains(laptop.Qmesh("devices"), "stolen") && time.Since(began) < patience {
		time.Sleep(20 * time.Millisecond)
	}
	b.ReportMetric(time.Since(began).Seconds(), "s/removal")

	for rig.Echoes(laptop.Host, "tcp", m.Gateway.Addr+":104", 100) != nil && time.Since(began) < patience {
		time.Sleep(20 * time.Millisecond)
	}
	b.ReportMetric(time.Since(began).Seconds(), "s/call")
	b.ReportMetric(0, "ns/op")
}
