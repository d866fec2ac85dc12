package tunnel

import (
	"context"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/network/packet"
)

// The third release drops a whole finding if it does not know one of its fields.
func TestAFindingHasOnlyTheFieldsThatItsAskerReads(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "laptop", "archive")
		laptop, archive := w.up("laptop"), w.up("archive")
		archive.served = map[uint16]*moment{80: new(moment)} // as --expose leaves it
		flow := Flow{From: laptop.member.Addr.As4(), To: archive.member.Addr.As4(), Proto: policy.TCP, Port: 80}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if found, err := laptop.Inquire(ctx, archive.member.Key, flow); !found.Unserved {
			t.Errorf("this release is not told that the port has served nobody: %v", err)
		}
		answer := make(chan Finding, 1)
		laptop.inquiries.waiting.Store(inquiryKey{peer: archive.member.Key}, answer)
		laptop.Send(archive.member.Key, packet.Handshakes, wire.Encode(note{Version: noteVersion, Kind: inquiry, Flow: flow}))
		select {
		case found := <-answer:
			if found.Unserved {
				t.Error("the third release is sent a field that it does not know")
			}
		case <-time.After(time.Second):
			t.Error("the third release gets no answer")
		}
	})
}
