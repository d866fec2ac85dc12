package policy

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// An Explanation says why one end can or cannot reach another.
type Explanation struct {
	Allowed bool
	// ByLAN means that a flow which is not allowed may reach the same gateway at its address in a subnet.
	ByLAN bool
	// Steps ends at the first that fails.
	Steps []Step
	// From, To and Service are the flow, as far as it was understood. A zero Service is any traffic.
	From, To End
	Service  Service
	// Source and Target are the addresses that its packets have in the tunnel.
	Source, Target netip.Addr
	// Carriers are the one or two daemons that an allowed flow crosses, From's first.
	Carriers []wire.Key

	// own is this device's layout, which remembers the subnets of removed gateways.
	own     *Layout
	leaders leaders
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
	pass := g.Begin(v, now)
	e := Explanation{own: pass.layout, leaders: pass.leaders}
	if v.Roster.Len() == 0 {
		e.add("membership", false, "this device holds no log yet: the admins have not added it, or it is in touch with no other device")
		return e
	}
	a, ok := e.member(v, now, from, to)
	if !ok {
		return e
	}
	b, ok := e.member(v, now, to, from)
	e.From, e.To = a, b
	if ok {
		e.Source, e.Target = UniqueAddress(v.Roster, a), b.Hosts.Addr()
		if to != e.Target.String() {
			e.Target = UniqueAddress(v.Roster, b)
		}
	}
	if ok && e.rule(v, now, a, b, proto, port) {
		e.lease(v, now, a, b)
	}
	return e
}

// locate finds an end as the device at the other end would. If that device refuses the address, it says why.
func (e *Explanation) locate(v *view.View, name, other string) (end End, refusal string) {
	if host, ok := FindHost(v.Roster, name); ok {
		return host.End, ""
	}
	address, err := netip.ParseAddr(name)
	if err != nil {
		if m, ok := Identify(v.Roster, name); ok {
			return Own(m), ""
		}
		return End{}, unknown(v, name)
	}
	layout := e.own
	if other != "" {
		if far, refusal := e.locate(v, other, ""); refusal == "" {
			layout = e.own.Memory.layoutAt(v.Roster, far.Member.Key, lastEnded(v))
		}
	}
	if end, _, ok := layout.Locate(address); ok {
		return end, ""
	}
	if end, closed := layout.Vacancy(address); closed {
		return end, fmt.Sprintf("%s is closed, because its gateway, %s, %s", end.Hosts, end.Member.Name, whyClosed(v.Roster, end))
	}
	if text := layout.Ambiguity(address); text != "" {
		return End{}, text
	}
	// The device has no business with it, and the rules will refuse it by name.
	if host, ok := HostAt(v.Roster, address); ok {
		return host.End, ""
	}
	holders := lists.Filter(allClaims(v.Roster, Memory{}), func(c Claim) bool { return !c.Vacant && c.Hosts.Contains(address) })
	switch len(holders) {
	case 0:
		return End{}, unknown(v, name)
	case 1:
		return End{holders[0].Member, single(address)}, ""
	}
	return End{}, fmt.Sprintf("%s could be in the subnet of %s, and no rule allows any of them", address, either(holders))
}

func unknown(v *view.View, name string) string {
	if found := Candidates(v.Roster, name); len(found) > 0 && found[0].Member == nil {
		return name + " was removed"
	}
	return fmt.Sprintf("%.80q is neither a member nor in a subnet route, as of entry %d", name, v.Position)
}

func (e End) String() string {
	if e.Routed() {
		return fmt.Sprintf("%s (behind %s)", e.Hosts.Addr(), e.Member.Name)
	}
	return e.Member.Name
}

func (e *Explanation) member(v *view.View, now clock.Time, name, other string) (End, bool) {
	const topic = "membership"
	end, nowhere := e.locate(v, name, other)
	if nowhere != "" {
		return end, e.add(topic, false, "%s", nowhere)
	}
	via, refusal := e.leaders.carrier(v, now, end)
	switch {
	case refusal == ErrQuarantined:
		return end, e.add(topic, false, "%s is in quarantine while its removal waits", end.Member.Name)
	case refusal == ErrExpired && v.Expired(end.Member, now):
		return end, e.add(topic, false, "%s", WhyExpired(v, now, end.Member))
	case refusal == ErrExpired:
		return end, e.add(topic, false, "%s is a phone, and %s", end, WhyExpired(v, now, viewpoint(v.Roster, end.Member)))
	case refusal == ErrNoGateway:
		return end, e.add(topic, false, "%s is a phone whose gateway was removed", end)
	case refusal != "":
		return end, e.add(topic, false, "%s was removed: a quorum signed the order", end.Member.Name)
	}
	text := fmt.Sprintf("%s is in %s", end, strings.Join(end.Member.Networks, ", "))
	if len(end.Member.Tags) > 0 && !end.Routed() {
		text += ", tagged " + strings.Join(end.Member.Tags, ", ")
	}
	switch standby, paired := v.Roster.Standby(end.Gateway()); {
	case paired && via == standby:
		text += ", through the standby " + via.Name
	case paired:
		text += fmt.Sprintf(", through %s, with %s standing by", via.Name, standby.Name)
	case end.Member.Phone():
		text += ", through " + via.Name
	}
	if end.Member.Expires != 0 {
		text += ", until " + end.Member.Expires.String()
	}
	return end, e.add(topic, true, "%s", text)
}

