package policy

import (
	"net/netip"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

const scannerAt = "192.168.7.9"

// paired is newSite with a standby, and with rules that let the laptop call the scanner and the phone.
func paired(t *testing.T, self string) *site {
	s := newSite(t, self, chaintest.Device{Name: "spare", Networks: []string{"north"}})
	s.change(roster.Change{Format: 4})
	s.edit(roster.MemberEdit{
		Key: s.key("spare"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")},
		Standby: &roster.Pairing{Gateway: s.key("gateway"), Shared: []netip.Addr{netip.MustParseAddr("192.168.7.2")}},
	})
	s.rules("north", "device:laptop -> device:gateway,"+scannerAt+" tcp/104", "device:laptop -> any tcp/104")
	return s
}

func (s *site) carriedBy(want string) {
	s.tb.Helper()
	for _, end := range []string{scannerAt, "phone"} {
		if v := s.verdict("", s.tcp("laptop", 9, end, 104, flagSYN)); v.To == nil || v.To.Name != want || v.Refusal != "" {
			s.tb.Errorf("a packet for %s gets %+v, and should go to %s", end, v, want)
		}
	}
}

func TestEitherOfAPairCarriesUnderTheSameRules(t *testing.T) {
	s := paired(t, "laptop")
	for _, leader := range []string{"gateway", "spare"} {
		s.gate.SetLeader(s.key("gateway"), s.key(leader))
		s.carriedBy(leader)
		for _, end := range []string{scannerAt, "phone"} {
			for _, through := range []string{"gateway", "spare"} {
				s.want("", through, s.tcp(end, 104, "laptop", 9, flagSYN|flagACK))
				s.want(ErrNoRule, through, s.tcp(end, 5, "laptop", 104, flagSYN))
			}
			s.want(ErrSpoofed, "far-gateway", s.tcp(end, 104, "laptop", 9, flagACK))
		}
		s.want(ErrSpoofed, "spare", s.udp("gateway", 1, "laptop", 2))
	}
}

func TestAMemberOfAPairThatIsShutOutCarriesNothing(t *testing.T) {
	for out, other := range map[string]string{"gateway": "spare", "spare": "gateway"} {
		for _, shut := range []func(*site, string){(*site).bar, (*site).expire} {
			s := paired(t, "laptop")
			s.gate.SetLeader(s.key("gateway"), s.key(out))
			shut(s, out)
			s.carriedBy(other)
			s.want(ErrSpoofed, out, s.tcp(scannerAt, 104, "laptop", 9, flagSYN|flagACK))
			s.want(ErrSpoofed, out, s.tcp("phone", 104, "laptop", 9, flagSYN|flagACK))

			s.view.Barred = map[wire.Key]struct{}{s.key(out): {}, s.key(other): {}}
			s.want(wire.ErrBarred, "", s.tcp("laptop", 9, scannerAt, 104, flagSYN))
		}
	}
}

func TestOnlyTheLeaderForwards(t *testing.T) {
	for self, other := range map[string]string{"gateway": "spare", "spare": "gateway"} {
		s := paired(t, self)
		s.gate.SetLeader(s.key("gateway"), s.key(other))
		s.want(ErrTransit, "laptop", s.tcp("laptop", 9, scannerAt, 104, flagSYN))
		s.want(ErrTransit, "laptop", s.tcp("laptop", 9, "phone", 104, flagSYN))
		s.gate.SetLeader(s.key("gateway"), s.key(self))
		s.connect("laptop", "laptop", 9, scannerAt, "")
		s.connect("laptop", "laptop", 9, "phone", "phone")
	}
}

func TestConnectionsFollowTheLead(t *testing.T) {
	gateway, spare, laptop := paired(t, "gateway"), paired(t, "spare"), paired(t, "laptop")
	gateway.connect("laptop", "laptop", 9, scannerAt, "")
	laptop.connect("laptop", "", 9, scannerAt, "gateway")
	laptop.connect("laptop", "", 9, "spare", "spare")

	pass := spare.gate.Begin(&spare.view, spare.now)
	pass.Mirror(gateway.gate.PartnerNotes(true, 0))
	pass.Mirror(laptop.gate.PartnerNotes(true, 0))
	spare.gate.SetLeader(spare.key("gateway"), spare.key("spare"))
	spare.want("", "", spare.tcp(scannerAt, 104, "laptop", 9, flagACK))
	spare.want(ErrNoRule, "", spare.tcp(scannerAt, 104, "laptop", 10, flagACK))
	spare.want(ErrNoRule, "", spare.tcp("spare", 104, "laptop", 9, flagACK))

	for s, through := range map[*site]string{spare: "", laptop: "spare"} {
		s.change(roster.Change{Remove: []wire.Key{s.key("gateway")}})
		s.want("", through, s.tcp(scannerAt, 104, "laptop", 9, flagACK))
		if told := s.resets(); told != nil {
			t.Errorf("the promotion resets %q", told)
		}
	}
}

func TestAConnectionOutlastsTwoPromotionsThatTheGateSeesAtOnce(t *testing.T) {
	s := paired(t, "laptop")
	s.connect("laptop", "", 9, scannerAt, "gateway")
	for _, name := range []string{"gateway", "spare"} {
		swap := s.org.Add(chaintest.Device{Name: "new-" + name})
		swap.Remove, swap.Replaces = []wire.Key{s.key(name)}, s.key(name)
		s.change(swap)
	}
	s.want("", "new-gateway", s.tcp(scannerAt, 104, "laptop", 9, flagACK))
	if told := s.resets(); told != nil {
		t.Errorf("it resets %q", told)
	}
}

func TestConnectionsBehindABarredPairWaitALittleForItsHeirs(t *testing.T) {
	s := paired(t, "laptop")
	s.connect("laptop", "", 9, scannerAt, "gateway")
	s.view.Barred = map[wire.Key]struct{}{s.key("gateway"): {}, s.key("spare"): {}}
	for _, waits := range []bool{true, false} {
		v := s.verdict("", s.tcp("laptop", 9, scannerAt, 104, flagACK))
		pass := s.gate.Begin(&s.view, s.now)
		if gone := pass.Gone(netip.MustParseAddr(scannerAt)); v.Refusal != wire.ErrBarred || (gone == "") != waits || !pass.LosesAPair() {
			t.Errorf("it should wait: %t. The packet is refused as %q, and the end is gone as %q", waits, v.Refusal, gone)
		}
		s.now.Boot += HeirsWithin
	}
}

func TestABatchThatAPromotionOvertakesEndsNoConnection(t *testing.T) {
	anywhere := func(*roster.Member, netip.Prefix) bool { return true }
	for self, through := range map[string][2]string{"spare": {"laptop", ""}, "laptop": {"", "spare"}} {
		s := paired(t, self)
		s.gate.SetLeader(s.key("gateway"), s.key("spare"))
		s.connect("laptop", through[0], 9, scannerAt, through[1])
		before, answer := s.view, s.tcp(scannerAt, 104, "laptop", 9, flagACK)
		overtaken := s.gate.Begin(&before, s.now)

		s.change(roster.Change{Remove: []wire.Key{s.key("gateway")}})
		s.want("", through[1], answer)
		for _, packet := range [][]byte{answer, s.tcp("laptop", 10, scannerAt, 104, flagSYN)} {
			if v := overtaken.Check(packet, anywhere); v.Refusal != "" {
				t.Errorf("%s refuses a segment of the older batch: %s", self, v.Refusal)
			}
		}
		s.want("", through[1], s.tcp(scannerAt, 104, "laptop", 10, flagSYN|flagACK))
		if resets := overtaken.Ended(); resets != nil {
			t.Errorf("%s resets %+v", self, resets)
		}
	}
}

func TestTheLeaderAndItsSubnetReachEachOtherByTheRules(t *testing.T) {
	s := paired(t, "spare")
	s.rules("north", scannerAt+" -> any tcp/104")
	s.gate.SetLeader(s.key("gateway"), s.key("spare"))
	s.connect(scannerAt, "", 9, "spare", "")
	s.want(ErrNoRule, "", s.tcp(scannerAt, 9, "spare", 23, flagSYN))
	s.want(ErrTransit, "", s.tcp(scannerAt, 9, "192.168.7.10", 104, flagSYN))
}

func TestALapsedPairPassesItsPhonesOnlyBetweenVouchers(t *testing.T) {
	s := paired(t, "spare")
	s.rules("north", "any -> any any")
	s.gate.SetLeader(s.key("gateway"), s.key("spare"))
	s.view.LeaseEnd = 0
	s.want(ErrLapsed, "phone", s.udp("phone", 1, "gateway", 2))
	s.change(roster.Change{AddVouchers: []wire.Key{s.key("spare")}})
	s.want("", "phone", s.udp("phone", 1, "gateway", 2))
	s.want("", "gateway", s.udp("gateway", 2, "phone", 1))
	s.want(ErrLapsed, "phone", s.udp("phone", 1, "laptop", 2))
}

func TestConnectionsToTheOldLeaderFollowTheLead(t *testing.T) {
	for end, through := range map[string]string{"phone": "phone", scannerAt: ""} {
		gateway, spare := paired(t, "gateway"), paired(t, "spare")
		for _, s := range []*site{gateway, spare} {
			s.rules("north", "any -> any tcp/104", scannerAt+" -> any tcp/104")
		}
		gateway.connect(end, through, 9, "gateway", "")
		pass := spare.gate.Begin(&spare.view, spare.now)
		pass.Mirror(gateway.gate.PartnerNotes(true, 0))
		spare.gate.SetLeader(spare.key("gateway"), spare.key("spare"))
		spare.want("", "gateway", spare.tcp("gateway", 104, end, 9, flagACK))
		spare.want("", through, spare.tcp(end, 9, "gateway", 104, flagACK))
	}
}

func TestAMembersOwnConnectionToAUniqueAddressFollowsTheLead(t *testing.T) {
	s := paired(t, "gateway")
	s.rules("north", "any -> "+scannerAt+" tcp/104")
	gateway, _ := s.view.Member(s.key("gateway"))
	host, _ := hostBehind(s.view.Roster, gateway, netip.MustParseAddr(scannerAt))
	unique := host.Unique().String()
	s.want("", "", s.tcp("gateway", 9, unique, 104, flagSYN))
	s.want("", "", s.tcp(scannerAt, 104, "gateway", 9, flagSYN|flagACK))
	s.gate.SetLeader(gateway.Key, s.key("spare"))
	s.want("", "", s.tcp("gateway", 9, unique, 104, flagACK))
	s.want("", "spare", s.tcp(unique, 104, "gateway", 9, flagACK))
	s.gate.SetLeader(gateway.Key, gateway.Key)
	s.want("", "", s.tcp(scannerAt, 104, "gateway", 9, flagACK))
	s.want("", "", s.tcp("gateway", 9, unique, 104, flagACK))
	s.want(ErrNoRule, "", s.tcp(scannerAt, 104, "gateway", 10, flagACK))
}

func TestANewLeaderIsCertainOnlyOfTheConnectionsThatItKnows(t *testing.T) {
	gateway, spare := paired(t, "gateway"), paired(t, "spare")
	gateway.rules("north", scannerAt+" -> any tcp/104")
	gateway.connect(scannerAt, "", 9, "laptop", "laptop")
	pass := spare.gate.Begin(&spare.view, spare.now)
	pass.Mirror(gateway.gate.PartnerNotes(true, 0))
	spare.gate.SetLeader(spare.key("gateway"), spare.key("spare"))
	for port, known := range map[uint16]bool{9: true, 10: false} {
		if v := spare.verdict("", spare.tcp(scannerAt, port, "laptop", 104, flagACK)); !v.Over || v.Certain != known {
			t.Errorf("from port %d: %+v", port, v)
		}
	}
}
