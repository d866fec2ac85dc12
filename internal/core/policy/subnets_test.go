package policy

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// clinics has a records server, and some clinics whose gateways all route the same subnet.
func clinics(tb testing.TB, seed, format uint64, n, laptops int, self string) *site {
	devices := []chaintest.Device{{Name: "records", Networks: []string{"hq"}, Tags: []string{"records"}, Voucher: true}}
	for i := range n {
		network := []string{fmt.Sprint("c", i)}
		devices = append(devices, chaintest.Device{Name: fmt.Sprint("gw", i), Networks: network})
		for j := range laptops {
			devices = append(devices, chaintest.Device{Name: fmt.Sprintf("laptop%d-%d", i, j), Networks: network})
			if j%2 == 1 {
				devices[len(devices)-1].Via = fmt.Sprint("gw", i)
			}
		}
	}
	org := chaintest.New(chaintest.Spec{Seed: seed, Admins: 1, Cheap: true, Format: format, Devices: devices})
	s := &site{tb: tb, org: org, gate: NewGate(), view: view.View{Self: org.Key(self), LeaseEnd: 1 << 50}}
	var routes []roster.MemberEdit
	for i := range n {
		routes = append(routes, roster.MemberEdit{Key: org.Key(fmt.Sprint("gw", i)), AddRoutes: imaging})
	}
	s.edit(routes...)
	return s
}

const toTheBox = "network:hq -> 192.168.7.9 any"

// destination returns the gateway that a packet from this device takes, or the refusal.
func (s *site) destination(packet []byte) string {
	pass := s.gate.Begin(&s.view, s.now)
	verdict := pass.Check(packet, Local)
	if verdict.Refusal != "" {
		return string(verdict.Refusal)
	}
	return verdict.To.Name
}

func (s *site) unique(name string) string {
	s.tb.Helper()
	host, ok := FindHost(s.view.Roster, name)
	if !ok {
		s.tb.Fatalf("no machine is called %s", name)
	}
	return host.Unique().String()
}

func TestTwoCandidatesAreNeverSettledByKey(t *testing.T) {
	for seed := range uint64(12) {
		s := clinics(t, seed, 1+seed%3, 2, 0, "records")
		want := func(want string, packet []byte) {
			t.Helper()
			if got := s.destination(packet); got != want {
				t.Errorf("seed %d: got %s, want %s", seed, got, want)
			}
		}
		s.rules("c0", toTheBox)
		want("gw0", s.tcp("records", 1, "192.168.7.9", 104, flagSYN))
		s.rules("c1", toTheBox)
		want("ambiguous", s.udp("records", 1, "192.168.7.9", 104))
		s.want(ErrAmbiguous, "gw1", s.udp("192.168.7.9", 104, "records", 1))
		why := s.gate.Explain(&s.view, s.now, "records", "192.168.7.9", "", 104)
		for _, text := range []string{why.Steps[len(why.Steps)-1].Text, strings.Join(s.gate.Layout(&s.view).Warnings, "")} {
			if why.Allowed || !strings.Contains(text, "ambiguous") || !strings.Contains(text, "gw0 (c0) or gw1 (c1)") {
				t.Errorf("seed %d: it says %q", seed, text)
			}
		}
		s.rules("c0", "any -> any any")
		want("gw1", s.udp("records", 1, "192.168.7.9", 104))
		want("flow-ended", s.tcp("records", 1, "192.168.7.9", 104, flagACK))
	}
}

func TestOneServerReachesTheSameAddressAtEveryClinic(t *testing.T) {
	const n = 140
	s := clinics(t, 1, 2, n, 0, "records")
	for i := range n {
		s.rules(fmt.Sprint("c", i), toTheBox)
	}
	s.change(roster.Change{Format: 3})
	for i := range n {
		if got := s.destination(s.udp("records", 1, s.unique(fmt.Sprint("192-168-7-9.c", i)), 104)); got != fmt.Sprint("gw", i) {
			t.Errorf("clinic %d is behind %s", i, got)
		}
	}
	s.want(ErrNoRule, "", s.udp("records", 1, s.unique("192-168-7-10.c3"), 104))
	s.want(ErrSpoofed, "gw2", s.udp(s.unique("192-168-7-9.c3"), 104, "records", 1))
	if warnings := s.gate.Layout(&s.view).Warnings; len(warnings) != 1 {
		t.Errorf("got %d warnings, want one for the subnet", len(warnings))
	}
	if _, err := ParseRule(s.view.Roster, "any -> "+s.unique("192-168-7-9.c3")+" any"); err == nil {
		t.Error("a rule that can match nothing was accepted")
	}
}

