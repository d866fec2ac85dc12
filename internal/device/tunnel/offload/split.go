package offload

import (
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/device/tunnel/ippacket"
)

// A Splitter yields the packets in one frame. The zero value has none.
type Splitter struct {
	packet []byte
	// Each packet has the first headers bytes, and the next size of the rest.
	headers, size int
	rest          []byte
	count         uint16
	// fragments are the rest of a packet that did not fit.
	fragments []header.IPv4
}

// Reset starts on a frame, which it may change. One that makes no sense has no packets.
func (s *Splitter) Reset(frame []byte) {
	*s = Splitter{}
	if len(frame) <= HeaderSize {
		return
	}
	packet, kind := frame[HeaderSize:], frame[1]
	size, from := int(native.Uint16(frame[4:])), int(native.Uint16(frame[6:]))
	at, partial := from+int(native.Uint16(frame[8:])), frame[0]&needsChecksum != 0
	switch headers := headersOf(packet); {
	case kind == whole && partial && at+2 > len(packet):
	case kind == whole:
		if partial {
			complete(packet, from, at)
		}
		*s = Splitter{packet: packet, size: len(packet), rest: packet}
	case headers > 0 && size > 0 && kind == runOf(packet):
		*s = Splitter{packet: packet, headers: headers, size: size, rest: packet[headers:]}
	}
}

func runOf(packet []byte) uint8 {
	if packet[9] == udp {
		return udpRun
	}
	return tcpRun
}

// More reports whether a packet is left.
func (s *Splitter) More() bool { return len(s.rest) > 0 }

// Next writes the next packet to buf, and returns its length. A lone IPv4 packet that does not fit comes in
// fragments. Any other is dropped, and the length is 0.
func (s *Splitter) Next(buf []byte) int {
	if s.headers == 0 && len(s.packet) > len(buf) && mayCut(s.packet, len(buf)) {
		return s.nextFragment(buf)
	}
	payload, before := s.rest[:min(s.size, len(s.rest))], len(s.packet)-s.headers-len(s.rest)
	s.rest = s.rest[len(payload):]
	s.count++
	if s.headers+len(payload) > len(buf) {
		return 0
	}
	packet := append(append(buf[:0], s.packet[:s.headers]...), payload...)
	if s.headers == 0 {
		return len(packet)
	}
	be.PutUint16(packet[4:], be.Uint16(packet[4:])+s.count-1)
	if segment := header.TCP(packet[ipSize:]); packet[9] == tcp {
		segment.SetSequenceNumber(segment.SequenceNumber() + uint32(before))
		if s.More() {
			segment.SetFlags(uint8(segment.Flags() &^ (header.TCPFlagFin | header.TCPFlagPsh)))
		}
	}
	resize(packet, len(packet))
	complete(packet, ipSize, checksumAt(packet))
	return len(packet)
}

func mayCut(packet header.IPv4, mtu int) bool {
	return mtu >= header.IPv4MinimumMTU && packet.IsValid(len(packet)) && packet.PayloadLength() > 0
}

// nextFragment ignores "don't fragment", because the kernel has already refused what is too big for its sender's path.
func (s *Splitter) nextFragment(buf []byte) int {
	if s.fragments == nil {
		s.fragments = ippacket.Fragments(s.packet, len(buf))
	}
	n := copy(buf, s.fragments[0])
	if s.fragments = s.fragments[1:]; len(s.fragments) == 0 {
		s.rest = nil
	}
	return n
}

// Describe writes the header of a frame for a stack that is not the kernel's. With partial, the packet is TCP whose
// checksum is only the pseudo-header's sum, and it is to be cut into payloads of size.
func Describe(frame []byte, partial bool, size int) {
	clear(frame[:HeaderSize])
	if !partial {
		return
	}
	packet := frame[HeaderSize:]
	if headers := headersOf(packet); headers > 0 && size > 0 {
		frame[1] = tcpRun
	}
	frame[0] = needsChecksum
	from := int(header.IPv4(packet).HeaderLength())
	for i, field := range [...]int{size, from, header.TCPChecksumOffset} {
		native.PutUint16(frame[4+2*i:], uint16(field))
	}
}
