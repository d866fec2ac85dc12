package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyAFolderThatTheServiceMadeIsKept(t *testing.T) {
	dir, id := filepath.Join(t.TempDir(), "qmesh"), NewIdentity("laptop", nil)
	if aside, err := claimDir(dir, false); aside != "" || errors.Join(err, id.Create(dir)) != nil {
		t.Fatalf("a new folder: %q, %v", aside, err)
	}
	if aside, err := claimDir(dir, true); aside != "" || err != nil {
		t.Fatalf("its own folder: %q, %v", aside, err)
	}
	aside, err := claimDir(dir, false)
	if left, listErr := os.ReadDir(dir); len(left) > 0 || errors.Join(err, listErr) != nil {
		t.Fatalf("a user's folder leaves %v: %v, %v", left, err, listErr)
	}
	if kept, err := LoadIdentity(aside); kept.Seed != id.Seed {
		t.Errorf("what it held is lost: %v", err)
	}
}

func TestAFileInTheFoldersPlaceIsMovedAside(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "qmesh")
	if err := os.WriteFile(dir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if aside, err := claimDir(dir, true); aside == "" || err != nil {
		t.Errorf("it gave %q, %v", aside, err)
	}
}

func TestNoUserIsNamedInTheServicesAccessLists(t *testing.T) {
	const closed = "O:BAD:P(A;;FA;;;SY)(A;;FA;;;BA)"
	for dir, want := range map[string]bool{
		ServiceDir(): true, strings.ToUpper(ServiceDir()) + `\.new-1\`: true, ServiceDir() + "2": false, ServiceDir() + `\..`: false, `D:\`: false,
	} {
		if list, err := private(dir, ""); err != nil || (list.String() == closed) != want {
			t.Errorf("%s gets %s, %v", dir, list, err)
		}
	}
}
