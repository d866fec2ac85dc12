package policy

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// RuleExample shows the text form of a rule.
const RuleExample = "tag:clinician -> tag:imaging tcp/104,8000-8100"

// maxRuleText is longer than any rule that a roster accepts.
const maxRuleText = 8192

var protoNames = map[uint8]string{0: "any", ICMP: "icmp", TCP: "tcp", UDP: "udp"}

// ParseRule reads "FROM -> TO SERVICE [from WHEN] [until WHEN]". FROM and TO are "any", or conditions
// joined by commas that must all hold: network:NAME, or network:* or network:PATTERN with any except:NAME, tag:NAME, device:NAME and
// a routed subnet or address. SERVICE is any, icmp, tcp, udp or a protocol
// number, and tcp and udp may add /PORT,FIRST-LAST.
func ParseRule(r *roster.Roster, text string) (roster.Rule, error) {
	return ParseRuleWith(r, text, FixedTime)
}

// ParseRuleWith is ParseRule with another way to write WHEN.
func ParseRuleWith(r *roster.Roster, text string, times TimeReader) (roster.Rule, error) {
	words := ruleWords(text)
	if len(words) < 4 || words[1] != "->" {
		return roster.Rule{}, SyntaxError{fmt.Errorf("cannot read rule %.80q: write it like %q", text, RuleExample)}
	}
	rule, errFrom := parseSelector(r, words[0])
	to, errTo := parseSelector(r, words[2])
	proto, ports, errService := parseService(words[3])
	starts, ends, errTimes := parseTimes(words[4:], times)
	if to.From.Network != "" || to.From.AnyNetwork || to.Except != nil {
		errTo = errors.New("the destination is always in the rule's own network, so it takes no network")
	}
	rule.To, rule.Proto, rule.Ports, rule.Starts, rule.Ends = to.From, proto, ports, starts, ends
	if err := cmp.Or(errFrom, errTo, errService, errTimes, rule.Check()); err != nil {
		if err = fmt.Errorf("rule %.80q: %w", text, err); errors.Is(err, roster.ErrNotMember) {
			return roster.Rule{}, err
		}
		return roster.Rule{}, SyntaxError{err}
	}
	return rule, nil
}

// A SyntaxError says that a rule has to be written otherwise.
type SyntaxError struct{ error }

func (e SyntaxError) Unwrap() error { return e.error }

// arrows holds the arrow, and what a word processor makes of it.
var arrows = strings.NewReplacer("->", " -> ", "\u2013>", " -> ", "\u2014>", " -> ", "\u2192", " -> ")

// ruleWords splits a rule whatever its case, and its spaces around the arrow and after commas.
func ruleWords(text string) []string {
	if len(text) > maxRuleText {
		return nil
	}
	spaced := strings.Join(strings.Fields(arrows.Replace(strings.ToLower(text))), " ")
	return strings.Fields(strings.ReplaceAll(spaced, ", ", ","))
}

// parseSelector returns one side as the source of a rule that says nothing else.
func parseSelector(r *roster.Roster, text string) (side roster.Rule, err error) {
	if text == "any" {
		return side, nil
	}
	s, seen := &side.From, map[string]bool{}
	for part := range strings.SplitSeq(text, ",") {
		kind, name, _ := strings.Cut(part, ":")
		switch kind {
		case "network":
			if s.AnyNetwork = roster.IsPattern(name); !s.AnyNetwork {
				s.Network, err = name, roster.CheckName(name)
			} else if name != roster.AnySource {
				side.Pattern = name
			}
		case "except":
			side.Except, err = append(side.Except, name), roster.CheckName(name)
		case "tag":
			if s.Tag, err = name, roster.CheckName(name); roster.IsPattern(name) {
				err = errors.New("only networks take patterns, since a later tag could match one: write a rule for each tag")
			}
		case "device":
			s.Device, err = parseDevice(r, name)
		default:
			kind = "subnet"
			s.Subnet, err = parseSubnet(part)
			if host, ok := HostAt(r, s.Subnet.Addr()); ok && err == nil && s.Subnet.Bits() >= host.Alias.Range.Bits() {
				err = fmt.Errorf("%s is a unique address, and a rule names a machine as its own network does: %s", part, host.Hosts.Addr())
			}
		}
		if err != nil {
			return side, err
		}
		if seen[kind] && kind != "except" {
			return side, fmt.Errorf("more than one %s on one side: write a rule for each", kind)
		}
		seen[kind] = true
	}
	slices.Sort(side.Except)
	if side.Except = slices.Compact(side.Except); side.Pattern != "" {
		return expand(r, side)
	}
	return side, nil
}

// expand lists the networks that a side's pattern matches, less those that it leaves out.
func expand(r *roster.Roster, side roster.Rule) (roster.Rule, error) {
	all, err := r.Matching(side.Pattern)
	if stray := lists.Without(side.Except, all); err == nil && len(stray) > 0 {
		err = fmt.Errorf("%s is not among the networks that %s matches", stray[0], side.Pattern)
	}
	if side.Among, side.Except = lists.Without(all, side.Except), nil; err == nil && len(side.Among) == 0 {
		err = fmt.Errorf("every network that %s matches is left out", side.Pattern)
	}
	return side, err
}

