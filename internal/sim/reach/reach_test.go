package reach

import (
	"reflect"
	"testing"
)

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	o := Options{Design: Shipped, Size: Small}
	digests := map[uint64]bool{}
	for seed := range uint64(3) {
		first, again := Run(seed, o), Run(seed, o)
		if !reflect.DeepEqual(first, again) {
			t.Errorf("seed %d: %d events and then %d", seed, first.Events, again.Events)
		}
		digests[first.Digest] = true
	}
	if len(digests) != 3 {
		t.Error("two seeds gave one run")
	}
}
