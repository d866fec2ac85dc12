// Package offload does what a network card would for Linux's TUN interface. It cuts the kernel's large IPv4
// packets into ones that fit the MTU, and joins such packets again, so that one system call moves dozens.
//
// wireguard-go's tun package does the same, but needs 64 KiB behind every packet, and reads only one at a time.
package offload

import (
	"cmp"
	"encoding/binary"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// HeaderSize is the length of the virtio header that comes before each packet, to make a frame.
const HeaderSize = 10

// That header's flag, and its kinds of segmentation.
const (
	needsChecksum             = 1
	whole, tcpRun, udpRun     = 0, 1, 5
	ipSize, udpSize, tcpLeast = header.IPv4MinimumSize, header.UDPMinimumSize, header.TCPMinimumSize
	tcp, udp                  = uint8(header.TCPProtocolNumber), uint8(header.UDPProtocolNumber)
)

var be, native = binary.BigEndian, binary.NativeEndian

// headersOf returns the length of a packet's IP and transport headers, or 0 unless it is plain TCP or UDP with a payload.
func headersOf(packet []byte) (size int) {
	const plainIPv4, fragmented = 0x45, 0x3fff
	switch {
	case len(packet) <= ipSize+udpSize, packet[0] != plainIPv4, be.Uint16(packet[6:])&fragmented != 0:
	case packet[9] == udp:
		return ipSize + udpSize
	case packet[9] == tcp && len(packet) > ipSize+tcpLeast:
		size = ipSize + int(header.TCP(packet[ipSize:]).DataOffset())
		if size >= ipSize+tcpLeast && size < len(packet) {
			return size
		}
	}
	return 0
}

func checksumAt(packet []byte) int {
	if packet[9] == udp {
		return ipSize + 6
	}
	return ipSize + header.TCPChecksumOffset
}

// pseudoSum is the sum of the pseudo-header of a packet of a length.
func pseudoSum(packet []byte, length int) uint16 {
	return fold(word(packet, 12) + word(packet, 16) + uint64(packet[9]) + uint64(length-ipSize))
}

func headerSum(packet []byte) uint16 {
	return fold(word(packet, 0) + word(packet, 4) + word(packet, 8) + word(packet, 12) + word(packet, 16))
}

func word(packet []byte, at int) uint64 { return uint64(be.Uint32(packet[at:])) }

// fold makes a ones' complement sum of an ordinary one.
func fold(total uint64) uint16 {
	total = total>>32 + total&0xffffffff
	total = total>>16 + total&0xffff
	total = total>>16 + total&0xffff
	return uint16(total>>16 + total)
}

// resize gives headers a length. It leaves the transport's checksum as the kernel does, at the pseudo-header's sum.
func resize(packet []byte, length int) {
	be.PutUint16(packet[2:], uint16(length))
	be.PutUint16(packet[10:], 0)
	be.PutUint16(packet[10:], ^headerSum(packet))
	if packet[9] == udp {
		be.PutUint16(packet[ipSize+4:], uint16(length-ipSize))
	}
	be.PutUint16(packet[checksumAt(packet):], pseudoSum(packet, length))
}

// complete finishes such a checksum. It never writes zero, which UDP takes for none.
func complete(packet []byte, from, at int) {
	be.PutUint16(packet[at:], cmp.Or(^sum(packet[from:], 0), 0xffff))
}
