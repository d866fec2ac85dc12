package daemon

import (
	"io"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel"
)

// A testMesh runs whole daemons in this process, on loopback.
type testMesh struct {
	testing.TB
	org      *chaintest.Org
	contacts []store.Contact
	// tamper is for the devices that start from now on.
	tamper Tamper
}

type testDevice struct {
	*Daemon
	seen   sync.Mutex
	barred []wire.Key // as its events gave them
}

func (m *testMesh) must(err error) {
	if m.Helper(); err != nil {
		m.Fatal(err)
	}
}

// install makes a state directory that holds the history so far, or for a stranger nothing.
func (m *testMesh) install(name string) (dir string) {
	dir = m.TempDir()
	seed := m.org.Spec.Seed
	id := store.Identity{
		Name: name, Seed: chaintest.KeySeed(seed, name), TunnelSeed: [32]byte(chaintest.TunnelKey(seed, name).Bytes()),
		Invitation: store.Invitation{Log: m.org.Scope.Log, Vouchers: m.contacts},
	}
	m.must(create(dir, id, nil))
	if _, member := m.org.Head.Roster.Member(m.org.Key(name)); member {
		m.give(dir, m.org.History())
	}
	return dir
}

func (m *testMesh) give(dir string, b chain.Bundle) {
	b.Log = m.org.Scope.Log
	device, err := Connect(dir)
	m.must(err)
	defer device.Close()
	_, err = device.Import(m.Context(), b.Encode())
	m.must(err)
}

func (m *testMesh) start(dir string) *testDevice {
	d := &testDevice{}
	var err error
	d.Daemon, err = Start(Config{
		Dir: dir, Listen: netip.MustParseAddrPort("127.0.0.1:0"), Tunnel: tunnel.Config{Userspace: true},
		Tamper: m.tamper,
		OnEvent: func(e view.Event) {
			if d.seen.Lock(); e.Kind == view.Barred {
				d.barred = append(d.barred, e.Key)
			}
			d.seen.Unlock()
		},
	})
	m.must(err)
	m.Cleanup(func() { d.Close() })
	if v := d.View(); v.IsVoucher(v.Self) {
		m.contacts = append(m.contacts, store.Contact{Key: v.Self, Addrs: []string{d.mux.LocalAddr().String()}})
	}
	return d
}

// up starts a device, and links it to some others.
func (m *testMesh) up(name string, links ...*testDevice) *testDevice {
	d := m.start(m.install(name))
	for _, peer := range links {
		_, err := d.AddPeer(m.Context(), peer.mux.LocalAddr().String())
		m.must(err)
		m.await(name+" has its link", func() bool { return d.linkedTo(peer) })
	}
	return d
}

func (d *testDevice) key() wire.Key { return d.View().Self }

func (d *testDevice) linkedTo(peer *testDevice) bool {
	return slices.Contains(d.mesh.Peers(), peer.key()) && slices.Contains(peer.mesh.Peers(), d.key())
}

func (d *testDevice) announced() []wire.Key {
	d.seen.Lock()
	defer d.seen.Unlock()
	return slices.Clone(d.barred)
}

// occupy keeps the replica busy until release is called.
func (d *testDevice) occupy() (release func()) {
	busy, released := make(chan struct{}), make(chan struct{})
	go d.step(func(*replica.Replica, clock.Time) { close(busy); <-released })
	<-busy
	return sync.OnceFunc(func() { close(released) })
}

// await fails after the 30 s that the README promises for a removal.
func (m *testMesh) await(what string, so func() bool) {
	m.Helper()
	for deadline := time.Now().Add(30 * time.Second); !so(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			m.Fatal("timed out until ", what)
		}
	}
}

// order returns a complete order.
func (m *testMesh) order(key wire.Key) chain.Bundle {
	quorum := m.org.Admins[:m.org.Head.Roster.Authority().K]
	return m.org.Removal([]wire.Key{key}, quorum...)
}

func (m *testMesh) importAt(d *testDevice, file io.Reader) error {
	_, err := d.ImportFrom(m.Context(), file)
	return err
}
