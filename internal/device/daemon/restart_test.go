package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"qmesh/internal/base/store"
)

func TestOnlyALongRestartIsHurried(t *testing.T) {
	dir := t.TempDir()
	for _, c := range []struct {
		file    string
		size    int64
		hurried bool
	}{{store.DatabaseFile, 20 << 20, false}, {store.BarsFile, 1, true}, {store.DatabaseFile, 2 << 20, false}} {
		name := filepath.Join(dir, c.file)
		if err := errors.Join(os.WriteFile(name, nil, 0o600), os.Truncate(name, c.size)); err != nil {
			t.Fatal(err)
		}
		if slowToRestart(dir) != c.hurried {
			t.Errorf("with %d bytes in %s, want hurried to be %v", c.size, c.file, c.hurried)
		}
	}
}