// WhyExpired puts ErrExpired in words.
func WhyExpired(v *view.View, now clock.Time, m *roster.Member) string {
	date, known := v.Date(now)
	if !known {
		return fmt.Sprintf("%s has access until %s, and is refused until this device learns the date from the vouchers, with its next lease", m.Name, m.Expires)
	}
	return fmt.Sprintf("the access of %s expired on %s, and the vouchers' clocks say %s; the admins can extend it with 'qmesh edit %[1]s --expires WHEN'",
		m.Name, m.Expires, date.Format(time.DateTime))
}

func (e *Explanation) rule(v *view.View, now clock.Time, from, to End, proto string, port uint16) bool {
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
	r := v.Roster
	inForce := func(rule *roster.Rule) bool { return wanted(rule) && v.InForce(rule, now) }
	grant, ok := findGrant(r, from, to, inForce)
	for _, lan := range slices.Backward(LANs(r, to)) {
		if side, leads := findGrant(r, from, lan, inForce); leads && !ok {
			e.ByLAN = true
			return e.add(topic, false, "no rule allows %s from %s to the mesh address of %s, but it may get in at that gateway's own address in %s: %s", what, from, to, lan.Hosts, side.describe(r))
		}
	}
	idle, sometimes := findGrant(r, from, to, wanted)
	switch date, dated := v.Date(now); {
	case !ok && sometimes && dated:
		return e.add(topic, false, "the vouchers' clocks say %s, and rule %d of %s allows it only at another time: %s", date.Format(time.RFC3339), idle.Rule, idle.Network, FormatRule(r, idle.rule(r)))
	case !ok && sometimes:
		return e.add(topic, false, "rule %d of %s has a start or an end, so it allows nothing until this device learns the date from the vouchers, with its next lease", idle.Rule, idle.Network)
	case !ok && !from.Member.Shares(to.Member):
		return e.add(topic, false, "they share no network, and no rule of %s lets %s in from %s", strings.Join(to.Member.Networks, " or "), what, from)
	case !ok && from.Routed():
		return e.add(topic, false, "no rule of %s allows %s from %s to %s, and without one a routed machine only answers", strings.Join(to.Member.Networks, " or "), what, from, to)
	case !ok && to.Routed():
		return e.add(topic, false, "no rule of %s allows %s from %s to %s, and only a rule that names its address or subnet matches a routed machine", strings.Join(to.Member.Networks, " or "), what, from, to)
	case !ok:
		return e.add(topic, false, "no rule of %s allows %s from %s to %s", strings.Join(to.Member.Networks, " or "), what, from, to)
	}
	return e.add(topic, true, "%s", grant.describe(r))
}

func (e *Explanation) lease(v *view.View, now clock.Time, from, to End) {
	const topic = "lease"
	near, _ := e.leaders.carrier(v, now, from)
	far, _ := e.leaders.carrier(v, now, to)
	e.Carriers = slices.Compact([]wire.Key{near.Key, far.Key})
	switch {
	case !e.Crosses(v.Self): // each device holds its own lease
	case v.Restored:
		e.add(topic, false, "this device was restored, and opens no tunnel until it has renewed its lease")
	case !v.Settled(now):
		e.add(topic, false, "this device has just started or woken, and opens no tunnel until it has synced")
	case v.Leased(now):
		e.add(topic, true, "this device's lease is valid")
	case e.leaders.lapseAllows(v, now, from, to):
		e.add(topic, true, "this device has no lease, but a tunnel between a voucher and a member of its network stays open")
	default:
		e.add(topic, false, "this device has no lease, so it keeps only tunnels between a voucher and the members of its networks, and forwards nothing")
	}
}
