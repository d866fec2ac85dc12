package tunnels

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

// wantWhy checks the verdict on a flow, and that some step says why.
func wantWhy(t *testing.T, on *ns.Device, flow string, reach api.Reach, reason string) {
	t.Helper()
	var e api.Explanation
	out := on.Qmesh(strings.Fields("why --json " + flow)...)
	if err := json.Unmarshal([]byte(out), &e); err != nil {
		t.Fatal(err)
	}
	if e.Reach != reach || e.Allowed == (reach == api.ReachBlocked) || !strings.Contains(out, reason) {
		t.Errorf("on %s, why %s: want %s and %q, got %s", on.Name, flow, reach, reason, out)
	}
}

func TestWhySaysCanReachOnlyWhenItHasSeenIt(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	archive, laptop, spare := m.Join("archive", "clinic"), m.Join("laptop", "clinic"), m.Join("spare", "clinic", "--userspace", "--expose", "tcp/80=127.0.0.1:80", "--expose", "tcp/81=127.0.0.1:81")
	m.Change("phone", "add", "phone", "--via", "gateway")
	archive.Echo(":104")
	rig.MustEcho(t, laptop.Host, "tcp", archive.Addr+":104", 100)
	for _, d := range []*ns.Device{laptop, spare} {
		wantWhy(t, d, "archive:104", api.ReachSeen, "accepted a connection")
		wantWhy(t, d, "archive", api.ReachSeen, "answered an echo")
		wantWhy(t, d, "archive:105", api.ReachClosed, "nothing listens")
	}
	wantWhy(t, laptop, "spare:104", api.ReachClosed, "no --expose")
	wantWhy(t, laptop, "spare:80", api.ReachClosed, "the service behind that is down")
	spare.Echo(":80")
	wantWhy(t, laptop, "spare:80", api.ReachSeen, "")
	rig.Firewall(spare.Host, "input", "tcp dport 81 drop")
	wantWhy(t, laptop, "spare:81", api.ReachBlocked, "has not answered")
	wantWhy(t, laptop, "archive:104/udp", api.ReachUnknown, "UDP")
	wantWhy(t, archive, "laptop archive:104", api.ReachUnknown, "run this on laptop")
	wantWhy(t, m.Gateway, "laptop archive:104", api.ReachUnknown, "run this on laptop")
	for _, d := range []*ns.Device{m.Gateway, archive, laptop} {
		wantWhy(t, d, "phone archive:104", api.ReachBlocked, "phone has no tunnel to gateway")
	}
	for flow, want := range map[string]bool{"archive:104": true, "archive:105": false, "archive:104/udp": false} {
		if out := laptop.Qmesh("why", flow); strings.Contains(out, "can reach") != want {
			t.Errorf("why %s:\n%s", flow, out)
		}
	}

	spare.Daemon.Stop(os.Kill)
	wantWhy(t, m.Gateway, "spare archive:104", api.ReachUnknown, "spare does not answer") // the two may be cut off together
	wantWhy(t, m.Gateway, "spare:80", api.ReachBlocked, "spare does not answer")
	wantWhy(t, spare, "archive:104", api.ReachBlocked, "not running")
}

func TestWhyNamesTheMachineWhoseFirewallIsInTheWay(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	for name, c := range map[string]struct {
		far                      bool
		hook, rule, flow, reason string
	}{
		"theirs":        {true, "input", "tcp dport 104 drop", "gateway:104", "its firewall stops tcp/104"},
		"ours, out":     {false, "output", "tcp dport 104 drop", "gateway:104", "this machine's own firewall"},
		"ours, back":    {false, "input", "tcp sport 104 drop", "gateway:104", "this machine's own firewall"},
		"ours, an echo": {false, "input", "icmp type echo-reply drop", "gateway", "this machine's own firewall"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := ns.NewMesh(t, 1)
			laptop := m.Join("laptop", "clinic")
			m.Gateway.Echo(":104")
			rig.MustEcho(t, laptop.Host, "tcp", m.Gateway.Addr+":104", 100)
			undo := rig.Firewall(map[bool]*ns.Host{true: m.Gateway.Host, false: laptop.Host}[c.far], c.hook, c.rule)
			wantWhy(t, laptop, c.flow, api.ReachBlocked, c.reason)
			undo()
			wantWhy(t, laptop, c.flow, api.ReachSeen, "")
		})
	}
}

