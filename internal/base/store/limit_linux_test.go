package store

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"qmesh/internal/base/wire"
)

// Calling it damage would tell the owner to move a good database aside.
func TestALimitOnAddressSpaceIsNotDamage(t *testing.T) {
	const marker = "QMESH_TEST_LIMITED"
	if mapBytes("") < 8<<30 {
		t.Skip("the map is small here")
	}
	if os.Getenv(marker) == "" { // the limit would starve the other tests
		cmd := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), marker+"=1")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	name, limit := filepath.Join(t.TempDir(), DatabaseFile), uint64(mapBytes(""))
	if err := syscall.Setrlimit(syscall.RLIMIT_AS, &syscall.Rlimit{Cur: limit, Max: limit}); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(name, 0, func(uint64, error) {}); !errors.Is(err, syscall.ENOMEM) || errors.Is(err, wire.ErrDamaged) {
		t.Errorf("it gave %v", err)
	}
}
