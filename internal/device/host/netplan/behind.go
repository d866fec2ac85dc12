package netplan

import (
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// Behind says what a gateway passes to its subnets from its other links. It holds even while the machine is astray.
type Behind struct {
	Subnets []netip.Prefix
	Reaches []Reach
	// Crossings are the rules between their machines. Timed are those that hold only for now, by the clock or by a proof, and so need a process.
	Crossings, Timed []policy.Crossing
	Doors            []Door
	Hatches          []Hatch
	// Undated is true while some rule cannot be judged yet, so that its connections must wait.
	Undated bool
	// Beside are other gateways' subnets on its links, to which the same holds. They last as their proofs do.
	Beside []Network
}

// A Door is where a hub or a voucher listens in a served subnet. Anyone may call it there, by TCP or UDP.
type Door struct {
	Hub   wire.Key   `json:"hub"`
	Host  netip.Addr `json:"host"`
	Ports []uint16   `json:"ports"`
}

// A Hatch is where a member in a served subnet listens, if not on the usual port. Anyone may send it UDP there.
type Hatch struct {
	Member wire.Key       `json:"member"`
	At     netip.AddrPort `json:"at"`
}

// maxCrossings is all the rules that one network can have. The filter must fit one transaction.
const maxCrossings = roster.MaxRules

// keepBehind fills in Behind. Past maxCrossings it leaves rules out, which only closes.
func (p *Plan) keepBehind(b Behind, learned Learned) {
	for _, local := range p.Proved {
		proved := slices.ContainsFunc(learned.Proofs, func(proof Proof) bool { return proof.Network() == local })
		if proved && len(b.Subnets) > 0 && !slices.ContainsFunc(b.Subnets, local.Prefix.Overlaps) {
			b.Beside = append(b.Beside, local)
		}
	}
	b.Timed = slices.Concat(b.Timed, lists.Filter(learned.CrossingsBeside, func(c policy.Crossing) bool {
		return slices.ContainsFunc(b.Beside, func(lan Network) bool { return lan.Prefix.Overlaps(c.From) || lan.Prefix.Overlaps(c.To) })
	}))
	if learned.Outdated {
		b.Crossings, b.Timed = nil, nil
	}
	if all := len(b.Crossings) + len(b.Timed); all > maxCrossings {
		p.warn("this gateway's networks have %d rules between its own routed machines, and only the first %d are applied: merge some", all, maxCrossings)
		b.Crossings = b.Crossings[:min(len(b.Crossings), maxCrossings)]
		b.Timed = b.Timed[:maxCrossings-len(b.Crossings)]
	}
	p.Behind = b
}

// Bridged returns the LANs on which some hosts have a link of their own, as a guest of this machine may. Each is still one LAN.
func (b Behind) Bridged() (lans []netip.Prefix) {
	for _, lan := range b.Reaches {
		apart := func(r Reach) bool { return r.Hosts.IsSingleIP() && r.Hosts != lan.Hosts && Holds(lan.Hosts, r.Hosts) }
		if lan.Attached && slices.ContainsFunc(b.Reaches, apart) {
			lans = append(lans, lan.Hosts)
		}
	}
	return lans
}
