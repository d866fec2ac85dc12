package policy

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// A site is one device's gate in an organisation of two clinics, which route the same subnet.
type site struct {
	tb   testing.TB
	org  *chaintest.Org
	view view.View
	gate *Gate
	now  clock.Time
}

func newSite(tb testing.TB, self string, more ...chaintest.Device) *site {
	north, south := []string{"north"}, []string{"south"}
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: append([]chaintest.Device{
		{Name: "gateway", Networks: north, Voucher: true},
		{Name: "laptop", Networks: north, Tags: []string{"clinician"}},
		{Name: "archive", Networks: north, Tags: []string{"imaging"}},
		{Name: "phone", Networks: north, Via: "gateway"},
		{Name: "tablet", Networks: north, Via: "gateway"},
		{Name: "far-gateway", Networks: south, Voucher: true},
		{Name: "far-laptop", Networks: south, Tags: []string{"clinician"}},
	}, more...)})
	s := &site{tb: tb, org: org, gate: NewGate(), view: view.View{Self: org.Key(self), LeaseEnd: 48 * time.Hour}}
	subnet := []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}
	s.change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key("gateway"), AddRoutes: subnet}, {Key: org.Key("far-gateway"), AddRoutes: subnet}}})
	return s
}

func (s *site) change(c roster.Change) {
	s.org.Append(s.org.Change(c))
	s.view.Roster = s.org.Head.Roster
}

func (s *site) rules(network string, texts ...string) {
	rules := []roster.Rule{}
	for _, text := range texts {
		rule, err := ParseRule(s.view.Roster, text)
		if err != nil {
			s.tb.Fatal(err)
		}
		rules = append(rules, rule)
	}
	s.change(roster.Change{Networks: []roster.NetworkEdit{{Name: network, Rules: &rules}}})
}

func (s *site) key(name string) wire.Key {
	m, _ := s.view.Roster.ByName(name)
	return m.Key
}

func (s *site) bar(name string) { s.view.Barred = map[wire.Key]struct{}{s.key(name): {}} }

func (s *site) ip(from, to string, proto uint8, body []byte) []byte {
	packet := []byte{0x45, 0, 0, 0, 0, 0, 0, 0, 64, proto, 0, 0}
	for _, name := range []string{from, to} {
		a, _ := netip.ParseAddr(name)
		if m, ok := s.view.Roster.ByName(name); ok {
			a = m.Addr
		}
		packet = append(packet, a.AsSlice()...)
	}
	binary.BigEndian.PutUint16(packet[2:], uint16(ipHeader+len(body)))
	return append(packet, body...)
}

func ports(size int, sport, dport uint16) []byte {
	body := make([]byte, size)
	binary.BigEndian.PutUint32(body, uint32(sport)<<16|uint32(dport))
	return body
}

func (s *site) tcp(from string, sport uint16, to string, dport uint16, flags byte) []byte {
	body := ports(tcpHeader, sport, dport)
	body[13] = flags
	return s.ip(from, to, TCP, body)
}

func (s *site) udp(from string, sport uint16, to string, dport uint16) []byte {
	return s.ip(from, to, UDP, ports(8, sport, dport))
}

func (s *site) icmp(from, to string, kind byte, quoted []byte) []byte {
	return s.ip(from, to, ICMP, append([]byte{kind, 0, 0, 0, 0, 9, 0, 1}, quoted...))
}

func fragment(packet []byte, id, field uint16) []byte {
	binary.BigEndian.PutUint32(packet[4:], uint32(id)<<16|uint32(field))
	return packet
}

// check judges a packet that came through a neighbour's tunnel, or with "" from this device.
func (s *site) check(through string, packet []byte) wire.Refusal {
	pass := s.gate.Begin(&s.view, s.now)
	return pass.Check(packet, func(from *roster.Member, _ netip.Prefix) bool {
		return from == nil && through == "" || from != nil && from.Name == through
	}).Refusal
}

func (s *site) want(refusal wire.Refusal, through string, packet []byte) {
	s.tb.Helper()
	if got := s.check(through, packet); got != refusal {
		s.tb.Errorf("got %q, want %q", got, refusal)
	}
}

