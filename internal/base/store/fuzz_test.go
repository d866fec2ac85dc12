package store

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
)

// Whatever the file holds, it bars only the keys in it, and a key that is barred next outlasts a restart.
func FuzzBars(f *testing.F) {
	log, next := wire.Hash{1}, wire.Key{0xaa, 0xbb}
	f.Add(slices.Concat(barSlot{0, wire.Key{1}}.encode(log), barSlot{1, wire.Key{2}}.encode(wire.Hash{2}), []byte("torn")))
	f.Add(barSlot{1<<32 - 1, wire.Key{1}}.encode(log))
	name := filepath.Join(f.TempDir(), BarsFile)
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := os.WriteFile(name, data, 0o600); err != nil {
			t.Fatal(err)
		}
		b, keys, err := OpenBars(name, log)
		if err != nil || slices.ContainsFunc(keys, func(key wire.Key) bool { return !bytes.Contains(data, key[:]) }) {
			t.Fatal(keys, err)
		}
		b.Add(next)
		b.Start()
		if err := b.Close(); err != nil {
			t.Fatal(err)
		}
		if _, keys, err = OpenBars(name, log); err != nil || !slices.Contains(keys, next) {
			t.Fatal(keys, err)
		}
	})
}

func FuzzParseKeys(f *testing.F) {
	f.Add("YAnz5TF+lXXJte14tji3zlMNq+hd2rYUIgJBgB3fBmk=\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		keys, _ := ParseKeys(text)
		if again, err := ParseKeys(FormatKeys(keys...)); err != nil || FormatKeys(again...) != FormatKeys(keys...) {
			t.Fatal(again, err)
		}
	})
}
