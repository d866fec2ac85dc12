package transport

import (
	"unsafe"

	"golang.org/x/sys/windows"

	"qmesh/internal/network/netmon"
)

// leaveBy returns the control message that sends a datagram by a LAN's link. A socket of both families takes IPv4's for an IPv4 host.
func leaveBy(lan netmon.LAN) []byte {
	var message struct {
		windows.WSACMSGHDR
		windows.IN_PKTINFO
	}
	message.Len, message.Level, message.Type = unsafe.Sizeof(message), windows.IPPROTO_IP, windows.IP_PKTINFO
	message.Addr, message.Ifindex = lan.Own.Addr().As4(), uint32(lan.Link)
	return unsafe.Slice((*byte)(unsafe.Pointer(&message)), message.Len)
}
