package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"qmesh/internal/network/netmon"
)

// farAway has an address of each family that only a default route leads to. Nothing is sent to them.
var farAway = [2]netip.Addr{netip.MustParseAddr("192.88.99.1"), netip.MustParseAddr("2000::")}

// A hostLink is an interface that is running, and is neither the loopback nor a bridge's port.
type hostLink struct {
	index     int
	name      string
	prefixes  []netip.Prefix
	broadcast bool
	// virtual is set if it is of a kind that usually ends on this machine: at containers, guests or a VPN.
	virtual bool
}

// A hostRoute is how the host would send a packet now. It is zero if there is no way.
type hostRoute struct {
	link           int
	source, router netip.Addr
}

// A hostState is the host's network at one moment. It never changes.
type hostState struct {
	// links holds every link, and says whether it is ours. prefixes holds the addresses of those that are.
	links    map[int]bool
	prefixes []netip.Prefix
	waysOut  [2]hostRoute
	// own and everyone cover every link, so that a device is found on one that is not ours yet.
	own      map[netip.Addr]bool
	everyone []netip.Addr
	// lone holds the address of each virtual link that has no subnet, as the tunnel's has none.
	lone map[int]netip.Addr
}

func (h *hostState) isLocal(addr netip.Addr) bool {
	return !addr.IsGlobalUnicast() || slices.ContainsFunc(h.prefixes, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// left reports whether the host is no longer on one of its earlier IPv4 LANs.
func (h *hostState) left(earlier *hostState) bool {
	return slices.ContainsFunc(earlier.prefixes, func(p netip.Prefix) bool {
		return p.Addr().Is4() && !p.IsSingleIP() && !slices.Contains(h.prefixes, p)
	})
}

// A hostWatch follows the host's links and routes, and passes on only the changes to links that are ours.
// A physical link is ours. A virtual one becomes so when it is a way out, or when a device is heard on it.
type hostWatch struct {
	state   atomic.Pointer[hostState]
	dials   *dialler
	monitor netmon.Monitor
	// departures is what Mux.Departures returns.
	departures atomic.Uint64

	// mu keeps scans, and the news of them, in order.
	mu       sync.Mutex
	listen   netip.Addr
	scanned  func([]netip.Prefix)
	carrying map[int]bool
}

// HostMonitor returns the monitor by which a Mux follows the machine's network, so that the guards can share it. It is nil on any other Network.
func (m *Mux) HostMonitor() *netmon.Monitor {
	if n, ok := m.config.Network.(*system); ok {
		return &n.host.monitor
	}
	return nil
}

// Departures counts the times that the machine has left an IPv4 LAN, as when its cable is pulled.
func (m *Mux) Departures() uint64 {
	if n, ok := m.config.Network.(*system); ok {
		return n.host.departures.Load()
	}
	return 0
}

// LANAddress returns the machine's own address on its IPv4 way out, or zero.
func (m *Mux) LANAddress() netip.Addr {
	if n, ok := m.config.Network.(*system); ok {
		return n.host.now().waysOut[0].source
	}
	return netip.Addr{}
}

func (w *hostWatch) now() *hostState { return w.state.Load() }

func (w *hostWatch) start(listen netip.Addr, scanned func([]netip.Prefix)) {
	w.listen, w.scanned, w.carrying = listen, scanned, map[int]bool{}
	w.state.Store(new(hostState))
	if !listen.IsLoopback() {
		w.scan(func() {})
	}
}

// heardOn makes a link ours, before the packet that came by it is judged.
func (w *hostWatch) heardOn(link int, moved func()) {
	if ours, known := w.now().links[link]; known && !ours {
		w.mu.Lock()
		w.carrying[link] = true
		w.mu.Unlock()
		w.scan(moved)
	}
}

// scan looks at the host again, and calls moved if our addresses or its ways out have changed.
// It fails if a change cuts across the listing, or if the process is out of descriptors.
func (w *hostWatch) scan(moved func()) (ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	links, err := listLinks()
	if err != nil {
		return false
	}
	old, next := w.now(), w.describe(links)
	w.state.Store(next)
	if next.left(old) {
		w.departures.Add(1)
	}
	w.dials.follow(next.waysOut != old.waysOut)
	if next.waysOut != old.waysOut || !slices.Equal(next.prefixes, old.prefixes) {
		w.scanned(next.prefixes)
		moved()
	}
	return true
}

func (w *hostWatch) describe(links []hostLink) *hostState {
	h := &hostState{links: map[int]bool{}, own: map[netip.Addr]bool{}, lone: map[int]netip.Addr{}}
	for i, addr := range farAway {
		h.waysOut[i] = routeTo(addr, netip.Addr{})
		w.carrying[h.waysOut[i].link] = true
	}
	bound := w.listen.IsValid() && !w.listen.IsUnspecified()
	ours := func(l hostLink) bool { return len(l.prefixes) > 0 && (bound || !l.virtual || w.carrying[l.index]) }
	if !slices.ContainsFunc(links, ours) { // such as in a container on a LAN with no router
		ours = func(l hostLink) bool { return len(l.prefixes) > 0 && l.broadcast }
	}
	for _, l := range links {
		if i := slices.IndexFunc(l.prefixes, func(p netip.Prefix) bool { return p.Bits() == 32 && p.Addr().Is4() }); i >= 0 && l.virtual {
			h.lone[l.index] = l.prefixes[i].Addr()
		}
		l.prefixes = slices.DeleteFunc(l.prefixes, func(p netip.Prefix) bool { return bound && p.Addr() != w.listen })
		if len(l.prefixes) == 0 {
			continue
		}
		for _, p := range l.prefixes {
			h.own[p.Addr()] = true
		}
		if l.broadcast {
			h.everyone = append(h.everyone, l.everyone())
		}
		h.links[l.index] = ours(l)
		if ours(l) {
			h.prefixes = append(h.prefixes, l.prefixes...)
		}
	}
	return h
}

// everyone returns the link's broadcast address. One family is enough.
func (l hostLink) everyone() netip.Addr {
	for _, p := range l.prefixes {
		if p.Addr().Is4() && p.Bits() < 31 {
			last := p.Addr().As4()
			for i, mask := range net.CIDRMask(p.Bits(), 32) {
				last[i] |= ^mask
			}
			return netip.AddrFrom4(last)
		}
	}
	return netip.IPv6LinkLocalAllNodes().WithZone(l.name)
}
