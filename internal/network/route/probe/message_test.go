package probe_test

import (
	"encoding/hex"
	"reflect"
	"testing"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/probe"
)

// The bytes are those of release 9ee9c0cb.
func TestEachMessageKeepsItsEncoding(t *testing.T) {
	answer := probe.Challenge{At: 1, Tag: 2}
	for want, m := range map[string]probe.Message{
		"a3018200000282000003f5":       {Move: &probe.Move{}},
		"a4018200000282000003f5088100": {Move: &probe.Move{ByLoss: true}},
		"a301820000028200000a1830":     {Crowd: 48},
		"a30182000002820102088100":     {Probe: probe.Probe{Answer: answer, Shuns: true}},
		"a4018201020282000003f5088107": {Probe: probe.Probe{Ask: answer, Opening: true, Avoid: []packet.ID{7}}},
	} {
		body := m.Encode()
		if back, err := probe.Decode(body); hex.EncodeToString(body) != want || err != nil || !reflect.DeepEqual(back, m) {
			t.Errorf("%+v is %x, which reads as %+v, %v", m, body, back, err)
		}
	}
}
