package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"qmesh/internal/chain/chaintest"
	ns "qmesh/internal/netnstest"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// A contender is one way for the client to reach the server.
type contender struct {
	name, server string
	daemons      []*ns.Process
	// One value for each round.
	gbits, cpu, micros []float64
}

func (c *contender) cpuSeconds() (total float64) {
	for _, p := range c.daemons {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID))
		for _, field := range strings.Fields(string(stat))[13:15] { // user and system time, in hundredths
			ticks, _ := strconv.ParseFloat(field, 64)
			total += ticks / 100
		}
	}
	return total
}

func (c *contender) measure(b *testing.B, client *ns.Host) {
	var times []float64
	for _, match := range regexp.MustCompile(`time=([0-9.]+)`).FindAllStringSubmatch(client.Run("ping", "-n", "-c200", "-i0.002", c.server), -1) {
		ms, _ := strconv.ParseFloat(match[1], 64)
		times = append(times, 1000*ms)
	}
	var report struct {
		End struct {
			Received struct{ Bytes, Seconds float64 } `json:"sum_received"`
		}
	}
	before := c.cpuSeconds()
	if err := json.Unmarshal([]byte(client.Run("iperf3", "--json", "-t3", "-c", c.server)), &report); err != nil {
		b.Fatal(err)
	}
	gb := report.End.Received.Bytes / 1e9
	c.gbits, c.cpu, c.micros = append(c.gbits, 8*gb/report.End.Received.Seconds), append(c.cpu, (c.cpuSeconds()-before)/gb), append(c.micros, middle(times))
}

