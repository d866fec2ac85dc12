package gateways

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
)

const mended = "the bug is gone: make this an ordinary test, and delete its known issue"

func TestKnownIssueReplacingBothBoxesResetsADarkSitesConnection(t *testing.T) {
	t.Parallel()
	c := newClinic(t)
	rig.MustEcho(t, c.records.Host, "tcp", c.unique+":104", 100)
	conn, err := c.records.Dial("tcp", c.unique+":104", 30*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	mirrored := func() {
		_, other := c.ready()
		other.Await("the connection", func(s api.Status) bool { return s.Pair.Mirrored > 0 })
	}
	mirrored()

	reconnect := rig.Firewall(c.hq.Router, "forward", "drop")
	c.Forget(c.records)
	for _, fresh := range [][2]string{{"third", "192.168.1.5"}, {"fourth", "192.168.1.6"}} {
		old := c.first
		c.Forget(old.Device)
		c.first, c.spare = c.spare, &box{Device: c.join(c.site, fresh[0], fresh[1], "--replace", old.Name)}
		c.supervise(c.spare)
		unplug(old)
		mirrored()
	}
	// As the uplink returns, the orders usually outrun the entries. By text they always do.
	for _, old := range []string{"first", "spare"} {
		c.records.Qmesh("import", c.Gateway.Qmesh("order", old))
	}
	reconnect()
	rig.MustEcho(t, c.records.Host, "tcp", c.unique+":104", 100)

	switch err := rig.RoundTrip(conn, 100, 10*time.Second); {
	case err == nil:
		t.Error(mended)
	case !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.ECONNABORTED):
		t.Errorf("the connection was neither kept nor reset: %v", err)
	}
}
