package rig

import (
	"cmp"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	ns "qmesh/internal/proof/netnstest"
)

// A Line is the way from a site's modem to its provider.
type Line struct {
	// Rate is as tc takes it, such as 10mbit.
	Rate string
	RTT  time.Duration
	// Queue is what each end buffers. The default is 300 ms.
	Queue time.Duration
	// LosesUp and LosesDown are asked about each packet that has left its queue, unless they are nil.
	LosesUp, LosesDown func(ip []byte) bool
}

// NewModemSite makes a LAN whose router reaches the mesh's gateway by a line that loses nothing but what overflows its queue.
func NewModemSite(t testing.TB, m *ns.Mesh, rate string, rtt time.Duration) *NATSite {
	return Line{Rate: rate, RTT: rtt}.Site(t, m)
}

// Site makes a LAN whose router reaches the mesh's gateway by the line.
func (l Line) Site(t testing.TB, m *ns.Mesh) *NATSite {
	s := &NATSite{m: m, hosts: 1}
	s.Router, s.LAN = l.Lay(t, m.Switch)
	m.Gateway.Shell("ip route add 192.168.1.0/24 via 10.0.0.254")
	return s
}

// Lay joins a new LAN, 192.168.1.0/24, to a switch on which its provider is 10.0.0.254.
// Nothing is translated, so neither side takes the other for a neighbour.
func (l Line) Lay(t testing.TB, internet *ns.Host) (modem, lan *ns.Host) {
	modem, lan = ns.NewHost(t, "modem"), ns.NewSwitch(t)
	provider := ns.NewHost(t, "provider").Plug(internet, "10.0.0.254/24")
	near, far := l.end(t, modem.Plug(lan, "192.168.1.1/24"), "10.0.0.0/24"), l.end(t, provider, "192.168.1.0/24")
	go delay(near, far, l.RTT/2, l.LosesUp)
	go delay(far, near, l.RTT/2, l.LosesDown)
	return modem, lan
}

func (l Line) end(t testing.TB, h *ns.Host, beyond string) *os.File {
	end, err := ns.Inside(h, func() (*os.File, error) {
		fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, err
		}
		request, _ := unix.NewIfreq("line") // fails only for a long name
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
		return os.NewFile(uintptr(fd), "line"), err
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { end.Close() })
	h.Shell(fmt.Sprintf(`echo 1 > /proc/sys/net/ipv4/ip_forward; ip link set line txqueuelen 10000 up; ip route add %s dev line
		tc qdisc add dev line root tbf rate %s burst 4k latency %dms`, beyond, l.Rate, cmp.Or(l.Queue.Milliseconds(), 300)))
	return end
}

// delay stands in for netem, which not every kernel has.
func delay(from, to *os.File, by time.Duration, loses func([]byte) bool) {
	type flight struct {
		packet []byte
		due    time.Time
	}
	line := make(chan flight, 1<<14)
	defer close(line)
	go func() {
		for f := range line {
			time.Sleep(time.Until(f.due))
			_, _ = to.Write(f.packet) // any error is a lost packet
		}
	}()
	for {
		buf := make([]byte, 1500)
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		if loses == nil || !loses(buf[:n]) {
			line <- flight{buf[:n], time.Now().Add(by)}
		}
	}
}
