package transport

import (
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/core/roster"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

const (
	maxRemotes = 1 << 16
	// A remote is silent once packets of three different seconds have had no answer.
	silentAfter = 3
	// Each copy makes an entry in the NAT's table, so those from ports that have never worked come out of one budget.
	copyEvery, copyBurst = 15 * time.Second, 2
)

// A remote is an address that datagrams are exchanged with. It settles the port and the address that they leave from.
//
// The port is the one that the remote was last heard on. While it is silent, an occasional packet is copied from another
// port, and if only the copy is answered, that port takes over. So nothing that works is ever given up.
//
// The address is the host's choice, but for a remote that called first. That is answered from the address that it dialled,
// for as long as the host's route from there leaves by the link that the call came by.
type remote struct {
	mu   sync.Mutex
	port *systemPort
	// misses counts the rounds of packets since it was last heard. The next begins at due.
	misses int
	due    time.Time
	// Until pinned, it hears only from the main port.
	pinned time.Time
	// It is sent no DSCP until unmarkedUntil, and was last asked for the same at askedUnmarked.
	unmarkedUntil, askedUnmarked time.Time

	at     ingress
	called bool
	// left is the address that the host chose before this one, until leftAt. What is still on its way there is no call.
	left   netip.Addr
	leftAt time.Time
	// source is what routedBy made of at.
	source   netip.Addr
	routedBy *hostState
}

// remotes is emptied when it is full, since anyone can add to it.
type remotes struct {
	all   concurrent[netip.AddrPort, *remote]
	added atomic.Uint64
}

func (rs *remotes) get(addr netip.AddrPort) *remote {
	if r := rs.all.get(addr); r != nil {
		return r
	}
	if rs.added.Add(1)%maxRemotes == 0 {
		rs.all.Clear()
	}
	r, _ := rs.all.LoadOrStore(addr, new(remote))
	return r.(*remote)
}

// miss notes a packet that is leaving, and reports whether to copy it. Copies are 1, 2, 4 and then 8 s apart.
func (r *remote) miss(now time.Time) bool {
	if now.Before(r.due) {
		return false
	}
	r.misses++
	r.due = now.Add(time.Second << min(max(r.misses-silentAfter, 0), 3))
	return r.misses >= silentAfter
}

func (r *remote) sourceFor(to netip.Addr, host *hostState) netip.Addr {
	if r.called && r.routedBy != host {
		r.source, r.routedBy = netip.Addr{}, host
		if routeTo(to, r.at.addr).link == r.at.link {
			r.source = r.at.addr
		}
	}
	return r.source
}

// reachedAt notes that the remote's packets now come to another address.
func (r *remote) reachedAt(at ingress, call bool, now time.Time) {
	straggler := at.addr == r.left && now.Sub(r.leftAt) < timing.MaxTimeout
	if !r.called {
		r.left, r.leftAt = r.at.addr, now
	}
	r.at, r.called, r.source, r.routedBy = at, call && !straggler, netip.Addr{}, nil
}

func (r *remote) forgetCall() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.at, r.called, r.source = ingress{}, false, netip.Addr{}
}

func (s *systemSocket) heard(p *systemPort, d datagram) {
	r := s.remotes.get(d.from)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.misses >= silentAfter {
		p.proved.Store(true)
	}
	if !p.proved.Load() { // it answers a copy, but the original was answered too
		return
	}
	if d.at != r.at {
		r.reachedAt(d.at, s.isCall(p, d, r.misses > 0), time.Now())
	}
	r.port, r.misses, r.due = p, 0, time.Time{}
	if p != s.main {
		p.used.Store(true)
	}
	if p != s.latest.Load() && !s.host.now().isLocal(d.from.Addr()) {
		s.latest.Store(p)
	}
}

// isCall reports whether d's sender chose the address that it sent to, and is not just answering what came from there.
func (s *systemSocket) isCall(p *systemPort, d datagram, awaited bool) bool {
	if !s.endpoint || p != s.main || !d.at.addr.IsGlobalUnicast() {
		return false
	}
	return !awaited || routeTo(d.from.Addr(), netip.Addr{}).source != d.at.addr
}

// A wayOut is how one write leaves. It has no port if the address is only reached by a proxy, or by the tunnel.
type wayOut struct {
	to     netip.AddrPort
	remote *remote
	port   *systemPort
	source netip.Addr
	// copied means that a copy goes from another port, and first that none has yet.
	copied, first bool
	// unmarked leaves out the DSCP, even the socket's own.
	unmarked bool
}

