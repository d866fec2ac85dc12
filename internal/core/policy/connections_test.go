package policy

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

const box = "192.168.7.9"

// restart leaves the gate only what is saved.
func (s *site) restart() {
	var memory Memory
	saved, err := json.Marshal(s.gate.Layout(&s.view).Memory)
	if err != nil || json.Unmarshal(saved, &memory) != nil {
		s.tb.Fatalf("%s: %v", saved, err)
	}
	notes, _ := s.gate.Notes(true, s.now.Boot)
	s.gate = memory.Gate()
	s.gate.Resume(notes, false, s.now.Boot, func() {})
}

// forget is a restart that loses the notes of who opened what.
func (s *site) forget() { s.gate = s.gate.Layout(&s.view).Memory.Gate() }

func (s *site) verdict(through string, packet []byte) Verdict {
	pass := s.gate.Begin(&s.view, s.now)
	return pass.Check(packet, func(from *roster.Member, _ netip.Prefix) bool {
		return from == nil && through == "" || from != nil && from.Name == through
	})
}

// connect has the caller expect 1000 next, and the other end 2000.
func (s *site) connect(caller, callerVia string, port uint16, called, calledVia string) {
	s.tb.Helper()
	acking := func(packet []byte, n uint32) []byte {
		binary.BigEndian.PutUint32(packet[ipHeader+8:], n)
		return packet
	}
	s.want("", callerVia, s.tcp(caller, port, called, 104, flagSYN))
	s.want("", calledVia, acking(s.tcp(called, 104, caller, port, flagSYN|flagACK), 2000))
	s.want("", callerVia, acking(s.tcp(caller, port, called, 104, flagACK), 1000))
}

// resets lists whom Ended would tell, and with what number.
func (s *site) resets() (told []string) {
	pass := s.gate.Begin(&s.view, s.now)
	for _, r := range pass.Ended() {
		via := "here"
		if r.Via != nil {
			via = r.Via.Name
		}
		told = append(told, fmt.Sprint(via, " ", r.Expects))
	}
	slices.Sort(told)
	return told
}

// A laptop holds connections to a plain address through restarts, moves between clinics and changes of rules.
func TestAConnectionStaysWithItsMachineOrIsReset(t *testing.T) {
	t.Parallel()
	const laptop = "laptop0-0"
	for seed := range uint64(60) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), clinics(t, 1, 3, 2, 1, laptop)
		home, port, moved := 0, uint16(1000), false
		open, allowed := map[uint16]int{}, [2]bool{true, true}
		for range 25 {
			switch rng.IntN(6) {
			case 0, 1:
				if port++; allowed[home] {
					s.connect(laptop, "", port, box, fmt.Sprint("gw", home))
					open[port] = home
				}
			case 2:
				s.restart()
			case 3:
				s.edit(roster.MemberEdit{Key: s.key(laptop), Join: []string{fmt.Sprint("c", 1-home)}, Leave: []string{fmt.Sprint("c", home)}})
				home, moved = 1-home, true
			case 4:
				allowed[home] = !allowed[home]
				s.rules(fmt.Sprint("c", home), map[bool]string{true: "any -> 192.168.7.0/24 tcp/104", false: "any -> any icmp"}[allowed[home]])
			}
			for p := uint16(1000); p <= port; p++ {
				began, ok := open[p]
				if !ok || rng.IntN(2) == 0 { // it may sit out a change
					continue
				}
				switch v := s.verdict("", s.tcp(laptop, p, box, 104, flagACK)); {
				case v.Refusal == "" && (v.To.Name != fmt.Sprint("gw", began) || !allowed[began]):
					t.Fatalf("seed %d: a connection to clinic %d goes to %s", seed, began, v.To.Name)
				case v.Refusal != "" && !moved && allowed[began]:
					t.Fatalf("seed %d: an allowed connection is refused as %s", seed, v.Refusal)
				case v.Refusal != "" && !v.Over:
					t.Fatalf("seed %d: a connection hangs as %s", seed, v.Refusal)
				case v.Refusal != "":
					delete(open, p)
				}
			}
		}
	}
}

