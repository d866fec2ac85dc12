package bench

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	ns "qmesh/internal/proof/netnstest"
)

// BenchmarkAccessAt9800Members times what a user waits for, on two real daemons
// with TUN, in one network of 9,800 members. The others are off.
//
//	go test ./e2e/bench -run '^$' -bench AccessAt9800 -benchtime 5x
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
			m.Change("route", "remove", "gateway", "192.168.1.0/24", "--release")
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
