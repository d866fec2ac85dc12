package sim

import "testing"

func TestTheAdviceAsksOnlyForVotesThatThosePresentCast(t *testing.T) {
	for seed, history := range map[uint64]string{
		Landing + 217984: "a removal is in the log, and is saved in a later slot too",
		Landing + 286144: "the same happens beside rejected changes",
		4508234211:       "an admin had voted at a removed device, under earlier admins",
		4508313017:       "nine changes were in the way",
		Landing + 233016: "an admin voted further along the queue, and then rejected the change",
	} {
		if r := Run(seed, nil); r.Failure != nil {
			t.Errorf("seed %d, in which %s: %v", seed, history, r.Failure)
		}
	}
}
