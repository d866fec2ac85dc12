package policy

import "encoding/binary"

// A likeness is all that the gate and the tunnel read of a whole UDP datagram, or of a TCP segment in mid-connection.
type likeness struct {
	addresses uint64
	// way holds the flags, the time to live and the protocol.
	way, ports, acknowledged uint32
	// kind holds the version and the TOS.
	kind uint16
}

// likenessOf reports false for any other packet.
func likenessOf(packet []byte) (l likeness, ok bool) {
	const udpHeader, fragmented, flagPSH = 8, 0x3fff, 0x08
	be, le := binary.BigEndian, binary.LittleEndian
	if len(packet) < ipHeader+udpHeader || int(be.Uint16(packet[2:])) != len(packet) || be.Uint16(packet[6:])&fragmented != 0 {
		return l, false
	}
	l = likeness{addresses: le.Uint64(packet[srcOffset:]), way: le.Uint32(packet[6:]), ports: le.Uint32(packet[ipHeader:]), kind: le.Uint16(packet)}
	if packet[9] != TCP || len(packet) < ipHeader+tcpHeader {
		return l, packet[9] == UDP
	}
	l.acknowledged = le.Uint32(packet[ipHeader+8:])
	return l, packet[ipHeader+13]&^flagPSH == flagACK
}

// Train returns how many of the first packets, and their bytes, are the same to the gate: each would get the first's
// verdict, and tell the gate nothing new. They also share a TOS. Each lies offset bytes into its buffer, and Check has passed the first.
func Train(bufs [][]byte, offset int) (packets, bytes int) {
	first, plain := likenessOf(bufs[0][offset:])
	for packets, bytes = 1, len(bufs[0])-offset; plain && packets < len(bufs); packets++ {
		next := bufs[packets][offset:]
		if l, ok := likenessOf(next); !ok || l != first {
			break
		}
		bytes += len(next)
	}
	return packets, bytes
}

// TranslateTrain is Translate for what Train has counted.
func (v *Verdict) TranslateTrain(bufs [][]byte, offset int) {
	if v.translation == (translation{}) {
		bufs = bufs[:1] // a SYN has no train
	}
	for _, buf := range bufs {
		v.Translate(buf[offset:])
	}
}
