package linuxfw

import (
	"github.com/google/nftables"

	"qmesh/internal/device/host/netplan"
)

// Veto closes a LAN that another process holds open as proved. That process takes the
// change for damage, so it looks at the machine again and writes the table afresh, as soon as it runs.
func Veto(local netplan.Network) error {
	c, there := new(nftables.Conn), rule(to.hosts(local.Prefix), to.linkAt(local.Link.Index))
	rules := []phrase{
		rule(fromDaemon, accept), rule(to.opening(netplan.DHCP[0]), accept), rule(hasMark(othersMark), accept),
		rule(there, opensTCP, reset), rule(there, drop),
	}
	for name, hook := range map[string]*nftables.ChainHook{"veto-own": nftables.ChainHookOutput, "veto-guests": nftables.ChainHookForward} {
		veto := hooked(name, hook, late+8)
		veto.Table = c.AddTable(table(lastingTable))
		c.AddChain(&veto.Chain)
		for _, exprs := range rules {
			c.AddRule(&nftables.Rule{Table: veto.Table, Chain: &veto.Chain, Exprs: exprs})
		}
	}
	return c.Flush()
}

// Flushed reports whether the table that holds the vetoes is gone, as after a firewall's reload.
func Flushed() bool {
	t := table(lastingTable)
	_, err := new(nftables.Conn).ListTableOfFamily(t.Name, t.Family)
	return err != nil
}
