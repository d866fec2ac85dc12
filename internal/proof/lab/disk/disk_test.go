package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func mount(t *testing.T) *Disk {
	t.Helper()
	dir := t.TempDir()
	d, err := Mount(filepath.Join(dir, "image"), filepath.Join(dir, "disk"), 32<<20)
	if errors.Is(err, ErrUnavailable) {
		t.Skip(err)
	}
	must(t, err)
	t.Cleanup(func() { must(t, d.Unmount()) })
	return d
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPowerLossKeepsOnlyWhatWasSynced(t *testing.T) {
	d := mount(t)
	old, fresh := filepath.Join(d.dir, "old"), filepath.Join(d.dir, "fresh")
	file, err := os.Create(old)
	must(t, err)
	_, err = file.WriteString("synced")
	must(t, errors.Join(err, file.Sync()))
	_, err = file.WriteAt([]byte("LOST, and longer"), 0)
	must(t, errors.Join(err, os.WriteFile(fresh, []byte("lost"), 0o600)))

	must(t, d.PowerLoss(func() { _ = file.Close() }))

	if text, err := os.ReadFile(old); string(text) != "synced" {
		t.Errorf("the synced file holds %q, %v", text, err)
	}
	if _, err := os.Stat(fresh); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a file that was never synced survived: %v", err)
	}
}

func TestFullDiskRefusesWritesUntilFreed(t *testing.T) {
	d := mount(t)
	write := func() error { return os.WriteFile(filepath.Join(d.dir, "file"), make([]byte, 8192), 0o600) }
	must(t, d.Fill())
	if err := write(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("writing to a full disk: %v", err)
	}
	must(t, d.Free())
	must(t, write())
}
