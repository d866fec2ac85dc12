package links

import (
	"bytes"
	"encoding/binary"
	"testing"

	"golang.org/x/time/rate"
)

func FuzzReadMessages(f *testing.F) {
	f.Add([]byte("\x03one\x00\x05short"))
	f.Add(append(binary.AppendUvarint(nil, MaxMessage+1), make([]byte, 9)...))
	f.Add(binary.AppendUvarint(nil, 1<<63))
	f.Fuzz(func(t *testing.T, stream []byte) {
		rest := stream
		_ = readMessages(t.Context(), bytes.NewReader(stream), func() *rate.Limiter { return nil }, func(body []byte) { // it ends only with an error
			size, n := binary.Uvarint(rest)
			if size != uint64(len(body)) || !bytes.HasPrefix(rest[n:], body) {
				t.Fatalf("it delivered %x from %x", body, rest)
			}
			rest = rest[n+len(body):]
		})
		if size, n := binary.Uvarint(rest); n > 0 && size <= uint64(min(len(rest)-n, MaxMessage)) {
			t.Fatalf("it left the message %x", rest)
		}
	})
}
