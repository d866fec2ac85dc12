package transport

import (
	"net/netip"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
)

func TestOnlyAMembersOwnTicketGivesItABudget(t *testing.T) {
	own, known, stranger := wire.KeyFromSeed([32]byte{1}), wire.KeyFromSeed([32]byte{2}).Public(), wire.KeyFromSeed([32]byte{3}).Public()
	members, _ := roster.Empty().Apply(roster.Change{Add: []roster.Member{{Key: known, Tunnel: wire.TunnelKey(known), Name: "laptop", Networks: []string{"site"}}}})
	m := &Mux{key: own.Public(), config: Config{View: func() *view.View { return &view.View{Roster: members} }}}
	m.keys.own = own.Exchange()
	home, elsewhere := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:1")
	m.table.update([]route.Snapshot{{Key: known, Hops: []route.Hop{{Addr: home}}}})

	ticket := m.pair(known).Ticket
	order := sealedBy(Regular{Key: known, Ticket: ticket}, packet.OrderLane, 2000, 0)
	piece := packet.Split(order, packet.SafeSize, packet.RemovalSerial(1, ticket))[0]
	passing := append(packet.Header{Kind: packet.Forward}.Append(nil), order...)
	for name, c := range map[string]struct {
		data []byte
		from netip.AddrPort
		want Origin
	}{
		"a member's":                  {order, elsewhere, FromMember},
		"a piece of it":               {piece, home, FromMember},
		"that piece from elsewhere":   {piece, elsewhere, Unproven},
		"another ticket":              {sealedBy(Regular{Key: known, Ticket: ticket + 1}, packet.OrderLane, 500, 0), home, Unproven},
		"a stranger's":                {sealedBy(Regular{Key: stranger, Ticket: m.pair(stranger).Ticket}, packet.OrderLane, 500, 0), home, Unproven},
		"one to relay":                {passing, home, RelayedForMember},
		"one to relay from elsewhere": {passing, elsewhere, Unproven},
	} {
		if got := (receiver{m}).Origin(c.data, c.from); got != c.want {
			t.Errorf("%s: origin %d, want %d", name, got, c.want)
		}
	}
}