func TestMembership(t *testing.T) {
	s := newSite(t, "archive")
	s.want("", "laptop", s.udp("laptop", 1, "archive", 2))
	s.want("", "gateway", s.udp("phone", 1, "archive", 2))
	s.want("", "", s.udp("archive", 2, "192.168.7.9", 1))
	s.want("", "gateway", s.udp("192.168.7.9", 1, "archive", 2))
	s.want(ErrNoRule, "far-laptop", s.udp("far-laptop", 1, "archive", 2))
	s.want(ErrNoRule, "", s.udp("archive", 1, "far-laptop", 2))
	s.want(ErrSpoofed, "gateway", s.udp("laptop", 1, "archive", 2))
	s.want(ErrSpoofed, "laptop", s.udp("phone", 1, "archive", 2))
	s.want(ErrSpoofed, "far-gateway", s.udp("192.168.7.9", 1, "archive", 2))
	s.want(ErrSpoofed, "", s.udp("laptop", 1, "gateway", 2))
	s.want(ErrTransit, "laptop", s.udp("laptop", 1, "gateway", 2))
	s.want(ErrNotMember, "laptop", s.udp("10.0.0.1", 1, "archive", 2))
	s.want(ErrNotMember, "laptop", s.udp("laptop", 1, "127.0.0.1", 2))

	s.bar("phone")
	s.want(wire.ErrBarred, "gateway", s.udp("phone", 1, "archive", 2))
	s.want(wire.ErrBarred, "", s.udp("archive", 2, "phone", 1))
	s.bar("gateway")
	s.want(ErrNoGateway, "gateway", s.udp("phone", 1, "archive", 2))
	s.want(wire.ErrBarred, "gateway", s.udp("192.168.7.9", 1, "archive", 2))
	s.bar("archive")
	s.want(ErrNotAdmitted, "laptop", s.udp("laptop", 1, "archive", 2))

	s.view.Barred = nil
	old := s.udp("laptop", 1, "archive", 2)
	s.change(roster.Change{Edit: []roster.MemberEdit{{Key: s.org.Key("laptop"), Leave: []string{"north"}, Join: []string{"south"}}}})
	s.want(ErrEnded, "laptop", old)
	s.change(s.org.Remove("laptop"))
	s.want(wire.ErrBarred, "laptop", old)
}

func TestLapse(t *testing.T) {
	gateway, archive := newSite(t, "gateway"), newSite(t, "archive")
	for _, leased := range []wire.Refusal{"", ErrLapsed} {
		s := gateway
		s.want("", "laptop", s.udp("laptop", 1, "gateway", 2))
		s.want("", "phone", s.udp("phone", 1, "gateway", 2))
		s.want(leased, "phone", s.udp("phone", 1, "laptop", 2))
		s.want(leased, "phone", s.udp("phone", 1, "tablet", 2))
		s.want(leased, "laptop", s.udp("laptop", 2, "phone", 1))
		s.want(leased, "laptop", s.udp("laptop", 1, "192.168.7.9", 2))
		s.want(leased, "", s.udp("192.168.7.9", 2, "laptop", 1))
		s = archive
		s.rules("north", "any -> any any", "192.168.7.0/24 -> any any", "network:south -> any any")
		s.want("", "gateway", s.udp("gateway", 1, "archive", 2))
		s.want(leased, "laptop", s.udp("laptop", 1, "archive", 2))
		s.want(leased, "gateway", s.udp("phone", 1, "archive", 2))
		s.want(leased, "gateway", s.udp("192.168.7.9", 1, "archive", 2))
		s.want(leased, "far-gateway", s.udp("far-gateway", 1, "archive", 2))
		gateway.view.LeaseEnd, archive.view.LeaseEnd = 0, 0
	}
}

