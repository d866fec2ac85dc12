package transport

import (
	"golang.org/x/net/ipv4"

	"qmesh/internal/network/netmon"
)

// leaveBy returns the control message that sends a datagram by a LAN's link.
func leaveBy(lan netmon.LAN) []byte {
	return (&ipv4.ControlMessage{IfIndex: lan.Link, Src: lan.Own.Addr().AsSlice()}).Marshal()
}
