package policy

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"go4.org/netipx"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// maxTrials bounds the flows that one file's assertions try, to some seconds' worth.
const maxTrials = 1 << 24

// An Examiner tests assertions with the function that the gate calls. It tries one flow from each set of flows
// that no rule tells apart, so its answer holds for every device, address and port. Only the rules count, and not expiries or leases.
type Examiner struct {
	*Census
	// named holds the devices that rules name, and borders, in order, each address at which a rule's subnet begins or has just ended.
	named   map[wire.Key]bool
	borders []netip.Addr
	kinds   map[wire.Key]string
	sides   map[string][]End
	trials  int
}

// NewExaminer prepares to test the rules of r.
func NewExaminer(r *roster.Roster) *Examiner {
	x := &Examiner{Census: NewCensus(r), named: map[wire.Key]bool{}, kinds: map[wire.Key]string{}, sides: map[string][]End{}}
	for _, network := range r.Networks() {
		for _, rule := range network.Rules {
			for _, side := range []roster.Selector{rule.From, rule.To} {
				if x.named[side.Device] = true; side.Subnet.IsValid() {
					x.borders = append(x.borders, side.Subnet.Addr(), netipx.PrefixLastIP(side.Subnet).Next())
				}
			}
		}
	}
	lists.Sort(x.borders, netip.Addr.Compare)
	x.borders = slices.Compact(x.borders)
	for _, m := range x.all {
		if x.kinds[m.Key] = m.Name; !x.named[m.Key] && len(m.Routes) == 0 {
			x.kinds[m.Key] = fmt.Sprint(m.Networks, m.Tags)
		}
	}
	return x
}

// Test returns a flow that shows an assertion to be false, in words, or "" if it holds.
func (x *Examiner) Test(a Assertion, now time.Time) (counterexample string, _ error) {
	if why := cmp.Or(x.Unmatched("", a.Flows), x.unmatchedAmong("", a.destination(), "destination")); why != "" {
		return why + ", so it tests nothing", nil
	}
	v := &view.View{Roster: x.r, Origin: cmp.Or(a.At, now).UnixMilli()}
	sources, tested := x.ends(&a.Flows), false
	for _, to := range x.ends(a.destination()) {
		services := x.services(&a.Flows, to)
		for _, from := range x.worthTrying(a, sources, to, services) {
			if x.trials > maxTrials {
				return "", fmt.Errorf("%w: the assertions cover more than %d kinds of flow; name a network or a tag in the widest", roster.ErrLimit, maxTrials)
			}
			if from.Member.Key == to.Member.Key { // that traffic does not cross the mesh
				continue
			}
			if tested, counterexample = true, x.try(v, a.Allow, from, to, services); counterexample != "" {
				return counterexample, nil
			}
		}
	}
	if !tested {
		return "both sides are the same device, so it tests nothing", nil
	}
	return "", nil
}

// worthTrying returns the sources whose flows could refute an assertion. One is enough where nothing lets anyone in.
func (x *Examiner) worthTrying(a Assertion, sources []End, to End, services []Service) []End {
	admits := func(name string) bool {
		network, _ := x.r.Network(name)
		return network.Open() || slices.ContainsFunc(network.Rules, func(rule roster.Rule) bool {
			x.trials++
			return selects(&rule.To, name, to) && slices.ContainsFunc(services, func(s Service) bool { return serves(&rule, s) })
		})
	}
	if a.Allow || slices.ContainsFunc(to.Member.Networks, admits) {
		return sources
	}
	other := slices.IndexFunc(sources, func(from End) bool { return from.Member.Key != to.Member.Key })
	return sources[:other+1]
}

func (x *Examiner) try(v *view.View, allow bool, from, to End, services []Service) string {
	if x.trials++; !allow && len(services) > 1 && !opensAny(x.r, from, to) {
		return ""
	}
	for _, s := range services {
		x.trials++
		switch grant, allowed := Allows(v, clock.Time{}, from, to, s); {
		case allow && !allowed:
			return fmt.Sprintf("no rule allows %s from %s to %s", s, from, to)
		case !allow && allowed:
			return fmt.Sprintf("%s can reach %s on %s: %s", from, to, s, grant.describe(x.r))
		}
	}
	return ""
}

// ends returns what a rule's source matches. Of members that are alike it keeps two, so that there is a flow between them.
func (x *Examiner) ends(rule *roster.Rule) (ends []End) {
	s, side := rule.From, fmt.Sprint(rule.From, rule.Except, rule.Among)
	if known, ok := x.sides[side]; ok {
		return known
	}
	defer func() { x.sides[side] = ends }()
	seen, candidates := map[string]int{}, x.candidates("", s)
	x.trials += len(candidates)
	for _, m := range candidates {
		if !rule.Spans(m) {
			continue
		}
		s := sideFor(s, m)
		if kind := x.kinds[m.Key]; seen[kind] < 2 && selects(&s, "", Own(m)) {
			seen[kind]++
			ends = append(ends, Own(m))
		}
		for _, route := range m.Routes {
			if selects(&s, "", End{m, route}) {
				ends = append(ends, x.hosts(m, route, s.Subnet)...)
			}
		}
	}
	return ends
}

// sideFor returns a side as it applies to a member. Unlike a rule's, it covers one that is in Nowhere and in another network too.
func sideFor(s roster.Selector, m *roster.Member) roster.Selector {
	if i := slices.IndexFunc(m.Networks, func(name string) bool { return name != roster.Nowhere }); s.AnyNetwork && i >= 0 {
		s.AnyNetwork, s.Network = false, m.Networks[i]
	}
	return s
}

// hosts returns the first machine that two overlapping subnets share, and one from each border on.
func (x *Examiner) hosts(gateway *roster.Member, subnet, other netip.Prefix) []End {
	if other.Bits() > subnet.Bits() {
		subnet = other
	}
	ends := []End{{gateway, single(subnet.Addr())}}
	i, _ := slices.BinarySearchFunc(x.borders, subnet.Addr(), netip.Addr.Compare)
	for ; i < len(x.borders) && subnet.Contains(x.borders[i]); i++ {
		ends = append(ends, End{gateway, single(x.borders[i])})
	}
	return ends
}

// services returns one of the asserted services from each set that the destination's rules treat alike.
func (x *Examiner) services(asserted *roster.Rule, to End) (services []Service) {
	rules, protos, ports := []roster.Rule{*asserted}, []uint8{TCP}, []uint16{1}
	for _, name := range to.Member.Networks {
		network, _ := x.r.Network(name)
		rules = append(rules, network.Rules...)
	}
	for _, rule := range rules {
		protos = append(protos, cmp.Or(rule.Proto, TCP), rule.Proto%math.MaxUint8+1)
		for _, p := range rule.Ports {
			ports = append(ports, max(p.First, 1), p.Last%math.MaxUint16+1)
		}
	}
	slices.Sort(protos)
	slices.Sort(ports)
	ports, x.trials = slices.Compact(ports), x.trials+len(ports)
	for _, proto := range slices.Compact(protos) {
		if proto != TCP && proto != UDP {
			services = append(services, Service{Proto: proto})
			continue
		}
		for _, port := range ports {
			services = append(services, Service{proto, port})
		}
	}
	return slices.DeleteFunc(services, func(s Service) bool { return !serves(asserted, s) })
}
