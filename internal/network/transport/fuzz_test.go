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
		if mayHoldOversized := len(stream) > packet.MaxSize; !mayHoldOversized && !bytes.HasPrefix(stream, again) {
			t.Fatalf("it read %x", again)
		}
	})
}
