package policy

import (
	"cmp"
	"slices"

	"qmesh/internal/core/roster"
)

// A plain address means to a phone what it would to a laptop in its place, though its gateway does the routing.
// So a gateway has a layout for each phone that would differ from its own.
//
// The numbers of the gateway's own subnet may then mean another clinic to that phone. The gate knows its machines only
// by their unique addresses when they talk to such a phone, so that no flow, and no packet that waits, can be taken for the other's.

// Between returns the layout that places the two ends of a packet.
func (l *Layout) Between(src, dst [4]byte) *Layout {
	if len(l.phones) == 0 {
		return l
	}
	if seen, ok := l.phones[src]; ok {
		return seen
	}
	if seen, ok := l.phones[dst]; ok {
		return seen
	}
	return l
}

// between has p place addresses as Between does, until restore is given what it returns.
func (p *Pass) between(src, dst [4]byte) (own *Layout) {
	own, p.layout = p.layout, p.layout.Between(src, dst)
	return own
}

func (p *Pass) restore(own *Layout) { p.layout = own }

// A caller is a phone, with the contest of its plain addresses. Phones that no rule tells apart share one.
type caller struct {
	*roster.Member
	*contest
}

func (o outlook) callers(all []Claim) (callers []caller) {
	s, byKind := assess(o.r, all), map[string]*contest{}
	for _, phone := range o.r.Phones(o.principal.Key) {
		kind := s.kind(phone)
		if byKind[kind] == nil {
			byKind[kind] = newOutlook(o.r, phone).after(o.ended).contest(all)
		}
		callers = append(callers, caller{phone, byKind[kind]})
	}
	return callers
}

// placePhones fills in phones, and warns of what is ambiguous to them, since they have no status of their own.
func (l *Layout) placePhones(callers []caller) {
	layouts := map[*contest]*Layout{}
	for _, c := range callers {
		seen, ok := layouts[c.contest]
		if !ok {
			seen = &Layout{contest: c.contest}
			seen.Routes, seen.plain = l.lead(c.contest)
			layouts[c.contest] = seen
			for subnet := range c.claims.AllSorted() {
				if m := c.meaning(subnet); m.ambiguous() && !l.contest.meaning(subnet).ambiguous() {
					l.Warnings = append(l.Warnings, "for "+c.Name+" and phones like it, "+m.warnings(l.Roster)[0])
				}
			}
		}
		if !slices.Equal(seen.Routes, l.Routes) {
			l.phones[c.Addr.As4()] = seen
		}
	}
}

// shareWithPhones gives the phones' layouts all of l that does not depend on who asks.
func (l *Layout) shareWithPhones() *Layout {
	phones := make(map[[4]byte]*Layout, len(l.phones))
	for address, old := range l.phones {
		seen := *l
		seen.Routes, seen.contest, seen.plain, seen.phones, seen.phone = old.Routes, old.contest, old.plain, nil, true
		phones[address] = &seen
	}
	l.phones = phones
	return l
}

// apart reports whether l is a phone's, to which the plain address of a machine behind this device does not lead there.
func (l *Layout) apart(machine End) bool {
	if !l.phone || !l.Holds(machine) || !machine.Routed() {
		return false
	}
	meant, _, _ := l.Locate(machine.Hosts.Addr())
	return !l.Holds(meant)
}

// followPhones files again each flow by a unique address whose machine has come to be apart, or has ceased to be.
func (t *flowTable) followPhones(before, after *Layout) {
	if len(before.phones)+len(after.phones) == 0 {
		return
	}
	moved := map[tuple]*flow{}
	for key, f := range t.flows {
		was, now, next := before.Between(key.src, key.dst), after.Between(key.src, key.dst), key
		if !was.phone && !now.phone {
			continue
		}
		for _, end := range []*[4]byte{&next.src, &next.dst} {
			unique := cmp.Or(f.alias, *end)
			filed, _, _ := was.Locate(addr(*end))
			machine, _, _ := now.Locate(addr(unique))
			same := was.Holds(filed) && filed.Routed() && now.Holds(machine) && machine.Hosts == filed.Hosts
			switch plain := filed.Hosts.Addr(); {
			case !same || addr(unique) == plain:
			case now.apart(machine):
				*end, f.alias = unique, [4]byte{}
			default:
				*end, f.alias = plain.As4(), unique
			}
		}
		if next != key {
			moved[next] = f
			delete(t.flows, key)
		}
	}
	for key, f := range moved {
		t.remove(key)
		t.flows[key] = f
	}
	if len(moved) > 0 {
		t.diary.rewrite()
	}
}

// CheckLocal is Check for a packet from this device's stack. If that passes, it may already have been given a unique source.
func (p *Pass) CheckLocal(packet []byte) Verdict {
	if len(p.layout.phones) == 0 {
		return p.Check(packet, Local)
	}
	h, ok := parse(packet)
	seen := p.layout.phones[h.dst]
	if !ok || seen == nil {
		return p.Check(packet, Local)
	}
	readdress(packet, srcOffset, seen.shown(h.src))
	if h.role == complaint {
		if quoted, ok := parseQuoted(packet[ipHeader+8:]); ok {
			readdressQuoted(packet, dstOffset, seen.shown(quoted.dst))
		}
	}
	verdict := p.Check(packet, Local)
	if verdict.Refusal != "" {
		readdress(packet, srcOffset, h.src)
	}
	return verdict
}

// shown returns the address under which the gate knows a machine behind this device.
func (l *Layout) shown(plain [4]byte) [4]byte {
	gateway, _ := l.Roster.Member(l.Principal)
	if host, ok := hostBehind(l.Roster, gateway, addr(plain)); ok && l.apart(host.End) {
		return host.Unique().As4()
	}
	return plain
}