// randomChange is one that may bear on where an address leads.
func randomChange(rng *rand.Rand, r *roster.Roster) (c roster.Change) {
	members := slices.Collect(r.Members())
	m, other := members[rng.IntN(len(members))], members[rng.IntN(len(members))]
	network := r.Networks()[rng.IntN(len(r.Networks()))].Name
	subnets := []netip.Prefix{netip.MustParsePrefix([]string{"192.168.7.0/24", "192.168.7.0/24", "192.168.7.0/28", "192.168.0.0/20"}[rng.IntN(4)])}
	edit := roster.MemberEdit{Key: m.Key}
	switch rng.IntN(16) {
	case 0, 1, 2:
		edit.AddRoutes = subnets
	case 3:
		edit.DropRoutes = m.Routes
	case 4:
		edit.Join = []string{network}
	case 5:
		edit.Join, edit.Leave = []string{network}, m.Networks[:1]
	case 6:
		edit.Tag, edit.Untag = []string{"records", "other"}[rng.IntN(2):][:1], m.Tags
	case 7:
		edit.Via = other.Key
	case 8:
		if len(members) > 6 {
			return roster.Change{Remove: []wire.Key{m.Key}}
		}
	case 9:
		if v := r.Vacancies(); len(v) > 0 {
			edit = roster.MemberEdit{Key: v[len(v)-1].Gateway, DropRoutes: []netip.Prefix{v[len(v)-1].Subnet}}
		}
	default:
		from := []roster.Selector{{Network: m.Networks[0]}, {Network: m.Networks[0], Tag: "records"}, {Network: m.Networks[0], Device: m.Key}}[rng.IntN(3)]
		rules := []roster.Rule{{From: from, To: roster.Selector{Subnet: imaging[0]}}}[:min(rng.IntN(4), 1)]
		return roster.Change{Networks: []roster.NetworkEdit{{Name: network, Rules: &rules}}}
	}
	return roster.Change{Edit: []roster.MemberEdit{edit}}
}

// clinicAt returns the clinic that a member's packets for an address reach, or "".
func clinicAt(r *roster.Roster, m *roster.Member, address netip.Addr) string {
	end, _, ok := NewLayout(r, viewpoint(r, m).Key).Between(m.Addr.As4(), address.As4()).Locate(address)
	if ok && (!m.Phone() || Touches(r, Own(m), End{end.Member, imaging[0]})) { // a gateway finds its own subnet even for a phone that no rule lets in
		return end.Member.Networks[0]
	}
	return ""
}

func TestNoAddressChangesClinicUnannounced(t *testing.T) {
	box, moved := netip.MustParseAddr("192.168.7.9"), 0
	for seed := range uint64(40) {
		rng, r := rand.New(rand.NewPCG(seed, 0)), clinics(t, seed, 3, 4, 2, "records").view.Roster
		last := map[string]string{} // the clinic that each device last reached, however long ago
		for range 60 {
			before := r
			r, _ = r.Apply(randomChange(rng, r))
			moves := Moves(before, r)
			for m := range r.Members() {
				old, _ := before.Member(m.Key)
				was, now := clinicAt(before, old, box), clinicAt(r, m, box)
				if was != "" {
					last[m.Name] = was
				}
				if now == "" || last[m.Name] == "" || now == last[m.Name] {
					continue
				}
				moved++
				announces := func(move Move) bool {
					return slices.Contains(move.Devices, m.Name) && strings.Contains(move.Text, "("+now+")") && (was == "" || move.Grave && strings.Contains(move.Text, "("+was))
				}
				if !slices.ContainsFunc(moves, announces) {
					t.Fatalf("seed %d: for %s it went from %s to %s, and the prompt has only %v", seed, m.Name, last[m.Name], now, moves)
				}
			}
			checkAliases(t, before, r)
		}
	}
	if moved < 100 {
		t.Errorf("only %d addresses moved", moved)
	}
}

// checkAliases checks that each is kept, and leads to one gateway of its own network and to no member.
func checkAliases(t *testing.T, before, r *roster.Roster) {
	for _, alias := range before.Aliases() {
		if !slices.Contains(r.Aliases(), alias) {
			t.Fatalf("%v is gone", alias)
		}
	}
	var taken []netip.Prefix
	for m := range r.Members() {
		taken = append(taken, single(m.Addr))
	}
	for _, m := range r.Routers() {
		for _, route := range m.Routes {
			alias, ok := r.Alias(m, route)
			if !ok || !m.In(alias.Network) || alias.Range.Bits() != route.Bits() || slices.ContainsFunc(taken, alias.Range.Overlaps) {
				t.Fatalf("%s behind %s has %v", route, m.Name, alias)
			}
			taken = append(taken, alias.Range)
		}
	}
}

