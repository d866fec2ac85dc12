package paths

import (
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// A small router's table holds a few thousand entries, and the clinic's other machines need them too.
// With QMESH_LONG set, the outage outlasts the 2 minutes for which the router remembers an unanswered dial.
func TestKernelAnOutageLeavesTheRoutersTableSmall(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	const hubs, devices = 10, 20
	// The gateway and the three borders always looked. Any other device may be the one that can reach any hub, by UDP or on either
	// TCP port, which takes an entry for each to find out.
	const limit = 300 + (devices-4)*hubs*3
	outage := time.Minute
	if os.Getenv("QMESH_LONG") != "" {
		outage = 150 * time.Second
	}
	m := ns.NewMesh(t, 1, "--endpoint", "tcp://10.0.0.1:443")
	invitation, add, vouchers := m.Gateway.Qmesh("invite"), []string{"add", "--network", "clinic"}, []string{"voucher", "add", "device0"}
	ask := func(d *ns.Device, options ...string) {
		add = append(add, d.Qmesh(append([]string{"join", invitation, "--name", d.Name}, options...)...))
	}
	for i := 2; i <= hubs; i++ {
		hub := m.NewDevice(fmt.Sprint("hub", i))
		ask(hub, "--endpoint", fmt.Sprintf("10.0.0.%d:41820", i), "--endpoint", fmt.Sprintf("tcp://10.0.0.%d:443", i))
		vouchers = append(vouchers, hub.Name)
	}
	clinic := rig.NewNATSite(t, m, "")
	for i := range devices {
		d := m.NewDevice(fmt.Sprint("device", i))
		d.Plug(clinic.LAN, fmt.Sprintf("192.168.1.%d/24", 100+i)).Shell("ip link del eth0; ip route add default via 192.168.1.1")
		ask(d)
	}
	for _, d := range m.Devices[1:] {
		d.Up()
	}
	m.Change(add...)
	m.Change(vouchers...)
	time.Sleep(10 * time.Second) // for the links to settle on the new vouchers

	m.Switch.Run("nft", fmt.Sprintf(`table bridge cut { chain c { type filter hook forward priority 0;
		iifname port%d ether type ip drop; oifname port%[1]d ether type ip drop; }; }`, hubs))
	if _, err := clinic.Router.Dial("tcp4", "10.0.0.1:443", time.Second); err == nil {
		t.Fatal("the uplink still works")
	}
	most, fullest := 0, ""
	for began := time.Now(); time.Since(began) < outage; time.Sleep(time.Second) {
		entries, err := strconv.Atoi(clinic.Router.Shell("cat /proc/sys/net/netfilter/nf_conntrack_count"))
		if err != nil {
			t.Fatal(err)
		}
		if entries > most {
			most, fullest = entries, clinic.Router.Shell(byKind)
		}
	}
	t.Logf("most entries: %d\n%s", most, fullest)
	if most > limit {
		t.Errorf("the router held more than %d entries", limit)
	}
}

// byKind counts a router's entries by protocol and state, and by whether they come from a spare port.
const byKind = `awk '{print $3, ($3 == "tcp" ? $6 : (/sport=41820 dport=41820/ ? "main" : "spare")), (/UNREPLIED/ ? "unanswered" : "answered")}' /proc/net/nf_conntrack | sort | uniq -c`
