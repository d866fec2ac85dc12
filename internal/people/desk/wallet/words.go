package wallet

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func title(r *roster.Roster, item signer.Item, c roster.Change) string {
	switch {
	case len(c.AddAdmins) > 0 && len(c.DropAdmins) > 0:
		return "Replace admin " + signer.AdminName(r.Authority(), c.DropAdmins[0])
	case c.Seat:
		return "Finish the change of admins"
	case len(c.AddAdmins)+len(c.DropAdmins) > 0:
		return "Change who the admins are"
	case c.Quorum != nil:
		return "Change how many admins must approve"
	case c.Format != 0:
		return "Switch the network to a newer format"
	case c.Delegate != nil && c.Delegate.RemoveOnly:
		return "Let " + c.Delegate.Name + " remove devices without asking you"
	case c.Delegate != nil:
		return "Let " + c.Delegate.Name + " change devices without asking you"
	case len(c.Revoke) > 0:
		return "Stop a helpdesk changing devices"
	case len(c.Remove) == 1 && len(c.Add) == 1:
		return "Replace " + signer.DeviceName(r, c.Remove[0])
	case len(c.Remove) > 0 && len(c.Add) > 0:
		return fmt.Sprintf("Add %d devices, and remove %d", len(c.Add), len(c.Remove))
	case len(c.Remove) == 1:
		return "Remove " + signer.DeviceName(r, c.Remove[0])
	case len(c.Remove) > 1:
		return fmt.Sprintf("Remove %d devices", len(c.Remove))
	case touchesVouchers(c) || item.Reseat:
		return "Change how the gateways keep the network running"
	case touchesHubs(c):
		return "Change which gateways other devices call"
	case len(c.Add) == 1:
		return "Add " + c.Add[0].Name
	case len(c.Add) > 1:
		return fmt.Sprintf("Add %d devices", len(c.Add))
	case len(c.Networks) > 0:
		return "Change who can reach what"
	case len(c.Edit) == 1:
		return "Change " + signer.DeviceName(r, c.Edit[0].Key)
	case len(c.Edit) > 1:
		return fmt.Sprintf("Change %d devices", len(c.Edit))
	}
	return capital(plain(item.Summary))
}

func touchesVouchers(c roster.Change) bool {
	return len(c.AddVouchers)+len(c.DropVouchers) > 0 || c.M != nil || c.Format != 0
}

func touchesHubs(c roster.Change) bool { return len(c.AddHubs)+len(c.DropHubs) > 0 }

// gravity warns of a change to who decides, or to what keeps every clinic running.
func gravity(item signer.Item, c roster.Change) string {
	isPardon := item.Hash() != signer.ID(&c)
	switch {
	case item.Seating:
	case c.Quorum != nil && len(c.AddAdmins) == 0:
		return "This changes who decides for every clinic. Approve it only after your IT lead has explained it to you."
	case c.TouchesAdmins():
		return "This changes who decides for every clinic. Approve a new admin only after that person has read their key's 12 digits to you."
	case c.Delegate != nil && c.Delegate.RemoveOnly:
		return "Whoever has this key can cut devices off for good. Approve it only after your IT lead has read the key's 12 digits to you."
	case c.Delegate != nil:
		return "Whoever has this key can let devices in. Approve it only after your IT lead has read the key's 12 digits to you."
	case touchesVouchers(c), touchesHubs(c), item.Reseat, c.Lease != 0, c.Quarantine != nil, c.Panel != nil, isPardon:
		return "This affects every clinic. Approve it only after your IT lead has explained it to you."
	}
	return ""
}

func capital(text string) string { return strings.ToUpper(text[:1]) + text[1:] }

// Plainly returns an error's words, without the code that names it for programs.
func Plainly(err error) string {
	if code := wire.Reason(err); code != "" {
		return plain(strings.Replace(err.Error(), string(code)+": ", "", 1))
	}
	return plain(err.Error())
}

// Notations in the signer's lines. People's own words are in quotes, or follow "reason: ".
const (
	ownWords = `"(?:[^"\\]|\\.)*"|reason: .*`
	rule     = `(\S+) -> (\S+) (\w+)(?:/([\d,-]+))?`  // as policy.FormatRule writes it
	length   = `(?:^| )(?:\d+h)?\d+m\d+s(?:[ ,;.]|$)` // as time.Duration does
	moment   = `\d{4}-\d\d-\d\dT\d\d:\d\d(?::\d\d)?Z`
	selector = `^network:\S+ lets|^'any' matches`
)

var notation = regexp.MustCompile(ownWords + "|" + rule + "|" + length + "|" + moment + "|" + selector)

// plain spells out the access rules, the times and the lengths of time in one of the signer's lines.
func plain(line string) string {
	return notation.ReplaceAllStringFunc(line, func(text string) string {
		bare := strings.Trim(text, " ,;.")
		if d, err := time.ParseDuration(bare); err == nil {
			return strings.Replace(text, bare, spellLength(d), 1)
		}
		if t, err := policy.FixedTime(text); err == nil {
			return strings.Replace(t.UTC().Format("2 January 2006 at 15:04:05 UTC"), ":00 UTC", " UTC", 1)
		}
		switch part := notation.FindStringSubmatch(text); {
		case part[1] != "":
			return fmt.Sprintf("from %s to %s, %s", whom(part[1]), whom(part[2]), how(part[3], part[4]))
		case strings.HasPrefix(text, "network:"):
			return "the rule for " + clinics(strings.TrimSuffix(strings.TrimPrefix(text, "network:"), " lets")) + " lets"
		case text == "'any' matches":
			return "“all its devices” includes"
		}
		return text
	})
}

func spellLength(d time.Duration) string {
	var parts []string
	for _, unit := range []struct {
		name   string
		length time.Duration
	}{{"hour", time.Hour}, {"minute", time.Minute}, {"second", time.Second}} {
		switch n := d / unit.length; {
		case n == 1:
			parts = append(parts, "1 "+unit.name)
		case n > 1:
			parts = append(parts, fmt.Sprintf("%d %ss", n, unit.name))
		}
		d %= unit.length
	}
	return strings.Join(parts, " ")
}

func how(protocol, ports string) string {
	switch {
	case protocol == "any":
		return "in any way"
	case protocol == "icmp":
		return "by ping"
	case ports != "":
		return "over " + strings.ToUpper(protocol) + " port " + ports
	case protocol == "tcp", protocol == "udp":
		return "over " + strings.ToUpper(protocol) + ", on every port"
	}
	return "over IP protocol " + protocol
}

func whom(selector string) string {
	subject, networks, traits := "devices", "", ""
	var except []string
	for part := range strings.SplitSeq(selector, ",") {
		switch kind, name, _ := strings.Cut(part, ":"); kind {
		case "any":
			subject = "all its devices"
		case "device":
			subject = name
		case "network":
			networks = " of " + clinics(name)
		case "except":
			except = append(except, name)
		case "tag":
			traits += " tagged " + name
		default:
			if address, single := strings.CutSuffix(part, "/32"); single {
				subject, traits = "the machine", traits+" at "+address
			} else {
				traits += " with addresses in " + part
			}
		}
	}
	if except != nil {
		networks += " (except " + strings.Join(except, " and ") + ")"
	}
	return subject + networks + traits
}

func clinics(network string) string {
	switch {
	case network == roster.AnySource:
		return "every clinic"
	case roster.IsPattern(network):
		return "today's clinics with names like " + network
	}
	return network
}
