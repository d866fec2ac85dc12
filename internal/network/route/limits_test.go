package route

import (
	"net/netip"
	"testing"
	"time"
)

func TestARestartedServerAsksMostOfItsClientsInASecond(t *testing.T) {
	const clients = 9800
	n, asked := &Node{limits: newLimits(1)}, map[int]bool{}
	for i := range 2 * clients {
		client := i % clients
		n.now = time.Hour + time.Duration(i)*time.Second/(2*clients)
		from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(client >> 8), byte(client)}), 41820)
		if !asked[client] && n.mayAskWho(path{Hop: Hop{Addr: from}}, 0) {
			asked[client] = true
		}
	}
	if len(asked) < clients/2 {
		t.Errorf("it asked %d of %d", len(asked), clients)
	}
}
