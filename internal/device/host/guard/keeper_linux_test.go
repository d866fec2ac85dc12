package guard

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/netplan/plantest"
	"qmesh/internal/device/host/osdns"
	"qmesh/internal/network/netmon"
	ns "qmesh/internal/proof/netnstest"
)

// A crowd is a machine with 10,000 routes of its own, that guards 64 subnets at each of 140 clinics. No two of them merge.
type crowd struct {
	*ns.Host
	tb testing.TB
	k  keeper
}

func newCrowd(tb testing.TB) *crowd {
	ns.Need(tb, "nft")
	c, f := &crowd{Host: ns.NewHost(tb, "server").Plug(ns.NewSwitch(tb), "10.0.0.2/24"), tb: tb}, plantest.Fence(2, 4)
	f.Subnets = nil
	var routes strings.Builder
	for i := range 10_000 {
		fmt.Fprintf(&routes, "route add 10.%d.%d.0/24 via 10.0.0.1\n", 100+i/256, i%256)
	}
	for i := range 140 * 64 {
		f.Subnets = append(f.Subnets, netplan.Subnet{Hosts: netip.PrefixFrom(netip.AddrFrom4([4]byte{172, 16, byte(i / 64), byte(i % 64 * 4)}), 31), Gateway: "gateway"})
	}
	c.Shell("ip route add default via 10.0.0.1; ip -batch " + c.Write("routes", routes.String()))
	h, err := ns.Inside(c.Host, func() (*host, error) { return openHost(nil, new(netmon.Monitor), func() {}) })
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = h.close() })
	c.k = keeper{host: h, names: osdns.ForWatch(daemonRuns)}
	c.k.follow(f)
	return c
}

// turn is one turn of the keeper's loop.
func (c *crowd) turn() {
	obstacles, _ := ns.Inside(c.Host, func() ([]netplan.Obstacle, error) {
		c.k.look()
		return c.k.enforce(netplan.Situation{}), nil
	})
	if len(obstacles) > 0 {
		c.tb.Fatal(obstacles)
	}
}

// stirs reports whether the keeper has been woken, once announcements have had time to arrive.
func (c *crowd) stirs() bool {
	time.Sleep(300 * time.Millisecond)
	return c.k.host.news.Load()
}

func (c *crowd) settle() {
	for range 10 {
		if c.turn(); !c.stirs() {
			return
		}
	}
	c.tb.Fatal("the keeper keeps waking itself")
}

func (c *crowd) awaitNews(what string) {
	ns.Eventually(c.tb, what, func() error {
		if !c.k.host.news.Load() {
			return fmt.Errorf("the keeper slept through it")
		}
		return nil
	})
}

func TestOnlyWhatConcernsTheFenceWakesItsKeeper(t *testing.T) {
	t.Parallel()
	c := newCrowd(t)
	c.Shell("ip link add docker0 type bridge")
	c.settle()
	c.Shell(`ip addr add 172.17.0.1/16 dev docker0; ip link set docker0 up
		for i in 1 2 3 4 5; do
			ip link add veth$i type veth; ip link set veth$i master docker0 up; ip route add 10.200.$i.0/24 via 10.0.0.1
			nft "table ip docker { chain c$i { accept; }; }"; ip link del veth$i; ip route del 10.100.$i.0/24
		done`)
	if c.stirs() {
		t.Error("containers, and routes to other places, woke the keeper")
	}
	const whole = `[ $(ip route show table 115 | wc -l) = 8961 ] && ip rule | grep -q 'lookup 115' && nft list set ip qmesh fenced | grep -q 172.16.139.252`
	for _, change := range []string{
		"ip route flush table 115", "ip rule flush proto 113", "nft flush ruleset", "ip link add docker1 type bridge",
		"ip addr add 172.16.0.1/31 dev docker0", "ip link set docker0 down", "ip addr add 172.16.0.5/31 dev eth0", "ip route replace default via 10.0.0.3",
	} {
		c.Shell(change)
		c.awaitNews(change)
		c.settle()
		c.Shell(whole)
	}
}

func BenchmarkAt8960SubnetsBeside10000Routes(b *testing.B) {
	c := newCrowd(b)
	for _, job := range []struct{ name, change string }{
		{"nothing", ""}, {"a new default route", "ip route replace default via 10.0.0.3; ip route replace default via 10.0.0.1"},
		{"routes flushed", "ip route flush table 115"}, {"firewall flushed", "nft flush ruleset"},
	} {
		b.Run(job.name, func(b *testing.B) {
			c.settle()
			for b.Loop() {
				if job.change != "" {
					b.StopTimer()
					c.settle()
					c.Shell(job.change)
					c.awaitNews(job.name)
					b.StartTimer()
				}
				c.turn()
			}
		})
	}
}
