package incident

import (
	"os"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
)

// FuzzExamine has the gatherer sign whatever it is given, as a dishonest one would.
func FuzzExamine(f *testing.F) {
	org := theft()
	f.Add(wire.Encode(gather(f, org, org.Ledger(), others...)))
	f.Add(wire.Encode(decided(f, org)))
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := wire.Decode[Evidence](data)
		if err != nil {
			return
		}
		a, sealed, err := examine(t, org, e, gatherer)
		if err != nil {
			return
		}
		if strings.ContainsAny(a.Text(), "\x1b\r\u202e") {
			t.Errorf("it prints %q", a.Text())
		}
		if _, err := Read(string(Write(a, sealed)), org.Scope.Log); err != nil {
			t.Errorf("its own record is refused: %v", err)
		}
	})
}

func FuzzRead(f *testing.F) {
	file, err := os.ReadFile("testdata/v1-logged.txt")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(string(file))
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := Read(text, wire.Hash{}); err == nil && strings.ReplaceAll(text, "\r\n", "\n") != string(file) {
			t.Error("an altered record verifies")
		}
	})
}