func TestRulesAreStateful(t *testing.T) {
	s := newSite(t, "archive")
	s.rules("north", "tag:clinician -> tag:imaging tcp/104,8000-8100", "network:south,tag:clinician -> any udp/53",
		"192.168.7.9 -> device:archive tcp/104", "any -> any icmp")
	s.want(ErrNoRule, "", s.tcp("archive", 104, "laptop", 5000, flagACK))
	s.want("", "laptop", s.tcp("laptop", 5000, "archive", 104, flagSYN))
	s.want("", "", s.tcp("archive", 104, "laptop", 5000, flagSYN|flagACK))
	s.want(ErrNoRule, "", s.tcp("archive", 104, "laptop", 5000, flagSYN))
	s.want(ErrNoRule, "", s.tcp("archive", 104, "laptop", 5001, flagACK))
	s.want("", "laptop", s.tcp("laptop", 5000, "archive", 8100, flagSYN))
	s.want(ErrNoRule, "laptop", s.tcp("laptop", 5000, "archive", 8101, flagSYN))
	s.want(ErrNoRule, "laptop", s.udp("laptop", 5000, "archive", 104))
	s.want(ErrNoRule, "gateway", s.tcp("phone", 5000, "archive", 104, flagSYN))
	s.want(ErrNoRule, "far-laptop", s.tcp("far-laptop", 5000, "archive", 104, flagSYN))
	s.want("", "gateway", s.tcp("192.168.7.9", 5000, "archive", 104, flagSYN))
	s.want(ErrNoRule, "gateway", s.tcp("192.168.7.10", 5000, "archive", 104, flagSYN))
	s.want(ErrNoRule, "gateway", s.icmp("192.168.7.9", "archive", icmpEcho, nil))
	s.want("", "far-laptop", s.udp("far-laptop", 5000, "archive", 53))
	s.want("", "", s.udp("archive", 53, "far-laptop", 5000))

	s.now.Boot += time.Hour
	s.want(ErrNoRule, "", s.udp("archive", 53, "far-laptop", 5000))
	s.want("", "", s.tcp("archive", 104, "laptop", 5000, flagACK|flagFIN))
	s.want("", "laptop", s.tcp("laptop", 5000, "archive", 104, flagACK|flagFIN))
	s.now.Boot += time.Hour
	s.want(ErrNoRule, "", s.tcp("archive", 104, "laptop", 5000, flagACK))
}

func TestTightenedRuleEndsItsFlows(t *testing.T) {
	s := newSite(t, "archive")
	for _, port := range []uint16{22, 104} {
		s.want("", "laptop", s.tcp("laptop", 5000, "archive", port, flagSYN))
	}
	s.want("", "laptop", s.udp("laptop", 5000, "archive", 7))
	s.rules("north", "any -> any tcp/104", "device:archive -> any tcp")
	s.want("", "", s.tcp("archive", 104, "laptop", 5000, flagACK))
	for range 2 { // though the archive may open what it likes
		s.want(ErrEnded, "", s.tcp("archive", 22, "laptop", 5000, flagACK))
		s.want(ErrEnded, "laptop", s.tcp("laptop", 5000, "archive", 22, flagACK))
		s.want(ErrNoRule, "", s.udp("archive", 7, "laptop", 5000))
		s.want(ErrEnded, "laptop", s.udp("laptop", 5000, "archive", 7))
	}
}

func TestAnEndedFlowsRepliesDoNotOpenItAgain(t *testing.T) {
	for self, via := range map[string][2]string{"archive": {"laptop", ""}, "laptop": {"", "archive"}} {
		s := newSite(t, self)
		command, frame := s.udp("laptop", 5000, "archive", 3389), s.udp("archive", 3389, "laptop", 5000)
		s.want("", via[0], command)
		s.rules("north", "device:archive -> any any")
		for range 3 {
			s.want("", via[1], frame)
			s.now.Boot += otherIdle / 2
		}
		s.want(ErrEnded, via[0], command)
		s.now.Boot += otherIdle
		s.want("", via[1], frame)
		s.want("", via[0], command) // as a reply to a new flow
	}
}

func TestAPeerMayCallTheServiceWhoseOwnCallWasEnded(t *testing.T) {
	s := newSite(t, "archive")
	call := s.udp("laptop", 5060, "archive", 5060)
	s.want("", "laptop", call)
	s.rules("north", "device:archive -> any udp/5060")
	s.want(ErrEnded, "laptop", call)
	s.want("", "", s.udp("archive", 5060, "laptop", 5060))
	s.want("", "laptop", call)
}

