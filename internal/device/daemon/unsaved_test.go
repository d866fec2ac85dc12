package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
)

func TestABarIsOnItsWayToTheDiskBeforeAnyViewShowsIt(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	stolen, shown := m.org.Key("clinic-1-device-2"), false
	var d *Daemon
	cfg := Config{Dir: m.install("clinic-1-device-1")}
	cfg.Tamper.View = func(v *view.View) *view.View {
		if v.IsBarred(stolen) && !shown {
			if shown = true; len(d.unsaved.all()) != 1 {
				t.Error("a view shows a bar that nothing is saving")
			}
		}
		return v
	}
	d, err := open(cfg, diskPatience)
	m.must(err)
	d.bars.Written = func([]wire.Key, error) {} // so that the bar stays among the unsaved
	_, err = d.fastPath.Take(m.order(stolen), replica.Hot)
	if m.must(errors.Join(err, d.Close())); !shown {
		t.Error("no view showed the bar")
	}
}

// So it goes on a full file system that never writes in place.
func TestADeviceThatCouldKeepABarNowhereRestartsWithNoTunnels(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	m.org.Fill(5, 1)
	dir, stolen := m.install("clinic-1-device-1"), m.org.Key("clinic-1-device-2")
	m.must(m.stop(m.start(dir)))
	before, bars := m.database(dir), filepath.Join(dir, store.BarsFile)
	d, err := open(Config{Dir: dir}, diskPatience)
	m.must(errors.Join(err, os.Remove(bars), os.Mkdir(bars, 0o700), d.flush(t.Context())))
	m.spoilHead(dir)
	_, _ = d.Export(t.Context(), api.Signing) // which meets the damage
	if _, err := d.Import(t.Context(), m.order(stolen).Encode()); !errors.Is(err, api.ErrUnsaved) {
		t.Fatalf("the order gave %v", err)
	}
	_ = d.Close()
	m.must(os.Remove(bars))
	if m.overwrite(dir, before); !m.start(dir).View().Restored {
		t.Error("it has forgotten the bar, and trusts its disk")
	}
}

func TestADeviceThatCouldKeepOnlySomeBarsRestartsWithNoTunnels(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	m.org.Fill(5, 1)
	dir := m.install("clinic-1-device-1")
	m.must(m.stop(m.start(dir)))
	before, keys := m.database(dir), manyKeys(store.KeptBars+1)
	d, err := open(Config{Dir: dir}, diskPatience)
	m.must(errors.Join(err, d.flush(t.Context())))
	m.spoilHead(dir)
	_, _ = d.Export(t.Context(), api.Signing) // which meets the damage
	if _, err := d.Import(t.Context(), m.org.Removal(keys, m.org.Admins...).Encode()); !errors.Is(err, api.ErrUnsaved) {
		t.Fatalf("the order gave %v", err)
	}
	_ = d.Close()
	if late := d.unsaved.all(); len(late) != len(keys) {
		t.Errorf("%d bars count as unsaved, and the disk lacks %d", len(late), len(keys))
	}
	if m.overwrite(dir, before); !m.start(dir).View().Restored {
		t.Error("it has forgotten a bar, and trusts its disk")
	}
}
