package store

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAFilesOwnLeftoversAreRemoved(t *testing.T) {
	dir := t.TempDir()
	name := filepath.Join(dir, "addresses")
	for _, of := range []string{name, name, "identity"} {
		f, err := createPrivate(dir, tempPrefix(of))
		if err != nil {
			t.Fatal(err)
		}
		f.Close()
	}
	if err := WriteFile(name, nil); err != nil {
		t.Fatal(err)
	}
	RemoveLeftovers(name)
	if left, _ := os.ReadDir(dir); len(left) != 2 || left[1].Name() != "addresses" {
		t.Errorf("it left %v", left)
	}
}

func TestAWriteThatKeepsFailingKeepsItsWords(t *testing.T) {
	name := filepath.Join(t.TempDir(), "missing", "fence")
	if first, second := WriteFile(name, nil), WriteFile(name, nil); first.Error() != second.Error() {
		t.Errorf("a log cannot tell that %q repeats %q", second, first)
	}
}