func (w wayOut) plain() bool {
	return w.port != nil && !w.source.IsValid() && !w.copied && !w.unmarked && w.to.Addr().Zone() == ""
}

// onlyInMesh reports whether a remote's address is a member's, and nothing shows that a host outside the tunnel has it too.
// A neighbour may, and so may a site whose provider uses the mesh's numbers.
func (n *system) onlyInMesh(r *remote, addr netip.Addr, host *hostState) bool {
	if !n.isMembers(addr, host) {
		return false
	}
	v := n.view()
	self, admitted := v.Roster.Member(v.Self)
	return r.port == nil || admitted && host.lone[r.at.link] == self.Addr
}

// isMembers reports whether an address is a member's, and neither a neighbour's nor one at which the admins have listed a hub.
func (n *system) isMembers(addr netip.Addr, host *hostState) bool {
	if n.view == nil {
		return false
	}
	r := n.view().Roster
	if !r.Gave(addr) || host.isLocal(addr) {
		return false
	}
	there := func(endpoint string) bool {
		return strings.HasPrefix(strings.TrimPrefix(endpoint, "tcp://"), addr.String()+":")
	}
	_, member := r.ByAddr(addr)
	return member && !slices.ContainsFunc(r.Hubs(), func(h roster.Hub) bool { return slices.ContainsFunc(h.Endpoints, there) })
}

// wayOut counts the packet as sent. The guards let this socket past them, so what is for a member's mesh address would leave by the router.
func (s *systemSocket) wayOut(data []byte, to netip.AddrPort) wayOut {
	if s.proxy.standsIn(to.Addr()) {
		return wayOut{to: to}
	}
	host, r, now := s.host.now(), s.remotes.get(to), time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.onlyInMesh(r, to.Addr(), host) {
		return wayOut{to: to}
	}
	w := wayOut{to: to, remote: r, port: r.port, source: r.sourceFor(to.Addr(), host), unmarked: now.Before(r.unmarkedUntil)}
	missed := !packet.IsPiece(data) && r.miss(now) // one piece draws no answer
	w.copied, w.first = missed && !host.isLocal(to.Addr()), r.misses == silentAfter
	if !w.port.isOpen() {
		w.port = s.usualPort(to.Addr(), host)
	}
	if now.Before(r.pinned) {
		w.port, w.copied = s.main, false
	}
	return w
}

// pin is for what is about to be sent to a stock app. That would roam to a spare port, and never come back once it is closed.
// It always calls first, and knows no other address than the one that it dialled.
func (s *systemSocket) pin(to netip.AddrPort) {
	r := s.remotes.get(to)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pinned, r.misses, r.called = time.Now().Add(timing.MaxTimeout), 0, r.at.addr.IsGlobalUnicast()
}

func (s *systemSocket) write(packets [][]byte, to netip.AddrPort, tos packet.TOS) error {
	return s.depart(s.wayOut(packets[0], to), packets, tos)
}

func (s *systemSocket) depart(w wayOut, packets [][]byte, tos packet.TOS) error {
	if w.port == nil {
		return nil
	}
	err := w.port.write(packets, w, tos)
	switch {
	case err == nil && w.copied:
		s.sendCopy(packets[0], w)
	case err != nil && w.source.IsValid() && len(packets) == 1: // the machine may have lost that address
		w.remote.forgetCall()
	}
	return err
}

func (s *systemSocket) usualPort(to netip.Addr, host *hostState) *systemPort {
	if s.endpoint || host.isLocal(to) {
		return s.main
	}
	return s.latest.Load()
}

// sendCopy first tries the port that works for others, so that a device keeps to one port where it can.
func (s *systemSocket) sendCopy(data []byte, failing wayOut) {
	if !s.host.now().links[routeTo(failing.to.Addr(), netip.Addr{}).link] { // never into the tunnel itself
		return
	}
	p := s.latest.Load()
	if p == failing.port || !failing.first {
		if !s.copies.Allow() {
			return
		}
		p = s.freshPort(failing.port)
	}
	if p != nil {
		_ = p.write([][]byte{data}, wayOut{to: failing.to, unmarked: failing.unmarked}, 0) // any error is a lost datagram
	}
}