func TestFragmentsAndErrors(t *testing.T) {
	s := newSite(t, "laptop")
	s.rules("north", "device:laptop -> any udp/7", "device:laptop -> 192.168.7.0/24 any")
	const more = 0x2000
	query := s.udp("laptop", 5000, "archive", 7)
	s.want(ErrUnrelated, "archive", s.icmp("archive", "laptop", icmpUnreachable, query))
	s.want("", "", query)
	s.want("", "archive", s.icmp("archive", "laptop", icmpUnreachable, query))
	s.want(ErrUnrelated, "gateway", s.icmp("gateway", "laptop", icmpUnreachable, query))
	s.want(ErrUnrelated, "archive", s.icmp("archive", "laptop", icmpUnreachable, query[:24]))
	s.want(ErrNoRule, "archive", s.icmp("archive", "laptop", 5, query))
	ping := s.icmp("laptop", "192.168.7.9", icmpEcho, nil)
	s.want("", "", ping)
	s.want("", "gateway", s.icmp("gateway", "laptop", icmpTimeExceeded, ping))
	s.want("", "gateway", s.icmp("192.168.7.9", "laptop", icmpEchoReply, nil))
	s.want(ErrNoRule, "gateway", s.icmp("192.168.7.9", "laptop", icmpEcho, nil))

	tail := fragment(s.udp("archive", 7, "laptop", 5000), 1, 100)
	s.want(ErrNoRule, "archive", tail)
	s.want(ErrNoRule, "archive", fragment(s.udp("archive", 8, "laptop", 5000), 1, more))
	s.want(ErrNoRule, "archive", tail)
	s.want("", "archive", fragment(s.udp("archive", 7, "laptop", 5000), 1, more))
	s.want("", "archive", tail)
	s.want(wire.ErrMalformed, "", fragment(s.ip("laptop", "192.168.7.9", TCP, make([]byte, 8)), 2, more))
	s.want(wire.ErrMalformed, "", fragment(s.tcp("laptop", 1, "192.168.7.9", 2, flagSYN), 2, 1))
	s.want(wire.ErrMalformed, "", append([]byte{0x46}, query[1:]...))
	s.rules("north", "any -> any tcp")
	s.want(ErrNoRule, "archive", tail)
	s.want(ErrUnrelated, "archive", s.icmp("archive", "laptop", icmpUnreachable, query))
}

func TestOneMemberCannotPushOutAnothersFlows(t *testing.T) {
	s := newSite(t, "archive")
	s.rules("north", "any -> device:archive udp")
	s.want("", "laptop", s.udp("laptop", 5000, "archive", 7))
	for i := range 3 * MaxMemberFlows {
		s.want("", "gateway", s.udp("gateway", uint16(i), "archive", uint16(1+i>>16)))
	}
	s.want("", "", s.udp("archive", 7, "laptop", 5000))
	if n := len(s.gate.table.flows); n != MaxMemberFlows+1 {
		t.Errorf("%d flows", n)
	}
	s.now.Boot += time.Hour
	if s.want("", "laptop", s.udp("laptop", 5000, "archive", 7)); len(s.gate.table.flows) != 1 || len(s.gate.table.counts) != 1 {
		t.Errorf("%d flows after an hour", len(s.gate.table.flows))
	}
}

func TestLayoutPrefersTheHomeRoute(t *testing.T) {
	s := newSite(t, "far-laptop")
	if l := s.gate.Layout(&s.view); len(l.Routes) != 1 || len(l.Warnings) != 0 {
		t.Errorf("routes %v, shadowed %v", l.Routes, l.Warnings)
	}
	s.rules("north", "network:south -> 192.168.7.0/24 any")
	if l := s.gate.Layout(&s.view); len(l.Routes) != 1 || l.Routes[0].Member.Name != "far-gateway" || len(l.Warnings) != 1 {
		t.Errorf("routes %v, shadowed %v", l.Routes, l.Warnings)
	}
}

// For every pair and several policies, `why` says what the gate does.
func TestExplainAgreesWithTheGate(t *testing.T) {
	ends := []string{"gateway", "laptop", "archive", "phone", "far-laptop", "192.168.7.9"}
	policies := [][]string{nil, {"tag:clinician -> any tcp/104"}, {"network:south -> any tcp", "any -> 192.168.7.0/28 any"}}
	outcomes := map[bool]int{}
	for _, self := range ends[:3] {
		for i := range 12 {
			s := newSite(t, self)
			s.rules("north", policies[i%3]...)
			s.view.LeaseEnd *= time.Duration(i / 6)
			if i%2 == 0 {
				s.bar("phone")
			}
			for _, other := range slices.DeleteFunc(slices.Clone(ends), func(e string) bool { return e == self || self == "gateway" && e == ends[5] }) {
				for _, pair := range [][2]string{{self, other}, {other, self}} {
					pass := s.gate.Begin(&s.view, s.now)
					verdict := pass.Check(s.tcp(pair[0], 5000, pair[1], 104, flagSYN), func(*roster.Member, netip.Prefix) bool { return true })
					why := NewGate().Explain(&s.view, s.now, pair[0], pair[1], "", 104)
					if outcomes[why.Allowed]++; why.Allowed != (verdict.Refusal == "") {
						t.Errorf("on %s, %v: the gate says %q, but why says %+v", self, pair, verdict.Refusal, why)
					}
				}
			}
		}
	}
	if outcomes[true] < 50 || outcomes[false] < 50 {
		t.Errorf("outcomes: %v", outcomes)
	}
}

