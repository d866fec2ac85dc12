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
		170003593:  "a thaw left a second change of admins to the next entry, and carried later changes",
		172001628:  "an opener listed a stranded entry's child, and not the entry",
		172001715:  "the same happened to a stranded entry's saved opener",
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			if r := Run(seed, nil); r.Failure != nil {
				t.Errorf("seed %d, in which %s: %v", seed, cause, r.Failure)
			}
		})
	}
}
