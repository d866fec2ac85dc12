package offload

import (
	"math/bits"

	"golang.org/x/sys/cpu"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
)

const blockSize = 64

// sumBlocks adds up the little-endian 32-bit words in one or more whole blocks. It needs AVX2.
//
//go:noescape
func sumBlocks(data []byte) uint64

// sum is the Internet checksum, not yet complemented.
func sum(data []byte, initial uint16) uint16 {
	if n := len(data) &^ (blockSize - 1); n > 0 && cpu.X86.HasAVX2 {
		data, initial = data[n:], checksum.Combine(initial, bits.ReverseBytes16(fold(sumBlocks(data[:n]))))
	}
	return checksum.Checksum(data, initial)
}