func middle(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// bareWireGuard is the same release of wireguard-go that qmesh is built on. The hosts are 10.0.0.1 and 10.0.0.2.
func bareWireGuard(b *testing.B, program string, hosts []*ns.Host, n, mtu int) *contender {
	c := &contender{name: fmt.Sprintf("wireguard-go, MTU %d", mtu), server: fmt.Sprintf("10.%d.0.1", n)}
	name := fmt.Sprint("wg", n)
	var keys []string
	for _, h := range hosts {
		keys = append(keys, h.Shell("wg genkey | tee "+name+" | wg pubkey"))
		c.daemons = append(c.daemons, h.Start(program, "-f", name))
	}
	for i, h := range hosts {
		ns.Eventually(b, name, func() error {
			_, err := h.Try(strings.Fields(fmt.Sprintf("wg set %s listen-port %d private-key %[1]s peer %[3]s endpoint 10.0.0.%d:%[2]d allowed-ips 0.0.0.0/0", name, 51820+n, keys[1-i], 2-i))...)
			return err
		})
		h.Shell(fmt.Sprintf("ip addr add 10.%d.0.%d/24 dev %s; ip link set %[3]s mtu %d up", n, i+1, name, mtu))
	}
	return c
}

const nebulaConfig = `pki: {ca: %[1]s/ca.crt, cert: %[1]s/%[2]d.crt, key: %[1]s/%[2]d.key}
static_host_map: {"10.9.0.%[3]d": ["10.0.0.%[3]d:4242"]}
listen: {host: 0.0.0.0, port: 4242}
firewall:
  outbound: [{port: any, proto: any, host: any}]
  inbound: [{port: any, proto: icmp, host: any}, {port: 5201, proto: tcp, host: any}]
`

func nebula(hosts []*ns.Host) *contender {
	c := &contender{name: "nebula", server: "10.9.0.1"}
	hosts[0].Shell("nebula-cert ca -name ca; for i in 1 2; do nebula-cert sign -name $i -ip 10.9.0.$i/24; done")
	for i, h := range hosts {
		c.daemons = append(c.daemons, h.Start("nebula", "-config", h.Write("nebula.yml", fmt.Sprintf(nebulaConfig, hosts[0].Dir, i+1, 2-i))))
	}
	return c
}

// BenchmarkTUN sends one TCP stream between two namespaces through each tunnel
// in turn, once a round. qmesh has 100 rules, of which the last allows the stream.
//
//	go test ./e2e -run '^$' -bench TUN -benchtime 7x
func BenchmarkTUN(b *testing.B) {
	ns.Need(b, "ping", "iperf3", "wg", "nebula", "nebula-cert")
	m := ns.NewMesh(b, 1)
	client := m.Join("client", "clinic")
	rules := []string{"rules", "add", "clinic", "any -> any icmp"}
	for i := range 98 {
		rules = append(rules, fmt.Sprintf("tag:role%d -> any tcp", i))
	}
	m.Change(append(rules, "device:client -> device:gateway tcp/5201")...)
	hosts, wireguard := []*ns.Host{m.Gateway.Host, client.Host}, ns.Build(b, "golang.zx2c4.com/wireguard")
	contenders := []*contender{
		{name: "qmesh", server: m.Gateway.Addr, daemons: []*ns.Process{m.Gateway.Daemon, client.Daemon}},
		bareWireGuard(b, wireguard, hosts, 1, 1420), bareWireGuard(b, wireguard, hosts, 2, 1280), nebula(hosts),
	}
	m.Gateway.Start("iperf3", "-s")
	for _, c := range contenders {
		startPing(b, client.Host, c.server).Stop(os.Interrupt)
	}
	for b.Loop() {
		for _, c := range contenders {
			c.measure(b, client.Host)
			time.Sleep(100 * time.Millisecond) // iperf3 listens afresh after each test
		}
	}
	ours := middle(contenders[0].gbits)
	fmt.Printf("%-24s %7s %13s %11s %9s %12s\n", "medians", "Gbit/s", "range", "CPU s/GB", "ping µs", "qmesh ÷ this")
	for _, c := range contenders {
		fmt.Printf("%-24s %7.2f %6.2f–%-6.2f %11.2f %9.0f %12.2f\n",
			c.name, middle(c.gbits), slices.Min(c.gbits), slices.Max(c.gbits), middle(c.cpu), middle(c.micros), ours/middle(c.gbits))
	}
	b.ReportMetric(ours, "Gbit/s")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkAccessAt9800Members times what a user waits for, on two real daemons
// with TUN, in one network of 9,800 members. The others are off.
//
//	go test ./e2e -run '^$' -bench AccessAt9800 -benchtime 5x
func BenchmarkAccessAt9800Members(b *testing.B) {
	ns.Need(b, "ping", "dig")
	m := ns.NewMesh(b, 1)
	laptop := m.Join("laptop", "clinic")
	inventory, scope := []string{"request"}, wire.Scope{Log: laptop.Status().Log}
	for i := range 9798 {
		name := fmt.Sprint("device", i)
		request, err := roster.NewRequest(scope, chaintest.Key(1, name), wire.TunnelKey(chaintest.TunnelKey(1, name).PublicKey().Bytes()), name)
		if err != nil {
			b.Fatal(err)
		}
		inventory = append(inventory, request.String())
	}
	m.Change("add", "--network", "clinic", "--csv", m.Gateway.Write("inventory.csv", strings.Join(inventory, "\n")))
	m.Change("rules", "add", "clinic", "any -> any icmp")
	until := func(script string) func() {
		return func() { laptop.Shell("until " + script + "; do sleep 0.005; done") }
	}
	ping := until("ping -c1 -W0.1 " + m.Gateway.Addr)
	steps := []struct {
		name string
		do   func()
	}{
		{"an empty command", func() { laptop.Run("true") }},
		{"why", func() { laptop.Qmesh("why", "device7", "gateway:104") }},
		{"dig", func() { laptop.Run("dig", "@10.52.0.1", "device7.clinic.qmesh.internal") }},
		{"restart to first ping", func() { laptop.Daemon.Stop(os.Kill); laptop.Up(); ping() }},
		{"signing a route to using it", func() {
			m.Sign(0, "route", "add", "gateway", "192.168.1.0/24")
			m.Sign(0, "rules", "add", "clinic", "any -> 192.168.1.0/24 any")
			until("ip route get 192.168.1.1 | grep -q qmesh0")()
		}},
		{"", func() {
			m.Change("route", "remove", "gateway", "192.168.1.0/24")
			m.Change("rules", "remove", "clinic", "any -> 192.168.1.0/24 any")
		}},
		{"an uplink that covers every member", func() {
			laptop.Shell("ip addr add 100.64.0.9/10 dev eth0")
			until("[ $(ip route show dev qmesh0 | wc -l) -ge 9800 ]")()
			ping()
		}},
		{"", func() {
			laptop.Shell("ip addr del 100.64.0.9/10 dev eth0")
			until("[ $(ip route show table all | wc -l) -lt 100 ]")()
		}},
	}
	times := map[string][]float64{}
	for b.Loop() {
		for _, step := range steps {
			began := time.Now()
			step.do()
			times[step.name] = append(times[step.name], time.Since(began).Seconds()*1000)
		}
	}
	for _, step := range steps {
		if step.name != "" {
			fmt.Printf("%-36s median %6.0f ms, worst %6.0f ms\n", step.name, middle(times[step.name]), slices.Max(times[step.name]))
		}
	}
	b.ReportMetric(0, "ns/op")
}
