package gateways

import (
	"syscall"
	"testing"

	"qmesh/e2e/rig"
)

func TestAScannerReachesEitherBoxByTheRulesWhicheverLeads(t *testing.T) {
	t.Parallel()
	c := newClinic(t)
	c.Change("rules", "add", "east", scannerAt+" -> any tcp/104")
	boxes := []*box{c.first, c.spare}
	for _, b := range boxes {
		b.Echo(":104")
		b.Echo(":23")
	}
	for range 2 {
		leader, other := c.ready()
		for _, b := range boxes {
			rig.MustEcho(t, c.scanner, "tcp", b.Addr+":104", 1<<20)
			rig.MustNotEcho(t, c.scanner, "tcp", b.Addr+":23")
		}
		leader.failover.Stop(syscall.SIGTERM)
		c.awaitHolding(other, true)
		c.supervise(leader)
	}
}
