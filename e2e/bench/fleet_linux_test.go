package bench

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	ns "qmesh/internal/proof/netnstest"
)

// A fleet is some hosts in one tunnel program's network. The first is the anchor, at 10.0.0.1 on the switch:
// qmesh's gateway, or Nebula's lighthouse and relay.
type fleet struct {
	plan
	tb      testing.TB
	name    string
	wire    *ns.Host
	hosts   []*ns.Host
	addrs   []string
	daemons []*ns.Process
}

// A plan is what a fleet is to be.
type plan struct {
	size int
	// relayed is set if the hosts can reach each other only through the anchor.
	relayed bool
	// plug connects each host but the first, and cores gives each its cores.
	plug  func(f *fleet, host int)
	cores func(host int) []int
}

// newFleet takes a peer as -tun.peer does, of the kind qmesh or nebula.
func newFleet(tb testing.TB, peer string, p plan) *fleet {
	name, rest, _ := strings.Cut(peer, "=")
	kind, line, _ := strings.Cut(rest, ":")
	f := &fleet{plan: p, tb: tb, name: name}
	switch command := strings.Fields(line); {
	case kind == "qmesh" && len(command) > 0:
		f.startQmesh(command[0], command[1:])
	case kind == "nebula" && len(command) > 0:
		f.startNebula(command[0])
	default:
		tb.Fatalf("a fleet needs a qmesh or a nebula, not %q", peer)
	}
	return f
}

func (f *fleet) addHosts(wire, anchor *ns.Host) {
	f.wire, f.hosts = wire, []*ns.Host{anchor}
	for i := 1; i < f.size; i++ {
		f.hosts = append(f.hosts, ns.NewHost(f.tb, fmt.Sprint("h", i)))
		f.plug(f, i)
	}
}

func (f *fleet) start(host int, command ...string) {
	f.daemons = append(f.daemons, f.hosts[host].Start(slices.Concat(pinTo(f.cores(host)), command)...))
}

func (f *fleet) startQmesh(program string, options []string) {
	m := ns.NewMeshOf(f.tb, program, 1)
	f.addHosts(m.Switch, m.Gateway.Host)
	invitation, inventory := m.Gateway.Qmesh("invite"), []string{"request"}
	for _, h := range f.hosts[1:] {
		inventory = append(inventory, h.Run(program, "--state", "state", "join", invitation, "--name", h.Name))
	}
	m.Change("add", "--network", "clinic", "--csv", m.Gateway.Write("inventory.csv", strings.Join(inventory, "\n")))
	m.Gateway.Daemon.Stop(os.Interrupt)
	for i := range f.hosts {
		f.start(i, append([]string{program, "--state", "state", "up"}, options...)...)
	}
	for _, h := range f.hosts {
		ns.Eventually(f.tb, f.name+"'s lease", func() error {
			out, err := h.Try("sh", "-c", program+` --state state status --json | grep -q '"valid"' && ip -4 -br addr show qmesh0 | grep /`)
			if err == nil {
				f.addrs = append(f.addrs, strings.TrimSuffix(strings.Fields(out)[2], "/32"))
			}
			return err
		})
	}
}

// startNebula lowers the MTU for a relay, which needs that.
func (f *fleet) startNebula(program string) {
	wire := ns.NewSwitch(f.tb)
	f.addHosts(wire, ns.NewHost(f.tb, "anchor").Plug(wire, "10.0.0.1/24"))
	signNebula(f.hosts[0], program, f.size)
	for i, h := range f.hosts {
		role, mtu := `lighthouse: {hosts: ["10.9.0.1"]}`, 1440
		if f.relayed {
			role, mtu = role+"\n"+`relay: {relays: ["10.9.0.1"]}`, 1408
		}
		if i == 0 {
			role = "lighthouse: {am_lighthouse: true}\nrelay: {am_relay: true}"
		}
		config := fmt.Sprintf(nebulaConfig, f.hosts[0].Dir, i+1, 1, min(len(f.cores(i)), 2), mtu) + role
		f.start(i, program, "-config", h.Write("nebula.yml", config))
		f.addrs = append(f.addrs, fmt.Sprint("10.9.0.", i+1))
	}
}

func (f *fleet) reach(from, to int) {
	ns.Eventually(f.tb, f.name, func() error { _, err := f.hosts[from].Try("ping", "-c1", "-W1", f.addrs[to]); return err })
}
