package tunnels

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"qmesh/internal/proof/builds"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// peakMemory returns the most that the daemon in a state directory has had resident, in bytes.
func peakMemory(t *testing.T, dir string) int {
	c, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: filepath.Join(dir, "api.sock")})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	socket, err := c.File()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	daemon, err := unix.GetsockoptUcred(int(socket.Fd()), unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		t.Fatal(err)
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", daemon.Pid))
	if err != nil {
		t.Fatal(err)
	}
	kib, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	return kib << 10
}

// A small device catches up by checkpoint, moves bulk data with five peers,
// and keeps sending to hundreds that are off.
func TestMemoryFollowsThePeersInUse(t *testing.T) {
	l := labtest.Start(t, `{seed: 20, history: {entries: 2000}, sites: [{name: clinic, devices: 7, networks: [flat]}, {name: away, devices: 993, no_gateway: true, networks: [flat]}],
		devices: [{on: away, off: true}, {on: clinic-6, behind: 1500, off: true}]}`)
	const small = "clinic-6"
	l.Install(builds.Program(t, "e2e/tunnels/testdata/daemon"), small) // a program is resident nearly whole, and this one holds no tests
	l.Fault(scenario.Start, small)
	l.Settle("clinic")
	idle := peakMemory(t, l.StateDir(small))
	peers := l.Select("clinic", "!vouchers", "!"+small)
	stops := []func(){l.Send(scenario.Flow{Kind: scenario.Probes, From: small, To: l.Select("away")[:240], Every: 500 * time.Millisecond})}
	for _, peer := range peers {
		stops = append(stops,
			l.Send(scenario.Flow{Kind: scenario.Bulk, From: small, To: []string{peer}, Every: 100 * time.Millisecond, Size: 8 << 20}),
			l.Send(scenario.Flow{Kind: scenario.Bulk, From: peer, To: []string{small}, Every: 100 * time.Millisecond, Size: 8 << 20}))
	}
	l.Wait("300 MB of traffic", 90*time.Second, func() bool {
		c := l.Status(small).Counters
		return c.BytesIn+c.BytesOut > 300e6
	})
	peak, tunnels := peakMemory(t, l.StateDir(small)), l.Status(small).Counters.Tunnels
	t.Logf("peak resident memory: %.1f MB after the checkpoint, %.1f MB under load", float64(idle)/1e6, float64(peak)/1e6)
	if peak > 50e6 || tunnels != len(peers) {
		t.Errorf("%d bytes resident with %d tunnels, want at most 50 MB with %d", peak, tunnels, len(peers))
	}
	for _, stop := range stops {
		stop()
	}
	l.Finish(check.Integrity)
}
