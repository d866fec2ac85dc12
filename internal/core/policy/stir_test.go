package policy

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func everyMember(before, after *roster.Roster) func(func(old, m *roster.Member) bool) {
	return func(yield func(old, m *roster.Member) bool) {
		for key := range after.Keys() {
			m, _ := after.Member(key)
			if old, ok := before.Member(key); ok && !yield(old, m) {
				return
			}
		}
	}
}

func TestMovesLeavesOutOnlyDevicesForWhichNothingMoves(t *testing.T) {
	const sites = 5
	org, moved := chaintest.Paired(sites, 5, chaintest.HomeLAN), 0
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		network := func() string { return fmt.Sprint("clinic-", 1+random.IntN(sites)) }
		device := func() string {
			return network() + []string{"-gateway", "-device-1", "-device-2", "-device-3"}[random.IntN(4)]
		}
		side := func() roster.Selector {
			return []roster.Selector{{}, {Network: network()}, {Network: network(), Tag: "nurse"}, {AnyNetwork: true}, {Device: org.Key(device())}}[random.IntN(5)]
		}
		change := func() (c roster.Change) {
			e, subnet := roster.MemberEdit{Key: org.Key(device())}, []netip.Prefix{[]netip.Prefix{chaintest.HomeLAN(0), chaintest.Subnet(1024)}[random.IntN(2)]}
			switch random.IntN(9) {
			case 0:
				return roster.Change{Remove: append(c.Remove, e.Key)}
			case 1, 2, 3:
				return roster.Change{Networks: []roster.NetworkEdit{{Name: network(), Rules: &[]roster.Rule{{From: side()}, {From: side()}}}}}
			case 4:
				e.AddRoutes = subnet
			case 5:
				e.DropRoutes = subnet
			case 6:
				e.Join = []string{network()}
			case 7:
				e.Leave, e.Join = []string{network()}, []string{network()}
			default:
				e.Tag = []string{"nurse"}
			}
			return roster.Change{Edit: []roster.MemberEdit{e}}
		}
		for before, step := org.Head.Roster, 0; step < 30; step++ {
			after, _ := before.Apply(change())
			want := movesAmong(newAssessment(before), newAssessment(after), everyMember(before, after))
			if got := Moves(before, after); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, step %d: got %v, want %v", seed, step, got, want)
			}
			before, moved = after, moved+len(want)
		}
	}
	if moved < 100 {
		t.Errorf("only %d moves were compared", moved)
	}
}

func TestAChangeAtOneClinicComparesOnlyItsDevices(t *testing.T) {
	const perSite = 5
	org := chaintest.Paired(20, perSite, chaintest.HomeLAN)
	for i, c := range org.Chores(8) {
		after, _ := org.Head.Roster.Apply(c)
		compared := 0
		for range newStir(newAssessment(org.Head.Roster), newAssessment(after)).members() {
			compared++
		}
		if compared > perSite {
			t.Errorf("chore %d compares %d devices", i, compared)
		}
	}
}
