package osnet

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// leases are where systemd-networkd, NetworkManager, dhcpcd, resolvconf and dhclient keep what DHCP has said.
var leases = []string{
	"/run/systemd/netif/leases/*", "/run/NetworkManager/devices/*", "/run/dhcpcd/hook-state/resolv.conf/*",
	"/run/resolvconf/interface/*.dhc*", "/var/lib/dhcp/dhclient*.leases",
}

// clientSettings are where a user tells dhcpcd or dhclient to use other servers. Those two then record them as if DHCP had.
var clientSettings = []string{"/etc/dhcpcd.conf", "/etc/dhcp/dhclient*.conf", "/etc/dhclient*.conf"}

var (
	comment       = regexp.MustCompile(`#.*`)
	leasedServers = regexp.MustCompile(`(DNS=|domain.name.servers|nameserver).*`)
	dottedQuad    = regexp.MustCompile(`\d+(\.\d+){3}`)
	dhclientLease = regexp.MustCompile(`(?ms)^lease \{.*?interface "([^"]*)";\s*fixed-address ([\d.]+);.*?^\}`)
)

// offered returns the name servers that current leases name, and those that any lease names.
func offered() (current, ever []netip.Addr) {
	for _, text := range readAll(leases) {
		ever = append(ever, serversIn(text)...)
		current = append(current, serversIn(currentLeases(text, linkHas))...)
	}
	own := serversIn(comment.ReplaceAllString(strings.Join(readAll(clientSettings), "\n"), ""))
	return slices.DeleteFunc(current, func(server netip.Addr) bool { return slices.Contains(own, server) }), ever
}

func readAll(patterns []string) (texts []string) {
	for _, pattern := range patterns {
		files, _ := filepath.Glob(pattern) // the patterns are well formed
		for _, file := range files {
			text, _ := os.ReadFile(file) // one that cannot be read names none
			texts = append(texts, string(text))
		}
	}
	return texts
}

func serversIn(text string) (servers []netip.Addr) {
	for _, word := range dottedQuad.FindAllString(strings.Join(leasedServers.FindAllString(text, -1), " "), -1) {
		if a, err := netip.ParseAddr(word); err == nil {
			servers = append(servers, a)
		}
	}
	return servers
}

// currentLeases leaves out the leases of other LANs, which only dhclient keeps. A link's last one is current while the link has its address.
func currentLeases(text string, has func(link, address string) bool) (current string) {
	all := dhclientLease.FindAllStringSubmatch(text, -1)
	if all == nil {
		return text
	}
	seen := map[string]bool{}
	for _, match := range slices.Backward(all) {
		lease, link, address := match[0], match[1], match[2]
		if !seen[link] && has(link, address) {
			current += lease + "\n"
		}
		seen[link] = true
	}
	return current
}

// linkHas reports whether a link is plugged in, and has an address.
func linkHas(name, address string) bool {
	link, err := net.InterfaceByName(name)
	if err != nil || link.Flags&net.FlagRunning == 0 {
		return false
	}
	held, _ := link.Addrs() // without them no lease is known to be current
	return slices.ContainsFunc(held, func(a net.Addr) bool { return strings.HasPrefix(a.String(), address+"/") })
}

// byOrigin returns the servers that a current lease names, and those that were named by hand.
// Where no lease has ever named any, the DHCP client may be one that is not known here, so it returns neither.
func byOrigin(servers []netip.Addr) (leased, byHand []netip.Addr) {
	if len(servers) == 0 {
		return nil, nil
	}
	current, ever := offered()
	for _, server := range servers {
		if slices.Contains(current, server) {
			leased = append(leased, server)
		} else if len(ever) > 0 {
			byHand = append(byHand, server)
		}
	}
	return leased, byHand
}

// passesOver reports whether DHCP seems not to have named a server: the only uplink has its lease, and no lease has ever named it.
func (n Neighbourhood) passesOver(server netip.Addr) bool {
	current, ever := offered()
	return len(n.Uplinks) == 1 && len(current) > 0 && !slices.Contains(ever, server)
}
