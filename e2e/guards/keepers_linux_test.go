package guards

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

func TestASecondWatchWaitsForTheFirstToEnd(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	d := ns.NewMesh(t, 1).Gateway
	awaitFenced(d, d.Addr)
	d.Daemon.Stop(os.Kill)
	first := startWatch(t, d)
	const watches = "nft list tables ip | grep ' guard-'"
	held := d.Shell(watches)
	d.Background(bootCommand(t, "qmesh-guard-watch.service")...)
	for range 10 {
		d.Shell("nft delete table ip qmesh; until nft list chain ip qmesh ready; do sleep 0.02; done")
		if now := d.Shell(watches); now != held {
			t.Fatalf("both keep the guards:\n%s", now)
		}
	}
	first.Stop(os.Kill)
	d.Shell("nft delete table ip qmesh; until nft list chain ip qmesh ready; do sleep 0.02; done")
}

func TestADaemonWithNoDescriptorFreeLosesNeitherAChangeNorItsClinicsResolver(t *testing.T) {
	t.Parallel()
	m, laptop, _ := laptopBesideAResolver(t)
	laptop.Shell("echo nameserver 192.168.1.9 >resolv.conf; ip route add default via 10.0.0.3")
	laptop.Await("the advice", rig.Warns("qmesh local dns"))
	laptop.Shell(fmt.Sprintf("prlimit --pid %d --nofile=3:; ip addr add 10.52.9.9/24 dev eth0", laptop.Daemon.PID))
	ns.Eventually(t, "a survey to fail", func() error {
		if !strings.Contains(laptop.Daemon.Output(), "cannot list the local networks") {
			return errors.New("none has")
		}
		return nil
	})
	laptop.Shell(fmt.Sprintf("prlimit --pid %d --nofile=1024:", laptop.Daemon.PID))
	laptop.Await("the new address", rig.Warns("clashes with 10.52.9.0/24"))
	m.Change("route", "add", "gateway", "192.168.2.0/24") // so that it saves what it knows now
	awaitFenced(laptop, "192.168.2.0")
	awaitGreeter(t, laptop.Host, "192.168.1.9:53", "box")
}

// The kernel gives a rule with no priority the one before qmesh's, and qmesh then moves ahead of it.
func TestAClashingLANIsStillAnsweredOnceRulesHaveReachedPriorityZero(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, h := m.Join("laptop", "clinic"), newHome(t, m)
	routedBox(t, m.Gateway, "box")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	h.goHome(laptop)
	greet(t, laptop.Host, ":104")
	laptop.Await("the clash", rig.Warns("has not proved itself"))
	awaitGreeter(t, h.printer, "192.168.1.50:104", "laptop")
	laptop.Shell(`for i in $(seq 10); do ip rule add from 172.20.0.$i lookup 52; until ip rule | sed -n 2p | grep -q 'proto 113'; do sleep 0.02; done; done`)
	laptop.Shell("while ip rule | grep -v '^[01]:' | grep -q 'proto 113'; do sleep 0.02; done")
	awaitGreeter(t, h.printer, "192.168.1.50:104", "laptop")
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")

	// So is a LAN behind it that clashes.
	behind, web := ns.NewSwitch(t), m.NewHost("web")
	web.Echo("10.0.0.4:7")
	pc := ns.NewHost(t, "pc").Plug(behind, "192.168.2.9/24")
	greet(t, pc, ":80")
	pc.Shell("ip route add default via 192.168.2.1")
	laptop.Plug(behind, "192.168.2.1/24").Shell(masquerades("oifname eth1"))
	m.Change("route", "add", "gateway", "192.168.2.0/24")
	laptop.Await("the second clash", rig.Warns("clashes with 192.168.2.0/24"))
	rig.MustEcho(t, pc, "udp", "10.0.0.4:7", 100)
	laptop.Qmesh("sign-in")
	awaitGreeter(t, laptop.Host, "192.168.1.1:80", "router")
	ns.Eventually(t, "the rules to come to rest", func() error {
		_, err := laptop.Try("sh", "-c", "! timeout 1 ip -4 monitor rule | grep .")
		return err
	})

	// Routing alone still keeps the machine's own packets from both.
	laptop.Daemon.Stop(os.Kill)
	laptop.Shell("nft flush ruleset")
	for host, address := range map[*ns.Host]string{h.router: "192.168.1.1:80", pc: "192.168.2.9:80"} {
		clear := rig.Counter(host, "prerouting", "udp dport 80")
		sendFrom(laptop.Host, 0, address)
		if mustBeRefused(t, laptop.Host, address); clear() != 0 {
			t.Errorf("%s got a datagram for the mesh", host.Name)
		}
	}
}
