//go:build unix

package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestAnAgentServesNoDeskThatCouldGetAtItsKey(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	const desks = 61004
	chown := func(path string) error { return os.Chown(path, desks, desks) }
	chmod := func(mode fs.FileMode) func(string) error {
		return func(path string) error { return os.Chmod(path, mode) }
	}
	for name, c := range map[string]struct {
		path  string
		alter func(string) error
		apart bool
	}{
		"its own key":               {"a/b/key", chown, false},
		"a key that anyone reads":   {"a/b/key", chmod(0o604), false},
		"its own folder":            {"a/b", chown, false},
		"a folder like /tmp":        {"a/b", chmod(0o777 | fs.ModeSticky), false},
		"below its own folder":      {"a", chown, false},
		"below an open folder":      {"a", chmod(0o777), false},
		"below a folder like /tmp":  {"a", chmod(0o777 | fs.ModeSticky), true},
		"a folder that anyone sees": {"a/b", chmod(0o755), true},
	} {
		dir, state := t.TempDir(), t.TempDir()
		key := filepath.Join(dir, "a/b/key")
		err := errors.Join(os.MkdirAll(filepath.Dir(key), 0o700), os.WriteFile(key, nil, 0o600), chown(state), c.alter(filepath.Join(dir, c.path)))
		if err != nil {
			t.Fatal(err)
		}
		if err := (&app{state: state}).checkApart(key); (err == nil) != c.apart {
			t.Errorf("%s: %v", name, err)
		}
	}
}