func TestASupportDeviceTellsADeadServiceFromABlockedOne(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	archive, laptop := m.Join("archive", "clinic"), m.Join("laptop", "clinic")
	m.Change("edit", "gateway", "--tag", "qmesh-support")
	position := m.Gateway.Status().Position
	laptop.Await("the tag", func(s api.Status) bool { return s.Position >= position })
	archive.Echo(":104")
	rig.MustEcho(t, laptop.Host, "tcp", archive.Addr+":104", 100)
	wantWhy(t, m.Gateway, "laptop archive:104", api.ReachSeen, "accepted a connection")
	wantWhy(t, m.Gateway, "laptop archive:105", api.ReachClosed, "nothing listens")
	undo := rig.Firewall(archive.Host, "input", "tcp dport 104 drop")
	wantWhy(t, m.Gateway, "laptop archive:104", api.ReachBlocked, "its firewall stops tcp/104")
	undo()
	rig.Firewall(laptop.Host, "output", "tcp dport 104 drop")
	wantWhy(t, m.Gateway, "laptop archive:104", api.ReachBlocked, "laptop's own firewall")
}

func TestALapseIsExplainedToEveryone(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft", "setpriv")
	m := ns.NewMesh(t, 1, "--lease", "10s")
	archive, laptop := m.Join("archive", "clinic"), m.Join("laptop", "clinic")
	asNurse := func(args string) (string, error) {
		return laptop.Try("sh", "-c", "setpriv --reuid=61002 --regid=61002 --clear-groups ./qmesh --state state "+args+" 2>&1")
	}
	laptop.Shell("chmod 755 .; cp " + fmt.Sprintf("/proc/%d/exe", laptop.Daemon.PID) + " qmesh")
	if out, err := asNurse("status"); err != nil || strings.TrimSpace(out) != "qmesh is running. This computer is a member of the mesh, and has a lease." {
		t.Errorf("with nothing to explain, another user was told:\n%s", out)
	}

	// The laptop can talk to the archive, but not to the only voucher.
	rig.Firewall(laptop.Host, "input", "ip saddr 10.0.0.1 drop")
	m.Gateway.Daemon.Stop(syscall.SIGTERM)
	for _, d := range []*ns.Device{laptop, archive} {
		d.Await("the lapse", func(s api.Status) bool { return s.Lease == api.LeaseLapsed })
	}
	wantWhy(t, laptop, "archive:104", api.ReachBlocked, "this device has no lease")
	for args, want := range map[string]string{
		"status":                 "lease has lapsed",
		"status --json":          `"lease":"lapsed"`,
		"why archive:104":        "laptop cannot reach archive:104",
		"why archive:104 --json": "lease has lapsed",
	} {
		if out, err := asNurse(args); err != nil || !strings.Contains(out, want) {
			t.Errorf("%s lacks %q: %v\n%s", args, want, err, out)
		}
	}
	for _, args := range []string{"devices", "why gateway", "why archive gateway"} {
		if out, err := asNurse(args); err == nil || !strings.Contains(out, "permission denied") {
			t.Errorf("%s told another user:\n%s", args, out)
		}
	}
}

