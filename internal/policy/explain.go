package policy

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"qmesh/internal/clock"
	"qmesh/internal/roster"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// An Explanation says why one end can or cannot reach another.
type Explanation struct {
	Allowed bool
	// Steps ends at the first that fails.
	Steps []Step
	// From, To and Service are the flow, as far as it was understood. A zero Service is any traffic.
	From, To End
	Service  Service
	// Carriers are the one or two daemons that an allowed flow crosses, From's first.
	Carriers []wire.Key

	// own is this device's layout, which remembers the subnets of removed gateways.
	own *Layout
}

// Crosses reports whether a daemon carries the flow.
func (e *Explanation) Crosses(daemon wire.Key) bool { return slices.Contains(e.Carriers, daemon) }

// A Step is one check, in plain words.
type Step struct {
	Topic string // "membership", "rule" or "lease"
	OK    bool
	Text  string
}

func (e *Explanation) add(topic string, ok bool, format string, args ...any) bool {
	e.Allowed = ok
	e.Steps = append(e.Steps, Step{topic, ok, fmt.Sprintf(format, args...)})
	return ok
}

// Explain checks a flow as the gate would. The ends are names, keys or addresses.
// With no proto it asks about TCP if there is a port, and otherwise about any traffic.
func (g *Gate) Explain(v *view.View, now clock.Time, from, to, proto string, port uint16) Explanation {
	e := Explanation{own: g.Layout(v)}
	if v.Roster.Len() == 0 {
		e.add("membership", false, "this device holds no log yet: the admins have not added it, or it is in touch with no other device")
		return e
	}
	a, ok := e.member(v, from, to)
	if !ok {
		return e
	}
	b, ok := e.member(v, to, from)
	e.From, e.To = a, b
	if ok && e.rule(v.Roster, a, b, proto, port) {
		e.lease(v, now, a, b)
	}
	return e
}

// locate finds an end as the device at the other end would. If it lies in the
// subnet of a removed gateway, it is not found, and the end is that gateway's.
func (e *Explanation) locate(v *view.View, name, other string) (End, bool) {
	address, err := netip.ParseAddr(name)
	if err != nil {
		m, ok := Identify(v.Roster, name)
		if !ok {
			return End{}, false
		}
		return Own(m), true
	}
	layout := e.own
	if other != "" {
		if viewpoint, ok := e.locate(v, other, ""); ok && viewpoint.Member.Key != v.Self {
			layout = e.own.Memory.Layout(v.Roster, viewpoint.Member.Key)
		}
	}
	if end, _, ok := layout.Locate(address); ok {
		return end, true
	}
	if end, closed := layout.Vacancy(address); closed {
		return end, false
	}
	for _, router := range v.Roster.Routers() { // for the rules to refuse by name
		if slices.ContainsFunc(router.Routes, single(address).Overlaps) {
			return End{router, single(address)}, true
		}
	}
	return End{}, false
}

func (e End) String() string {
	if e.Routed() {
		return fmt.Sprintf("%s (behind %s)", e.Hosts.Addr(), e.Member.Name)
	}
	return e.Member.Name
}

func (e *Explanation) member(v *view.View, name, other string) (End, bool) {
	const topic = "membership"
	end, ok := e.locate(v, name, other)
	if !ok && end.Member != nil {
		return end, e.add(topic, false, "%s is closed, because its gateway, %s, was removed", end.Hosts, end.Member.Name)
	}
	if !ok {
		if found := Candidates(v.Roster, name); len(found) > 0 && found[0].Member == nil {
			return end, e.add(topic, false, "%s was removed", name)
		}
		return end, e.add(topic, false, "%.80q is neither a member nor in a subnet route, as of entry %d", name, v.Position)
	}
	via, refusal := carrier(v, end)
	switch {
	case refusal == ErrQuarantined:
		return end, e.add(topic, false, "%s is in quarantine while its removal waits", end.Member.Name)
	case refusal == ErrNoGateway:
		return end, e.add(topic, false, "%s is a phone whose gateway was removed", end)
	case refusal != "":
		return end, e.add(topic, false, "%s was removed: a quorum signed the order", end.Member.Name)
	}
	text := fmt.Sprintf("%s is in %s", end, strings.Join(end.Member.Networks, ", "))
	if len(end.Member.Tags) > 0 {
		text += ", tagged " + strings.Join(end.Member.Tags, ", ")
	}
	if end.Member.Phone() {
		text += ", through " + via.Name
	}
	return end, e.add(topic, true, "%s", text)
}

func (e *Explanation) rule(r *roster.Roster, from, to End, proto string, port uint16) bool {
	const topic = "rule"
	if proto == "" && port != 0 {
		proto = "tcp"
	}
	what, wanted := "any traffic", func(*roster.Rule) bool { return true }
	if proto != "" {
		number, err := parseProto(proto)
		if err != nil {
			return e.add(topic, false, "%v", err)
		}
		s := Service{number, port}
		e.Service = s
		what, wanted = s.String(), func(rule *roster.Rule) bool { return serves(rule, s) }
	}
	grant, ok := findGrant(r, from, to, wanted)
	switch {
	case !ok && !from.Member.Shares(to.Member):
		return e.add(topic, false, "they share no network, and no rule of %s lets %s in from %s", strings.Join(to.Member.Networks, " or "), what, from)
	case !ok && from.Routed():
		return e.add(topic, false, "no rule of %s allows %s from %s to %s, and without one a routed machine only answers", strings.Join(to.Member.Networks, " or "), what, from, to)
	case !ok:
		return e.add(topic, false, "no rule of %s allows %s from %s to %s", strings.Join(to.Member.Networks, " or "), what, from, to)
	case grant.Rule == 0:
		return e.add(topic, true, "%s has no rules, so its members reach each other freely", grant.Network)
	}
	network, _ := r.Network(grant.Network)
	return e.add(topic, true, "rule %d of %s allows it: %s", grant.Rule, grant.Network, FormatRule(r, network.Rules[grant.Rule-1]))
}

func (e *Explanation) lease(v *view.View, now clock.Time, from, to End) {
	const topic = "lease"
	near, _ := carrier(v, from)
	far, _ := carrier(v, to)
	e.Carriers = slices.Compact([]wire.Key{near.Key, far.Key})
	switch {
	case !e.Crosses(v.Self): // each device holds its own lease
	case !v.Settled(now):
		e.add(topic, false, "this device has just started or woken, and opens no tunnel until it has synced")
	case v.Leased(now):
		e.add(topic, true, "this device's lease is valid")
	case lapseAllows(v, now, from, to):
		e.add(topic, true, "this device has no lease, but a tunnel between a voucher and a member of its network stays open")
	default:
		e.add(topic, false, "this device has no lease, so it keeps only tunnels between a voucher and the members of its networks, and forwards nothing")
	}
}
