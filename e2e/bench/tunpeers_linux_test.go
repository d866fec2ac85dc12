package bench

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	ns "qmesh/internal/proof/netnstest"
)

var tunPeers []string

func init() {
	flag.Func("tun.peer", "`NAME=KIND:PROGRAM [ARGS]` to measure after this qmesh. KIND is qmesh, wireguard, nebula or other", func(peer string) error {
		tunPeers = append(tunPeers, peer)
		return nil
	})
}

// A contender is a tunnel between a server and a client of its own, at 10.0.0.1 and 10.0.0.2 on one cable.
type contender struct {
	name, server string
	hosts        [2]*ns.Host
	// up starts one end. Its command must begin with pin, which confines it to some cores.
	up func(end int, pin []string, cores int) *ns.Process
}

func newContender(b *testing.B, peer string) *contender {
	name, rest, _ := strings.Cut(peer, "=")
	kind, line, _ := strings.Cut(rest, ":")
	prepare, ok := map[string]func(*contender, *testing.B, []string){
		"qmesh": (*contender).qmesh, "wireguard": (*contender).wireGuard, "nebula": (*contender).nebula, "other": (*contender).other,
	}[kind]
	if !ok || strings.TrimSpace(line) == "" {
		b.Fatalf("cannot read -tun.peer %q", peer)
	}
	c := &contender{name: name, server: "10.9.0.1", hosts: [2]*ns.Host{ns.NewHost(b, "server"), ns.NewHost(b, "client")}}
	prepare(c, b, strings.Fields(line))
	return c
}

// qmesh has 100 rules, of which the last ones allow the traffic.
func (c *contender) qmesh(b *testing.B, line []string) {
	m := ns.NewMeshOf(b, line[0], 1)
	devices := []*ns.Device{m.Gateway, m.Join("client", "clinic")}
	rules := []string{"rules", "add", "clinic", "any -> any icmp"}
	for i := range 97 {
		rules = append(rules, fmt.Sprintf("tag:role%d -> any tcp", i))
	}
	m.Change(append(rules, "device:client -> device:gateway tcp/5201-5204", "device:client -> device:gateway udp/5201")...)
	for i, d := range devices {
		d.Daemon.Stop(os.Interrupt)
		d.Shell("ip link del eth0")
		c.hosts[i] = d.Host
	}
	c.server = m.Gateway.Addr
	c.up = func(end int, pin []string, _ int) *ns.Process {
		devices[end].Env = pin
		devices[end].Up(line[1:]...)
		return devices[end].Daemon
	}
}

func (c *contender) wireGuard(b *testing.B, line []string) {
	ns.Need(b, "wg")
	var keys []string
	for _, h := range c.hosts {
		keys = append(keys, h.Shell("wg genkey | tee key | wg pubkey"))
	}
	c.up = func(end int, pin []string, _ int) *ns.Process {
		h := c.hosts[end]
		p := h.Start(append(pin, line[0], "-f", "wg0")...)
		ns.Eventually(b, c.name, func() error {
			_, err := h.Try(strings.Fields(fmt.Sprintf("wg set wg0 listen-port 51820 private-key key peer %s endpoint 10.0.0.%d:51820 allowed-ips 0.0.0.0/0", keys[1-end], 2-end))...)
			return err
		})
		h.Shell(fmt.Sprintf("ip addr add 10.9.0.%d/24 dev wg0; ip link set wg0 mtu 1420 up", end+1))
		return p
	}
}

// nebulaConfig is tuned for speed. Without its two offloads, Nebula is six times slower.
const nebulaConfig = `pki: {ca: %[1]s/ca.crt, cert: %[1]s/%[2]d.crt, key: %[1]s/%[2]d.key}
static_host_map: {"10.9.0.%[3]d": ["10.0.0.%[3]d:4242"]}
listen: {host: 0.0.0.0, port: 4242, read_buffer: 10485760, write_buffer: 10485760, udp_offloads: true}
cipher: aes
routines: %[4]d
tun: {mtu: %[5]d, use_offloads: true}
firewall:
  outbound: [{port: any, proto: any, host: any}]
  inbound: [{port: any, proto: icmp, host: any}, {port: 5201-5204, proto: any, host: any}]
`

// signNebula needs nebula-cert beside the program.
func signNebula(h *ns.Host, program string, hosts int) {
	h.Shell(fmt.Sprintf("%s-cert ca -name ca; for i in $(seq %d); do %[1]s-cert sign -name $i -ip 10.9.0.$i/24; done", program, hosts))
}

func (c *contender) nebula(_ *testing.B, line []string) {
	signNebula(c.hosts[0], line[0], 2)
	c.up = func(end int, pin []string, cores int) *ns.Process {
		config := fmt.Sprintf(nebulaConfig, c.hosts[0].Dir, end+1, 2-end, cores, 1440)
		return c.hosts[end].Start(append(pin, line[0], "-config", c.hosts[end].Write("nebula.yml", config))...)
	}
}

// other is any program that takes its own address on the cable, its peer's, its address in the tunnel and its number of cores.
func (c *contender) other(_ *testing.B, line []string) {
	c.up = func(end int, pin []string, cores int) *ns.Process {
		args := strings.Fields(fmt.Sprintf("10.0.0.%d 10.0.0.%d 10.9.0.%[1]d/24 %[3]d", end+1, 2-end, cores))
		return c.hosts[end].Start(append(append(pin, line...), args...)...)
	}
}
