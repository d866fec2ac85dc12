package sim

import "testing"

func TestSeedsInWhichAChangeWasPassedOver(t *testing.T) {
	for seed, cause := range map[uint64]string{
		1008217004: "two voters passed a saved change that they had rejected",
		8245254:    "the carried proposal of a removal was held back by its own queue",
		9064001835: "an opener left out a removal that its proposer had once taken back",
		8259208:    "a sole admin's approved change was in the way of a removal",
		61001212:   "a voter asked for denials again after each word",
		8239167:    "a reseat went to a device that had lost its disk",
		1475:       "no device held the vote that an admin had passed on its word",
		61002570:   "a rejected change was saved only at a device that lies",
		4563003326: "an admin who could not sign a voter's opener went on waiting for denials",
		4508202423: "a rejected change was saved only at a removed device",
		1150000180: "a thaw reversed a saved chain that went on in a later term",
		171000561:  "a thaw reversed a saved chain whose rival was in an accepted entry's slot",
		1170002000: "three saved chains contradicted each other",
		150000517:  "a thaw reversed the rest of a saved chain that another contradicted",
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			if r := Run(seed, nil); r.Failure != nil {
				t.Errorf("seed %d, in which %s: %v", seed, cause, r.Failure)
			}
		})
	}
}

// A thaw has room for one safe step of the admins (A5). It leaves a second to the next entry, and still carries what came later.
func TestKnownIssueAThawLogsASecondChangeOfAdminsLate(t *testing.T) {
	if r := Run(170003593, nil); r.Failure == nil || r.Failure.Promise != InOrder {
		t.Errorf("it no longer breaks the order (%v): take it out of the known issues", r.Failure)
	}
}

// In each, the vouchers have sealed the rival of a saved entry. An opener then lists that entry's saved child, and not the entry.
func TestKnownIssueAnOpenerReordersAChainThatADoubleSignerHasStranded(t *testing.T) {
	for _, seed := range []uint64{172001628, 172001715} {
		if r := Run(seed, nil); r.Failure == nil || r.Failure.Promise != InOrder {
			t.Errorf("seed %d no longer breaks the order (%v): take it out of the known issues", seed, r.Failure)
		}
	}
}
