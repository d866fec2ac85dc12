package daemon

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/visits"
)

type flakyDisk struct {
	store.Reader
	failing atomic.Bool
}

func (f *flakyDisk) Get(key string) ([]byte, error) {
	if f.failing.Load() {
		return nil, store.ErrUnreadable
	}
	return f.Reader.Get(key)
}

func (m *testMesh) missARead(d *testDevice) *flakyDisk {
	disk := &flakyDisk{Reader: d.db}
	var err error
	d.step(func(_ *replica.Replica, now clock.Time) {
		d.replicaConfig.Disk = disk
		d.replica, err = replica.Open(d.replicaConfig, now)
		disk.failing.Store(true)
		d.replica.Ledger().Record(2)
	})
	m.must(err)
	return disk
}

func TestAReplicaThatMissedAReadSavesAgainOnceTheDiskAnswers(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	m.org.Fill(5, 0)
	g := m.up("clinic-1-gateway")
	d, stolen := m.up("clinic-1-device-1", g), m.org.Key("clinic-1-device-2")
	disk := m.missARead(d)
	_, _ = d.Import(t.Context(), m.order(stolen).Encode())
	m.await("it warns", func() bool { return d.warns("read again") })
	disk.failing.Store(false)
	added := m.org.Append(m.org.Add(chaintest.Device{Name: "new", Networks: []string{"clinic-1"}}))
	_, err := g.Import(t.Context(), chain.Bundle{Log: m.org.Scope.Log, Records: []chain.Record{added}}.Encode())
	m.must(err)
	m.await("it saves what its link brings", func() bool {
		s, err := d.Status(t.Context())
		return err == nil && s.Durable == m.org.Head.Header.Position
	})
	if !d.View().IsBarred(stolen) || d.warns("can be saved") {
		t.Error("it has forgotten the bar, or still warns")
	}
}

func TestAnOrderThatCameDuringAFailedReadIsKept(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	m.org.Fill(5, 0)
	d := m.up("clinic-1-gateway")
	disk := m.missARead(d)
	_, _ = d.Import(t.Context(), m.order(m.org.Key("clinic-1-device-2")).Encode())
	m.await("it warns", func() bool { return d.warns("read again") })
	disk.failing.Store(false)
	m.await("it has reloaded", func() bool { return !d.db.Held() })
	d.step(func(r *replica.Replica, _ clock.Time) {
		if len(r.Unproven()) > 0 {
			t.Error("it has lost the order, which no other device holds")
		}
	})
}

func TestStatementsThatCannotBeReadAreNotWrittenOver(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	files, stolen := newStatementFiles(t.TempDir(), m.org.Scope), m.org.Key("clinic-1-device-2")
	defer files.saver.Close()
	answer := func(device string) inquiry {
		s, err := visits.Statement{}.Sign(m.org.Scope, m.org.Signer(device), stolen)
		m.must(err)
		return inquiry{s.Device: s}
	}
	_, err := files.add(stolen, answer("clinic-1-device-1"))
	m.must(err)
	m.must(files.saver.Flush(time.Minute))
	name := files.name(stolen)
	m.must(os.Rename(name, name+".sound"))
	if os.Symlink(name, name) != nil { // which no read gets through, and a write replaces
		t.Skip("this system makes no symbolic links")
	}
	if _, err := files.add(stolen, answer("clinic-1-gateway")); err == nil || files.saver.Flush(50*time.Millisecond) == nil {
		t.Error("it went on without the earlier statements")
	}
	m.must(os.Rename(name+".sound", name))
	m.must(files.saver.Flush(time.Minute))
	if all, err := files.withStored(stolen, inquiry{}); len(all) != 2 {
		t.Errorf("the file holds %d of 2 statements: %v", len(all), err)
	}
}

func TestASyncThatEndsBeforeTheLogIsLoadedIsIgnored(t *testing.T) {
	d := &Daemon{}
	if d.synced(1, nil); d.disk.synced != 0 {
		t.Error("it counts a write that no replica made")
	}
}
