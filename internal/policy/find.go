package policy

import (
	"net/netip"
	"strings"

	"qmesh/internal/roster"
)

// Find looks a member up by its name, alone or as NAME.NETWORK[.SUFFIX], barred or not.
func Find(r *roster.Roster, name string) (*roster.Member, bool) {
	name = strings.TrimSuffix(strings.ToLower(name), ".")
	device, rest, qualified := strings.Cut(name, ".")
	m, ok := r.ByName(device)
	if !ok || qualified && !m.In(strings.TrimSuffix(rest, "."+r.Suffix())) {
		return nil, false
	}
	return m, true
}

// Identify is Find for a command's DEVICE, which may also be an address, a key or the start of one.
func Identify(r *roster.Roster, text string) (*roster.Member, bool) {
	if addr, err := netip.ParseAddr(text); err == nil {
		return r.ByAddr(addr)
	}
	if m, ok := Find(r, text); ok {
		return m, true
	}
	for m := range r.Members() {
		if m.Key.Matches(text) {
			return m, true
		}
	}
	return nil, false
}