func TestStatusOfADeviceThatReachesNobody(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop := m.NewDevice("laptop")
	m.Forget(laptop)
	request := laptop.Qmesh("join", m.Gateway.Qmesh("invite"), "--name", "laptop")
	m.Change("add", request, "--network", "clinic")
	undo := rig.Firewall(laptop.Host, "output", "ip daddr 10.0.0.0/24 drop; ip daddr 224.0.0.0/4 drop")
	laptop.Up()
	laptop.Await("a warning", rig.Warns("in touch with no other device"))
	for _, out := range []string{laptop.Qmesh("status"), laptop.Qmesh("why", "gateway")} {
		if strings.Contains(out, "waiting for the admins") || !strings.Contains(out, "in touch with no other device") {
			t.Errorf("it was added, and says:\n%s", out)
		}
	}
	undo()
}

func TestWhyKnowsWhatStatusKnowsOfASubnet(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, wiring, home := m.Join("laptop", "clinic"), ns.NewSwitch(t), ns.NewSwitch(t)
	m.Gateway.Plug(wiring, "192.168.1.1/24").Shell("echo 0 >/proc/sys/net/ipv4/ip_forward")
	box := ns.NewHost(t, "box").Plug(wiring, "192.168.1.9/24")
	box.Shell("ip route add default via 192.168.1.1")
	box.Echo(":104")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	m.Gateway.Await("a warning", rig.Warns("ip_forward"))
	for _, d := range []*ns.Device{m.Gateway, laptop} {
		wantWhy(t, d, "laptop 192.168.1.9:104", api.ReachBlocked, "on gateway: this device has subnet routes, but the kernel does not forward")
	}
	m.Gateway.Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	wantWhy(t, laptop, "192.168.1.9:104", api.ReachSeen, "")
	wantWhy(t, laptop, "192.168.1.8:104", api.ReachBlocked, "it is off")

	wantWhy(t, laptop, "192.168.1.9 laptop:104", api.ReachBlocked, "only answers")

	// At home the box's address is the router's, which would answer in its place.
	ns.NewHost(t, "router").Plug(home, "192.168.1.9/24").Echo(":104")
	laptop.Plug(home, "192.168.1.50/24").Shell("ip route add default via 192.168.1.9")
	laptop.Await("the clash", rig.Warns("has not proved itself"))
	box.Shell("ip link set eth0 down")
	if out := laptop.Qmesh("why", "192.168.1.9:104"); strings.Contains(out, "can reach") {
		t.Errorf("another machine was taken for the box:\n%s", out)
	}
}

func TestWhyKnowsThatNoRuleAppliesOnOneLAN(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop, wiring := m.Join("laptop", "clinic"), ns.NewSwitch(t)
	m.Gateway.Plug(wiring, "192.168.1.1/24").Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	laptop.Plug(wiring, "192.168.1.50/24")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	m.Change("rules", "add", "clinic", "any -> any icmp")
	ns.Eventually(t, "the other way", func() error {
		if out := laptop.Qmesh("why", "192.168.1.9:104"); !strings.Contains(out, "may get there by another") || !strings.Contains(out, "where no rule applies") {
			return errors.New(out)
		}
		return nil
	})
}

func TestWhyKnowsThatARemovedGatewaysSubnetIsClosed(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop, router := m.Join("laptop", "clinic"), m.Join("router", "clinic", "--userspace")
	m.Join("elsewhere", "other", "--userspace")
	router.Plug(ns.NewSwitch(t), "192.168.1.1/24")
	m.Change("route", "add", "router", "192.168.1.0/24")
	m.Change("route", "add", "elsewhere", "192.168.1.0/24")
	wantWhy(t, laptop, "192.168.1.9:104", api.ReachBlocked, "router could not connect")
	m.Forget(router)
	m.Change("remove", "router")
	wantWhy(t, laptop, "192.168.1.9:104", api.ReachBlocked, "its gateway, router, was removed")
	if _, err := m.Gateway.TryQmesh("edit", "elsewhere", "--join", "clinic", "--yes", "--key", m.Admins[0]); err == nil || !strings.Contains(err.Error(), "is closed since") {
		t.Errorf("another clinic's gateway may take the subnet over by joining: %v", err)
	}
}
