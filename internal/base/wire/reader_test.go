package wire

import (
	"encoding/binary"
	"testing"
)

func TestReaderTakesOnlyTheShortestNumbers(t *testing.T) {
	for _, n := range []uint64{0, 23, 24, 255, 256, 1<<16 - 1, 1 << 16, 1<<32 - 1, 1 << 32, 1<<64 - 1} {
		shortest := Encode(n)
		if r := NewReader(shortest); r.Uint() != n || r.Close() != nil {
			t.Errorf("%x is not read as %d", shortest, n)
		}
		for i, width := range []int{1, 2, 4, 8, 16} {
			if 1+width <= len(shortest) {
				continue
			}
			long := append([]byte{byte(24 + i)}, binary.BigEndian.AppendUint64(make([]byte, 8), n)[16-width:]...)
			r := NewReader(long)
			if r.Uint(); Reason(r.Close()) != ErrMalformed {
				t.Errorf("took %x for %d", long, n)
			}
		}
	}
}
