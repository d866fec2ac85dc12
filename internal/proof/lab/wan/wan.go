// Package wan is the lab's network: sites with a LAN each, joined by uplinks that
// can be slow, lossy, small, behind NAT or cut. It needs no root and no router process.
//
// Each daemon gets a transport.Network whose addresses are invented. Underneath, it sends
// a real datagram straight to the real socket of whoever holds the invented address.
// The sender plays its own site's uplink on the way out, and the receiver plays its
// own on the way in. They share settings, queues and counters through a file that
// every process on the machine maps.
//
// To span machines, make the same calls in the same order on all of them. Each machine
// has its own queue and counters for a site's uplink.
package wan

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"qmesh/internal/network/transport"
	"qmesh/internal/network/udp"
	"qmesh/internal/proof/lab/mapped"
)

// Limits on a network.
const (
	MaxSites  = 1 << 16
	MaxHosts  = 1 << 17
	MaxBlocks = 64
)

// Listen is the transport.Config.Listen that Endpoint assumes.
var Listen = netip.AddrPortFrom(netip.Addr{}, transport.DefaultPort)

// A NAT is how a site's hosts appear from outside. None lets a host reach its own
// site's outside address. Over IPv6, Easy and Hard are firewalls that translate nothing.
type NAT uint8

const (
	// Public hosts have addresses that anyone can reach.
	Public NAT = iota
	// Easy gives a host one outside port, and lets in only replies.
	Easy
	// Hard gives it another port for each destination.
	Hard
)

// A Family says which versions of IP a site has.
type Family uint8

// The families.
const (
	IPv4 Family = iota
	IPv6
	Dual
)

// A Site is a LAN, which is perfect, and its uplink. The zero value is unimpaired.
// Each figure applies in both directions, so a packet between two sites meets both sites'.
type Site struct {
	// Jitter adds up to that much to Delay, without reordering one host's packets.
	Delay, Jitter time.Duration
	// Loss is the fraction of packets lost. With Burst they go in outages of that
	// length, which hit the whole site.
	Loss  float64
	Burst time.Duration
	// Rate is in bits a second, and zero for no limit. RateUp and RateDown replace it in one direction.
	// The site's hosts share a queue that drops what would wait longer than Queue, 100 ms by default.
	Rate, RateUp, RateDown int64
	Queue                  time.Duration
	// MTU, if set, silently drops larger IP packets, and fragments too.
	MTU int
	NAT NAT
	// Forward has the NAT pass the ports of the site's first host on to it.
	Forward bool
	// NATTimeout closes a mapping that has sent nothing. The default is 30 s.
	NATTimeout time.Duration
	Family     Family
	// TCPOnly drops all UDP. TCPPort, if set, is the only port that may be dialled.
	TCPOnly bool
	TCPPort uint16
	Down    bool
}

func (s *Site) rate(d direction) int64 {
	return cmp.Or([2]int64{in: s.RateDown, out: s.RateUp}[d], s.Rate)
}

// forwards reports whether the site's NAT lets anyone reach the host at a place.
func (s *Site) forwards(p place) bool { return s.Forward && s.NAT != Public && p.slot() == 0 }

// A Host is one daemon.
type Host struct {
	Site int
	// Real is the IPv4 address and port that it really listens on, for UDP and TCP.
	Real netip.AddrPort
	// Packed is set if it shares Real with other hosts of a Pack.
	Packed bool
}

// Traffic counts IP bytes.
type Traffic struct{ In, Out uint64 }

// Loopback returns n real addresses on Linux's loopback network, in a range picked at
// random so that labs can run side by side. The ports differ, since for a datagram to a daemon
// that is down, Linux looks at every socket that has its port.
func Loopback(n int) []netip.AddrPort {
	block, port := byte(1+rand.N(254)), uint16(10_000+rand.N(20_000))
	addrs := make([]netip.AddrPort, n)
	for i := range addrs {
		addrs[i] = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, block, byte((i + 1) >> 8), byte(i + 1)}), port+uint16(i%2000))
	}
	return addrs
}

// A WAN controls a network. Its changes reach running daemons at once. Hosts and
// sites are numbered as they were given to Create.
type WAN struct {
	mu    sync.Mutex
	table *table
	// sites holds each site's number in the table.
	sites  []uint32
	hosts  int
	blocks uint64
	memory *memory
}

// Create lays out a network in dir, for daemons to Attach to.
func Create(dir string, seed uint64, sites []Site, hosts []Host) (*WAN, error) {
	if len(sites) > MaxSites || len(hosts) > MaxHosts {
		return nil, fmt.Errorf("%d sites and %d hosts: the most is %d and %d", len(sites), len(hosts), MaxSites, MaxHosts)
	}
	sizes := make([]uint32, len(sites))
	for i, host := range hosts {
		if host.Site < 0 || host.Site >= len(sites) {
			return nil, fmt.Errorf("host %d: there is no site %d", i, host.Site)
		}
		sizes[host.Site]++
	}
	numbers, err := numberSites(sizes)
	if err != nil {
		return nil, err
	}
	t, err := mapTable(dir, true)
	if err != nil {
		return nil, err
	}
	t.version, t.seed, t.began = tableVersion, seed, time.Now().UnixNano()
	w := &WAN{table: t, sites: numbers, hosts: len(hosts), memory: newMemory()}
	for i, site := range sites {
		w.SetSite(i, site)
	}
	for i, host := range hosts {
		if !host.Real.Addr().Is4() {
			return nil, errors.Join(fmt.Errorf("host %d: real address %s is not IPv4", i, host.Real), w.Close())
		}
		t.host(i).ip, t.host(i).port = host.Real.Addr().As4(), host.Real.Port()
		t.host(i).packed = host.Packed
		if err := w.seat(i, host.Site, 0); err != nil {
			return nil, errors.Join(err, w.Close())
		}
	}
	return w, nil
}

