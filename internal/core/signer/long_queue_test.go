package signer_test

import (
	"slices"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// behindChores returns an admin's session, in which a theft's removal waits behind some chores.
func behindChores(t *testing.T, org *chaintest.Org, chores []roster.Change) *signer.Session {
	l := org.Ledger()
	if _, err := l.Add(org.Queue(append(chores, org.Remove("clinic-1-device-4"))...)); err != nil {
		t.Fatal(err)
	}
	return signer.Admin{Key: org.Admins[1], Record: &signer.Record{}}.Begin(l)
}

func unranked(signer.Item) int { return 0 }

func TestTheWorkOnAQueueGrowsWithItAndATheftWaitsForLittleOfIt(t *testing.T) {
	org := chaintest.Paired(16, 5, chaintest.Subnet)
	work := func(length int) (theft, routine, together float64) {
		s := behindChores(t, org, org.Chores(length))
		waiting := s.Survey().Waiting
		theft = testing.AllocsPerRun(1, func() {
			if covered, _ := s.RoutineRemovals(); len(covered) != 1 {
				t.Fatalf("%d removals are covered", len(covered))
			}
		})
		routine = testing.AllocsPerRun(1, func() { s.Routine() })
		together = testing.AllocsPerRun(1, func() {
			for range signer.EachTogether(s.Saved(), waiting, unranked) {
			}
		})
		return theft, routine, together
	}
	_, routine, together := work(32)
	theft, routine4, together4 := work(128)
	if routine4 > 6*routine || together4 > 8*together || theft > routine4/3 {
		t.Errorf("of 32 and 128 changes, the checks allocate %v and %v times, and the previews %v and %v; the theft's checks %v", routine, routine4, together, together4, theft)
	}
}

func TestPreviewingAQueueInOneGoSaysWhatPreviewingEachChangeDoes(t *testing.T) {
	org := chaintest.Paired(4, 5, chaintest.HomeLAN)
	chores := org.Chores(24)
	for _, join := range []string{"clinic-2", "clinic-3"} { // whose subnets have the same numbers
		chores = append(chores, org.Change(roster.Change{Seen: org.Head.Roster.Revision(), Edit: []roster.MemberEdit{{Key: org.Key("clinic-4-device-2"), Join: []string{join}}}}))
	}
	s := behindChores(t, org, chores)
	waiting, previewed, said := s.Survey().Waiting, 0, 0
	for item, lines := range signer.EachTogether(s.Saved(), waiting, unranked) {
		if want := signer.PreviewTogether(s.Saved(), []signer.Item{item}, waiting); !slices.Equal(lines, want) {
			t.Errorf("%s gives %q, and by itself %q", item.Summary, lines, want)
		}
		previewed, said = previewed+1, said+len(lines)
	}
	if previewed != len(waiting) || said == 0 {
		t.Errorf("%d of %d are previewed, in %d lines", previewed, len(waiting), said)
	}
}
