// Package netmon tells the rest of the daemon about the machine's own network: when it changes, and which name servers it has.
package netmon

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// MaxSearch bounds the search domains, which DHCP dictates.
const MaxSearch = 8

var domainName = regexp.MustCompile(`^[a-z0-9_-]{1,63}(\.[a-z0-9_-]{1,63})*$`)

// resolvers takes each name server and each well-formed search domain once.
type resolvers struct {
	servers []netip.Addr
	search  []string
}

func (r *resolvers) addServer(text string) {
	if a, err := netip.ParseAddr(text); err == nil && !slices.Contains(r.servers, a) {
		r.servers = append(r.servers, a)
	}
}

func (r *resolvers) addDomain(text string) {
	domain := strings.TrimSuffix(strings.ToLower(text), ".")
	if domainName.MatchString(domain) && !slices.Contains(r.search, domain) && len(r.search) < MaxSearch {
		r.search = append(r.search, domain)
	}
}
