package check

import (
	"strings"
	"testing"

	"qmesh/internal/proof/lab/record"
)

func TestAWithdrawnApprovalMakesNoQuorum(t *testing.T) {
	for _, c := range []struct {
		what  string
		after func(*story)
		fails bool
	}{
		{"one other admin approves", func(*story) {}, true},
		{"the first approves again", func(s *story) { s.command(8, "admin1", "", "approve", "c0ffee") }, false},
		{"a partition may have hidden it", func(s *story) { s.fault(1, record.Cut, "b-gateway") }, false},
	} {
		s := beginStory()
		s.command(2, "admin1", "c0ffee\n", "remove", "thief")
		s.command(3, "admin1", "", "reject", "c0ffee")
		c.after(s)
		s.command(10, "admin2", "", "approve", "c0ffee")
		s.add(10.1, record.Barred, "a-1", record.Event{Peer: "thief"})
		s.add(11, record.Ended, "", record.Event{})
		if problems := strings.Join(s.check().Problems(), "\n"); strings.Contains(problems, "quorum: a-1 barred thief") != c.fails {
			t.Errorf("%s: %q", c.what, problems)
		}
	}
}
