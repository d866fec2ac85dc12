package check

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"qmesh/internal/proof/lab/record"
)

// A service is where one kind of the lab's traffic goes.
type service struct {
	name, number string
	port         int
}

var (
	probing      = service{"udp", "17", record.ProbePort}
	transferring = service{"tcp", "6", record.TransferPort}
)

// A profile is what rules can know of a device.
type profile struct{ networks, tags []string }

func (p profile) equal(o profile) bool {
	return slices.Equal(with(p.networks), with(o.networks)) && slices.Equal(with(p.tags), with(o.tags))
}

func (r *regime) profile(d *device) profile {
	if p, changed := r.profiles[d]; changed {
		return p
	}
	return profile{networks: d.Networks}
}

func (r *regime) setProfile(d *device, p profile) {
	if !p.equal(r.profile(d)) {
		profiles := map[*device]profile{}
		maps.Copy(profiles, r.profiles)
		profiles[d], r.profiles = p, profiles
	}
}

// setRules follows "rules VERB NETWORK ...". Each rule is kept as its four words.
func (r *regime) setRules(p *proposal) {
	texts := p.from(3)
	if p.word(1) == "set" {
		texts = strings.FieldsFunc(p.Files[p.word(3)], func(c rune) bool { return c == '\n' || c == '\r' })
	}
	var given []string
	for _, text := range texts {
		text, _, _ = strings.Cut(text, "#")
		if words := strings.Fields(text); len(words) == 4 {
			given = append(given, strings.Join(words, " "))
		}
	}
	rules, network := map[string][]string{}, p.word(2)
	maps.Copy(rules, r.rules)
	switch r.rules = rules; p.word(1) {
	case "add":
		rules[network] = with(rules[network], given...)
	case "remove":
		if rules[network] = without(rules[network], given...); len(rules[network]) == 0 {
			rules[network] = []string{"none -> none any"} // concurrent changes have closed it
		}
	default:
		rules[network] = given
	}
}

func (r *regime) shares(a, b *device) bool {
	return slices.ContainsFunc(r.profile(a).networks, func(network string) bool { return slices.Contains(r.profile(b).networks, network) })
}

// allows reports whether one of to's networks lets from in.
func (r *regime) allows(from, to *device, s service) bool {
	for _, network := range r.profile(to).networks {
		if len(r.rules[network]) == 0 && slices.Contains(r.profile(from).networks, network) {
			return true
		}
		for _, rule := range r.rules[network] {
			if words := strings.Fields(rule); s.in(words[3]) && r.selects(words[0], network, from) && r.selects(words[2], network, to) {
				return true
			}
		}
	}
	return false
}

// selects reports whether d meets every condition on one side of a network's rule.
func (r *regime) selects(side, network string, d *device) bool {
	for condition := range strings.SplitSeq(side, ",") {
		switch kind, name, _ := strings.Cut(condition, ":"); {
		case kind == "network":
			network = name
		case kind == "any", kind == "device" && name == d.Name, kind == "tag" && slices.Contains(r.profile(d).tags, name):
		default:
			return false
		}
	}
	return slices.Contains(r.profile(d).networks, network)
}

func (s service) in(text string) bool {
	protocol, ports, limited := strings.Cut(text, "/")
	if protocol != "any" && protocol != s.name && protocol != s.number {
		return false
	}
	return !limited || slices.ContainsFunc(strings.Split(ports, ","), func(span string) bool {
		ends := strings.Split(span, "-")
		first, _ := strconv.Atoi(ends[0]) // or qmesh would have refused the rule
		last, _ := strconv.Atoi(ends[len(ends)-1])
		return first <= s.port && s.port <= last
	})
}

// denies fits the regimes that don't let from open a flow to to.
func denies(from, to *device, s service) func(*regime) bool {
	return func(r *regime) bool { return !r.allows(from, to, s) }
}

// unlawful returns when the log let nothing pass from one device to another.
// Probes go from and to one port, so those against an allowed flow pass as its replies.
func (w *world) unlawful(from, to *device, s service) periods {
	answers := s == probing && to.probed[from]
	closed := func(r *regime) bool { return !r.allows(from, to, s) && (!answers || !r.allows(to, from, s)) }
	if !slices.ContainsFunc(w.regimes, not(closed)) {
		return periods{always}
	}
	strangers := periods{{0, max(from.admitted, to.admitted)}}
	return slices.Concat(strangers, w.mustHold(from, closed), w.mustHold(to, closed)).within(periods{always})
}