func TestExplainNamesTheCause(t *testing.T) {
	s := newSite(t, "laptop")
	s.rules("north", "tag:clinician -> tag:imaging tcp/104")
	s.change(roster.Change{Remove: []wire.Key{s.key("tablet")}})
	for _, c := range [][3]string{
		{"laptop", "archive.north", "rule 1 of north allows it: tag:clinician -> tag:imaging tcp/104"},
		{"phone", "archive", "no rule of north allows tcp/104 from phone to archive"},
		{"far-laptop", "archive", "share no network"},
		{"tablet", "archive", "tablet was removed"},
		{s.key("phone").Short(), s.key("archive").String(), "no rule of north allows tcp/104 from phone to archive"},
		{"laptop", "nobody", "neither a member nor"},
	} {
		why := NewGate().Explain(&s.view, s.now, c[0], c[1], "", 104)
		if !slices.ContainsFunc(why.Steps, func(step Step) bool { return strings.Contains(step.Text, c[2]) }) {
			t.Errorf("%v: %+v", c, why)
		}
	}
}

func TestExplainNamesAWayToAGatewayThroughItsSubnet(t *testing.T) {
	s := newSite(t, "laptop")
	s.rules("north", "any -> 192.168.7.0/28 tcp/22")
	for port, open := range map[uint16]bool{22: true, 23: false} {
		if why := NewGate().Explain(&s.view, s.now, "laptop", "gateway", "", port); why.Allowed || why.ByLAN != open {
			t.Errorf("port %d: %+v", port, why)
		}
	}
}

func TestBadRules(t *testing.T) {
	r := newSite(t, "laptop").view.Roster
	for _, text := range []string{"", "any -> any", "any <- any any", "any -> network:north any", "tag: -> any any", "tag:a,tag:b -> any any",
		"device:nobody -> any any", "any -> 10.0.0.1/8 any", "any -> ::1 any", "any -> any 0", "any -> any icmp/1", "any -> any tcp/", "any -> any tcp/9-8", "any -> any udp/65536"} {
		if _, err := ParseRule(r, text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func FuzzParseRule(f *testing.F) {
	r := newSite(f, "laptop").view.Roster
	f.Add(RuleExample)
	f.Add("network:south,device:laptop,10.0.0.0/8 -> 192.168.7.9 47")
	f.Fuzz(func(t *testing.T, text string) {
		if rule, err := ParseRule(r, text); err == nil {
			if again, err := ParseRule(r, FormatRule(r, rule)); err != nil || !slices.Equal(wire.Encode(again), wire.Encode(rule)) {
				t.Errorf("%q came back as %q: %v", text, FormatRule(r, rule), err)
			}
		}
	})
}

// With one port open and no flow, nothing else gets in.
func FuzzGate(f *testing.F) {
	s := newSite(f, "archive")
	s.rules("north", "device:laptop -> any tcp/104")
	open := s.tcp("laptop", 1, "archive", 104, flagSYN)
	f.Add(open)
	f.Add(s.icmp("laptop", "archive", icmpUnreachable, s.tcp("archive", 104, "laptop", 1, flagACK)))
	f.Fuzz(func(t *testing.T, packet []byte) {
		s.gate = NewGate()
		if s.check("laptop", packet) == "" && (packet[9] != TCP || !slices.Equal(packet[12:20], open[12:20]) || !slices.Equal(packet[22:24], open[22:24])) {
			t.Errorf("%x passed", packet)
		}
	})
}

func BenchmarkAt9800Members(b *testing.B) {
	s := newSite(b, "archive", chaintest.Clinics(140, 70)...)
	s.rules("north", append(slices.Repeat([]string{"tag:other -> any udp/9"}, 99), "tag:clinician -> tag:imaging tcp/104")...)
	packet := s.tcp("laptop", 5000, "archive", 104, flagACK)
	opening := s.tcp("laptop", 5000, "archive", 104, flagSYN)
	pass := s.gate.Begin(&s.view, s.now)
	anywhere := func(*roster.Member, netip.Prefix) bool { return true }
	for name, run := range map[string]func(){
		"packet in a run": func() { pass.Check(packet, anywhere) },
		"packet alone":    func() { _ = s.check("laptop", packet) },
		"new flow":        func() { _ = s.check("laptop", opening) },
		"new roster":      func() { NewLayout(s.view.Roster, s.view.Self) },
		"why":             func() { NewGate().Explain(&s.view, s.now, "laptop", "192.168.7.9", "", 104) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