func TestAMovedPhonesConnectionIsNotTakenUp(t *testing.T) {
	s := clinics(t, 1, 3, 2, 2, "gw1")
	s.gate.Layout(&s.view)
	s.edit(roster.MemberEdit{Key: s.key("laptop0-1"), Via: s.key("gw1"), Join: []string{"c1"}, Leave: []string{"c0"}})
	s.rules("c1", "any -> 192.168.7.9 tcp", "192.168.7.9 -> any tcp")
	s.restart()
	s.want(ErrEnded, "laptop0-1", s.tcp("laptop0-1", 1, box, 104, flagACK))
	s.want("", "laptop1-1", s.tcp("laptop1-1", 1, box, 104, flagACK))
	s.connect("laptop0-1", "laptop0-1", 2, box, "")
}

// The laptop has opened a connection. Whatever its ports, and whoever speaks first after a restart, only the laptop's right to call counts.
// A gate that has lost its notes needs both ends to have that right.
func TestAConnectionFromBeforeARestartIsJudgedAsItBegan(t *testing.T) {
	t.Parallel()
	const in, out = "any -> device:archive tcp", "device:archive -> any tcp"
	for _, ports := range [][2]uint16{{50000, 104}, {800, 104}, {9000, 27017}, {9000, 40000}, {50000, 5432}, {50000, 50001}} {
		from, to := ports[0], ports[1]
		for _, c := range []struct {
			rules          []string
			noted, unnoted bool
		}{
			{[]string{in}, true, false}, {[]string{fmt.Sprint(in, "/", to)}, true, false}, {[]string{in, out}, true, true},
			{[]string{out}, false, false}, {[]string{fmt.Sprint(out, "/", from)}, false, false}, {[]string{out + "/49152-65535"}, false, false},
		} {
			for variant := range 8 {
				lost, answerFirst, rulesFirst := variant&1 != 0, variant&2 != 0, variant&4 != 0
				s := newSite(t, "archive")
				s.want("", "laptop", s.tcp("laptop", from, "archive", to, flagSYN))
				mayCallBack := !c.noted && (c.rules[0] != out+"/49152-65535" || from >= 49152)
				speak := func(goesOn bool) {
					turns := []func() Verdict{
						func() Verdict { return s.verdict("laptop", s.tcp("laptop", from, "archive", to, flagACK)) },
						func() Verdict { return s.verdict("", s.tcp("archive", to, "laptop", from, flagACK)) },
					}
					if answerFirst {
						slices.Reverse(turns)
					}
					for i, turn := range turns {
						// Only a stray that goes against the one direction that is allowed is refused for want of a rule.
						fromCaller := (i == 0) != answerFirst
						want, stray := ErrEnded, lost && rulesFirst
						if goesOn {
							want = ""
						} else if stray && (fromCaller && mayCallBack || !fromCaller && c.noted) {
							want = ErrNoRule
						}
						if v := turn(); v.Refusal != want || v.Over == goesOn {
							t.Errorf("ports %d under %q in variant %d: %q, over: %v", ports, c.rules, variant, v.Refusal, v.Over)
						}
					}
				}
				goesOn := c.noted
				if s.restart(); lost {
					s.forget()
					goesOn = c.unnoted
				}
				if !rulesFirst {
					speak(true)
				}
				s.rules("north", c.rules...)
				if told := s.resets(); (len(told) == 2) == goesOn && (!lost || !rulesFirst) {
					t.Errorf("ports %d under %q in variant %d: the resets are %q", ports, c.rules, variant, told)
				}
				speak(goesOn)
			}
		}
	}
}

func TestAConnectionToAHighPortThatARuleNamesOutlivesARestart(t *testing.T) {
	s := newSite(t, "archive")
	s.rules("north", "device:laptop -> device:archive tcp/27017")
	answer := s.tcp("archive", 27017, "laptop", 9000, flagACK)
	s.want(ErrNoRule, "", answer)
	s.want("", "laptop", s.tcp("laptop", 9000, "archive", 27017, flagSYN))
	s.restart()
	s.want("", "", answer)
	s.want("", "laptop", s.tcp("laptop", 9000, "archive", 27017, flagACK))
}

func TestARestartRenewsNeitherAClosedConnectionNorASilentOne(t *testing.T) {
	s := newSite(t, "archive")
	s.rules("north", "any -> device:archive tcp")
	s.restart()
	s.connect("laptop", "laptop", 1, "archive", "")
	s.want("", "laptop", s.tcp("laptop", 1, "archive", 104, flagRST))
	added, _ := s.gate.Notes(false, s.now.Boot)
	s.forget()
	s.gate.Resume(added, false, s.now.Boot, func() {})
	s.connect("laptop", "laptop", 2, "archive", "")
	s.now.Boot += otherIdle
	s.view.LeaseEnd = s.now.Boot + 2*tcpIdle
	s.want(ErrNoRule, "", s.tcp("archive", 104, "laptop", 1, flagACK))
	s.restart()
	s.now.Boot += tcpIdle - otherIdle
	s.want(ErrNoRule, "", s.tcp("archive", 104, "laptop", 2, flagACK))
}

