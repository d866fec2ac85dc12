package policy

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func TestAResetIsNotForANewerConnectionBetweenItsPorts(t *testing.T) {
	const laptop = "laptop0-0"
	s := clinics(t, 1, 3, 2, 1, laptop)
	s.connect(laptop, "", 1000, box, "gw0")
	s.rules("c0", "any -> any icmp")
	pass := s.gate.Begin(&s.view, s.now)
	resets := pass.Ended()
	if len(resets) != 2 || s.gate.Moot(resets[0]) || s.gate.Moot(resets[1]) {
		t.Fatalf("of %v, not both may be sent", resets)
	}
	s.rules("c0", "any -> 192.168.7.0/24 tcp/104")
	s.connect(laptop, "", 1000, box, "gw0")
	if !s.gate.Moot(resets[0]) || !s.gate.Moot(resets[1]) {
		t.Error("a reset may be sent to the new connection")
	}
}

func TestAResetIsNotRepeatedToAnEndThatHasAnsweredWithOne(t *testing.T) {
	s := newSite(t, "gateway")
	s.connect("laptop", "laptop", 1, "gateway", "")
	notes, _ := s.gate.Notes(true, s.now.Boot)
	s.forget()
	s.gate.Resume(notes, true, s.now.Boot, func() {})
	pass := s.gate.Begin(&s.view, s.now)
	reset := pass.Ended()[0]
	if s.want(ErrEnded, "laptop", s.tcp("laptop", 1, "gateway", 104, flagACK)); s.gate.Moot(reset) {
		t.Error("an end that is still there would not be told again")
	}
	if s.want(ErrEnded, "laptop", s.tcp("laptop", 1, "gateway", 104, flagRST)); !s.gate.Moot(reset) {
		t.Error("it would be repeated for a day")
	}
}

func TestOnlyItsOwnClinicsNextGatewayIsAskedToResetARoutedMachine(t *testing.T) {
	const laptop = "laptop0-0"
	for _, restarts := range []bool{false, true} {
		for _, replaced := range []bool{false, true} {
			s := clinics(t, 1, 3, 2, 1, laptop)
			s.connect(laptop, "", 1000, box, "gw0")
			if restarts {
				s.restart()
			}
			c := roster.Change{Edit: []roster.MemberEdit{{Key: s.key(laptop), Join: []string{"c1"}, Leave: []string{"c0"}}}}
			if replaced {
				c = s.org.Add(chaintest.Device{Name: "next", Networks: []string{"c0"}})
				c.Replaces = s.key("gw0")
			}
			c.Remove = []wire.Key{s.key("gw0")}
			s.change(c)
			pass := s.gate.Begin(&s.view, s.now)
			asked := slices.DeleteFunc(pass.Ended(), func(r Reset) bool { return r.Via == nil })
			right := len(asked) == 0
			if replaced {
				right = len(asked) == 1 && asked[0].Via.Name == "next" && asked[0].BySuccessor
			}
			if right && replaced {
				s.want(ErrEnded, "next", s.tcp(box, 104, laptop, 1000, flagRST))
				right = !s.gate.Moot(asked[0]) // that gateway's LAN may be plugged in only later
			}
			if !right {
				t.Errorf("restarted: %v, replaced: %v: the resets are %+v", restarts, replaced, asked)
			}
		}
	}
}
