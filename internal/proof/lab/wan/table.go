package wan

import (
	"iter"
	"net/netip"
	"path/filepath"
	"sync/atomic"

	"qmesh/internal/proof/lab/mapped"
)

const (
	tableFile    = "wan.table"
	tableVersion = 1
)

// A table is the memory that one machine's processes share. It holds no pointers.
// The file is sparse, so only the rows in use take any room.
type table struct {
	version uint64
	seed    uint64
	// began is when the table was made, in Unix nanoseconds.
	began int64
	sites [firstSites]siteRow
	hosts [firstHosts]hostRow
	// seats holds the host in each slot of each site, plus one.
	seats [4 << 20]atomic.Uint32
	// The previous release's daemons, which tests of upgrades run, map only what is above.
	moreSites [MaxSites]siteRow
	moreHosts [MaxHosts - firstHosts]hostRow
}

func mapTable(dir string, create bool) (*table, error) {
	return mapped.Open[table](filepath.Join(dir, tableFile), create)
}

const firstSites, firstHosts = 1 << 12, 1<<16 - 1

func (t *table) site(site uint32) *siteRow {
	if site < firstSites {
		return &t.sites[site]
	}
	return &t.moreSites[site-firstSites]
}

func (t *table) host(host int) *hostRow {
	if host < firstHosts {
		return &t.hosts[host]
	}
	return &t.moreHosts[host-firstHosts]
}

// seatsOf ends with the NAT's slot, which is always empty.
func (t *table) seatsOf(site uint32) []atomic.Uint32 {
	c := classOf(site)
	return t.seats[c.firstSeat+(site-c.firstSite)<<c.slotBits:][:1<<c.slotBits]
}

type direction int

const (
	in direction = iota
	out
)

type meter [2]atomic.Uint64

func (m *meter) read() Traffic { return Traffic{In: m[in].Load(), Out: m[out].Load()} }

type siteRow struct {
	// A change is written to the next of settings, and then made current.
	settings [8]Site
	current  atomic.Uint32
	// generation is part of the NAT's outside address.
	generation atomic.Uint32
	// free is when each direction's queue will be empty, in Unix nanoseconds.
	free  [2]atomic.Int64
	meter meter
}

type hostRow struct {
	ip   [4]byte
	port uint16
	// packed is set if it shares its real socket, so a datagram for it ends with its number.
	packed bool
	place  atomic.Uint32
	// A packet is dropped if its sender's blockedFrom and its receiver's blockedTo share a bit.
	blockedFrom, blockedTo atomic.Uint64
	_                      [32]byte // other hosts read what is above, so keep the counters off its cache line
	meter                  meter
	_                      [48]byte
}

func (h *hostRow) real() netip.AddrPort { return netip.AddrPortFrom(netip.AddrFrom4(h.ip), h.port) }

func (t *table) settingsOf(site uint32) *Site {
	return &t.site(site).settings[t.site(site).current.Load()]
}

func (t *table) placeOf(host int) place { return place(t.host(host).place.Load()) }

// seat returns the host in a slot, or -1.
func (t *table) seat(site, slot uint32) int { return int(t.seatsOf(site)[slot].Load()) - 1 }

func (t *table) seated(site uint32) iter.Seq[int] {
	return func(yield func(int) bool) {
		for slot := range classOf(site).natSlot() {
			if host := t.seat(site, slot); host >= 0 && !yield(host) {
				return
			}
		}
	}
}

func (t *table) blocked(from, to int) bool {
	return t.host(from).blockedFrom.Load()&t.host(to).blockedTo.Load() != 0
}

// outside returns the address of a site's NAT.
func (t *table) outside(site uint32) netip.Addr {
	return newPlace(site, t.site(site).generation.Load(), classOf(site).natSlot()).public4()
}

// exposed returns the address at which other sites dial a host that has the address own.
func (t *table) exposed(p place, s *Site, own netip.Addr) netip.Addr {
	if s.forwards(p) && own.Is4() {
		return t.outside(p.site())
	}
	return own
}

// holder returns the host that a packet for addr goes to, seen from a place, or -1.
// Whether that host still has the address is for it to decide.
func (t *table) holder(from place, addr netip.AddrPort) (host int, onLAN bool) {
	ip := addr.Addr()
	if privateRange.Contains(ip) {
		return t.seat(from.site(), pack(ip)&from.class().natSlot()), true
	}
	if !publicRange.Contains(ip) && !range6.Contains(ip) {
		return -1, false
	}
	p := place(pack(ip) & placeMask)
	switch {
	case p.slot() != p.class().natSlot():
		return t.seat(p.site(), p.slot()), p.site() == from.site()
	case p.site() == from.site(): // no hairpin
		return -1, false
	case addr.Port() == Listen.Port() && t.settingsOf(p.site()).Forward:
		return t.seat(p.site(), 0), false
	}
	return t.seat(p.site(), uint32(addr.Port())&p.class().natSlot()), false
}