func TestRoutesLeaveRoomForDevices(t *testing.T) {
	r := clinics(t, 1, 3, 1, 0, "records").view.Roster
	gateway, _ := r.ByName("gw0")
	edit := roster.MemberEdit{Key: gateway.Key, AddRoutes: []netip.Prefix{netip.MustParsePrefix("11.0.0.0/8")}}
	for i := range 20 {
		edit.AddRoutes = append(edit.AddRoutes, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i), 0, 0}), 16))
	}
	r, problems := r.Apply(roster.Change{Edit: []roster.MemberEdit{edit}})
	if floor := r.Pools()[0].Floor; problems != nil || len(r.Aliases()) != 12 || floor.String() != "100.100.0.0" {
		t.Errorf("%d aliases reach %s: %v", len(r.Aliases()), floor, problems)
	}
	if r, _ = r.Apply(roster.Change{Networks: []roster.NetworkEdit{{Range: netip.MustParsePrefix("172.16.0.0/12")}}}); len(r.Aliases()) != 21 {
		t.Errorf("a new range gives %d aliases, want one for each route but the /8", len(r.Aliases()))
	}
}

// sealed fills in a whole packet's checksums from scratch.
func sealed(packet []byte) []byte {
	packet = bytes.Clone(packet)
	binary.BigEndian.PutUint16(packet[10:], ^checksum.Checksum(packet[:ipHeader], 0))
	body, field, pseudo := packet[ipHeader:], map[byte]int{TCP: 16, UDP: 6, ICMP: 2}[packet[9]], uint16(0)
	if packet[9] != ICMP {
		pseudo = checksum.Checksum(packet[srcOffset:ipHeader], uint16(packet[9])+uint16(len(body)))
	}
	binary.BigEndian.PutUint16(body[field:], ^checksum.Checksum(body, pseudo))
	return packet
}

// passes checks what a packet has become once it has crossed the gate.
func (s *site) passes(through string, packet, want []byte) {
	s.tb.Helper()
	packet, want = sealed(packet), sealed(want)
	pass := s.gate.Begin(&s.view, s.now)
	verdict := pass.Check(packet, func(from *roster.Member, _ netip.Prefix) bool {
		return from == nil && through == "" || from != nil && from.Name == through
	})
	if verdict.Translate(packet); verdict.Refusal != "" || !bytes.Equal(packet, want) {
		s.tb.Errorf("refusal %q\n got %x\nwant %x", verdict.Refusal, packet, want)
	}
}

func TestAGatewayAnswersUnderTheAddressThatWasCalled(t *testing.T) {
	s := clinics(t, 1, 3, 2, 2, "gw1")
	s.rules("c1", toTheBox, "any -> 192.168.7.9 any", "192.168.7.9 -> any udp/7")
	s.rules("hq", "network:c1,192.168.7.9 -> any udp/7")
	const plain = "192.168.7.9"
	unique, port := s.unique("192-168-7-9.c1"), uint16(1000)
	for _, caller := range []string{"records", "laptop1-0", "laptop1-1"} {
		for _, called := range []string{unique, plain, unique} {
			port++
			s.passes(caller, s.tcp(caller, port, called, 104, flagSYN), s.tcp(caller, port, plain, 104, flagSYN))
			s.passes("", s.tcp(plain, 104, caller, port, flagSYN|flagACK), s.tcp(called, 104, caller, port, flagSYN|flagACK))
			s.passes(caller, s.icmp(caller, called, icmpEcho, nil), s.icmp(caller, plain, icmpEcho, nil))
			s.passes("", s.icmp(plain, caller, icmpEchoReply, nil), s.icmp(called, caller, icmpEchoReply, nil))
			sent, delivered := s.udp(caller, port, called, 53), s.udp(caller, port, plain, 53)
			s.passes(caller, sent, delivered)
			s.passes("", s.icmp(plain, caller, icmpUnreachable, sealed(delivered)), s.icmp(called, caller, icmpUnreachable, sealed(sent)))
			s.passes("", s.icmp("gw1", caller, icmpTimeExceeded, sealed(delivered)), s.icmp("gw1", caller, icmpTimeExceeded, sealed(sent)))
			answer, received := s.udp(plain, 53, caller, port), s.udp(called, 53, caller, port)
			s.passes("", answer, received)
			s.passes(caller, s.icmp(caller, called, icmpUnreachable, sealed(received)), s.icmp(caller, plain, icmpUnreachable, sealed(answer)))
		}
	}
	s.passes("", s.udp(plain, 1, "laptop1-0", 7), s.udp(plain, 1, "laptop1-0", 7))
	s.passes("", s.udp(plain, 1, "records", 7), s.udp(unique, 1, "records", 7))
}

