package route

import (
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
)

// A device is open if anyone can reach it unasked. That takes its user's word, in an endpoint, or a call that has really come.

func (n *Node) isOpen() bool {
	seen := n.self.seen4
	switch {
	case n.loopback, n.advertises(isNotPrivate), n.seenUntranslated() && n.self.called.At(seen.Addr()):
		return true
	}
	// A private endpoint is believed until a NAT shows.
	return n.advertises(func(ip netip.Addr) bool { return !seen.IsValid() || seen.Addr() == ip })
}

// advertises reports whether an endpoint's address matches. A name has no address.
func (n *Node) advertises(match func(netip.Addr) bool) bool {
	return slices.ContainsFunc(n.cfg.Advertise, func(s string) bool {
		e, _ := directory.ParseEndpoint(s) // the caller has checked it
		ip, _ := netip.ParseAddr(e.Host)
		return match(ip)
	})
}

func isNotPrivate(ip netip.Addr) bool { return !ip.IsPrivate() }

// seenUntranslated reports whether outsiders see this device at its own address and port.
func (n *Node) seenUntranslated() bool {
	seen := n.self.seen4
	return seen.Port() == n.cfg.Listen.Port() && n.site.Own(seen.Addr())
}

// noteContacts comes before an event's datagrams leave.
func (n *Node) noteContacts() {
	for i := range n.out.Sends {
		if to := n.out.Sends[i].Hop; to.Stream == 0 {
			n.self.called.Sent(n.now, to.Addr.Addr())
		}
	}
}

// noteCall follows a message.
func (n *Node) noteCall(from path) {
	if from.udp() && !n.site.OnLink(from.Addr) && n.self.called.Heard(n.now, from.Addr.Addr()) {
		n.dir.SetCalled(n.self.called.Proved())
		n.review(0)
	}
}

// askForCall is a chore. It asks a member by relays to probe this device, and sends nothing that would open a firewall to that member.
func (n *Node) askForCall() {
	wanted := !n.self.open && n.seenUntranslated() && n.view.Known(n.cfg.Key)
	if !wanted || !n.self.called.AskDue(n.now) {
		return
	}
	request := wire.Encode(probe{Punch: []netip.AddrPort{n.self.seen4}})
	for _, key := range n.possibleCallers() {
		if p := n.peer(key); p != nil {
			n.sendControl(p, n.message(p, packet.Probes, request))
		}
	}
}

// possibleCallers draws a few members off site to which this device has no path of its own. Vouchers are always
// on, so it takes those. In a small mesh it takes other members too, unless its whole LAN would then do the same.
func (n *Node) possibleCallers() []wire.Key {
	const asked, smallMesh = 3, 256
	keys := n.view.Roster.Authority().Vouchers
	if alone := n.site.Size() == 0 || n.view.IsVoucher(n.cfg.Key); alone && n.view.Roster.Len() <= smallMesh {
		keys = slices.Collect(n.view.Roster.Keys())
	}
	keys = lists.Filter(keys, func(key wire.Key) bool {
		p := n.find(key)
		return key != n.cfg.Key && !n.site.Near(key) && (p == nil || len(p.proven) == 0)
	})
	n.cfg.Rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys[:min(len(keys), asked)]
}