// crash is a restart from the notes that were saved before, and those that have been added since.
func (s *site) crash(saved []Opening) {
	added, _ := s.gate.Notes(false, s.now.Boot)
	s.forget()
	s.gate.Resume(append(saved, added...), false, s.now.Boot, func() {})
}

func TestAConnectionThatSpeaksAgainIsNotedAgain(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		s := newSite(t, "archive")
		s.view.LeaseEnd = s.now.Boot + 3*tcpIdle
		s.rules("north", "any -> device:archive tcp")
		s.restart()
		s.connect("laptop", "laptop", 1, "archive", "")
		s.now.Boot += tcpIdle - otherIdle
		saved, _ := s.gate.Notes(true, s.now.Boot)
		if restarted {
			s.crash(saved)
		}
		s.want("", "laptop", s.tcp("laptop", 1, "archive", 104, flagACK))
		s.crash(saved)
		s.now.Boot += tcpIdle - otherIdle
		s.want("", "", s.tcp("archive", 104, "laptop", 1, flagACK))
	}
}

func TestADaemonsOwnStackTakesItsConnectionsWithIt(t *testing.T) {
	s := newSite(t, "gateway")
	s.connect("laptop", "laptop", 1, "gateway", "")
	s.connect("laptop", "laptop", 2, box, "")
	s.connect("phone", "phone", 3, "archive", "archive")
	notes, _ := s.gate.Notes(true, s.now.Boot)
	s.forget()
	s.gate.Resume(notes, true, s.now.Boot, func() {})
	if told := s.resets(); !slices.Equal(told, []string{"laptop 0", "laptop 0"}) {
		t.Errorf("the resets are %q", told)
	}
	s.want("", "archive", s.tcp("archive", 104, "phone", 3, flagACK))
	s.connect("laptop", "laptop", 1, "gateway", "")
}

func TestTheReceiverOfAStrayIsToldOnlyByRuleOrThroughItsOwnGate(t *testing.T) {
	s := newSite(t, "gateway")
	s.rules("north", "any -> 192.168.7.9 tcp/104", "any -> device:gateway tcp/104")
	receivers := func(through string, packet []byte) (told []string) {
		if v, pass := s.verdict(through, packet), s.gate.Begin(&s.view, s.now); v.Abandoned {
			for _, r := range pass.Receivers(packet, v) {
				told = append(told, fmt.Sprint(r.From.Addr(), ">", r.To.Addr()))
			}
		}
		return told
	}
	member, _ := s.view.Member(s.key("laptop"))
	laptop, unique := member.Addr.String(), s.unique("192-168-7-9.north")
	for name, c := range map[string]struct{ got, want []string }{
		"an upload":         {receivers("laptop", s.tcp("laptop", 1, unique, 104, flagACK)), []string{laptop + ">" + box}},
		"a download":        {receivers("", s.tcp(box, 104, "laptop", 1, flagACK)), []string{box + ">" + laptop, unique + ">" + laptop}},
		"a closed port":     {receivers("laptop", s.tcp("laptop", 1, box, 22, flagACK)), nil},
		"against the rule":  {receivers("", s.tcp(box, 104, "phone", 1, flagACK)), nil},
		"a reset":           {receivers("laptop", s.tcp("laptop", 1, box, 104, flagRST)), nil},
		"allowed to nobody": {receivers("", s.tcp(box, 22, "laptop", 1, flagACK)), nil},
	} {
		if !slices.Equal(c.got, c.want) {
			t.Errorf("%s: %q, want %q", name, c.got, c.want)
		}
	}
}

func TestAGateThatIsStillSyncingEndsNoConnectionOfItsLastRun(t *testing.T) {
	s := newSite(t, "archive")
	s.connect("laptop", "laptop", 1, "archive", "")
	s.rules("north", "any -> any icmp")
	s.restart()
	if s.view.Syncing = true; s.resets() != nil || s.verdict("", s.tcp("archive", 104, "laptop", 1, flagACK)).Over {
		t.Error("it was judged by a log that may be old")
	}
	if s.view.Syncing = false; len(s.resets()) != 2 {
		t.Error("it outlasts the sync")
	}
}

