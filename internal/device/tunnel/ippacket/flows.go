package ippacket

import (
	"encoding/binary"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/batch"
	"qmesh/internal/core/policy"
)

// Flows hashes the addresses and ports of packets that lie behind headroom. It only decides which batches
// may overtake each other. Anything but whole TCP and UDP overtakes none, since the gate may judge it by a packet before it.
func Flows(bufs [][]byte) (flows batch.Flows) {
	const addresses, ports, golden = 12, header.IPv4MinimumSize, 0x9e3779b97f4a7c15
	for _, buf := range bufs {
		packet := header.IPv4(buf[Headroom:])
		if len(packet) < ports+4 || packet.More() || packet.FragmentOffset() != 0 {
			return batch.AllFlows
		}
		if proto := packet.Protocol(); proto != policy.TCP && proto != policy.UDP {
			return batch.AllFlows
		}
		hash := binary.LittleEndian.Uint64(packet[addresses:])*golden ^ uint64(binary.LittleEndian.Uint32(packet[ports:]))
		flows |= 1 << (hash * golden >> 58)
	}
	return flows
}
