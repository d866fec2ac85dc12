package envelope_test

import (
	"testing"

	"golang.zx2c4.com/wireguard/device"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/envelope"
)

func FuzzDecode(f *testing.F) {
	packet := make([]byte, device.MessageInitiationSize)
	packet[0] = device.MessageInitiationType
	f.Add(envelope.Message{Kind: envelope.Initiation, Packet: packet, Epochs: []uint64{1}}.Encode())
	f.Add(envelope.Message{Kind: envelope.Response, Packet: packet[:3]}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		n, err := envelope.Decode(body)
		if err != nil && wire.Reason(err) == "" {
			t.Errorf("unnamed refusal: %v", err)
		}
		if err == nil && n.Kind <= envelope.Response && len(n.Packet) < device.MessageResponseSize {
			t.Errorf("accepted a packet of %d bytes", len(n.Packet))
		}
	})
}