// BenchmarkMoves is the prompt's share for a rule, at 140 clinics of 70 devices.
func BenchmarkMoves(b *testing.B) {
	s := clinics(b, 1, 3, 140, 69, "records")
	var before *roster.Roster
	for i := range 140 {
		before = s.view.Roster
		s.rules(fmt.Sprint("c", i), toTheBox)
	}
	for b.Loop() {
		Moves(before, s.view.Roster)
	}
}

func BenchmarkTranslate(b *testing.B) {
	s := clinics(b, 1, 3, 140, 0, "gw1")
	s.rules("c1", toTheBox)
	s.want("", "records", s.tcp("records", 1, s.unique("192-168-7-9.c1"), 104, flagSYN))
	reply, packet := s.tcp("192.168.7.9", 104, "records", 1, flagACK), make([]byte, ipHeader+tcpHeader)
	for b.Loop() {
		copy(packet, reply)
		pass := s.gate.Begin(&s.view, s.now)
		verdict := pass.Check(packet, Local)
		verdict.Translate(packet)
	}
}

func TestAMachineThatSendsFirstStillAnswersUnderTheAddressThatWasCalled(t *testing.T) {
	s := clinics(t, 1, 3, 2, 1, "gw1")
	s.rules("c1", "any -> 192.168.7.9 any", "192.168.7.9 -> any any")
	const laptop = "laptop1-0"
	unique := s.unique("192-168-7-9.c1")
	s.passes("", s.udp(box, 7, laptop, 1), s.udp(box, 7, laptop, 1))
	s.passes(laptop, s.udp(laptop, 1, unique, 7), s.udp(laptop, 1, box, 7))
	s.passes("", s.udp(box, 7, laptop, 1), s.udp(unique, 7, laptop, 1))
}

func TestARoutedMachinesFlowsFollowAWiderRouteOrAreReset(t *testing.T) {
	s := clinics(t, 1, 3, 1, 0, "gw0")
	s.rules("hq", "network:c0,192.168.7.9 -> any any")
	old := s.unique("192-168-7-9.c0")
	s.passes("", s.udp(box, 1, "records", 7), s.udp(old, 1, "records", 7))
	s.passes("records", s.udp("records", 7, old, 1), s.udp("records", 7, box, 1))
	s.want("", "", s.tcp(box, 1, "records", 104, flagSYN))
	s.want("", "records", s.tcp("records", 104, old, 1, flagSYN|flagACK))

	s.edit(roster.MemberEdit{Key: s.key("gw0"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.6.0/23")}})
	s.passes("", s.udp(box, 1, "records", 7), s.udp(old, 1, "records", 7))
	s.edit(roster.MemberEdit{Key: s.key("gw0"), DropRoutes: imaging})
	s.passes("", s.udp(box, 1, "records", 7), s.udp(s.unique("192-168-7-9.c0"), 1, "records", 7))
	if v := s.verdict("", s.tcp(box, 1, "records", 104, flagACK)); !v.Over {
		t.Errorf("the connection goes on under an address that is gone: %+v", v)
	}
}

func TestARoutedMachinesStreamKeepsItsPlainSourceUntilTheOtherEndMoves(t *testing.T) {
	s := clinics(t, 1, 3, 2, 1, "gw0")
	const laptop = "laptop0-0"
	for _, network := range []string{"hq", "c0", "c1"} {
		s.rules(network, "network:c0,192.168.7.9 -> any any")
	}
	unique := s.unique("192-168-7-9.c0")
	for _, server := range []string{"records", laptop} {
		s.want("", "", s.udp(box, 1, server, 7))
		s.want("", server, s.udp(server, 7, box, 1))
	}
	s.edit(roster.MemberEdit{Key: s.key(laptop), Join: []string{"c1"}, Leave: []string{"c0"}})
	for range 2 {
		s.passes("", s.udp(box, 1, "records", 7), s.udp(box, 1, "records", 7))
		s.passes("", s.udp(box, 1, laptop, 7), s.udp(unique, 1, laptop, 7))
	}
}

func TestASYNLosesItsOfferOfOtherPathsAndNoMore(t *testing.T) {
	s := newSite(t, "archive")
	syn := func(options string) []byte {
		body := append(ports(tcpHeader, 1, 104), options...)
		body[12], body[13] = byte(len(body)/4<<4), flagSYN
		return s.ip("laptop", "archive", TCP, body)
	}
	for sent, want := range map[string]string{
		"\x02\x04\x1e\x1e\x01\x1e\x04\x01\x81\x03\x03\x07": "\x02\x04\x1e\x1e\x01\x01\x01\x01\x01\x03\x03\x07",
		"\x01\x01\x1e\xff": "\x01\x01\x01\x01", "\x09\x00\x01\x1e": "\x09\x00\x01\x1e", "\x00\x00\x1e\x02": "\x00\x00\x1e\x02",
	} {
		s.passes("laptop", syn(sent), syn(want))
	}
}
