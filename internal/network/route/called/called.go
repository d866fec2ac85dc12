// Package called finds out whether anyone can reach a device's public address unasked. A firewall that admits only
// answers leaves the address as it is, so the only proof is a datagram from a host to which the device has sent nothing.
package called

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/timing"
)

// maxContacts bounds the hosts that a Proof remembers. Past that it starts again.
const maxContacts = 4096

// A Proof says at which of its addresses a device has been called. Its zero value knows of none.
type Proof struct {
	// public holds the device's public addresses. proved holds those that it had at a call.
	public, proved []netip.Addr
	// contacts holds the hosts that a firewall may let answer. It is nil unless a proof is wanted.
	contacts map[netip.Addr]bool
	// complete is when any firewall has forgotten what was sent before contacts began.
	complete time.Duration
	// unused is set until the device has first sent anything, in this run or any other.
	unused bool
	asks   timing.Backoff
}

// New takes what Proved returned in the last run, unless this is the first.
func New(proved []netip.Addr, firstRun bool) Proof { return Proof{proved: proved, unused: firstRun} }

// isPublic is false for IPv6, where nearly every laptop has a global address and a firewall.
func isPublic(ip netip.Addr) bool { return ip.Is4() && ip.IsGlobalUnicast() && !ip.IsPrivate() }

// SetAddrs gives the device's own addresses.
func (p *Proof) SetAddrs(now time.Duration, own []netip.Addr) {
	public := lists.Filter(own, isPublic)
	switch {
	case lists.Every(public, p.At):
		p.contacts = nil
	case p.contacts == nil, len(lists.Without(public, p.public)) > 0:
		p.begin(now)
	}
	p.public = public
}

func (p *Proof) begin(now time.Duration) {
	p.contacts, p.complete, p.asks = map[netip.Addr]bool{}, now+timing.FirewallMemory, timing.Backoff{}
	if p.unused {
		p.complete = now
	}
}

// Sent notes a datagram to a host.
func (p *Proof) Sent(now time.Duration, to netip.Addr) {
	if p.unused = false; p.contacts == nil || !isPublic(to) {
		return
	}
	if len(p.contacts) == maxContacts {
		p.begin(now)
	}
	p.contacts[to] = true
}

// Heard notes an authenticated datagram from beyond the LAN, and reports whether it is the proof.
func (p *Proof) Heard(now time.Duration, from netip.Addr) bool {
	if p.contacts == nil || !isPublic(from) {
		return false
	}
	if p.contacts[from] || now < p.complete {
		p.Sent(now, from) // an answer keeps a firewall open too
		return false
	}
	p.proved, p.contacts = p.public, nil
	return true
}

// AskDue reports whether it is time to ask some member for a call. Those grow rare, as there may well be a firewall.
func (p *Proof) AskDue(now time.Duration) bool {
	return p.contacts != nil && now >= p.complete && p.asks.Take(now, timing.AskForCall, timing.MemberIdle)
}

// At reports whether the device has been called while it had an address.
func (p *Proof) At(own netip.Addr) bool { return slices.Contains(p.proved, own) }

// Proved lists those addresses, to be saved.
func (p *Proof) Proved() []netip.Addr { return p.proved }
