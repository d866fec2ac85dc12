package osnet

import (
	"errors"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Evict has the kernel abort each TCP connection between self and an address that is gone.
// A forged reset would do as well, but would look like a packet from the removed device.
func Evict(self netip.Addr, gone func(remote netip.Addr) bool) (err error) {
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} { // a dual-stack socket is of the second
		sockets, failure := netlink.SocketDiagTCP(family)
		if family == unix.AF_INET && !errors.Is(failure, netlink.ErrDumpInterrupted) {
			err = failure
		}
		for _, s := range sockets {
			local := &net.TCPAddr{IP: s.ID.Source, Port: int(s.ID.SourcePort)}
			remote := &net.TCPAddr{IP: s.ID.Destination, Port: int(s.ID.DestinationPort)}
			if remote.Port == 0 || local.AddrPort().Addr().Unmap() != self || !gone(remote.AddrPort().Addr().Unmap()) {
				continue
			}
			if failure := netlink.SocketDestroy(local, remote); failure != nil && !errors.Is(failure, unix.ENOENT) {
				err = failure
			}
		}
	}
	return err
}
