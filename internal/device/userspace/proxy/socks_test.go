package proxy

import (
	"bytes"
	"io"
	"testing"
)

func FuzzSocksRequest(f *testing.F) {
	f.Add([]byte("\x05\x01\x00\x05\x01\x00\x03\x07archive\x00\x50"))
	f.Add([]byte("\x05\x01\x00\x05\x03\x00\x01\x0a\x00\x00\x01\x00\x50"))
	f.Add([]byte("\x05\x01\x02"))
	f.Fuzz(func(t *testing.T, request []byte) {
		read := func(b []byte) (int, error) {
			in := bytes.NewReader(b)
			_, err := readRequest(struct {
				io.Reader
				io.Writer
			}{in, io.Discard})
			return len(b) - in.Len(), err
		}
		if used, err := read(request); err == nil {
			if _, err := read(request[:used-1]); err == nil {
				t.Error("a truncated request was accepted")
			}
			if request[3+int(request[1])] != commandConnect {
				t.Error("a command other than CONNECT was accepted")
			}
		}
	})
}
