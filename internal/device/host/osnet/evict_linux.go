package osnet

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/router"
	"qmesh/internal/network/netmon"
)

// Evict has the kernel abort each TCP connection of self's that is over.
// A forged reset would do as well, but would look like a packet from a removed device, or one against the rules.
func Evict(self netip.Addr, over func(local, remote netip.AddrPort) bool) (err error) {
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} { // a dual-stack socket is of the second
		sockets, failure := netlink.SocketDiagTCP(family)
		if family == unix.AF_INET && !errors.Is(failure, netlink.ErrDumpInterrupted) {
			err = failure
		}
		for _, s := range sockets {
			local, remote := endOf(s.ID.Source, s.ID.SourcePort), endOf(s.ID.Destination, s.ID.DestinationPort)
			if remote.Port() == 0 || local.Addr() != self || !over(local, remote) {
				continue
			}
			if failure := destroy(s.ID); failure != nil && !errors.Is(failure, unix.ENOENT) {
				err = failure
			}
		}
	}
	return err
}

// Guests names each TCP connection that NAT passes on under self's address. Evict cannot see a container's sockets.
func Guests(self netip.Addr, found func(local, remote netip.AddrPort)) error {
	if !router.Forwards() {
		return nil
	}
	flows, err := netmon.Whole(func() ([]*netlink.ConntrackFlow, error) {
		return netlink.ConntrackTableList(netlink.ConntrackTable, netlink.FAMILY_V4)
	})
	for _, f := range flows {
		// What the mesh sends is for self, and is answered from another address.
		for _, way := range [][2]netlink.IPTuple{{f.Forward, f.Reverse}, {f.Reverse, f.Forward}} {
			in, out := way[0], way[1]
			if local := endOf(in.DstIP, in.DstPort); in.Protocol == unix.IPPROTO_TCP && local.Addr() == self && !out.SrcIP.Equal(in.DstIP) {
				found(local, endOf(in.SrcIP, in.SrcPort))
			}
		}
	}
	return err
}

func endOf(ip net.IP, port uint16) netip.AddrPort {
	address, _ := netipx.FromStdIP(ip) // the kernel's are whole
	return netip.AddrPortFrom(address, port)
}

// destroy is netlink.SocketDestroy, which names no interface, and so misses a socket that is bound to one.
func destroy(id netlink.SocketID) error {
	body := make([]byte, 56) // struct inet_diag_req_v2
	body[0], body[1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(body[8:], id.SourcePort)
	binary.BigEndian.PutUint16(body[10:], id.DestinationPort)
	copy(body[12:], id.Source.To4())
	copy(body[28:], id.Destination.To4())
	for i, word := range []uint32{id.Interface, id.Cookie[0], id.Cookie[1]} {
		binary.NativeEndian.PutUint32(body[44+4*i:], word)
	}
	request := nl.NewNetlinkRequest(nl.SOCK_DESTROY, unix.NLM_F_ACK)
	request.AddRawData(body)
	_, err := request.Execute(unix.NETLINK_INET_DIAG, 0)
	return err
}