// LeftOut returns the networks that a rule leaves out. With a pattern, those are all that match it and that it does not list, such as later ones.
func LeftOut(r *roster.Roster, rule roster.Rule) []string {
	if rule.Pattern == "" {
		return rule.Except
	}
	all, _ := r.Matching(rule.Pattern) // with none, none is left out
	return lists.Without(all, rule.Among)
}

// parseDevice takes a member's name, or the start of any device's key. A device chooses its own name, so a key comes first.
func parseDevice(r *roster.Roster, text string) (wire.Key, error) {
	if found := Keyed(r, text); len(found) > 1 {
		return wire.Key{}, Ambiguous(text, found)
	} else if len(found) == 1 {
		return found[0].Key, nil
	}
	if m, ok := r.ByName(text); ok {
		return m.Key, nil
	}
	return wire.Key{}, fmt.Errorf("%w: %.70q", roster.ErrNotMember, text)
}

func parseSubnet(text string) (netip.Prefix, error) {
	full := text
	if !strings.Contains(text, "/") {
		full += "/32"
	}
	p, err := netip.ParsePrefix(full)
	if err != nil || !p.Addr().Is4() || p != p.Masked() {
		return p, fmt.Errorf("%.70q is not any, network:NAME, tag:NAME, device:NAME or an IPv4 subnet", text)
	}
	return p, nil
}

func parseProto(text string) (uint8, error) {
	for number, name := range protoNames {
		if name == text {
			return number, nil
		}
	}
	number, err := strconv.ParseUint(text, 10, 8)
	if err != nil || number == 0 {
		return 0, fmt.Errorf("protocol %.20q is not any, icmp, tcp, udp or a number from 1 to 255", text)
	}
	return uint8(number), nil
}

func parseService(text string) (uint8, []roster.PortRange, error) {
	name, list, hasPorts := strings.Cut(text, "/")
	proto, err := parseProto(name)
	if err != nil || !hasPorts {
		return proto, nil, err
	}
	if proto != TCP && proto != UDP {
		return 0, nil, errors.New("only tcp and udp have ports")
	}
	var ports []roster.PortRange
	for part := range strings.SplitSeq(list, ",") {
		low, high, isRange := strings.Cut(part, "-")
		if !isRange {
			high = low
		}
		first, errFirst := strconv.ParseUint(low, 10, 16)
		last, errLast := strconv.ParseUint(high, 10, 16)
		if errFirst != nil || errLast != nil || first == 0 || first > last {
			return 0, nil, fmt.Errorf("%.20q is not a port or a rising range from 1 to 65535", part)
		}
		ports = append(ports, roster.PortRange{First: uint16(first), Last: uint16(last)})
	}
	return proto, ports, nil
}

// FormatRule is the inverse of ParseRule. A device is shown by key if r lacks it, or if its name is the start of a key.
func FormatRule(r *roster.Roster, rule roster.Rule) string {
	service, separator := protoName(rule.Proto), "/"
	for _, p := range rule.Ports {
		service += separator + strconv.Itoa(int(p.First))
		if p.Last != p.First {
			service += "-" + strconv.Itoa(int(p.Last))
		}
		separator = ","
	}
	times := formatTime("from", rule.Starts) + formatTime("until", rule.Ends)
	return formatSelector(r, rule) + " -> " + formatSelector(r, roster.Rule{From: rule.To}) + " " + service + times
}

// FormatLogged is FormatRule for a rule in the history. It leaves a pattern as it stands, since the networks that match
// it have changed since. Show the rule's Among with it.
func FormatLogged(r *roster.Roster, rule roster.Rule) string {
	if rule.Pattern != "" {
		rule.Among, _ = r.Matching(rule.Pattern) // so that none is left out
	}
	return FormatRule(r, rule)
}

func protoName(proto uint8) string {
	if name, ok := protoNames[proto]; ok {
		return name
	}
	return strconv.Itoa(int(proto))
}

func (s Service) String() string {
	if s.Port == 0 {
		return protoName(s.Proto)
	}
	return fmt.Sprintf("%s/%d", protoName(s.Proto), s.Port)
}

// formatSelector writes a rule's source.
func formatSelector(r *roster.Roster, side roster.Rule) string {
	var parts []string
	s := side.From
	if s.Network != "" {
		parts = append(parts, "network:"+s.Network)
	}
	if s.AnyNetwork {
		parts = append(parts, "network:"+cmp.Or(side.Pattern, roster.AnySource))
	}
	for _, name := range LeftOut(r, side) {
		parts = append(parts, "except:"+name)
	}
	if s.Tag != "" {
		parts = append(parts, "tag:"+s.Tag)
	}
	if m, ok := r.Member(s.Device); ok && Keyed(r, m.Name) == nil {
		parts = append(parts, "device:"+m.Name)
	} else if s.Device != [32]byte{} {
		parts = append(parts, "device:"+s.Device.Short())
	}
	if s.Subnet.IsValid() {
		parts = append(parts, s.Subnet.String())
	}
	if len(parts) == 0 {
		return "any"
	}
	return strings.Join(parts, ",")
}
