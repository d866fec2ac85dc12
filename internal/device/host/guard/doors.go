package guard

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/network/directory"
)

// findDoors returns where hubs and vouchers listen in this gateway's subnets, since no rule can name their callers.
// Clinics share numbers, so one counts only if it has answered at one of its addresses there. One that is silent keeps its last doors.
func findDoors(known []netplan.Door, served []netip.Prefix, v *view.View, locate func(wire.Key) Whereabouts, seek func(wire.Key)) (doors []netplan.Door) {
	self, member := v.Member(v.Self)
	if !member {
		return known
	}
	if len(served) == 0 {
		return nil
	}
	behind, r := netplan.SetOf(served).Contains, v.Roster
	listed := lists.Map(r.Hubs(), func(h roster.Hub) wire.Key { return h.Key })
	for _, key := range append(listed, lists.Without(r.Authority().Vouchers, listed)...) {
		hub, ok := v.Member(key)
		if !ok || key == v.Self {
			continue
		}
		w := locate(key)
		if behind(w.Reached) {
			for _, host := range append(lists.Without(lists.Filter(w.Recorded, behind), []netip.Addr{w.Reached}), w.Reached) {
				doors = append(doors, netplan.Door{Hub: key, Host: host, Ports: w.ports()})
			}
			continue
		}
		likely := hub.Shares(self) || len(w.Endpoints) > 0 // every clinic's gateway may have such numbers
		if !w.Reached.IsValid() && likely && slices.ContainsFunc(w.Recorded, behind) {
			seek(key)
		}
		doors = append(doors, lists.Filter(known, func(d netplan.Door) bool { return d.Hub == key && w.mayHave(d.Host) })...)
	}
	return doors
}

// maxHatches bounds the filter, and greetedIn is how long a daemon that starts may take to hear its neighbours again.
const maxHatches, greetedIn = 1000, time.Minute

func (g *Guards) findHatches(known []netplan.Hatch, served []netip.Prefix, v *view.View) []netplan.Hatch {
	if len(served) == 0 {
		return nil
	}
	heard := g.cfg.OffPort()
	for _, h := range known {
		if _, again := heard[h.Member]; !again && time.Since(g.began) < greetedIn {
			heard[h.Member] = h.At
		}
	}
	return findHatches(known, heard, netplan.SetOf(served).Contains, v, g.cfg.Locate, g.cfg.Seek)
}

// findHatches returns where the members that were heard on another port have answered in this gateway's subnets.
// A beacon opens nothing, since anyone can send one. A member that is idle keeps its hatch while it is heard at that very place.
func findHatches(known []netplan.Hatch, heard map[wire.Key]netip.AddrPort, behind func(netip.Addr) bool, v *view.View, locate func(wire.Key) Whereabouts, seek func(wire.Key)) (hatches []netplan.Hatch) {
	last := map[wire.Key]netip.AddrPort{}
	for _, h := range known {
		last[h.Member] = h.At
	}
	for _, key := range slices.SortedFunc(maps.Keys(heard), wire.Key.Compare) {
		if _, member := v.Member(key); !member || len(hatches) == maxHatches {
			continue
		}
		w := locate(key)
		at := netip.AddrPortFrom(w.Answers, w.AnswersOn)
		if !behind(at.Addr()) && heard[key] == last[key] {
			at = last[key]
		}
		if at != heard[key] && (behind(at.Addr()) || behind(heard[key].Addr())) { // its last answer may be an old one
			seek(key)
		}
		if behind(at.Addr()) {
			hatches = append(hatches, netplan.Hatch{Member: key, At: at})
		}
	}
	return hatches
}

// mayHave reports whether nothing shows that a member has left an address.
func (w Whereabouts) mayHave(host netip.Addr) bool {
	return len(w.Recorded) == 0 || slices.Contains(w.Recorded, host)
}

// subnetsBeside returns the other gateways' subnets that are proved to be on a gateway's links. It is their router as much as its own subnets'.
func subnetsBeside(proofs []netplan.Proof, l *policy.Layout, served []netip.Prefix) (beside []policy.End) {
	for _, p := range proofs {
		witness, ok := l.Roster.Member(p.Gateway)
		if !ok || len(served) == 0 || slices.ContainsFunc(served, p.Hosts.Overlaps) {
			continue
		}
		e := policy.End{Member: l.Roster.Principal(witness), Hosts: p.Hosts}
		if slices.ContainsFunc(e.Member.Routes, p.Hosts.Overlaps) && !slices.Contains(beside, e) {
			beside = append(beside, e)
		}
	}
	return beside
}

func (w Whereabouts) ports() (ports []uint16) {
	if w.Port != 0 {
		ports = append(ports, w.Port)
	}
	for _, text := range w.Endpoints {
		if e, err := directory.ParseEndpoint(text); err == nil && !slices.Contains(ports, e.Port) {
			ports = append(ports, e.Port)
		}
	}
	return ports
}
