package datagram

import "testing"

func counting(barred int) Digest { return 1<<63 | Digest(barred)<<sumBits }

func TestAGapDoesNotWrap(t *testing.T) {
	for _, c := range []struct {
		ours, members, theirs int
		want                  Gap
	}{
		{5, 100, 5, Gap{}},
		{5, 100, 2, Gap{Lead: 3}},
		{5, 100, 9, Gap{Lag: 4}},
		{1, 100, 1 + 32768, Gap{Lag: 32768}},
		{0, 100_000, 60_000, Gap{Lag: 60_000}},
		{34_000, 20_000, 0, Gap{Lead: 34_000}},
		{34_000, 66_000, 0, Gap{Lead: 34_000, Lag: 31_536}},
		{65_537, 100_000, 65_535, Gap{Lead: 2}},
		{65_535, 100_000, 65_537, Gap{Lag: 2}},
	} {
		tally := Tally{Digest: counting(c.ours), Barred: c.ours, Members: c.members}
		if got := tally.Compare(counting(c.theirs)); got != c.want {
			t.Errorf("%d barred of %d, beside %d: %+v, want %+v", c.ours, c.members, c.theirs, got, c.want)
		}
	}
}
