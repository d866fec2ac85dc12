package check

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"

	"qmesh/internal/proof/lab/record"
)

// FuzzRecord changes a record's text, since few changes to its packed form would unpack.
func FuzzRecord(f *testing.F) {
	for _, s := range []*story{goodStory(), reformedStory()} {
		s.Version = record.Version
		var packed bytes.Buffer
		if err := s.Write(&packed); err != nil {
			f.Fatal(err)
		}
		unpacked, _ := gzip.NewReader(&packed)
		text, _ := io.ReadAll(unpacked)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var file bytes.Buffer
		packer, _ := gzip.NewWriterLevel(&file, gzip.NoCompression)
		_, _ = packer.Write(text)
		_ = packer.Close()
		if r, err := record.Read(&file); err == nil && Check(r).String() == "" {
			t.Error("no report")
		}
	})
}