// Close releases the WAN's own view of the network. Daemons keep theirs.
func (w *WAN) Close() error { return mapped.Close(w.table) }

// seat gives a host the first free slot of a site.
func (w *WAN) seat(host, site int, generation uint32) error {
	if site < 0 || site >= len(w.sites) {
		return fmt.Errorf("host %d: there is no site %d", host, site)
	}
	room := classOf(w.sites[site]).natSlot()
	for slot := range room {
		if w.table.seatsOf(w.sites[site])[slot].CompareAndSwap(0, uint32(host)+1) {
			w.table.host(host).place.Store(uint32(newPlace(w.sites[site], generation, slot)))
			return nil
		}
	}
	return fmt.Errorf("site %d is full: the most is %d hosts", site, room)
}

// SetSite replaces a site's settings.
func (w *WAN) SetSite(site int, s Site) {
	w.mu.Lock()
	defer w.mu.Unlock()
	row := w.table.site(w.sites[site])
	old := *w.table.settingsOf(w.sites[site])
	spare := (row.current.Load() + 1) % uint32(len(row.settings))
	row.settings[spare] = s
	row.current.Store(spare)
	if old.NAT != s.NAT || old.Family != s.Family {
		for host := range w.table.seated(w.sites[site]) {
			w.poke(host)
		}
	}
}

// Move gives a host a new address, in its own site or another. Its system tells it so.
func (w *WAN) Move(host, site int) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	old := w.table.placeOf(host)
	seat := &w.table.seatsOf(old.site())[old.slot()]
	seat.Store(0)
	if err := w.seat(host, site, old.generation()+1); err != nil {
		seat.Store(uint32(host) + 1)
		return err
	}
	w.poke(host)
	return nil
}

// Renumber gives a site's NAT a new outside address and empties it. Nobody is told.
func (w *WAN) Renumber(site int) { w.table.site(w.sites[site]).generation.Add(1) }

// poke makes a host's socket look at its addresses. A host that is not running reads
// them when it starts.
func (w *WAN) poke(host int) {
	empty := w.table.appendReceiver([]byte{0}, host)
	_, _ = w.memory.send(udp.Datagram{Data: empty, To: w.table.host(host).real()})
	if conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(w.table.host(host).real())); err == nil {
		_, _ = conn.Write(empty)
		conn.Close()
	}
}

// Block drops what any host in from sends to any in to, on a LAN too. For a cut in both
// directions, call it twice.
func (w *WAN) Block(from, to []int) (id int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if id = bits.TrailingZeros64(^w.blocks); id == MaxBlocks {
		return 0, fmt.Errorf("%d blocks are in force, which is the most", MaxBlocks)
	}
	w.blocks |= 1 << id
	for _, host := range from {
		w.table.host(host).blockedFrom.Or(1 << id)
	}
	for _, host := range to {
		w.table.host(host).blockedTo.Or(1 << id)
	}
	return id, nil
}

// Unblock ends one block.
func (w *WAN) Unblock(id int) { w.keepBlocks(^uint64(1 << id)) }

// Heal ends every block.
func (w *WAN) Heal() { w.keepBlocks(0) }

func (w *WAN) keepBlocks(mask uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.blocks &= mask
	for host := range w.hosts {
		w.table.host(host).blockedFrom.And(mask)
		w.table.host(host).blockedTo.And(mask)
	}
}

// Endpoint returns a host's own address, or its NAT's if that forwards to it. Other sites can
// reach it only then, or if its site is Public.
func (w *WAN) Endpoint(host int) netip.AddrPort { return w.Endpoints(host)[0] }

// Endpoints is Endpoint for each family that the host has, IPv4 first.
func (w *WAN) Endpoints(host int) (all []netip.AddrPort) {
	p := w.table.placeOf(host)
	site := w.table.settingsOf(p.site())
	for _, prefix := range p.prefixes(site) {
		all = append(all, netip.AddrPortFrom(w.table.exposed(p, site, prefix.Addr()), Listen.Port()))
	}
	return all
}

// Traffic returns what a host has sent and received, on its LAN too.
func (w *WAN) Traffic(host int) Traffic { return w.table.host(host).meter.read() }

// UplinkTraffic returns what has crossed a site's uplink.
func (w *WAN) UplinkTraffic(site int) Traffic { return w.table.site(w.sites[site]).meter.read() }
