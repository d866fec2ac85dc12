package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"qmesh/internal/network/packet"
)

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte("\x00\x01a\x00\x03two\x00\x00"))
	f.Add([]byte("\xff\xffshort"))
	for _, size := range []int{packet.MaxSize, packet.MaxSize + 1} {
		f.Add(slices.Concat([]byte("\x00\x01a"), binary.BigEndian.AppendUint16(nil, uint16(size)), bytes.Repeat([]byte("x"), size), []byte("\x00\x01b")))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		var again []byte
		deliverFrames(bytes.Clone(stream), func(run []byte, segment int) {
			if segment == 0 || segment > packet.MaxSize {
				t.Fatalf("a frame of %d bytes", segment)
			}
			for frame := range slices.Chunk(run, segment) {
				again = append(binary.BigEndian.AppendUint16(again, uint16(len(frame))), frame...)
			}
		})
		if !bytes.HasPrefix(withoutOversized(stream), again) {
			t.Fatalf("it read %x", again)
		}
	})
}

// withoutOversized returns a stream less the frames that a reader skips.
func withoutOversized(stream []byte) (kept []byte) {
	for len(stream) >= 2 {
		size := int(binary.BigEndian.Uint16(stream))
		end := min(2+size, len(stream))
		if size <= packet.MaxSize {
			kept = append(kept, stream[:end]...)
		}
		stream = stream[end:]
	}
	return append(kept, stream...)
}
