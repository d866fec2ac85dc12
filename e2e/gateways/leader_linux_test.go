package gateways

import (
	"net/netip"
	"syscall"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/core/roster"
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

func TestEitherBoxIsReachedAtItsLANAddressAndKeepsItsLANWhicheverLeads(t *testing.T) {
	t.Parallel()
	c := newClinic(t)
	alias := roster.Alias{Range: c.device("first").Aliases[0].Range}
	var transfers []*rig.Transfer
	var fromAfar []string
	for b, own := range map[*box]string{c.first: "192.168.1.3", c.spare: "192.168.1.4"} {
		c.Change("rules", "add", "east", "network:hq -> "+own+" tcp/104")
		b.Echo(":104")
		unique := alias.Unique(netip.MustParseAddr(own)).String() + ":104"
		rig.MustEcho(t, c.records.Host, "tcp", unique, 100)
		fromAfar = append(fromAfar, unique)
		transfers = append(transfers, rig.StartTransfer(t, c.records.Host, unique),
			rig.StartTransfer(t, b.Host, scannerAt+":104"), rig.StartTransfer(t, c.scanner, own+":104"))
	}
	for range 2 {
		leader, other := c.ready()
		leader.failover.Stop(syscall.SIGTERM)
		c.awaitHolding(other, true)
		c.supervise(leader)
		c.ready()
		for _, x := range transfers {
			x.Advances(t)
		}
		for _, address := range fromAfar {
			rig.MustEcho(t, c.records.Host, "tcp", address, 100)
		}
	}
	for what, count := range c.strays {
		if n := count(); n > 0 {
			t.Errorf("%d packets %s", n, what)
		}
	}
}
