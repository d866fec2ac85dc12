package paths

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

func listenInside[T io.Closer](t *testing.T, h *ns.Host, listen func(network, address string) (T, error), network, address string) T {
	t.Helper()
	l, err := ns.Inside(h, func() (T, error) { return listen(network, address) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func TestKernelOrderOvertakesDownloadsOnAThinTCPFallback(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft", "tc")
	m := ns.NewMesh(t, 1)
	hotel := rig.NewNATSite(t, m, "")
	hotel.Router.Run("nft", "table ip hotel { chain c { type filter hook forward priority 0; meta l4proto udp drop; }; }")
	laptop := hotel.Join("laptop")
	const removals = 4
	for i := range removals {
		spare := m.NewDevice(fmt.Sprint("spare", i))
		m.Forget(spare)
		m.Change("add", spare.Qmesh("join", m.Gateway.Qmesh("invite"), "--name", spare.Name), "--network", "clinic")
	}
	rig.KernelRoute(t, laptop, m.Gateway, "tcp 10.0.0.1:41820")
	hotel.Router.Shell("tc qdisc add dev eth1 root tbf rate 256kbit burst 4k latency 400ms")

	archive := listenInside(t, m.Gateway.Host, net.Listen, "tcp4", ":104")
	go func() {
		for c, err := archive.Accept(); err == nil; c, err = archive.Accept() {
			go func() {
				defer c.Close()
				for image := make([]byte, 32<<10); t.Context().Err() == nil; {
					if _, err := c.Write(image); err != nil {
						return
					}
				}
			}()
		}
	}()
	var downloaded atomic.Int64
	for range 8 {
		go func() {
			c, err := laptop.Dial("tcp4", m.Gateway.Addr+":104", time.Minute)
			for err == nil && t.Context().Err() == nil {
				_, err = io.CopyN(io.Discard, c, 1000)
				downloaded.Add(1000)
			}
		}()
	}
	for i := range removals {
		before, name := downloaded.Load(), fmt.Sprint("spare", i)
		ns.Eventually(t, "the downloads to fill the link", func() error {
			if downloaded.Load() < before+100_000 {
				return io.ErrNoProgress
			}
			return nil
		})
		signed := time.Now()
		go func() { _, _ = m.Gateway.TryQmesh("remove", name, "--yes", "--key", m.Admins[0]) }() // it waits for receipts
		rig.Lacks(t, laptop, name)
		took := time.Since(signed)
		if t.Log("cut-off:", took); took > 3*time.Second {
			t.Error("the order waited behind the downloads")
		}
	}
}

func TestKernelGatewayRepliesFromTheAddressThatWasDialled(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	// Its endpoint becomes its second address.
	m.Gateway.Shell("ip addr flush dev eth0; ip addr add 10.0.0.200/24 dev eth0; ip addr add 10.0.0.1/24 dev eth0")
	site := rig.NewNATSite(t, m, "")
	site.Router.Run("nft", "table ip only { chain c { type filter hook forward priority 0; meta l4proto tcp drop; ip daddr 10.0.0.200 drop; }; }")
	rig.KernelRoute(t, site.Join("laptop"), m.Gateway, "direct 10.0.0.1:41820")
}

// serveDNS64 answers every question for an IPv6 address as a DNS64 resolver answers the one for ipv4only.arpa.
func serveDNS64(conn net.PacketConn) {
	for buf := make([]byte, 1500); ; {
		n, from, err := conn.ReadFrom(buf)
		var message dnsmessage.Message
		if err != nil || message.Unpack(buf[:n]) != nil {
			return
		}
		message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
		if q := message.Questions[0]; q.Type == dnsmessage.TypeAAAA && strings.HasPrefix(q.Name.String(), "ipv4only.arpa") {
			message.Answers = []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class},
				Body:   &dnsmessage.AAAAResource{AAAA: netip.MustParseAddr("2001:db8:64::192.0.0.170").As16()},
			}}
		}
		reply, _ := message.Pack()
		_, _ = conn.WriteTo(reply, from)
	}
}

func TestKernelIPv6OnlyLaptopReachesAnIPv4EndpointThroughNAT64(t *testing.T) {
	t.Parallel()
	ns.Need(t)
	m, lan := ns.NewMesh(t, 1), ns.NewSwitch(t)
	router := m.NewHost("router").Plug(lan, "2001:db8:2::1/64 nodad")
	router.Shell("ip addr add 2001:db8:64::10.0.0.1/128 dev lo nodad")
	go serveDNS64(listenInside(t, router, net.ListenPacket, "udp6", "[2001:db8:2::1]:53"))

	// The translator serves one laptop and one destination.
	inside := listenInside(t, router, net.ListenPacket, "udp6", "[2001:db8:64::10.0.0.1]:41820")
	outside := listenInside(t, router, net.ListenPacket, "udp4", ":0")
	translate := func(to, from net.PacketConn, destination string) {
		for buf := make([]byte, 2000); ; {
			n, _, err := from.ReadFrom(buf)
			if err != nil {
				return
			}
			_, _ = to.WriteTo(buf[:n], net.UDPAddrFromAddrPort(netip.MustParseAddrPort(destination)))
		}
	}
	go translate(outside, inside, "10.0.0.1:41820")
	go translate(inside, outside, "[2001:db8:2::20]:41820")

	laptop := m.NewDevice("laptop")
	laptop.Plug(lan, "2001:db8:2::20/64 nodad").Shell("ip link del eth0; ip route add default via 2001:db8:2::1")
	laptop.Write("resolv.conf", "nameserver 2001:db8:2::1\n")
	request := laptop.Qmesh("join", m.Gateway.Qmesh("invite"), "--name", "laptop")
	laptop.Up()
	m.Change("add", request, "--network", "clinic")
	rig.KernelRoute(t, laptop, m.Gateway, "direct 10.0.0.1:41820")
}
