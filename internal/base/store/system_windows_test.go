package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/windows"
)

func TestFilesArePrivateOnWindows(t *testing.T) {
	dir := t.TempDir()
	name := filepath.Join(dir, "admin1.votes")
	if err := errors.Join(CreateFile(name, []byte("old")), WriteFile(name, []byte("new"))); err != nil {
		t.Fatal(err)
	}
	if err := CreateFile(name, nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("creating it again: %v", err)
	}
	if data, err := os.ReadFile(name); string(data) != "new" {
		t.Errorf("it holds %q, %v", data, err)
	}
	mustBePrivate(t, name)
	if err := Seclude(dir); err != nil {
		t.Fatal(err)
	}
	mustBePrivate(t, dir)
}

func mustBePrivate(t *testing.T, name string) {
	t.Helper()
	descriptor, err := windows.GetNamedSecurityInfo(name, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	if err != nil {
		t.Fatal(err)
	}
	for _, group := range []string{";WD)", ";BU)", ";AU)"} { // everyone, users and authenticated users
		if strings.Contains(descriptor.String(), group) {
			t.Errorf("%s is open to others: %s", name, descriptor)
		}
	}
}
