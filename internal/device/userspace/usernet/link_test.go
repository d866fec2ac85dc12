package usernet

import (
	"bytes"
	"slices"
	"testing"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"pgregory.net/rapid"
)

func TestAFrameIsGatheredWholeIntoLittleMoreThanItsSize(t *testing.T) {
	const checksumAt = header.IPv4MinimumSize + header.TCPChecksumOffset
	rapid.Check(t, func(t *rapid.T) {
		size, seed := rapid.IntRange(40, 65535).Draw(t, "size"), rapid.Int().Draw(t, "seed")
		want := make([]byte, size)
		for i := range want {
			want[i] = byte((seed + i) * i >> 3)
		}
		parts := slices.Collect(slices.Chunk(want, rapid.IntRange(40, 1500).Draw(t, "segment")))
		packet, held := gather(parts), 0
		defer packet.Release()
		if len(parts) > 1 {
			checksum.Put(want[checksumAt:], ^checksum.Checksum(want[header.IPv4MinimumSize:], 0))
		}
		packet.Apply(func(block *buffer.View) { held += block.Capacity() })
		if !bytes.Equal(packet.Flatten(), want) || held > size+bodyBlock/2 {
			t.Fatalf("%d bytes became %d, or others, in blocks of %d", size, packet.Size(), held)
		}
	})
}
