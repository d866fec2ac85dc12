package linuxfw

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/netplan"
)

// A probe counts one kind of packet before and after every other program's
// rules. The difference is what they dropped, whatever kind of firewall they are.
type probe struct {
	name, what string
	hook       *nftables.ChainHook
	// The remedies, in which IF stands for the interface and PORT for the daemon's port.
	ufw, firewalld, iptables, nft string
}

const trustIt = "firewall-cmd --permanent --zone=trusted --add-interface=IF; firewall-cmd --reload"

var probes = [...]probe{
	{"in", "packets from the mesh", nftables.ChainHookInput, "allow in on IF", trustIt, "INPUT -i IF", "iifname IF"},
	{"out", "packets for the mesh", nftables.ChainHookOutput, "allow out on IF", trustIt, "OUTPUT -o IF", "oifname IF"},
	{"onward", "packets from the mesh to machines behind this one", nftables.ChainHookForward, "route allow in on IF", trustIt, "FORWARD -i IF", "iifname IF"},
	{"back", "packets for the mesh from machines behind this one", nftables.ChainHookForward, "route allow out on IF", trustIt, "FORWARD -o IF", "oifname IF"},
	{"port", "other devices' packets to UDP port PORT", nftables.ChainHookInput, "allow PORT/udp",
		"firewall-cmd --permanent --add-port=PORT/udp; firewall-cmd --reload", "INPUT -p udp --dport PORT", "udp dport PORT"},
}

const (
	// A warning lasts this long after the last drop, or until the firewall is changed.
	dropsMatterFor = 5 * time.Minute
	// inFlight is ample for a packet to get from one count to the other.
	inFlight      = 10 * time.Millisecond
	counterObject = 1
)

func addCounters(c *nftables.Conn, t *nftables.Table) {
	for _, p := range probes {
		c.AddObj(&nftables.CounterObj{Table: t, Name: p.name + "-before"})
		c.AddObj(&nftables.CounterObj{Table: t, Name: p.name + "-after"})
	}
}

func (r ruleset) probeChains() (chains []*chain) {
	matches := [len(probes)]phrase{from.link(r.tunnel), to.link(r.tunnel), from.link(r.tunnel), to.link(r.tunnel), rule(proto(unix.IPPROTO_UDP), to.port(r.Port))}
	for i, p := range probes {
		for when, priority := range map[string]nftables.ChainPriority{"-before": math.MinInt32 + 1, "-after": late - 1} {
			chains = append(chains, hooked(p.name+when, p.hook, priority, rule(matches[i], phrase{&expr.Objref{Type: counterObject, Name: p.name + when}})))
		}
	}
	return chains
}

// A firewall is what has been seen of other programs' rules.
type firewall struct {
	// table holds the counters.
	table string

	mu      sync.Mutex
	self    netip.Addr
	port    uint16
	dropped [len(probes)]int64
	last    [len(probes)]time.Time
}

func (w *firewall) follow(plan netplan.Plan) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.self, w.port = plan.Address, plan.Port
}

// forget follows a change of the rules, which may have been the remedy.
func (w *firewall) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	counts := w.readCounters()
	for i, p := range probes {
		w.dropped[i], w.last[i] = max(w.dropped[i], counts[p.name+"-before"]-counts[p.name+"-after"]), time.Time{}
	}
}

func (w *firewall) readCounters() map[string]int64 {
	counts := map[string]int64{}
	objects, _ := new(nftables.Conn).GetObjects(table(w.table)) // there are none before the device is admitted
	for _, o := range objects {
		if c, ok := o.(*nftables.CounterObj); ok {
			counts[c.Name] = int64(c.Packets)
		}
	}
	return counts
}

// DroppedByOthers warns of what other programs' rules have lately dropped, with the line that would mend it.
func (f *Filter) DroppedByOthers() (warnings []string) {
	w := &f.others
	w.mu.Lock()
	defer w.mu.Unlock()
	before, after := w.readCounters(), sync.OnceValue(func() map[string]int64 {
		time.Sleep(inFlight)
		return w.readCounters()
	})
	for i, p := range probes {
		entered := before[p.name+"-before"]
		w.dropped[i] = min(w.dropped[i], entered) // the counters start again if the table does
		if entered-before[p.name+"-after"] > w.dropped[i] {
			if passed, ok := after()[p.name+"-after"]; ok && entered-passed > w.dropped[i] {
				w.dropped[i], w.last[i] = entered-passed, time.Now()
			}
		}
		if time.Since(w.last[i]) < dropsMatterFor {
			text := fmt.Sprintf("this machine's firewall has dropped %s: unless it is meant to, run '%s'", p.what, p.remedy(w.self))
			warnings = append(warnings, strings.NewReplacer("IF", f.tunnel, "PORT", fmt.Sprint(w.port)).Replace(text))
		}
	}
	return warnings
}

// Tailscale drops packets from its range that arrive on other interfaces.
var tailscaleRange = netip.MustParsePrefix("100.64.0.0/10")

// remedy is the line for whichever firewall the machine seems to have.
func (p probe) remedy(self netip.Addr) string {
	chains, _ := new(nftables.Conn).ListChains() // with none, iptables is the best guess
	has := func(name string) bool {
		return slices.ContainsFunc(chains, func(c *nftables.Chain) bool { return c.Name == name || c.Table.Name == name })
	}
	switch {
	case has("ts-input") && p.name == "in" && tailscaleRange.Contains(self):
		return "iptables -I ts-input -i IF -j ACCEPT" // each time that Tailscale starts
	case has("ufw-before-input"):
		return "ufw " + p.ufw
	case has("firewalld"):
		return p.firewalld
	case has("DOCKER-USER") && p.hook == nftables.ChainHookForward:
		return "iptables -I " + strings.Replace(p.iptables, "FORWARD", "DOCKER-USER", 1) + " -j ACCEPT"
	}
	families := map[nftables.TableFamily]string{nftables.TableFamilyIPv4: "ip", nftables.TableFamilyINet: "inet"}
	var lines []string
	for _, c := range chains {
		filters := c.Type == nftables.ChainTypeFilter && c.Hooknum != nil && *c.Hooknum == *p.hook
		if !filters || families[c.Table.Family] == "" || strings.HasSuffix(c.Table.Name, lastingTable) {
			continue
		}
		line := fmt.Sprintf("nft insert rule %s %s %s %s accept", families[c.Table.Family], c.Table.Name, c.Name, p.nft)
		if strings.HasPrefix(p.iptables, c.Name+" ") {
			line = "iptables -t " + c.Table.Name + " -I " + p.iptables + " -j ACCEPT"
		}
		lines = append(lines, line)
	}
	if lines == nil {
		return "iptables -I " + p.iptables + " -j ACCEPT"
	}
	return strings.Join(lines, "; ")
}
