package offload

import (
	"bytes"
	"math"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// MaxJoined is the most packets in a frame, which is the kernel's limit for UDP.
const MaxJoined = 64

// Join makes one frame of the first packet and those that continue it, and appends its pieces to parts, one for each
// packet. Each packet lies offset bytes into its buffer, which is at least HeaderSize. The first buffer is changed.
//
// The kernel trusts the checksums of a joined frame, so a packet with a wrong one is left to go alone.
func Join(parts, bufs [][]byte, offset int, joinUDP bool) [][]byte {
	frame, first := bufs[0][offset-HeaderSize:], bufs[0][offset:]
	clear(frame[:HeaderSize])
	parts = append(parts, frame)
	headers := headersOf(first)
	if headers == 0 || first[9] == udp && !joinUDP {
		return parts
	}
	last, length := first, len(first)
	for i, buf := range bufs[1:min(len(bufs), MaxJoined)] {
		next := buf[offset:]
		fits := len(last) == len(first) && len(next) <= len(first) && length+len(next)-headers <= math.MaxUint16
		if !fits || !continues(last, next, headers) || !intact(next) || i == 0 && !intact(first) {
			break
		}
		parts, last, length = append(parts, next[headers:]), next, length+len(next)-headers
	}
	if length == len(first) {
		return parts
	}
	if first[9] == tcp {
		first[ipSize+header.TCPFlagsOffset] = last[ipSize+header.TCPFlagsOffset]
	}
	resize(first, length)
	frame[0], frame[1] = needsChecksum, runOf(first)
	for i, field := range [...]int{headers, len(first) - headers, ipSize, checksumAt(first) - ipSize} {
		native.PutUint16(frame[2+2*i:], uint16(field))
	}
	return parts
}

// continues reports whether b is what the kernel would cut from a frame after a.
func continues(a, b []byte, headers int) bool {
	const service, fragmentAndTTL, source, target, ports = 1, 6, 12, 16, ipSize
	differs := func(at int) uint64 { return word(a, at) ^ word(b, at) }
	if headersOf(b) != headers || a[service] != b[service] || differs(fragmentAndTTL)|differs(source)|differs(target)|differs(ports) != 0 {
		return false
	}
	mayFragment := header.IPv4(a).Flags()&header.IPv4FlagDontFragment == 0
	if mayFragment && header.IPv4(b).ID() != header.IPv4(a).ID()+1 {
		return false
	}
	if a[9] == udp {
		return true
	}
	x, y := header.TCP(a[ipSize:]), header.TCP(b[ipSize:])
	plain := x.Flags() == header.TCPFlagAck && y.Flags()&^header.TCPFlagPsh == header.TCPFlagAck
	follows := y.SequenceNumber() == x.SequenceNumber()+uint32(len(a)-headers)
	const ack, offsetAndWindow, urgent, flags = ipSize + 8, ipSize + 12, ipSize + 18, 0xff << 16
	return plain && follows && differs(ack)|differs(offsetAndWindow)&^flags == 0 && bytes.Equal(a[urgent:headers], b[urgent:headers])
}

// intact reports whether a packet's lengths and checksums are right.
func intact(packet []byte) bool {
	if int(be.Uint16(packet[2:])) != len(packet) || headerSum(packet) != 0xffff {
		return false
	}
	if packet[9] == udp && int(header.UDP(packet[ipSize:]).Length()) != len(packet)-ipSize {
		return false
	}
	return sum(packet[ipSize:], pseudoSum(packet, len(packet))) == 0xffff
}

// Sum adds data to an Internet checksum. Only the last of a packet's pieces may have an odd length.
func Sum(data []byte, initial uint16) uint16 { return sum(data, initial) }
