package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

// hold keeps a file to itself, as a virus scanner may, until the result is called.
func hold(t *testing.T, name string) (release func()) {
	t.Helper()
	h, err := windows.CreateFile(windows.StringToUTF16Ptr(name), windows.GENERIC_READ, 0, nil, windows.OPEN_EXISTING, 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	return func() { _ = windows.CloseHandle(h) }
}

func TestAScannerOnlyDelaysTheWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, id := t.TempDir(), NewIdentity("laptop", nil)
		votes := filepath.Join(dir, "votes")
		restamp := func() error { return Stamp(votes, func(FileStamp) error { return nil }) }
		if err := errors.Join(id.Create(dir), WriteFile(votes, nil), restamp()); err != nil {
			t.Fatal(err)
		}
		for name, work := range map[string]func() error{
			votes:                            func() error { return WriteFile(votes, []byte("new")) },
			stampsBeside(votes)[0]:           restamp,
			filepath.Join(dir, IdentityFile): func() error { _, err := LoadIdentity(dir); return err },
		} {
			time.AfterFunc(sharingPatience/2, hold(t, name))
			if err := work(); err != nil {
				t.Error(err)
			}
		}
		defer hold(t, votes)()
		if WriteFile(votes, nil) == nil {
			t.Error("a file that is never released was replaced")
		}
	})
}

func TestADatabaseThatABackupHoldsIsBusy(t *testing.T) {
	name := filepath.Join(t.TempDir(), DatabaseFile)
	if err := create(name); err != nil {
		t.Fatal(err)
	}
	defer hold(t, name)()
	if _, err := Open(name, 0, nil); !errors.Is(err, ErrBusy) {
		t.Errorf("it gave %v", err)
	}
}

func TestAFileThatIsRestoredToItsPlaceOnFATIsAnother(t *testing.T) {
	const fat, ntfs = 0, windows.FILE_SUPPORTS_OPEN_BY_FILE_ID
	born := func(later time.Duration) windows.ByHandleFileInformation {
		at := time.Unix(1_800_000_007, 0).Add(later)
		return windows.ByHandleFileInformation{VolumeSerialNumber: 1, FileIndexLow: 64, CreationTime: windows.NsecToFiletime(at.UnixNano())}
	}
	first := idOf(born(0), fat)
	if idOf(born(time.Hour+10*time.Millisecond), fat) == first {
		t.Error("a restored file passes for the first")
	}
	if idOf(born(5*time.Hour+45*time.Minute), fat) != first {
		t.Error("a change of time zone makes it a copy")
	}
	if got := idOf(born(0), ntfs); got != "1 0 64" {
		t.Errorf("stamps that are stored on NTFS would not match %q", got)
	}
}
