package netmon

import (
	"errors"
	"net/netip"
	"os"

	"golang.org/x/net/route"
	"golang.org/x/sys/unix"
)

// listen reads a routing socket. macOS takes a link's address away when the link loses its carrier or joins another Wi-Fi network.
func listen(heard func(link int, lost bool)) (stop func(), _ error) {
	fd, err := unix.Socket(unix.AF_ROUTE, unix.SOCK_RAW, 0)
	if err != nil {
		return nil, err
	}
	unix.CloseOnExec(fd)
	if err := unix.SetNonblock(fd, true); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	socket := os.NewFile(uintptr(fd), "routing socket")
	go func() {
		for buf := make([]byte, 4096); ; {
			n, err := socket.Read(buf)
			if err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
			messages, _ := route.ParseRIB(route.RIBTypeRoute, buf[:n]) // the next scan finds what is missed
			for _, m := range messages {
				announce(m, heard)
			}
		}
	}()
	return func() { socket.Close() }, nil
}

func announce(m route.Message, heard func(link int, lost bool)) {
	switch m := m.(type) {
	case *route.InterfaceMessage:
		heard(m.Index, m.Flags&unix.IFF_UP == 0)
	case *route.InterfaceAddrMessage:
		heard(m.Index, m.Type == unix.RTM_DELADDR && ipv4At(m.Addrs, unix.RTAX_IFA).IsValid())
	case *route.RouteMessage:
		if changes := m.Type == unix.RTM_ADD || m.Type == unix.RTM_DELETE || m.Type == unix.RTM_CHANGE; changes && m.Flags&unix.RTF_WASCLONED == 0 {
			heard(m.Index, false)
		}
	}
}

func addrAt(addrs []route.Addr, at int) route.Addr {
	if at >= len(addrs) {
		return nil
	}
	return addrs[at]
}

func ipv4At(addrs []route.Addr, at int) netip.Addr {
	if a, ok := addrAt(addrs, at).(*route.Inet4Addr); ok {
		return netip.AddrFrom4(a.IP)
	}
	return netip.Addr{}
}
