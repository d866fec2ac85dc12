package daemon

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

func (m *testMesh) database(dir string) []byte {
	data, err := os.ReadFile(filepath.Join(dir, store.DatabaseFile))
	m.must(err)
	return data
}

// overwrite writes in place, as a failing disk or a restore over the old files does.
func (m *testMesh) overwrite(dir string, data []byte) {
	f, err := os.OpenFile(filepath.Join(dir, store.DatabaseFile), os.O_WRONLY, 0)
	m.must(err)
	_, err = f.Write(data)
	m.must(errors.Join(err, f.Close()))
}

// spoilHead damages the record of the newest entry, and the hashes that name it.
func (m *testMesh) spoilHead(dir string) {
	data := m.database(dir)
	for _, part := range [][]byte{m.org.Head.Body, m.org.Head.Hash[:]} {
		data = bytes.ReplaceAll(data, part, make([]byte, len(part)))
	}
	m.overwrite(dir, data)
}

// stop waits for the socket too, which a daemon that has only just started closes a moment later.
func (m *testMesh) stop(d *testDevice) error {
	err := d.Close()
	m.await("the socket is closed", func() bool { _, err := api.Dial(d.cfg.Dir); return err != nil })
	return err
}

func (d *testDevice) warns(text string) bool {
	s, err := d.Status(context.Background())
	return err == nil && slices.ContainsFunc(s.Warnings, func(w string) bool { return strings.Contains(w, text) })
}

func TestADaemonStopsOnceCommandsWouldOpenAnotherDatabase(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	deleted, restored, kept := m.up("clinic-1-device-1"), m.up("clinic-1-gateway"), m.up("clinic-2-gateway")
	m.must(os.Remove(filepath.Join(deleted.cfg.Dir, store.DatabaseFile)))
	m.must(store.WriteFile(filepath.Join(restored.cfg.Dir, store.DatabaseFile), m.database(restored.cfg.Dir)))
	m.await("both stop", func() bool { return deleted.Err() != nil && restored.Err() != nil })
	select {
	case <-kept.Done():
		t.Errorf("the third stopped too: %v", kept.Err())
	case <-time.After(watchDiskEvery):
	}
}

func TestDamageToAnOldEntryStopsTheStart(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	m.org.Fill(5, 0)
	dir, old := m.install("clinic-1-device-1"), m.org.Records[2].Entry.Body
	m.overwrite(dir, bytes.ReplaceAll(m.database(dir), old, make([]byte, len(old))))
	if _, err := Connect(dir); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("it gave %v", err)
	}
}

func TestADeviceThatIsDamagedAsItRunsSaysSoAndObeysAText(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	m.org.Fill(5, 1)
	dir, stolen := m.install("clinic-1-device-1"), m.org.Key("clinic-1-device-2")
	d := m.start(dir)
	m.must(d.flush(t.Context()))
	m.spoilHead(dir)
	_, err := ImportOrders(t.Context(), d, []string{signer.Short(m.order(stolen).Removals[0][0])})
	if !d.View().IsBarred(stolen) || !errors.Is(err, api.ErrUnsaved) || !d.warns("damaged") {
		t.Errorf("the text gave %v, and barred is %t", err, d.View().IsBarred(stolen))
	}
}

func TestACommandWithNoDaemonKeepsItsBarsApart(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	dir, stolen := m.install("clinic-1-device-1"), m.org.Key("clinic-1-device-2")
	before := m.database(dir)
	m.give(dir, m.order(stolen))
	if m.overwrite(dir, before); !m.start(dir).View().IsBarred(stolen) {
		t.Error("the bar went with the database's write")
	}
}

