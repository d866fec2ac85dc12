package rig

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"net"
	"testing"

	"github.com/google/nftables"

	ns "qmesh/internal/proof/netnstest"
)

// Witness is a Counter of what arrives by Ethernet. Once it has counted any, it logs who sent what.
func Witness(t *testing.T, h *ns.Host, match string) func() int {
	table, count := "t"+rand.Text(), Counter(h, "prerouting", match)
	h.Run("nft", fmt.Sprintf(`table ip %s {
		set seen { type ether_addr . ipv4_addr . ipv4_addr . inet_proto . inet_service . inet_service; flags dynamic; }
		chain c { type filter hook prerouting priority 0; %s add @seen { ether saddr . ip saddr . ip daddr . ip protocol . th sport . th dport }; }; }`, table, match))
	return func() int {
		n := count()
		if n == 0 {
			return 0
		}
		seen, err := ns.Inside(h, func() ([]nftables.SetElement, error) { // "nft list" aborts on this set
			return new(nftables.Conn).GetSetElements(&nftables.Set{Name: "seen", Table: &nftables.Table{Family: nftables.TableFamilyIPv4, Name: table}})
		})
		if err != nil {
			t.Fatal(err)
		}
		for _, packet := range seen {
			k, port := packet.Key, binary.BigEndian.Uint16 // each field is padded to four bytes
			t.Logf("%s sent %s %s:%d > %s:%d, protocol %d", net.HardwareAddr(k[:6]), h.Name, net.IP(k[8:12]), port(k[20:]), net.IP(k[12:16]), port(k[24:]), k[16])
		}
		t.Logf("the neighbours of %s:\n%s", h.Name, h.Run("ip", "neigh"))
		return n
	}
}
