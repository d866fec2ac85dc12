package failover

import (
	"encoding/binary"
	"net"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/device/api"
)

func gratuitousARP(a api.SharedAddress) error {
	link, err := net.InterfaceByName(a.Link)
	if err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request := header.ARP(make([]byte, header.ARPSize))
	request.SetIPv4OverEthernet()
	request.SetOp(header.ARPRequest)
	copy(request.HardwareAddressSender(), link.HardwareAddr)
	copy(request.ProtocolAddressSender(), a.Address.AsSlice())
	copy(request.ProtocolAddressTarget(), a.Address.AsSlice())
	to := unix.SockaddrLinklayer{Protocol: binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ARP)), Ifindex: link.Index}
	to.Halen = uint8(copy(to.Addr[:], header.EthernetBroadcastAddress))
	return unix.Sendto(socket, request, 0, &to)
}
