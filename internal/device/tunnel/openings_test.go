package tunnel

import (
	"slices"
	"testing"

	"qmesh/internal/core/policy"
)

func TestADamagedNoteCostsNoOther(t *testing.T) {
	notes := []policy.Opening{{Key: [12]byte{1}, Silent: 7}, {Key: [12]byte{2}, Alias: [4]byte{9}}, {Key: [12]byte{3}, Stage: 1}}
	data := encodeOpenings(notes)
	if read, intact := decodeOpenings(data); !intact || !slices.Equal(read, notes) {
		t.Errorf("read %v", read)
	}
	for at := range data {
		which, flipped := at*len(notes)/len(data), slices.Clone(data)
		flipped[at] ^= 1
		if read, intact := decodeOpenings(flipped); intact || !slices.Equal(read, slices.Delete(slices.Clone(notes), which, which+1)) {
			t.Errorf("with byte %d changed: %v", at, read)
		}
		if read, _ := decodeOpenings(data[:at]); !slices.Equal(read, notes[:which]) {
			t.Errorf("cut at %d: %v", at, read)
		}
	}
}
