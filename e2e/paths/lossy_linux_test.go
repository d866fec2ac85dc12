package paths

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/builds"
	ns "qmesh/internal/proof/netnstest"
)

// lossyLine loses full packets on their way up, by turns one alone and four in a row.
func lossyLine(lost *atomic.Int64) rig.Line {
	full := 0
	return rig.Line{Rate: "100mbit", RTT: 200 * time.Millisecond, LosesUp: func(ip []byte) bool {
		if len(ip) < 1250 {
			return false
		}
		full++
		loses := full%150 == 50 || full%150 >= 146
		if loses {
			lost.Add(1)
		}
		return loses
	}}
}

// trickle sends up to 4 Mbit/s until the test ends, and checks what arrives. It returns a reader of the sender's TCP state.
func trickle(t *testing.T, from, to *ns.Host, address string) (state func() *unix.TCPInfo) {
	l, err := ns.Inside(to, func() (net.Listener, error) { return net.Listen("tcp4", ":104") })
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	source, err := from.Dial("tcp", address+":104", 30*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	sink, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	const chunk = 10_000
	checked := make(chan struct{})
	t.Cleanup(func() { source.Close(); sink.Close(); <-checked })
	go func() {
		for data, err := rand.NewChaCha8([32]byte{}), error(nil); err == nil; time.Sleep(20 * time.Millisecond) {
			_, err = io.CopyN(source, data, chunk)
		}
	}()
	go func() {
		defer close(checked)
		data, want, got := rand.NewChaCha8([32]byte{}), make([]byte, chunk), make([]byte, chunk)
		for _, err := io.ReadFull(sink, got); err == nil; _, err = io.ReadFull(sink, got) {
			if _, _ = data.Read(want); !bytes.Equal(got, want) {
				t.Error("the data arrived damaged")
				return
			}
		}
	}()
	return func() (info *unix.TCPInfo) {
		raw, _ := source.(*net.TCPConn).SyscallConn() // it is open
		_ = raw.Control(func(fd uintptr) {
			if info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err != nil {
				t.Fatal(err)
			}
		})
		return info
	}
}

// tcpTimedOut is Linux's TCP_CA_Loss.
const tcpTimedOut = 4

func TestKernelAScannersLossesAreRepairedThroughARelay(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft", "tc")
	var lost atomic.Int64
	m := ns.NewMesh(t, 1)
	site, archive := lossyLine(&lost).Site(t, m), m.Join("archive", "clinic") // which has no route to the site
	clinic, lan := site.Join("clinic-gateway"), ns.NewSwitch(t)
	clinic.Plug(lan, "192.168.7.1/24").Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	scanner := ns.NewHost(t, "scanner").Plug(lan, "192.168.7.50/24")
	scanner.Shell("ip route add default via 192.168.7.1")
	m.Change("route", "add", clinic.Name, "192.168.7.0/24")
	m.Change("rules", "add", "clinic", "192.168.7.0/24 -> any tcp/104", "any -> any icmp")
	rig.KernelRoute(t, clinic, archive, "relayed by gateway")

	state := trickle(t, scanner, archive.Host, archive.Addr)
	var lostBefore, seenBefore int64
	ns.Eventually(t, "TCP to be spared most losses", func() error {
		// After a timeout TCP sends its whole window again, lost or not. So the losses must all come with no timeout among them.
		info := state()
		if info.Ca_state == tcpTimedOut {
			lostBefore, seenBefore = lost.Load(), int64(info.Total_retrans)
		}
		if lost, seen := lost.Load()-lostBefore, int64(info.Total_retrans)-seenBefore; lost < 30 || 2*seen > lost {
			return fmt.Errorf("it has seen %d of %d", seen, lost)
		}
		return nil
	})
	clinic.Await("both kinds of repair", func(s api.Status) bool { return s.Counters.Repairs.Repeats > 0 && s.Counters.Repairs.Parity > 0 })
	if s := archive.Qmesh("status"); !strings.Contains(s, "% from clinic-gateway") || !strings.Contains(s, "made good") {
		t.Errorf("the archive's status is\n%s", s)
	}
}

func TestKernelThePreviousReleaseSeesNoRepairs(t *testing.T) {
	t.Parallel()
	ns.Need(t, "tc")
	old, current := builds.Sixth.Build(t, "qmesh"), ns.Build(t, "qmesh/cmd/qmesh")
	for upgraded, name := range []string{"the sender is upgraded", "the receiver is upgraded"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var lost atomic.Int64
			m := ns.NewMeshOf(t, old, 1)
			ends := []*ns.Device{lossyLine(&lost).Site(t, m).Join("laptop"), m.Gateway}
			ends[upgraded].Upgrade(current)
			rig.KernelRoute(t, ends[0], ends[1], "direct")
			state := trickle(t, ends[0].Host, ends[1].Host, ends[1].Addr)
			ns.Eventually(t, "TCP to repair the losses by itself", func() error {
				if lost, seen := lost.Load(), state().Total_retrans; lost < 6 || seen < 6 {
					return fmt.Errorf("it has seen %d of %d", seen, lost)
				}
				return nil
			})
			for _, d := range ends {
				if c := d.Status().Counters; c.Repairs != (api.Repairs{}) || c.Drops["malformed"]+c.Drops["forged"] > 0 {
					t.Errorf("%s counts %+v", d.Name, c)
				}
			}
		})
	}
}
