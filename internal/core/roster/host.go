package roster

import (
	"net/netip"
	"strings"
)

// NameOfHost makes a name in the mesh of a host's, such as DESKTOP_7 or pc1.example.org.
func NameOfHost(host string) string {
	if _, err := netip.ParseAddr(host); err == nil {
		return host // which is refused
	}
	name, _, _ := strings.Cut(host, ".")
	return strings.ReplaceAll(strings.ToLower(name), "_", "-")
}
