package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/visits"
	"qmesh/internal/device/api"
)

func (m *testMesh) copyOf(original string) string {
	dir := filepath.Join(m.TempDir(), "restored")
	_ = os.Remove(filepath.Join(original, "api.sock")) // which cannot be copied, if it is left
	m.must(os.CopyFS(dir, os.DirFS(original)))
	return dir
}

// refusing has a command take a bundle while the database takes no writes.
func (m *testMesh) refusing(dir string, b chain.Bundle) {
	before := m.database(dir)
	d, err := open(Config{Dir: dir}, diskPatience)
	m.must(err)
	m.must(d.flush(m.Context()))
	spoiled := m.database(dir)
	clear(spoiled[8<<10:])
	m.overwrite(dir, spoiled)
	_, _ = d.db.Get("lease/record") // which meets the damage
	copy(spoiled, before)
	m.overwrite(dir, spoiled)
	b.Log = m.org.Scope.Log
	if _, err := d.Import(m.Context(), b.Encode()); !errors.Is(err, api.ErrUnsaved) {
		m.Fatalf("the import gave %v", err)
	}
	_ = d.Close()
}

func TestABackupFromBeforeTheFirstStartCountsAsRestored(t *testing.T) {
	t.Parallel()
	m, original := &testMesh{TB: t}, newDevice(t).Dir
	for dir, want := range map[string]bool{original: false, m.copyOf(original): true} {
		d, err := open(Config{Dir: dir}, diskPatience)
		m.must(err)
		if m.must(d.Close()); d.View().Restored != want {
			t.Errorf("is a copy: %t; counts as one: %t", want, !want)
		}
	}
}

func TestARebuildThatDiedBeforeItsFirstCommitCountsAsRestored(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	original, dir := m.install("clinic-1-gateway"), t.TempDir()
	m.must(os.Rename(filepath.Join(original, store.IdentityFile), filepath.Join(dir, store.IdentityFile)))
	db, err := store.Open(filepath.Join(dir, store.DatabaseFile), 0, func(uint64, error) {})
	m.must(err)
	m.must(db.Close())
	if m.give(dir, m.org.History()); !m.start(dir).View().Restored {
		t.Error("it trusts the history that it was given")
	}
}

func TestADeviceThatCouldNotSaveALossOfAccessRestartsWithNoTunnels(t *testing.T) {
	t.Parallel()
	for _, takesAway := range []bool{true, false} {
		m := clinics(t)
		dir, change := m.install("clinic-1-device-1"), m.org.Add(chaintest.Device{Name: "new", Networks: []string{"clinic-1"}})
		m.must(m.stop(m.start(dir)))
		if takesAway {
			change = m.org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: m.org.Key("clinic-1-device-2"), Join: []string{"clinic-2"}, Leave: []string{"clinic-1"}}}})
		}
		m.refusing(dir, chain.Bundle{Records: []chain.Record{m.org.Append(change)}})
		if m.start(dir).View().Restored != takesAway {
			t.Errorf("the change takes access away: %t; the device counts as restored: %t", takesAway, !takesAway)
		}
	}
}

func TestBarsThatOnlyTheRingHoldsKeepTheirSlotsThroughARestart(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	dir := m.install("clinic-1-device-1")
	m.must(m.stop(m.start(dir)))
	stolen := m.org.Key("clinic-1-device-2")
	m.refusing(dir, m.order(stolen))
	id, err := store.LoadIdentity(dir)
	m.must(err)
	d := newDaemon(Config{Dir: dir}, id)
	m.must(d.openDisk(diskPatience))
	d.db.Hold(errors.New("the disk is still full"))
	m.must(d.openReplica())
	for i := range store.KeptBars {
		d.noteBars([]wire.Key{{byte(i >> 8), byte(i), 1}})
	}
	_ = d.Close()
	if !m.start(dir).View().IsBarred(stolen) {
		t.Error("newer bars have taken its slot")
	}
}

func TestACommandDoesNotHideARestoreFromTheJournalOfVisits(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	original := m.install("clinic-1-device-1")
	m.must(m.stop(m.start(original)))
	dir := m.copyOf(original)
	command, err := Connect(dir)
	m.must(err)
	m.must(command.Close())
	gaps := m.start(dir).tunnel.Visits().About(wire.Key{}).Gaps
	if !slices.ContainsFunc(gaps, func(g visits.Gap) bool { return g.Cause == visits.Unrecorded || g.Cause == visits.Unsaved }) {
		t.Errorf("its gaps are %v", gaps)
	}
}

func TestAnUnreadableSideFileStopsNoStart(t *testing.T) {
	t.Parallel()
	for name, forgets := range map[string]bool{addressesFile: false, store.BarsFile: true} {
		m := clinics(t)
		dir := m.install("clinic-1-device-1")
		m.must(os.Mkdir(filepath.Join(dir, name), 0o700))
		if m.start(dir).View().Restored != forgets {
			t.Errorf("without %s, it counts as restored: %t", name, !forgets)
		}
	}
}
