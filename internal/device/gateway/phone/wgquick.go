package phone

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
)

// By itself wg-quick only adds routes, and a Wi-Fi's own route wins over any that is wider. The apps refuse
// the lines that mend that, so wg-quick has a file of its own, whose routes are in a table that comes first.

// wgQuickLines returns those lines. The phone's address numbers its table and its mark, so that two tunnels do not meet.
func wgQuickLines(address netip.Addr, ownResolver bool) []string {
	id := binary.BigEndian.Uint32(address.AsSlice())
	const onLink = "lookup main suppress_prefixlength 0"
	tunnel := fmt.Sprint("lookup ", id)
	// The tunnel's own packets never enter it.
	rules := []string{fmt.Sprintf("fwmark %d lookup main", id), fmt.Sprintf("fwmark %d unreachable", id)}
	if ownResolver { // the Wi-Fi keeps its name server, unless that is in a subnet which is listed by itself
		rules = append(rules, "dport 53 "+tunnel+" suppress_prefixlength 16", "dport 53 "+onLink)
	}
	// What the phone starts goes through the tunnel. Only a socket with the Wi-Fi's address, as for an answer or DHCP, reaches that Wi-Fi.
	rules = append(rules, "from 0.0.0.0/32 "+tunnel, fmt.Sprintf("from %s %s", address, tunnel), onLink, tunnel)

	lines := []string{fmt.Sprint("Table = ", id), fmt.Sprint("FwMark = ", id)}
	for _, rule := range slices.Backward(rules) { // since each goes in front
		lines = append(lines, "PreUp = ip -4 rule add "+rule)
	}
	for _, rule := range rules {
		lines = append(lines, "PostDown = ip -4 rule del "+rule)
	}
	return lines
}