func TestAMembersShortConnectionsDoNotDisplaceItsLongOnes(t *testing.T) {
	t.Parallel()
	s := newSite(t, "archive")
	s.rules("north", "any -> device:archive tcp")
	for port := range uint16(20) {
		s.connect("laptop", "laptop", port, "archive", "")
	}
	for i := range 3 * MaxMemberFlows {
		s.want("", "laptop", s.tcp("laptop", uint16(i), "archive", uint16(1+i>>16), flagSYN))
	}
	for port := range uint16(20) {
		s.want("", "", s.tcp("archive", 104, "laptop", port, flagACK))
	}
}

func TestAScansNotesDisplaceNoConnectionAtARestart(t *testing.T) {
	t.Parallel()
	s := newSite(t, "archive")
	s.rules("north", "any -> device:archive tcp")
	s.gate.Resume(nil, false, s.now.Boot, func() {})
	for port := range uint16(20) {
		s.connect("laptop", "laptop", port, "archive", "")
	}
	for port := range uint16(2*MaxMemberFlows - 100) {
		s.want("", "laptop", s.tcp("laptop", port, "archive", 1, flagSYN))
	}
	notes, _ := s.gate.Notes(false, s.now.Boot)
	s.forget()
	s.gate.Resume(notes, false, s.now.Boot, func() {})
	s.now.Boot += otherIdle
	for port := range uint16(20) {
		s.want("", "", s.tcp("archive", 104, "laptop", port, flagACK))
	}
}

func TestAResetThatTheGateRefusesLeavesItsEndToBeTold(t *testing.T) {
	s := newSite(t, "archive")
	s.connect("laptop", "laptop", 1, "archive", "")
	s.rules("north", "any -> any icmp")
	s.want(ErrEnded, "laptop", s.tcp("laptop", 1, "archive", 104, flagRST))
	if told := s.resets(); !slices.Contains(told, "here 2000") {
		t.Errorf("the resets are %q", told)
	}
}

func TestARangeOfCallersPortsNamesNoService(t *testing.T) {
	s := newSite(t, "archive")
	const back = "device:archive -> device:laptop tcp/49152-65535"
	s.rules("north", "device:laptop -> device:archive tcp/5432", back)
	segment := s.tcp("laptop", 50000, "archive", 5432, flagACK)
	s.want("", "laptop", s.tcp("laptop", 50000, "archive", 5432, flagSYN))
	s.restart()
	s.want("", "laptop", segment)
	s.rules("north", back)
	s.want(ErrEnded, "laptop", segment)
}

func TestAReplacementReopensOnlyItsOwnSubnet(t *testing.T) {
	s := twoClinics(t, 3)
	north, south := s.key("gateway"), s.key("far-gateway")
	s.change(roster.Change{Remove: []wire.Key{north, south}})
	for old, refused := range map[wire.Key]bool{north: false, south: true} {
		c := s.org.Add(chaintest.Device{Name: "new", Networks: []string{"north"}})
		c.Replaces = old
		if err := s.view.Roster.CheckReopening(c); (err != nil) != refused {
			t.Errorf("in place of %s: %v", s.view.Roster.Label(old), err)
		}
	}
}

func TestADeviceThatIsSuspendedEndsItsOwnConnections(t *testing.T) {
	s := newSite(t, "laptop")
	s.view.Suspended = map[wire.Key]struct{}{s.key("laptop"): {}}
	archive, _ := s.view.Member(s.key("archive"))
	if pass := s.gate.Begin(&s.view, s.now); pass.Gone(archive.Addr) != ErrQuarantined {
		t.Error("its end would stay open, and dead")
	}
}

func TestAfterARestartAGatewayFindsTheAddressThatWasCalled(t *testing.T) {
	s := clinics(t, 1, 3, 2, 1, "gw1")
	s.rules("c1", "any -> 192.168.7.9 any", "192.168.7.9 -> any tcp")
	const laptop = "laptop1-0"
	unique := s.unique("192-168-7-9.c1")
	s.want("", laptop, s.tcp(laptop, 1, unique, 104, flagSYN))
	s.want("", laptop, s.tcp(laptop, 2, box, 104, flagSYN))
	s.restart()
	s.passes("", s.tcp(box, 104, laptop, 2, flagACK), s.tcp(box, 104, laptop, 2, flagACK))
	s.want(ErrEnded, laptop, s.tcp(laptop, 1, box, 104, flagRST))
	s.passes("", s.tcp(box, 104, laptop, 1, flagACK), s.tcp(unique, 104, laptop, 1, flagACK))
	s.want("", laptop, s.tcp(laptop, 1, unique, 104, flagRST))
}

