package daemon

import (
	"testing"
	"time"
)

// This is expected to fail: it passes while the bug shows.
func TestKnownIssueABackupThatIsWrittenOverARunningDaemonsDatabaseIsNotNoticed(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	dir := m.install("clinic-1-device-1")
	backup := m.database(dir)
	d := m.start(dir)
	m.overwrite(dir, backup)
	select {
	case <-d.Done():
		t.Errorf("the bug is gone: %v", d.Err())
	case <-time.After(3 * watchDiskEvery):
	}
}
