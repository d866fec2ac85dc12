package storage

import (
	"os"
	"testing"

	ns "qmesh/internal/proof/netnstest"
)

// A full XFS disk is like this one: no file can be made on it, not even a socket.
func TestADaemonStartsWithNoRoomForItsSocket(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft", "ping")
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	gateway := m.Gateway.Addr
	laptop.Daemon.Stop(os.Interrupt)
	laptop.Shell("mv state old; mkdir state; mount -t tmpfs -o size=24m,nr_inodes=64,mode=700 none state; cp -a old/* state")
	laptop.Daemon = laptop.Background("up") // its socket is out of this process's sight
	reaches := func() error {
		_, err := laptop.Try("ping", "-c", "1", "-W", "1", gateway)
		return err
	}
	ns.Eventually(t, "the moved device has a tunnel", reaches)
	laptop.Daemon.Stop(os.Interrupt)
	laptop.Shell("rm -f state/api.sock; i=0; while touch state/filler$i; do i=$((i+1)); done")
	laptop.Daemon = laptop.Background("up")
	ns.Eventually(t, "it has one with a full disk", reaches)
	laptop.Shell("[ ! -e state/api.sock ]; rm state/filler*")
	ns.Eventually(t, "with room, it takes commands", func() error {
		_, err := laptop.Try("test", "-S", "state/api.sock")
		return err
	})
	laptop.Qmesh("status")
}
