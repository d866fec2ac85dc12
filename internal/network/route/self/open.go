package self

import (
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
)

// IsOpen reports whether anyone can reach this device unasked.
func (a *Address) IsOpen() bool {
	seen := a.seen4
	switch {
	case a.ev.Loopback, a.ev.Dir.Listed(a.ev.Key), a.advertises(isNotPrivate), a.seenUntranslated() && a.called.at(seen.Addr()):
		return true
	}
	// A private endpoint is believed until a NAT shows.
	return a.advertises(func(ip netip.Addr) bool { return !seen.IsValid() || seen.Addr() == ip })
}

// advertises reports whether an endpoint's address matches. A name has no address.
func (a *Address) advertises(match func(netip.Addr) bool) bool {
	return slices.ContainsFunc(a.endpoints, func(s string) bool {
		e, _ := directory.ParseEndpoint(s) // the caller has checked it
		ip, _ := netip.ParseAddr(e.Host)
		return match(ip)
	})
}

func isNotPrivate(ip netip.Addr) bool { return !ip.IsPrivate() }

// seenUntranslated reports whether outsiders see this device at its own address and port.
func (a *Address) seenUntranslated() bool {
	return a.seen4.Port() == a.ev.Listen.Port() && a.ev.Site.Own(a.seen4.Addr())
}

// Sending comes before an event's datagrams leave.
func (a *Address) Sending() {
	for i := range a.ev.Out.Sends {
		if to := a.ev.Out.Sends[i].Hop; to.Stream == 0 {
			a.called.sent(a.ev.Now, to.Addr.Addr())
		}
	}
}

// Heard follows a message from a key.
func (a *Address) Heard(key wire.Key, from peers.Path, isProbe bool) {
	askedFor := isProbe && slices.Contains(a.callers, key)
	if from.UDP() && !a.ev.Site.OnLink(from.Addr) && a.called.heard(a.ev.Now, from.Addr.Addr(), askedFor) {
		a.ev.Dir.SetCalled(a.called.proved)
		a.ev.Review(0)
	}
}

// AskForCall is a chore. It asks a member by relays to probe this device, and sends nothing that would open a firewall to that member.
func (a *Address) AskForCall() {
	unseen := !a.WasSeen() && a.ev.Links.Border // as when it met its hubs before it held the log
	switch {
	case a.ev.Open, !a.ev.IsMember(), !unseen && !a.seenUntranslated(), !a.called.askDue(a.ev.Now):
		return
	case unseen:
		a.AskOutside()
		return
	}
	a.callers = a.possibleCallers()
	request := probe.Message{Probe: probe.Probe{Punch: []netip.AddrPort{a.seen4}}}.Encode()
	for _, key := range a.callers {
		if p := a.peers.Get(key); p != nil {
			a.courier.Send(p, a.ev.Message(key, packet.Probes, request))
		}
	}
}

// possibleCallers draws a few members off site to which this device has no path of its own. Vouchers are always
// on, so it takes those. In a small mesh it takes other members too, unless its whole LAN would then do the same.
func (a *Address) possibleCallers() []wire.Key {
	const asked, smallMesh = 3, 256
	ev := a.ev
	keys := ev.View.Roster.Authority().Vouchers
	if alone := ev.Site.Size() == 0 || ev.View.IsVoucher(ev.Key); alone && ev.View.Roster.Len() <= smallMesh {
		keys = slices.Collect(ev.View.Roster.Keys())
	}
	keys = lists.Filter(keys, func(key wire.Key) bool {
		if p := a.peers.Find(key); p != nil && len(p.Proven()) > 0 {
			return false
		}
		return key != ev.Key && !ev.Site.Near(key)
	})
	ev.Rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	if hubs := lists.Filter(keys, a.ways.IsHub); len(hubs) > 0 { // they can surely send a datagram, and need no relay of their own
		keys = directory.AppendNew(hubs[:min(len(hubs), asked-1)], keys...)
	}
	return keys[:min(len(keys), asked)]
}
