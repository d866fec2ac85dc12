package phone

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"strings"
)

// hooks returns the lines that make wg-quick on Linux do as an app does by itself. Its routes for the private blocks would
// take in the tunnel's own packets, and the machine's queries to its resolver. So they move to a table that those pass by.
func (f form) hooks(blocks []netip.Prefix) []string {
	var exempt []string
	if at, err := netip.ParseAddrPort(f.Endpoint); err == nil && at.Addr().Is4() && len(f.Hubs) > 0 {
		exempt = append(exempt, fmt.Sprintf("to %s ipproto 17 dport %d table main", at.Addr(), at.Port()))
	}
	if f.nameServers() == nil {
		exempt = append(exempt, "dport 53 table main")
	}
	if !f.ForWgQuick || len(blocks) == 0 || len(exempt) == 0 {
		return nil
	}
	table := fmt.Sprint("table ", binary.BigEndian.Uint32(f.phone.Addr.AsSlice()))
	rules := append([]string{table, "table main suppress_prefixlength 0"}, exempt...) // the last that is added is tried first
	each := func(verb string) string { return "ip rule " + verb + " " + strings.Join(rules, "; ip rule "+verb+" ") }
	const onLinux = `[ "$(uname)" = Linux ] || exit 0; `
	return []string{
		fmt.Sprintf("PostUp = %s%s; for p in %s; do ip route add $p dev %%i %s; ip route del $p dev %%i; done", onLinux, each("add"), join(blocks, " "), table),
		"PostDown = " + onLinux + each("del"),
	}
}
