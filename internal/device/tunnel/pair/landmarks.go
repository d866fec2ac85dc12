package pair

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
)

// Landmarks are the MACs of some machines, by address. Another LAN may have the same numbers, but other machines have them there.
type Landmarks map[netip.Addr]string

// A Neighbourhood is this machine's ARP table.
type Neighbourhood interface {
	// Heard returns the machines that have answered on a link since its carrier came, or with 0 on any link.
	Heard(link int) Landmarks
	// Ask has a machine answer, if it is there. It does not wait.
	Ask(on Assigned, host netip.Addr)
}

const maxLandmarks = 64

// virtualMACs begin those of VRRP, HSRP and GLBP, which are alike at every site that is set up alike.
var virtualMACs = []string{"00:00:5e:", "00:00:0c:07:ac:", "00:00:0c:9f:f", "00:07:b4:"}

// among reports whether any of them has been heard.
func (l Landmarks) among(heard Landmarks) bool {
	for host, mac := range l {
		if heard[host] == mac {
			return true
		}
	}
	return false
}

// with returns l and the machines that have been heard. Only a silent one makes room for another.
func (l Landmarks) with(heard Landmarks) Landmarks {
	next := Landmarks{}
	maps.Copy(next, l)
	silent := slices.DeleteFunc(slices.Collect(maps.Keys(l)), func(host netip.Addr) bool { return heard[host] != "" })
	for host, mac := range heard {
		switch {
		case slices.ContainsFunc(virtualMACs, func(prefix string) bool { return strings.HasPrefix(mac, prefix) }):
		case next[host] != "" || len(next) < maxLandmarks:
			next[host] = mac
		case len(silent) > 0:
			delete(next, silent[0])
			next[host], silent = mac, silent[1:]
		}
	}
	return next
}
