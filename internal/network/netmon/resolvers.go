// Package netmon tells the rest of the daemon about the machine's own network: when it changes, and which name servers it has.
package netmon

import (
	"errors"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

// MaxSearch bounds the search domains, which DHCP dictates.
const MaxSearch = 8

// resolverFiles are the system's, and those in which a local stub lists the servers that it asks.
var resolverFiles = []string{"/etc/resolv.conf", "/run/systemd/resolve/resolv.conf", "/run/NetworkManager/no-stub-resolv.conf", "/run/dnsmasq/resolv.conf"}

var domainName = regexp.MustCompile(`^[a-z0-9_-]{1,63}(\.[a-z0-9_-]{1,63})*$`)

// Resolvers returns the machine's IPv4 name servers and its search domains. It fails if this process cannot open any file just now.
func Resolvers() (servers []netip.Addr, search []string, _ error) {
	for _, file := range resolverFiles {
		text, err := os.ReadFile(file)
		if starved := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE); starved { // otherwise the system has no such file
			return nil, nil, err
		}
		for line := range strings.Lines(strings.ToLower(string(text))) {
			switch words := strings.Fields(line); {
			case len(words) < 2:
			case words[0] == "nameserver":
				if a, err := netip.ParseAddr(words[1]); err == nil && a.Is4() && !slices.Contains(servers, a) {
					servers = append(servers, a)
				}
			case words[0] == "search", words[0] == "domain":
				for _, domain := range words[1:] {
					if domain = strings.TrimSuffix(domain, "."); domainName.MatchString(domain) && !slices.Contains(search, domain) {
						search = append(search, domain)
					}
				}
			}
		}
	}
	return servers, search[:min(len(search), MaxSearch)], nil
}
