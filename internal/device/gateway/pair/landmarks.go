package pair

import (
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// Landmarks are the MACs of some machines, by address. Another LAN may have the same numbers, but other machines have them there.
type Landmarks map[netip.Addr]string

// A Neighbourhood is this machine's ARP table.
type Neighbourhood interface {
	// Heard returns the machines on a link whose last answer is no older than a limit.
	Heard(on Assigned, within time.Duration) Landmarks
	// Ask has machines answer afresh, if they are there. It does not wait.
	Ask(on Assigned, hosts []netip.Addr)
	// Await waits for as long as an answer takes on a sound LAN.
	Await()
}

const ever time.Duration = math.MaxInt64

// maxLandmarks is for each LAN.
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

func virtual(mac string) bool {
	return slices.ContainsFunc(virtualMACs, func(prefix string) bool { return strings.HasPrefix(mac, prefix) })
}

func (l Landmarks) where(keep func(netip.Addr) bool) Landmarks {
	kept := Landmarks{}
	for host, mac := range l {
		if keep(host) {
			kept[host] = mac
		}
	}
	return kept
}

func (l Landmarks) in(lan netip.Prefix) Landmarks { return l.where(lan.Contains) }

func (l Landmarks) without(hosts []netip.Addr) Landmarks {
	return l.where(func(host netip.Addr) bool { return !slices.Contains(hosts, host) })
}

// lacks returns those of some machines on a LAN that l does not have, and has room for.
func (l Landmarks) lacks(lan netip.Prefix, others Landmarks) (hosts []netip.Addr) {
	room := len(l.in(lan)) < maxLandmarks
	for host, mac := range others.in(lan) {
		if l[host] != mac && !virtual(mac) && (room || l[host] != "") {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// with returns l and the machines that have been heard on a LAN. Only a silent one there makes room for another.
func (l Landmarks) with(lan netip.Prefix, heard Landmarks) Landmarks {
	next := l.in(lan)
	silent := slices.DeleteFunc(slices.Collect(maps.Keys(next)), func(host netip.Addr) bool { return heard[host] != "" })
	for host, mac := range heard {
		switch {
		case virtual(mac):
		case next[host] != "" || len(next) < maxLandmarks:
			next[host] = mac
		case len(silent) > 0:
			delete(next, silent[0])
			next[host], silent = mac, silent[1:]
		}
	}
	maps.Copy(next, l.where(func(host netip.Addr) bool { return !lan.Contains(host) }))
	return next
}
