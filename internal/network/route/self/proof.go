package self

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/timing"
)

// maxContacts bounds the hosts that a proof remembers. Past that it starts again.
const maxContacts = 4096

// A proof says at which of its public addresses a device has been called. A firewall that admits only answers
// leaves the address as it is, so the only proof is a datagram from a host to which the device has long sent nothing.
type proof struct {
	// public holds the device's public addresses. proved holds those that it had at a call.
	public, proved []netip.Addr
	// contacts holds when a datagram last passed to or from each host. It is nil unless a proof is wanted.
	contacts map[netip.Addr]time.Duration
	// complete is when any firewall has forgotten what was sent before contacts began.
	complete time.Duration
	// unused is set until the device has first sent anything, as far as its disk knows. fresh is set if contacts began before that.
	// The disk may have been lost, so until complete only the calls that it has asked for count. A member with a path to it makes none.
	unused, fresh bool
	asks          timing.Backoff
}

// newProof takes what was proved in the last run, unless this is the first.
func newProof(proved []netip.Addr, firstRun bool) proof {
	return proof{proved: proved, unused: firstRun}
}

// setAddrs gives the device's own addresses.
func (p *proof) setAddrs(now time.Duration, own []netip.Addr) {
	public := lists.Filter(own, directory.IsPublic)
	switch {
	case lists.Every(public, p.at):
		p.contacts = nil
	case p.contacts == nil, len(lists.Without(public, p.public)) > 0:
		p.begin(now)
	}
	p.public = public
}

func (p *proof) begin(now time.Duration) {
	p.contacts, p.complete, p.asks = map[netip.Addr]time.Duration{}, now+timing.FirewallMemory, timing.Backoff{}
	p.fresh = p.unused
}

// sent notes a datagram to a host.
func (p *proof) sent(now time.Duration, to netip.Addr) {
	if p.unused = false; p.contacts == nil || !directory.IsPublic(to) {
		return
	}
	if len(p.contacts) == maxContacts {
		p.begin(now)
	}
	p.contacts[to] = now
}

// mayAnswer reports whether a firewall might let a host's datagram in as an answer.
func (p *proof) mayAnswer(now time.Duration, host netip.Addr, askedFor bool) bool {
	if at, contacted := p.contacts[host]; contacted && now-at < timing.FirewallMemory {
		return true
	}
	trusted := p.fresh && askedFor
	return now < p.complete && !trusted
}

// heard notes an authenticated datagram from beyond the LAN, and reports whether it is the proof.
func (p *proof) heard(now time.Duration, from netip.Addr, askedFor bool) bool {
	if p.contacts == nil || !directory.IsPublic(from) {
		return false
	}
	if p.mayAnswer(now, from, askedFor) {
		p.sent(now, from) // an answer keeps a firewall open too
		return false
	}
	p.proved, p.contacts = p.public, nil
	return true
}

// askDue reports whether it is time to ask some member for a call. Those grow rare, as there may well be a firewall.
func (p *proof) askDue(now time.Duration) bool {
	return p.contacts != nil && (p.fresh || now >= p.complete) && p.asks.Take(now, timing.AskForCall, timing.MemberIdle)
}

// at reports whether the device has been called while it had an address.
func (p *proof) at(own netip.Addr) bool { return slices.Contains(p.proved, own) }
