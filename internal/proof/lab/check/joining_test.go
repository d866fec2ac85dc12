package check

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/proof/lab/record"
)

// lateJoiner admits "new" at 16 s, after the removal. It has fetched the log by 48 s.
func lateJoiner() *story {
	s := goodStory()
	s.Limits.CutOff = 2 * time.Second
	s.command(16, "admin2", "", "approve", "decade")
	for _, name := range members {
		s.add(16.2, record.Accepted, name, record.Event{Position: 7, Hash: "seven"})
		*s.find(record.Sampled, name).Sample = record.Sample{Label: record.Final, Position: 7, Head: "seven", Members: "nine", Present: []string{"new"}}
	}
	s.find(record.Started, "a-2").Sample = &record.Sample{Position: 7, Head: "seven"}
	s.add(200.2, record.Listed, "a-gateway", record.Event{Position: 7, Hash: "seven", Names: []string{"decade0123"}})
	s.add(48, record.Accepted, "new", record.Event{Position: 7, Hash: "seven"})
	s.add(140.1, record.Frozen, "new", record.Event{})
	return s
}

func TestFetchingTheLogIsNoPartOfACutOff(t *testing.T) {
	if problems := lateJoiner().check().Problems(CutOff, Limits); len(problems) > 0 {
		t.Error(problems)
	}
}

func TestANewDeviceIsTimedOnceItCouldHaveATunnel(t *testing.T) {
	for what, spoil := range map[string]func(*story){
		"it took a stolen packet while it fetched": func(s *story) { s.probes(record.Heard, "thief", "new", 20, 20.1) },
		"it took a stolen connection while it fetched": func(s *story) {
			s.add(21, record.Transferred, "thief", record.Event{Peer: "new", Transfer: &record.Transfer{Began: at(20)}})
		},
		"a stolen connection that may have got through ended in an error, after the admission": func(s *story) {
			s.add(50, record.Transferred, "thief", record.Event{Peer: "new", Transfer: &record.Transfer{Began: at(20), Error: "reset"}})
		},
		"it took a stolen packet long after": func(s *story) {
			s.find(record.Accepted, "new").At = at(17)
			s.probes(record.Heard, "thief", "new", 48, 48.1)
		},
	} {
		s := lateJoiner()
		spoil(s)
		if report := s.check(); !slices.Contains(failed(report), CutOff) || !slices.Contains(failed(report), Limits) {
			t.Errorf("%s, which gives %q", what, report.Problems())
		}
	}
}
