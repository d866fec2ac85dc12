package fleet

import (
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

// Files can renew a silent site's leases, and no pulse shows that. So whichever device fetches the grants tells every voucher.
// A voucher that missed that has it from the collectors. Any member's word is taken, since it only lengthens a bound. The site stays dark.

// A device tells of an errand in each of its first firstTellings ticks, and then once in tellEvery rounds.
const firstTellings, tellEvery = 5, 10

// An Errand is a request for leases that came in a file from some device, at a time no earlier than it was made.
type Errand struct {
	For   wire.Key
	Began time.Duration
}

// A renewal tells of an Errand.
type renewal struct {
	For wire.Key
	Age time.Duration
	_   struct{} `cbor:",toarray"`
}

type errands struct {
	running  []Errand
	tellings int
	toldAt   time.Duration
}

// askForErrands has the collectors repeat what this voucher may have missed, while it takes some site's leases to be ending.
func (n *Node) askForErrands() {
	ending := func(s *site) bool {
		best := n.best(s)
		return s.dark && best != nil && n.leaseLeft(s, best) < tellEvery*n.round
	}
	if n.errandsAskedAt != 0 && n.now-n.errandsAskedAt < tellEvery*n.round/2 || !slices.ContainsFunc(n.sites, ending) {
		return
	}
	for _, key := range slices.SortedFunc(maps.Keys(n.collectors), wire.Key.Compare) {
		if n.collectors[key].rows != nil {
			n.errandsAskedAt = n.now
			n.send(key, encode(kindErrands, n.timestamp()))
		}
	}
}

func (n *Node) retellErrands(to wire.Key) {
	for _, s := range n.sites {
		if s.filesEnd <= n.now || !n.view.IsVoucher(to) {
			continue
		}
		for m := range n.view.Roster.Mentioning([]byte(s.network)) {
			if m.Networks[0] == s.network {
				n.send(to, encode(kindRenewal, renewal{For: m.Key, Age: max(n.authority().Lease-(s.filesEnd-n.now), 0)}))
				break
			}
		}
	}
}

// Carry gives the node all the errands that its device has.
func (n *Node) Carry(all []Errand) { n.errands = errands{running: all} }

func (n *Node) tellErrands() {
	n.running = slices.DeleteFunc(n.running, func(e Errand) bool { return n.now-e.Began >= n.authority().Lease })
	if len(n.running) == 0 || n.tellings >= firstTellings && n.now-n.toldAt < tellEvery*n.round {
		return
	}
	n.tellings, n.toldAt = n.tellings+1, n.now
	latest := map[string]Errand{} // a LAN may hold several networks
	for _, e := range n.running {
		if m, member := n.view.Roster.Member(e.For); member {
			if earlier, seen := latest[m.Networks[0]]; !seen || e.Began > earlier.Began {
				latest[m.Networks[0]] = e
			}
		}
	}
	for _, network := range slices.Sorted(maps.Keys(latest)) {
		e := latest[network]
		r := renewal{For: e.For, Age: n.now - e.Began}
		n.renewed(r)
		for _, key := range n.authority().Vouchers {
			if key != n.view.Self {
				n.send(key, encode(kindRenewal, r))
			}
		}
	}
}

func (n *Node) renewed(r renewal) {
	m, member := n.view.Roster.Member(r.For)
	if !member || r.Age < 0 || !n.view.IsVoucher(n.view.Self) {
		return
	}
	n.list()
	for _, s := range n.sites {
		if s.network == m.Networks[0] {
			s.filesEnd = max(s.filesEnd, n.now+max(n.authority().Lease-r.Age, 0))
		}
	}
}
