package daemon

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel"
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
