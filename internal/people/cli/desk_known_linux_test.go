package cli

import (
	"os"
	"testing"
)

// This is expected to fail: it passes while the bug shows. A desk faces the internet, and should not run as root.
func TestKnownIssueADeskStaysRootIfRootOwnsItsDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	if err := becomeOwner(t.TempDir()); err != nil || os.Geteuid() != 0 {
		t.Errorf("it gave %v as user %d, so the bug is gone: make this a test of that", err, os.Geteuid())
	}
}
