package policy

import (
	"bytes"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/core/roster"
)

// The phones of clinics(…, 4, …) at gw0.
const firstPhone, secondPhone = "laptop0-1", "laptop0-3"

func (s *site) phoneReaches(want, phone string) {
	s.tb.Helper()
	if v := s.verdict(phone, s.udp(phone, 9, box, 104)); v.Refusal != "" || v.To == nil || v.To.Name != want {
		s.tb.Errorf("%s's packet goes to %v, with refusal %q, want %s", phone, v.To, v.Refusal, want)
	}
}

// leaves checks what a packet from the gateway's own stack becomes, and that it would pass again after a wait.
func (s *site) leaves(packet, want []byte) {
	s.tb.Helper()
	packet, want = sealed(packet), sealed(want)
	pass := s.gate.Begin(&s.view, s.now)
	first := pass.CheckLocal(packet)
	pass = s.gate.Begin(&s.view, s.now)
	again := pass.Check(packet, func(*roster.Member, netip.Prefix) bool { return true })
	if again.Translate(packet); first.Refusal != "" || again != first || !bytes.Equal(packet, want) {
		s.tb.Errorf("verdicts %v and %v\n got %x\nwant %x", first, again, packet, want)
	}
}

func TestAMovedPhonesPlainAddressesMoveWithIt(t *testing.T) {
	s := clinics(t, 1, 3, 2, 4, "gw0")
	for _, network := range []string{"c0", "c1"} {
		s.rules(network, "network:* -> 192.168.7.9 any")
	}
	s.connect(firstPhone, firstPhone, 1, box, "")
	before := s.view.Roster
	s.edit(roster.MemberEdit{Key: s.key(firstPhone), Join: []string{"c1"}, Leave: []string{"c0"}})
	if moves := Moves(before, s.view.Roster); len(moves) != 1 || !moves[0].Grave || !slices.Equal(moves[0].Devices, []string{firstPhone}) {
		t.Errorf("the prompt has %v", moves)
	}
	if got := s.resets(); !slices.Equal(got, []string{"here 2000", firstPhone + " 1000"}) {
		t.Errorf("its connection to the former clinic has resets %v", got)
	}
	s.phoneReaches("gw1", firstPhone)
	if why := s.gate.Explain(&s.view, s.now, firstPhone, box, "", 104); !why.Allowed || why.To.Member.Name != "gw1" {
		t.Errorf("why says %v", why.Steps)
	}
	s.passes(secondPhone, s.udp(secondPhone, 9, box, 104), s.udp(secondPhone, 9, box, 104))
	s.leaves(s.udp(box, 104, secondPhone, 9), s.udp(box, 104, secondPhone, 9))

	// The former clinic's machine cannot answer in the other's place, and is still reached by its unique address, from the same socket.
	pass, stray := s.gate.Begin(&s.view, s.now), sealed(s.udp(box, 104, firstPhone, 9))
	if v := pass.CheckLocal(stray); v.Refusal != ErrNoRule || !bytes.Equal(stray, sealed(s.udp(box, 104, firstPhone, 9))) {
		t.Errorf("the wrong machine's answer has refusal %q, and is left as %x", v.Refusal, stray)
	}
	unique := s.unique("192-168-7-9.c0")
	sent, delivered := s.udp(firstPhone, 9, unique, 104), s.udp(firstPhone, 9, box, 104)
	s.passes(firstPhone, sent, delivered)
	s.leaves(s.udp(box, 104, firstPhone, 9), s.udp(unique, 104, firstPhone, 9))
	s.leaves(s.icmp(box, firstPhone, icmpUnreachable, sealed(delivered)), s.icmp(unique, firstPhone, icmpUnreachable, sealed(sent)))
	s.leaves(s.icmp("gw0", firstPhone, icmpTimeExceeded, sealed(delivered)), s.icmp("gw0", firstPhone, icmpTimeExceeded, sealed(sent)))
	s.passes("gw1", s.udp(box, 104, firstPhone, 9), s.udp(box, 104, firstPhone, 9))

	s.connect(firstPhone, firstPhone, 2, unique, "")
	s.connect(firstPhone, firstPhone, 2, box, "gw1")
	s.restart()
	s.rules("c0", "any -> 192.168.7.9 any")
	pass = s.gate.Begin(&s.view, s.now)
	var told []string
	for _, r := range pass.Ended() {
		if r.From.Port() == 2 || r.To.Port() == 2 {
			told = append(told, r.From.Addr().String()+">"+r.To.Addr().String())
		}
	}
	phone, _ := s.view.Roster.ByName(firstPhone)
	if want := []string{unique + ">" + phone.Addr.String(), phone.Addr.String() + ">" + box}; !slices.Equal(told, want) {
		t.Errorf("a withdrawn rule resets %v, want %v", told, want)
	}
	s.want("", "gw1", s.tcp(box, 104, firstPhone, 2, flagACK))
}

func TestAPhonesConnectionByAUniqueAddressOutlastsAnotherClinicsRule(t *testing.T) {
	s := clinics(t, 1, 3, 3, 2, "gw0")
	s.edit(roster.MemberEdit{Key: s.key(firstPhone), Leave: []string{"c0"}, Join: []string{"hq"}})
	s.rules("c0", toTheBox)
	host, _ := FindHost(s.view.Roster, "192-168-7-9.c0")
	unique := host.Unique().String()
	talks := func(flags byte) {
		t.Helper()
		s.want("", firstPhone, s.tcp(firstPhone, 1, unique, 104, max(flags, flagSYN)))
		answer, pass := s.tcp(box, 104, firstPhone, 1, flags|flagACK), s.gate.Begin(&s.view, s.now)
		verdict := pass.CheckLocal(answer)
		if verdict.Translate(answer); verdict.Refusal != "" || addr([4]byte(answer[srcOffset:])) != host.Unique() {
			t.Errorf("the answer is refused as %q, or comes from %v", verdict.Refusal, answer[srcOffset:srcOffset+4])
		}
	}
	talks(flagSYN)
	for _, rule := range []string{toTheBox, "any -> any icmp"} {
		s.rules("c1", rule)
		if got := s.resets(); got != nil {
			t.Errorf("with %q it resets %v", rule, got)
		}
		talks(flagACK)
	}
}

func TestOnePhonesRuleLeavesAnothersAddressesAlone(t *testing.T) {
	s := clinics(t, 1, 3, 3, 4, "gw0")
	s.edit(roster.MemberEdit{Key: s.key("gw0"), DropRoutes: imaging})
	s.rules("c1", "network:c0,device:"+firstPhone+" -> 192.168.7.9 any")
	s.connect(firstPhone, firstPhone, 1, box, "gw1")
	s.rules("c2", "network:c0,device:"+secondPhone+" -> 192.168.7.9 any")
	if got := s.resets(); got != nil {
		t.Errorf("it resets %v", got)
	}
	s.phoneReaches("gw1", firstPhone)
	s.phoneReaches("gw2", secondPhone)
	s.want(ErrSpoofed, "gw2", s.udp(box, 104, firstPhone, 9))

	s.rules("c1", "network:c0 -> 192.168.7.9 any")
	s.want(ErrAmbiguous, secondPhone, s.udp(secondPhone, 9, box, 104))
	s.phoneReaches("gw1", firstPhone)
	if got, warnings := s.destination(s.udp("gw0", 9, box, 104)), s.gate.Layout(&s.view).Warnings; got != "gw1" || !strings.Contains(strings.Join(warnings, ""), "for "+secondPhone) {
		t.Errorf("the gateway's own packet goes to %s, and it warns %q", got, warnings)
	}
}
