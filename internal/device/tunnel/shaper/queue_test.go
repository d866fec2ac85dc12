package shaper

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/core/policy"
)

func TestALargeDatagramCrossesAnIdleLinkWhole(t *testing.T) {
	const fragments, size = 50, 1256
	var q queue[int]
	for i := range uint16(fragments) {
		ip := make(header.IPv4, header.IPv4MinimumSize+size)
		ip.Encode(&header.IPv4Fields{Protocol: policy.UDP, Flags: header.IPv4FlagMoreFragments, FragmentOffset: i * size})
		q.push(waiting[int]{ip: ip})
	}
	for i := range fragments { // at 1 Mbit/s
		if _, sent := q.pop(time.Duration(i)*11*ms, tolerance{target: 15 * ms}); !sent {
			t.Fatalf("fragment %d was dropped", i)
		}
	}
}
