package osnet

import (
	"bytes"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"qmesh/internal/core/roster"
)

const namesChain, nameDropChain = "names", "mesh-name"

// queries gives the same rule for DNS over UDP and over TCP.
func queries(rest ...phrase) []phrase {
	return []phrase{rule(proto(unix.IPPROTO_UDP), to.port(53), rule(rest...)), rule(proto(unix.IPPROTO_TCP), to.port(53), rule(rest...))}
}

// meshNames returns what marks a name as the mesh's. Anything may follow a suffix of several labels. One label alone
// is common inside other names, so it must end the name or be followed by a search domain.
func (p Plan) meshNames() []string {
	if strings.Contains(p.Suffix, ".") {
		return []string{p.Suffix}
	}
	return append([]string{p.Suffix + "."}, p.Searched...)
}

// nameRules drop a DNS query that holds some labels. nftables cannot search a packet, so there is a rule for each place that they can have.
func nameRules(names []string) (rules []phrase) {
	for _, labels := range names {
		rules = append(rules, labelRules(labels)...)
	}
	return rules
}

func labelRules(labels string) (rules []phrase) {
	const (
		nearest  = 8 + 12                             // UDP's header and DNS's
		furthest = 32 + 2 + 12 + 2*(1+roster.MaxName) // the same over TCP, a device and a network
		longest  = 64                                 // so that every offset fits a byte
		register = 16
	)
	var pattern []byte
	for label := range strings.SplitSeq(labels, ".") {
		pattern = append(append(pattern, byte(len(label))), label...)
	}
	for offset := nearest; offset <= furthest; offset++ {
		var r phrase
		at := offset
		for part := range slices.Chunk(pattern[:min(len(pattern), longest)], register) {
			upper, mask := bytes.ToUpper(part), make([]byte, len(part))
			for i := range part {
				mask[i] = ^(part[i] ^ upper[i])
			}
			r, at = rule(r, transport(at, len(part)), masked(mask...), is(upper...)), at+len(part)
		}
		rules = append(rules, rule(r, jump(nameDropChain)))
	}
	return rules
}
