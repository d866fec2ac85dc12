package policy

import (
	"testing"
	"time"

	"qmesh/internal/base/wire"
)

// session starts a UDP session from the laptop to the archive, at a gate that keeps notes.
func session(t *testing.T, rules ...string) (s *site, up, down []byte) {
	s = newSite(t, "archive")
	s.gate.Resume(nil, false, 0, func() {})
	s.rules("north", rules...)
	up, down = s.udp("laptop", 40000, "archive", 5000), s.udp("archive", 5000, "laptop", 40000)
	s.want("", "laptop", up)
	s.want("", "", down)
	return s, up, down
}

func (s *site) restartFromDiary() {
	notes, _ := s.gate.Notes(false, s.now.Boot)
	s.gate = NewGate()
	s.gate.Resume(notes, false, s.now.Boot, func() {})
}

func TestARestartRevivesNoUDPSession(t *testing.T) {
	const mayCallAnyone = "device:archive -> any any"
	for _, endedFirst := range []bool{true, false} {
		s, up, down := session(t, "any -> device:archive udp/5000", mayCallAnyone)
		if endedFirst {
			s.rules("north", mayCallAnyone)
			s.want(ErrEnded, "laptop", up)
		}
		s.restartFromDiary()
		if s.want("", "", down); !endedFirst {
			s.rules("north", mayCallAnyone)
		}
		s.want(ErrEnded, "laptop", up)
	}
}

func TestAUDPSessionKeepsItsOpenerThroughARestart(t *testing.T) {
	s, up, down := session(t, "any -> any any")
	s.restartFromDiary()
	s.want("", "", down)
	s.rules("north", "any -> device:archive udp/5000")
	s.want("", "laptop", up)
	s.want("", "", down)
}

func TestARestartReopensNoUDPSessionThatFellSilent(t *testing.T) {
	s, _, down := session(t, "any -> device:archive udp/5000")
	s.now.Boot += time.Hour
	s.restartFromDiary()
	s.want(ErrNoRule, "", down)
}

func TestASessionThatTimedOutWithNoGateAdmitsRepliesOnlyOnceItsOpenerSends(t *testing.T) {
	s, up, down := session(t, "any -> device:archive udp/5000")
	notes, _ := s.gate.Notes(false, s.now.Boot)
	notes[0].Silent += 200
	for range 2 {
		s.gate = NewGate()
		s.gate.Resume(notes, false, s.now.Boot, func() {})
		s.want(ErrNoRule, "", down)
		s.want(ErrNoRule, "", down)
		notes, _ = s.gate.Notes(true, s.now.Boot)
	}
	s.want("", "laptop", up)
	s.want("", "", down)
}

func TestAStreamOfRepliesKeepsItsNoteFresh(t *testing.T) {
	s, _, down := session(t, "any -> device:archive udp/5000")
	s.gate.Notes(false, s.now.Boot)
	s.now.Boot += retellAfter
	s.want("", "", down)
	s.restartFromDiary()
	s.want("", "", down)
}

func TestANoteThatWaitedForAPartnerReopensNoSession(t *testing.T) {
	s, _, down := session(t, "any -> device:archive udp/5000")
	s.gate.PartnerNotes(false, s.now.Boot)
	s.now.Boot += retellAfter
	s.want("", "", down)
	s.now.Boot += otherIdle
	notes := s.gate.PartnerNotes(false, s.now.Boot)
	s.gate = NewGate()
	s.gate.Resume(notes, false, s.now.Boot, func() {})
	s.want(ErrNoRule, "", down)
}

func TestRepliesPassForTheWholeIdleTimeAtTheNextGate(t *testing.T) {
	for _, talk := range []int{0, 9, 56} {
		for silence, want := range map[time.Duration]wire.Refusal{otherIdle - time.Second: "", otherIdle + 10*time.Second: ErrNoRule} {
			s, up, down := session(t, "any -> device:archive udp/5000")
			for range talk {
				s.now.Boot += time.Second
				s.want("", "laptop", up)
			}
			notes, _ := s.gate.Notes(false, s.now.Boot)
			s.gate = NewGate()
			s.gate.Resume(notes, false, s.now.Boot-time.Duration(talk)*time.Second%retellAfter, func() {}) // as a partner got the last
			s.now.Boot += silence
			s.want(want, "", down)
		}
	}
}
