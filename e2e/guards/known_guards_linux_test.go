package guards

import (
	"testing"

	ns "qmesh/internal/proof/netnstest"
)

// These show open bugs. Each passes while its bug shows, and fails once that is gone.

func TestKnownAContainerCannotReachItsHostsMeshAddress(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	greet(t, m.Gateway.Host, ":104")
	guest := container(t, m.Gateway.Host)
	awaitGreeter(t, guest, "172.17.0.1:104", "gateway")
	if m.Gateway.Status(); greeter(guest, m.Gateway.Addr+":104") == "gateway" {
		t.Error("fixed: it is reached")
	}
}
