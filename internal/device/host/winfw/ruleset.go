package winfw

import (
	"net/netip"
	"slices"

	"go4.org/netipx"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/host/netplan"
)

// maxPrefixes keeps each filter small, since Microsoft states no limit on its conditions.
const maxPrefixes = 64

// A Machine is what the filters need to know beyond the plan.
type Machine struct {
	// Tunnel is the index of the daemon's interface, and Daemon the application ID of its program. Both are zero where no daemon runs.
	Tunnel int
	Daemon string
	// LUID returns zero for an interface that has gone.
	LUID func(index int) uint64
}

// Filters returns those that hold a machine to a plan. Every block outlasts the daemon,
// and every opening that needs watching goes with it.
func Filters(plan netplan.Plan, m Machine) []Filter {
	r := &ruleset{Plan: plan, Machine: m}
	r.guardFlows()
	r.open()
	r.refuseUnanswerable()
	r.guardAddress()
	r.guardForwarding()
	r.serve()
	r.passDaemon()
	return r.filters
}

type ruleset struct {
	netplan.Plan
	Machine
	filters []Filter
}

// add gives each persistent filter a twin for boot time, since one filter cannot be both.
func (r *ruleset) add(life Lifetime, w Weight, m Match, layers ...Layer) {
	for _, layer := range layers {
		if r.filters = append(r.filters, Filter{layer, life, w, m}); life == Persistent {
			r.filters = append(r.filters, Filter{layer, BootTime, w, m})
		}
	}
}

// addFor adds nothing if there are no remote hosts.
func (r *ruleset) addFor(remote []netip.Prefix, life Lifetime, w Weight, m Match, layers ...Layer) {
	for m.Remote = range slices.Chunk(remote, maxPrefixes) {
		r.add(life, w, m, layers...)
	}
}

// on returns the LUID of a link. For one that has gone it returns that of no interface, since zero would match all.
func (r *ruleset) on(link int) uint64 { return max(r.LUID(link), 1) }

func one(p netip.Prefix) []netip.Prefix { return []netip.Prefix{p} }

func without(all, some []netip.Prefix) []netip.Prefix {
	var b netipx.IPSetBuilder
	b.AddSet(netplan.SetOf(all))
	b.RemoveSet(netplan.SetOf(some))
	rest, _ := b.IPSet() // all are valid
	return rest.Prefixes()
}

func (r *ruleset) hasTunnel() bool { return r.Tunnel != 0 && !r.Off }

// guardFlows keeps flows with fenced addresses in the tunnel, but for those that a neighbour begins.
func (r *ruleset) guardFlows() {
	r.addFor(r.Fenced, Persistent, fence, Match{}, Connect, Accept)
	if r.Unsure {
		r.addFor(without(netplan.Private, r.Nearby), Persistent, fence, Match{}, Connect)
	}
	r.add(Persistent, opening, Match{Loopback: true}, Connect, Accept)
	if r.hasTunnel() {
		r.add(Dynamic, opening, Match{LUID: r.on(r.Tunnel)}, Connect, Accept)
	}
	for _, own := range r.Borrowed {
		r.add(Persistent, borrowed, Match{Remote: one(netplan.Single(own))}, Connect)
	}
	for _, n := range r.Neighbours {
		r.add(Persistent, neighbour, Match{Remote: one(n.Prefix), LUID: r.on(n.Link.Index)}, Accept)
	}
}

// open adds the plan's openings. A gateway sends the mesh's packets to its LAN in the clear, so on a proved link any source is believed.
func (r *ruleset) open() {
	for _, o := range slices.Concat(netplan.DHCP, r.NameServers) {
		r.add(Persistent, opening, r.match(o), Connect, Accept)
	}
	for _, o := range r.Live {
		r.add(Dynamic, opening, r.match(o), Connect, Accept)
	}
	for _, local := range r.Proved {
		link := Match{LUID: r.on(local.Link.Index)}
		r.addFor(one(local.Prefix), Dynamic, opening, link, Connect)
		r.add(Dynamic, neighbour, link, Accept)
	}
}

// refuseUnanswerable keeps out each call that a gateway may have brought, unless a route of the owner's leads back. No filter can see which neighbour it came from.
func (r *ruleset) refuseUnanswerable() {
	for _, e := range r.Entrances {
		r.addFor(e.Unrouted, Persistent, ownHosts, Match{Local: one(netplan.Single(e.Own)), LUID: r.on(e.Link.Index)}, Accept)
	}
}

