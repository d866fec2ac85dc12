package gateways

import (
	"testing"

	"qmesh/e2e/rig"
)

func TestEachBoxHasItsOwnUplinkAndTheLeaderLosesOneCable(t *testing.T) {
	t.Parallel()
	c := newClinic(t)
	modems := map[*box]*rig.NATSite{}
	for _, b := range []*box{c.first, c.spare} {
		modems[b] = rig.NewNATSite(t, c.Mesh, "")
		modems[b].Router.Shell("ip addr flush dev eth1; ip addr add 192.168.8.1/24 dev eth1")
		b.Plug(modems[b].LAN, "192.168.8.2/24").Shell("ip route replace default via 192.168.8.1")
	}
	x := c.startTraffic()

	leader, _ := c.ready()
	mend := rig.Firewall(modems[leader].Router, "forward", "drop")
	x.goesOn("the leader's uplink fails")
	mend()
	c.awaitMirror(x)
	x.goesOn("its uplink returns")

	leader, other := c.ready()
	c.site.LAN.Run("ip", "link", "set", c.switchPort(leader), "nomaster")
	c.awaitHolding(other, true)
	c.awaitHolding(leader, false)
	x.goesOn("the leader loses its LAN")
	x.stop()
}
