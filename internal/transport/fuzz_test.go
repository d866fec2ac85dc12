package transport

import (
	"bytes"
	"encoding/binary"
	"testing"

	"qmesh/internal/packet"
)

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte("\x00\x01a\x00\x03two\x00\x00"))
	f.Add([]byte("\xff\xffshort"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		conn, again := bytes.NewReader(stream), []byte{}
		for frame := readFrame(conn, make([]byte, 2)); frame != nil; frame = readFrame(conn, frame) {
			if len(frame) == 0 || len(frame) > packet.MaxSize {
				t.Fatalf("a frame of %d bytes", len(frame))
			}
			again = append(binary.BigEndian.AppendUint16(again, uint16(len(frame))), frame...)
		}
		if !bytes.HasPrefix(stream, again) {
			t.Fatalf("it read %x", again)
		}
	})
}
