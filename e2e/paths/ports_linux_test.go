package paths

import (
	"net"
	"os"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

func TestKernelHubRunsWhileItsOtherPortsAreTaken(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1, "--endpoint", "tcp://10.0.0.1:443")
	hub, laptop := m.Gateway, m.Join("laptop", "clinic")
	hub.Echo(":104")
	hub.Daemon.Stop(os.Interrupt)
	web, other := listenInside(t, hub.Host, net.Listen, "tcp", ":443"), listenInside(t, hub.Host, net.Listen, "tcp", "127.0.0.1:9747")

	hub.Up("--share-tcp")
	if s := hub.Status(); rig.HasWarning(s, "443") {
		t.Errorf("it wants a port that it was told to share: %q", s.Warnings)
	}
	hub.Daemon.Stop(os.Interrupt)

	hub.Up("--metrics", ":9747")
	hub.Await("both are warned of", func(s api.Status) bool { return rig.HasWarning(s, "TCP port 443") && rig.HasWarning(s, "--metrics") })
	ns.Eventually(t, "the tunnel works", func() error { return rig.Echoes(laptop.Host, "tcp", hub.Addr+":104", 100) })

	web.Close()
	other.Close()
	hub.Await("both have started", func(s api.Status) bool { return !rig.HasWarning(s, "has not started") })
	for _, address := range []string{"10.0.0.1:443", "127.0.0.1:9747"} {
		c, err := hub.Dial("tcp", address, 5*time.Second)
		if err != nil {
			t.Fatal(err)
		}
		c.Close()
	}
}