func TestWithNoNoteAGatewayTriesBothAddresses(t *testing.T) {
	s := clinics(t, 1, 3, 2, 1, "gw1")
	s.rules("c1", "any -> 192.168.7.9 any", "192.168.7.9 -> any tcp")
	const laptop = "laptop1-0"
	unique := s.unique("192-168-7-9.c1")
	for port := range uint16(3) {
		s.passes("", s.tcp(box, 104, laptop, port, flagACK), s.tcp(box, 104, laptop, port, flagACK))
	}
	s.want("", laptop, s.tcp(laptop, 0, box, 104, flagACK))
	s.want("", laptop, s.tcp(laptop, 0, box, 104, flagRST))
	s.want(ErrUnrelated, laptop, s.tcp(laptop, 1, box, 104, flagRST))
	s.want(ErrEnded, laptop, s.tcp(laptop, 1, box, 104, flagRST))
	s.want("", laptop, s.tcp(laptop, 2, unique, 104, flagACK))
	for _, port := range []uint16{1, 2} {
		s.passes("", s.tcp(box, 104, laptop, port, flagACK), s.tcp(unique, 104, laptop, port, flagACK))
		s.want("", laptop, s.tcp(laptop, port, unique, 104, flagRST))
	}
}

func TestASecondCallByAnotherAddressLeavesTheFirst(t *testing.T) {
	s := clinics(t, 1, 3, 2, 1, "gw1")
	const laptop = "laptop1-0"
	s.connect(laptop, laptop, 1, box, "")
	if v := s.verdict(laptop, s.tcp(laptop, 1, s.unique("192-168-7-9.c1"), 104, flagSYN)); !v.Over {
		t.Errorf("the second call gave %+v", v)
	}
	s.passes("", s.tcp(box, 104, laptop, 1, flagACK), s.tcp(box, 104, laptop, 1, flagACK))
}

func TestEachEndOfAConnectionThatIsOverIsReset(t *testing.T) {
	forbid := func(s *site) { s.rules("north", "any -> any icmp") }
	for name, c := range map[string]struct {
		self, caller, callerVia, called, calledVia string
		end                                        func(*site)
		want                                       []string
	}{
		"a member's":         {"archive", "laptop", "laptop", "archive", "", forbid, []string{"here 2000", "laptop 1000"}},
		"a phone's":          {"gateway", "phone", "phone", "archive", "archive", forbid, []string{"archive 2000", "phone 1000"}},
		"by a plain address": {"laptop", "laptop", "", box, "gateway", forbid, []string{"gateway 2000", "here 1000"}},
		"in a lapse":         {"laptop", "laptop", "", "archive", "archive", func(s *site) { forbid(s); s.view.LeaseEnd = 0 }, []string{"here 1000"}},
		"a removed device's": {"gateway", "laptop", "laptop", box, "", func(s *site) { s.bar("laptop") }, []string{"here 2000"}},
		"not by a lapse":     {"laptop", "laptop", "", "archive", "archive", func(s *site) { s.view.LeaseEnd = 0 }, nil},
	} {
		s := newSite(t, c.self)
		s.connect(c.caller, c.callerVia, 1, c.called, c.calledVia)
		c.end(s)
		if told, again := s.resets(), s.resets(); !slices.Equal(told, c.want) || again != nil {
			t.Errorf("%s: the resets are %q and then %q, want %q", name, told, again, c.want)
		}
		called, caller := s.verdict(c.calledVia, s.tcp(c.called, 104, c.caller, 1, flagACK)), s.verdict(c.callerVia, s.tcp(c.caller, 1, c.called, 104, flagACK))
		if (called.Over || caller.Over) != (c.want != nil) {
			t.Errorf("%s: later segments give %+v and %+v", name, called, caller)
		}
	}
}

func TestAPhoneIsGoneOnlyOnceTheLogLeavesItWithNoGateway(t *testing.T) {
	s := newSite(t, "archive")
	s.edit(roster.MemberEdit{Key: s.key("phone"), Via: s.key("laptop")})
	phone, _ := s.view.Member(s.key("phone"))
	gone := func() wire.Refusal {
		pass := s.gate.Begin(&s.view, s.now)
		return pass.Gone(phone.Addr)
	}
	s.bar("laptop")
	if s.want(ErrNoGateway, "", s.udp("archive", 1, "phone", 2)); gone() != "" {
		t.Error("its connections end before the entry can give it another gateway")
	}
	if s.change(roster.Change{Remove: []wire.Key{s.key("laptop")}}); gone() == "" {
		t.Error("its connections outlast the entry")
	}
}

