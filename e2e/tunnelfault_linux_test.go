package e2e

import (
	"os"
	"strings"
	"testing"

	"qmesh/internal/api"
	ns "qmesh/internal/netnstest"
)

// The daemon must not run on with no tunnel: its service manager can restart it.
func TestTUNDeletedStopsTheDaemon(t *testing.T) {
	t.Parallel()
	gateway := ns.NewMesh(t, 1).Gateway
	gateway.Shell("ip link del qmesh0")
	gateway.Await("the daemon to stop", func(s api.Status) bool { return !s.Running })
	ns.Eventually(t, "the cause", func() error {
		if !strings.Contains(gateway.Daemon.Output(), "the TUN interface failed") {
			return os.ErrNotExist
		}
		return nil
	})
}
