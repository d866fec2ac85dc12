package daemon

import (
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/clock"
	"qmesh/internal/replica"
	"qmesh/internal/roster"
	"qmesh/internal/tunnel"
	"qmesh/internal/wire"
)

func newDevice(t *testing.T) Config {
	cfg := Config{Dir: t.TempDir(), Listen: netip.MustParseAddrPort("127.0.0.1:0"), Tunnel: tunnel.Config{Userspace: true}}
	admin := roster.Admin{Key: wire.KeyFromSeed([32]byte{1}).Public(), Name: "admin1"}
	if _, err := Init(cfg.Dir, InitOptions{Name: "gateway", Network: "clinic", Admins: []roster.Admin{admin}}); err != nil {
		t.Fatal(err)
	}
	return cfg
}

func TestStartOutwaitsACommandButNotADaemon(t *testing.T) {
	cfg := newDevice(t)
	command, err := Connect(cfg.Dir)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(diskPatience+time.Second, func() { command.Close() })
	d, err := Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if _, err := Start(cfg); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Errorf("a second daemon gave %v", err)
	}
}

func TestAnOrderOvertakesABacklog(t *testing.T) {
	var backlog atomic.Int64
	overtook := make(chan int64, 1)
	cfg := newDevice(t)
	cfg.Tamper.Incoming = func(wire.Key, []byte) []byte {
		overtook <- backlog.Load()
		return nil
	}
	d, err := Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()

	const events = 100
	busy, release := make(chan struct{}), make(chan struct{})
	go d.step(func(*replica.Replica, clock.Time) { close(busy); <-release })
	<-busy
	for range events {
		backlog.Add(1)
		go d.step(func(*replica.Replica, clock.Time) { time.Sleep(2 * time.Millisecond); backlog.Add(-1) })
	}
	time.Sleep(100 * time.Millisecond)                               // for them to queue up
	if !(neighbours{d}).ReceiveOrder(wire.Key{1}, []byte("order")) { // it would hang here if it waited
		t.Fatal("the order was not taken")
	}
	close(release)
	if left := <-overtook; left < events/2 {
		t.Errorf("the order went after %d of %d events", events-left, events)
	}
}
