package linuxfw

import (
	"bytes"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/netplan"
)

const namesChain, nameDropChain = "names", "mesh-name"

// queries gives the same rule for DNS over UDP and over TCP.
func queries(rest ...phrase) []phrase {
	return []phrase{rule(proto(unix.IPPROTO_UDP), to.port(53), rule(rest...)), rule(proto(unix.IPPROTO_TCP), to.port(53), rule(rest...))}
}

const (
	// These are where a query's name begins: behind UDP's header and DNS's, or behind TCP's with its timestamps and a length.
	overUDP, overTCP = 8 + 12, 32 + 2 + 12
	timestamps       = 12
	// maxFilteredZones bounds the rules for reverse look-ups, of which a zone has up to 21.
	maxFilteredZones = 32
	// furthest leaves room for a device and a network.
	furthest = overTCP + 2*(1+roster.MaxName)
)

// nameRules drop a DNS query that holds the labels of meshNames. nftables cannot search a packet, so there is a rule for each place that they can have.
func nameRules(p netplan.Plan) (rules []phrase) {
	for i, labels := range p.MeshNames() {
		if i > 0 {
			rules = append(rules, publicRules(labels)...)
		}
		for offset := overUDP; offset <= furthest; offset++ {
			rules = append(rules, rule(labelsAt(labels, offset), jump(nameDropChain)))
		}
	}
	if p.Suffix == "" {
		return rules
	}
	for _, zone := range p.Reverse[:min(len(p.Reverse), maxFilteredZones)] {
		octets := 5 - strings.Count(zone, ".") // that come before the zone, each of 2 to 4 bytes
		for _, name := range []int{overUDP, overTCP - timestamps, overTCP} {
			for offset := name + 2*octets; offset <= name+4*octets; offset++ {
				rules = append(rules, rule(labelsAt(zone, offset), jump(nameDropChain)))
			}
		}
	}
	return rules
}

// publicRules let a name pass that has fewer than two labels before a searched suffix. A mesh name has a device's and a network's.
func publicRules(labels string) (rules []phrase) {
	tcp := func(header byte) phrase {
		return rule(proto(unix.IPPROTO_TCP), transport(12, 1), masked(0xf0), is(header/4<<4))
	}
	for _, over := range []struct {
		match phrase
		name  int
	}{{proto(unix.IPPROTO_UDP), overUDP}, {tcp(32), overTCP}, {tcp(32 - timestamps), overTCP - timestamps}} {
		rules = append(rules, rule(over.match, labelsAt(labels, over.name), back))
		for length := 1; length <= longestLabel; length++ {
			rules = append(rules, rule(over.match, transport(over.name, 1), is(byte(length)), labelsAt(labels, over.name+1+length), back))
		}
	}
	return rules
}

const longestLabel = 63

func labelsAt(labels string, at int) (r phrase) {
	const (
		longest  = 64 // so that every offset fits a byte
		register = 16
	)
	var pattern []byte
	for label := range strings.SplitSeq(labels, ".") {
		pattern = append(append(pattern, byte(len(label))), label...)
	}
	for part := range slices.Chunk(pattern[:min(len(pattern), longest)], register) {
		upper, mask := bytes.ToUpper(part), make([]byte, len(part))
		for i := range part {
			mask[i] = ^(part[i] ^ upper[i])
		}
		r, at = rule(r, transport(at, len(part)), masked(mask...), is(upper...)), at+len(part)
	}
	return r
}
