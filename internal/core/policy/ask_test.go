package policy

import "testing"

func TestAResetIsNotForANewerConnectionBetweenItsPorts(t *testing.T) {
	const laptop = "laptop0-0"
	s := clinics(t, 1, 3, 2, 1, laptop)
	s.connect(laptop, "", 1000, box, "gw0")
	s.rules("c0", "any -> any icmp")
	pass := s.gate.Begin(&s.view, s.now)
	resets := pass.Ended()
	if len(resets) != 2 || s.gate.Reopened(resets[0]) || s.gate.Reopened(resets[1]) {
		t.Fatalf("of %v, not both may be sent", resets)
	}
	s.rules("c0", "any -> 192.168.7.0/24 tcp/104")
	s.connect(laptop, "", 1000, box, "gw0")
	if !s.gate.Reopened(resets[0]) || !s.gate.Reopened(resets[1]) {
		t.Error("a reset may be sent to the new connection")
	}
}