func (r *ruleset) match(o netplan.Opening) Match {
	m := Match{Proto: o.Proto, LocalPort: o.OwnPort, RemotePort: o.Port}
	if o.Host.IsValid() {
		m.Remote = one(netplan.Single(o.Host))
	}
	if o.Link != 0 {
		m.LUID = r.on(o.Link)
	}
	return m
}

// guardAddress keeps the mesh address off other links. On a weak host a flow of that address counts as the tunnel's wherever
// its packets go, so each packet is judged. While the LAN has given that address to the uplink, only replies may reach it.
func (r *ruleset) guardAddress() {
	if !r.Address.IsValid() {
		return
	}
	own := Match{Local: one(netplan.Single(r.Address))}
	if r.Off {
		r.add(Persistent, ownHosts, own, Accept)
		return
	}
	r.add(Persistent, ownHosts, own, Send, Receive)
	r.add(Persistent, opening, Match{Local: own.Local, Loopback: true}, Send, Receive)
	if r.hasTunnel() {
		r.add(Dynamic, opening, Match{Out: r.Tunnel}, Send)
		r.add(Dynamic, opening, Match{In: r.Tunnel}, Receive)
	}
}

// guardForwarding covers virtual machines, WSL and a shared connection. An index may mean another interface after a reboot, so these openings go with the daemon.
func (r *ruleset) guardForwarding() {
	r.addFor(r.Fenced, Persistent, fence, Match{}, Forward)
	if r.Unsure {
		r.addFor(without(one(netplan.Everywhere), r.Nearby), Persistent, fence, Match{}, Forward)
	}
	if r.hasTunnel() {
		r.add(Dynamic, neighbour, Match{Out: r.Tunnel}, Forward)
	}
	for _, n := range r.Neighbours {
		if n.Downstream {
			r.add(Dynamic, neighbour, Match{Remote: one(n.Prefix), Out: n.Link.Index}, Forward)
		}
	}
	for _, local := range r.Proved {
		r.add(Dynamic, opening, Match{Remote: one(local.Prefix), Out: local.Link.Index}, Forward)
	}
}

// serve ties each served host to the links that lead to it, and lets what it sends to the mesh leave only by the tunnel.
// Only the tunnel is carried to it, since Forward cannot tell an answer from a stranger's call.
func (r *ruleset) serve() {
	r.addFor(r.Served, Persistent, fence, Match{}, Connect)
	r.addFor(r.Behind.Subnets, Persistent, ownHosts, Match{}, Forward)
	for served := range slices.Chunk(r.Served, maxPrefixes) {
		r.addFor(r.Fenced, Persistent, ownHosts, Match{Local: served}, Forward)
	}
	var earlier []netip.Prefix
	for _, reach := range r.Reaches {
		for _, hosts := range without(one(reach.Hosts), earlier) {
			for _, link := range reach.Links {
				r.add(Persistent, opening, Match{Remote: one(hosts), LUID: r.on(link)}, Connect)
				if r.hasTunnel() {
					r.add(Dynamic, opening, Match{Remote: one(hosts), In: r.Tunnel, Out: link}, Forward)
					r.add(Dynamic, opening, Match{Local: one(hosts), In: link, Out: r.Tunnel}, Forward)
				}
			}
		}
		earlier = append(earlier, reach.Hosts)
	}
}

// passDaemon opens the daemon's own ports, in the fence and in the machine's firewall. With no tunnel
// the ranges may be a guess, and hold the very gateway or proxy that the daemon must dial for the log.
func (r *ruleset) passDaemon() {
	if r.Daemon == "" || r.Port == 0 {
		return
	}
	for _, o := range append(r.Listening(), netplan.Opening{Proto: policy.TCP, OwnPort: r.Port}) {
		m := r.match(o)
		m.Program = r.Daemon
		r.add(Dynamic, opening, m, Connect)
		r.add(Dynamic, daemonPort, m, Accept)
	}
	for _, server := range r.Withheld {
		r.add(Dynamic, opening, Match{Program: r.Daemon, Remote: one(netplan.Single(server)), RemotePort: 53}, Connect)
	}
	if r.Off {
		r.add(Dynamic, opening, Match{Program: r.Daemon}, Connect)
	}
}