func TestADatabaseThatLacksSomethingIsNoticed(t *testing.T) {
	t.Parallel()
	suspension := func(m *testMesh) chain.Bundle {
		return chain.Bundle{Orders: []chain.Order{m.org.Order([]wire.Key{m.org.Key("phone")}, m.org.Admins[0])}}
	}
	for name, c := range map[string]struct {
		news    func(*testMesh) chain.Bundle
		refused bool
	}{
		"nothing":                            {},
		"a suspension":                       {news: suspension},
		"a suspension that the disk refused": {news: suspension, refused: true},
		"a saved change": {news: func(m *testMesh) chain.Bundle {
			n := chaintest.Child(m.org.Head, m.org.Change(roster.Change{Suffix: "other.internal"}))
			return chain.Bundle{Records: []chain.Record{m.org.Vote(n.Entry, m.org.Quorum(n)...)}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := clinics(t)
			m.org.Append(m.org.Add(chaintest.Device{Name: "phone", Networks: []string{"clinic-1"}, Tags: []string{"phone"}}))
			m.org.Append(m.org.Change(roster.Change{Quarantine: &roster.Quarantine{Signatures: 1, Most: 1, Tags: []string{"phone"}}}))
			dir := m.install("clinic-1-device-1")
			m.must(m.stop(m.start(dir)))
			backup, d := m.database(dir), m.start(dir)
			if c.refused {
				m.must(d.flush(t.Context()))
				m.spoilHead(dir)
				_, _ = d.Export(t.Context(), api.Signing) // which meets the damage
			}
			if c.news != nil {
				b := c.news(m)
				b.Log = m.org.Scope.Log
				if _, err := d.Import(t.Context(), b.Encode()); (err != nil) != c.refused {
					t.Fatal(err)
				}
			}
			_ = m.stop(d)
			m.overwrite(dir, backup)
			if noticed := m.start(dir).warns("restored"); noticed != (c.news != nil) {
				t.Errorf("taken for a copy: %t", noticed)
			}
		})
	}
}

func TestARestoredDeviceHasNoTunnelsAndIsStampedOnce(t *testing.T) {
	t.Parallel()
	m := &testMesh{TB: t, org: chaintest.New(chaintest.Spec{Seed: 1, Admins: 9, Devices: chaintest.Clinics(3, 4)})}
	original, dir := m.install("clinic-1-gateway"), filepath.Join(t.TempDir(), "restored")
	m.must(m.stop(m.start(original)))
	_ = os.Remove(filepath.Join(original, "api.sock")) // which cannot be copied, if it is left
	m.must(os.CopyFS(dir, os.DirFS(original)))
	for _, want := range []store.Origin{store.Copy, store.Original} { // or each command would drop the key of its lease requests
		command, err := open(Config{Dir: dir}, diskPatience)
		m.must(err)
		if m.must(command.Close()); command.disk.origin != want {
			t.Errorf("a command found origin %d, want %d", command.disk.origin, want)
		}
	}
	m.contacts = nil
	d := m.start(dir)
	v := *d.View()
	if v.Syncing = false; v.Settled(d.cfg.Clock.Now()) || !d.warns("restored") {
		t.Error("it would serve its members before it has renewed")
	}
	if s, err := d.Status(t.Context()); err != nil || !s.Restored {
		t.Errorf("status does not say that it has no tunnels: %v", err)
	}
	m.up("clinic-2-gateway", d)
	m.up("clinic-3-gateway", d) // one other voucher alone proves nothing
	m.await("it reopens", func() bool { return d.View().Leased(d.cfg.Clock.Now()) && !d.warns("restored") })
	if m.must(m.stop(d)); m.start(dir).warns("restored") {
		t.Error("it is held back again after a restart")
	}
}

// pastClock is an hour slow, so that what it stamps is older than any file of the test's.
type pastClock struct{ clock.System }

func (c pastClock) Now() clock.Time {
	now := c.System.Now()
	now.Wall = now.Wall.Add(-time.Hour)
	return now
}

func TestABackupWithNoStampIsNoticed(t *testing.T) {
	t.Parallel()
	right, slow := clock.System{}, pastClock{}
	for _, clocks := range [][2]clock.Clock{{right, right}, {slow, right}, {slow, slow}} {
		c, backup := clocks[0], clocks[0] != clocks[1]
		cfg := newDevice(t)
		if store.Born(cfg.Dir).IsZero() {
			t.Skip("files have no time of birth here")
		}
		cfg.Clock = c
		d, err := Start(cfg)
		m := &testMesh{TB: t}
		m.must(err)
		m.await("it is leased and stamped", func() bool {
			stamp, _ := d.db.Get("stamp")
			return d.View().Leased(c.Now()) && stamp != nil
		})
		m.must(d.flush(t.Context()))
		d.step(func(*replica.Replica, clock.Time) { d.db.Write(store.Batch{"stamp": nil}, d.disk.written) })
		m.must(d.Close())
		stamps, _ := filepath.Glob(filepath.Join(cfg.Dir, "stamp*"))
		for _, stamp := range stamps {
			m.must(os.Remove(stamp))
		}
		d, err = open(Config{Dir: cfg.Dir, Clock: clocks[1]}, diskPatience)
		m.must(err)
		if m.must(d.Close()); (d.disk.origin == store.Copy) != backup {
			t.Errorf("with a lease from before the file was made: %t; its origin is %d", backup, d.disk.origin)
		}
	}
}

func TestARebuiltGatewaySaysWhatItsPhonesMayLack(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	key := wire.TunnelKey(chaintest.TunnelKey(1, "phone").PublicKey().Bytes())
	phone := roster.Member{Key: roster.PhoneKey(key), Tunnel: key, Name: "phone", Networks: []string{"clinic-1"}, Via: m.org.Key("clinic-1-gateway")}
	m.org.Append(m.org.Change(roster.Change{Add: []roster.Member{phone}}))
	dir := m.install("clinic-1-gateway")
	d := m.start(dir)
	if d.warns("phone restore") {
		t.Error("it warns before it is rebuilt")
	}
	m.must(errors.Join(m.stop(d), os.Remove(filepath.Join(dir, store.DatabaseFile))))
	d = m.start(dir)
	if m.must(m.importAt(d, bytes.NewReader(m.org.History().Encode()))); !d.warns("phone restore") {
		t.Error("it does not warn")
	}
}

func TestADaemonStopsWhenABackupIsWrittenOverItsDatabase(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	dir, stolen := m.install("clinic-1-device-1"), m.org.Key("clinic-1-device-2")
	backup := m.database(dir)
	d := m.start(dir)
	_, err := ImportOrders(t.Context(), d, []string{signer.Short(m.order(stolen).Removals[0][0])})
	m.must(errors.Join(err, d.flush(t.Context())))
	m.overwrite(dir, backup)
	m.await("it stops", func() bool { return d.Err() != nil })
}
