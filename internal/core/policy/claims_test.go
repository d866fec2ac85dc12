package policy

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

var imaging = []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}

// twoClinics is seen from a laptop that is in both. Each routes the same subnet.
func twoClinics(t *testing.T, format uint64) *site {
	north, south := []string{"north"}, []string{"south"}
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: format, Devices: []chaintest.Device{
		{Name: "voucher", Networks: north, Voucher: true},
		{Name: "gateway", Networks: north},
		{Name: "spare", Networks: north},
		{Name: "far-gateway", Networks: south},
		{Name: "laptop", Networks: []string{"north", "south"}},
	}})
	s := &site{tb: t, org: org, gate: NewGate(), view: view.View{Self: org.Key("laptop"), LeaseEnd: 1 << 50}}
	s.edit(roster.MemberEdit{Key: org.Key("gateway"), AddRoutes: imaging}, roster.MemberEdit{Key: org.Key("far-gateway"), AddRoutes: imaging})
	s.leadsTo("gateway")
	return s
}

func (s *site) edit(edits ...roster.MemberEdit) { s.change(roster.Change{Edit: edits}) }

// leadsTo checks the gateway that a packet for the subnet takes, or the refusal.
func (s *site) leadsTo(want string) {
	s.tb.Helper()
	pass := s.gate.Begin(&s.view, s.now)
	verdict := pass.Check(s.udp("laptop", 1, "192.168.7.9", 2), Local)
	got := string(verdict.Refusal)
	if got == "" {
		got = verdict.To.Name
	}
	claimed := slices.ContainsFunc(s.gate.Layout(&s.view).Claims, func(c Claim) bool { return c.Hosts == imaging[0] })
	if got != want || !claimed {
		s.tb.Errorf("the subnet leads to %s, want %s; claimed: %v", got, want, claimed)
	}
}

func TestARemovedGatewaysSubnetIsClosedUntilReassigned(t *testing.T) {
	for _, format := range []uint64{1, 2} {
		s := twoClinics(t, format)
		s.change(roster.Change{Remove: []wire.Key{s.key("gateway")}})
		s.leadsTo("gateway-removed")
		s.gate = s.gate.Layout(&s.view).Memory.Gate() // a restart
		s.leadsTo("gateway-removed")
		if format == 2 {
			s.gate = NewGate() // a device that never saw the route
			s.leadsTo("gateway-removed")
		}
		s.edit(roster.MemberEdit{Key: s.key("spare"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.7.128/25")}})
		s.leadsTo("gateway-removed")
		s.edit(roster.MemberEdit{Key: s.key("spare"), AddRoutes: imaging, DropRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.7.128/25")}})
		s.leadsTo("spare")
		s.edit(roster.MemberEdit{Key: s.key("spare"), DropRoutes: imaging})
		s.leadsTo("far-gateway")
	}
}

func TestTheAdminsReleaseARemovedGatewaysSubnet(t *testing.T) {
	for _, format := range []uint64{1, 2} {
		s := twoClinics(t, format)
		release := roster.MemberEdit{Key: s.key("gateway"), DropRoutes: imaging}
		s.change(roster.Change{Remove: []wire.Key{release.Key}})
		s.leadsTo("gateway-removed")
		wrong, want := release, roster.ErrOldFormat
		if format == 2 {
			wrong.DropRoutes, want = []netip.Prefix{netip.MustParsePrefix("192.168.8.0/24")}, roster.ErrInvalid
		}
		if next, problems := s.view.Roster.Apply(roster.Change{Edit: []roster.MemberEdit{wrong}}); !errors.Is(errors.Join(problems...), want) || next.Root() != s.view.Roster.Root() {
			t.Errorf("format %d: got %v, want %s and no change", format, problems, want)
		}
		s.change(roster.Change{Format: 2})
		s.leadsTo("gateway-removed")
		s.edit(release)
		s.leadsTo("far-gateway")
	}
}

func TestARouteWithdrawnBeforeTheRemovalIsNotClosed(t *testing.T) {
	s := twoClinics(t, 2)
	s.edit(roster.MemberEdit{Key: s.key("gateway"), DropRoutes: imaging})
	s.change(roster.Change{Remove: []wire.Key{s.key("gateway")}}) // the gate sees both at once
	s.leadsTo("far-gateway")
}

func TestASubnetStaysClaimedWhenItsNetworkOrRuleGoes(t *testing.T) {
	s := twoClinics(t, 2)
	s.edit(roster.MemberEdit{Key: s.key("gateway"), DropRoutes: imaging}, roster.MemberEdit{Key: s.key("laptop"), Leave: []string{"south"}})
	s.leadsTo("no-rule")
	s.rules("south", "network:north -> 192.168.7.9 any")
	s.leadsTo("far-gateway")
	s.rules("south", "any -> any any")
	s.leadsTo("no-rule")
}

func TestTakingAccessAwayNeverRedirectsAnAddress(t *testing.T) {
	s := twoClinics(t, 2)
	s.rules("north", "any -> any any")
	s.leadsTo("no-rule")
	s.gate = NewGate() // a device that never had the access
	s.leadsTo("no-rule")
	if why := s.gate.Layout(&s.view).Ambiguity(netip.MustParseAddr("192.168.7.9")); why != "" {
		t.Error(why)
	}
}

func TestARememberedSubnetStaysClaimedWhenItIsWidened(t *testing.T) {
	s, wider := twoClinics(t, roster.SubnetFormat), []netip.Prefix{netip.MustParsePrefix("192.168.6.0/23")}
	s.edit(roster.MemberEdit{Key: s.key("gateway"), DropRoutes: imaging}, roster.MemberEdit{Key: s.key("laptop"), Leave: []string{"south"}})
	s.leadsTo("no-rule")
	s.edit(roster.MemberEdit{Key: s.key("far-gateway"), DropRoutes: imaging, AddRoutes: wider})
	if claims := s.gate.Layout(&s.view).Claims; len(claims) != 1 || claims[0].Hosts != wider[0] {
		t.Errorf("it claims %v", claims)
	}
}

func TestARoutedSubnetOnlyAnswersUnlessARuleNamesItsHost(t *testing.T) {
	s := twoClinics(t, 2)
	s.want("", "gateway", s.udp("192.168.7.9", 2, "laptop", 1))
	s.want(ErrNoRule, "gateway", s.udp("192.168.7.9", 3, "laptop", 1))
	s.want(ErrNoRule, "gateway", s.tcp("192.168.7.9", 3, "laptop", 104, flagSYN))
	s.rules("north", "192.168.7.9 -> any tcp/104")
	s.want("", "gateway", s.tcp("192.168.7.9", 4, "laptop", 104, flagSYN))
	s.want(ErrNoRule, "gateway", s.tcp("192.168.7.10", 4, "laptop", 104, flagSYN))
}
