//go:build unix

package netmon

import (
	"errors"
	"net/netip"
	"os"
	"strings"
	"syscall"
)

// resolverFiles are the system's, and those in which a local stub lists the servers that it asks.
var resolverFiles = []string{"/etc/resolv.conf", "/run/systemd/resolve/resolv.conf", "/run/NetworkManager/no-stub-resolv.conf", "/run/dnsmasq/resolv.conf"}

// Resolvers returns the machine's name servers and its search domains. It fails if this process cannot open any file just now.
func Resolvers() (servers []netip.Addr, search []string, _ error) {
	return readResolvers(resolverFiles)
}

// SystemResolvers returns those that the machine's programs ask. The others stand behind a local stub.
func SystemResolvers() []netip.Addr {
	servers, _, _ := readResolvers(resolverFiles[:1]) // Resolvers fails too
	return servers
}

func readResolvers(files []string) (servers []netip.Addr, search []string, _ error) {
	var r resolvers
	for _, file := range files {
		text, err := os.ReadFile(file)
		if starved := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE); starved { // otherwise the system has no such file
			return nil, nil, err
		}
		for line := range strings.Lines(strings.ToLower(string(text))) {
			switch words := strings.Fields(line); {
			case len(words) < 2:
			case words[0] == "nameserver":
				r.addServer(words[1])
			case words[0] == "search", words[0] == "domain":
				for _, domain := range words[1:] {
					r.addDomain(domain)
				}
			}
		}
	}
	return r.servers, r.search, nil
}