func TestJoiningAClinicTakesOverNeitherItsSubnetNorItsNames(t *testing.T) {
	s := twoClinics(t, 3)
	gateway := s.key("gateway")
	s.change(roster.Change{Remove: []wire.Key{gateway}})
	join := roster.MemberEdit{Key: s.key("far-gateway"), Join: []string{"north"}}
	reassign := roster.MemberEdit{Key: s.key("spare"), AddRoutes: imaging}
	check := func(e roster.MemberEdit) error {
		return s.view.Roster.CheckReopening(roster.Change{Edit: []roster.MemberEdit{e}})
	}
	if check(join) == nil || check(reassign) != nil {
		t.Errorf("joining: %v; reassigning: %v", check(join), check(reassign))
	}
	if s.edit(roster.MemberEdit{Key: gateway, DropRoutes: imaging}); check(join) != nil {
		t.Errorf("once it is released: %v", check(join))
	}
	s.edit(join)
	if host, found := FindHost(s.view.Roster, "192-168-7-9.north"); found {
		t.Errorf("the name of the north's machine leads to %s", host.Member.Name)
	}
	s.unique("192-168-7-9.south")
}

func TestAWithdrawnRouteResetsItsMachineAfterARestart(t *testing.T) {
	s := newSite(t, "gateway")
	s.connect("laptop", "laptop", 40000, "192.168.7.9", "")
	s.restart()
	s.edit(roster.MemberEdit{Key: s.key("gateway"), DropRoutes: imaging})
	if told := s.resets(); len(told) != 2 {
		t.Errorf("it tells %v", told)
	}
	if !s.verdict("", s.tcp("192.168.7.9", 104, "laptop", 40000, flagACK)).Over {
		t.Error("the machine's answer to the prompt draws no reset")
	}
}

func TestAPhoneThatWasShutOutIsToldOfItsEndedConnectionsOnItsReturn(t *testing.T) {
	for _, server := range []string{box, "gw1"} {
		s := clinics(t, 1, 3, 2, 2, "gw1")
		s.rules("c1", "any -> 192.168.7.9 tcp", "any -> any tcp")
		s.connect("laptop1-1", "laptop1-1", 2, server, "")
		s.view.Suspended = map[wire.Key]struct{}{s.key("laptop1-1"): {}}
		const reset = "laptop1-1 1000"
		if slices.Contains(s.resets(), reset) {
			t.Errorf("%s: a suspended phone is sent a packet", server)
		}
		s.view.Suspended = nil
		if told, again := s.resets(), s.resets(); !slices.Contains(told, reset) || again != nil {
			t.Errorf("%s: on its return the gate tells %v, and then %v", server, told, again)
		}
	}
}

// Its access returns while the gate that shut it out is down.
func TestTheNextGateTellsAPhoneThatWasShutOut(t *testing.T) {
	for _, server := range []string{box, "gw1"} {
		s := clinics(t, 1, 3, 2, 2, "gw1")
		s.rules("c1", "any -> 192.168.7.9 tcp", "any -> any tcp")
		s.restart()
		s.gate.PartnerNotes(true, s.now.Boot)
		s.connect("laptop1-1", "laptop1-1", 2, server, "")
		s.view.Suspended = map[wire.Key]struct{}{s.key("laptop1-1"): {}}
		s.resets()
		s.view.Suspended = nil
		appended, _ := s.gate.Notes(false, s.now.Boot)
		rewritten, _ := s.gate.Notes(true, s.now.Boot)
		for source, notes := range map[string][]Opening{"added": appended, "written afresh": rewritten, "a partner's": s.gate.PartnerNotes(false, s.now.Boot)} {
			s.forget()
			s.gate.Resume(notes, false, s.now.Boot, func() {})
			if told, again := s.resets(), s.resets(); !slices.Contains(told, "laptop1-1 0") || again != nil {
				t.Errorf("%s, from notes that were %s: the gate prompts %v, and then %v", server, source, told, again)
			}
			if s.restart(); s.resets() != nil {
				t.Errorf("%s, from notes that were %s: a third gate prompts it too", server, source)
			}
		}
	}
}
