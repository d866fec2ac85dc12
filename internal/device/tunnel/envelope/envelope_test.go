package envelope_test

import (
	"bytes"
	"reflect"
	"testing"

	"golang.zx2c4.com/wireguard/device"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/envelope"
)

func handshake(kind byte, size int) envelope.Handshake {
	packet := make([]byte, size)
	packet[0] = kind
	return envelope.Handshake{Packet: packet, Stamp: 4, Epochs: []uint64{5}, NewestEpoch: 6, Features: 8, Reopened: 9, Life: 10, Sent: 11}
}

type fields = map[int]any

var (
	nonce      = [16]byte{7}
	initiation = handshake(device.MessageInitiationType, device.MessageInitiationSize)
	response   = handshake(device.MessageResponseType, device.MessageResponseSize)
	echo       = envelope.Echo{Sent: 1, SentBytes: 2}
)

// samples has a message of each kind, with its fields. Release 66a9f5b0 reads all but those of repairs.
var samples = []struct {
	envelope.Message
	fields
}{
	{envelope.Initiation{Handshake: initiation, Nonce: nonce}, fields{2: 1, 3: initiation.Packet, 4: 4, 5: []int{5}, 6: 6, 7: nonce, 8: 8, 9: 9, 10: 10, 11: 11}},
	{envelope.Response{Handshake: response}, fields{2: 2, 3: response.Packet, 4: 4, 5: []int{5}, 6: 6, 8: 8, 9: 9, 10: 10, 11: 11}},
	{envelope.Challenge{Stamp: 4, Nonce: nonce}, fields{2: 3, 4: 4, 7: nonce}},
	{envelope.Check{Session: 8, Life: 10}, fields{2: 4, 8: 8, 10: 10}},
	{envelope.Check{}, fields{2: 4}},
	{envelope.Proof{Answer: nonce}, fields{2: 5, 7: nonce}},
	{envelope.Inquiry{Nonce: nonce, Flow: envelope.Flow{Port: 4}}, fields{2: 6, 7: nonce, 12: fields{1: [4]byte{}, 2: [4]byte{}, 4: 4}}},
	{envelope.Reply{Nonce: nonce, Finding: envelope.Finding{Unserved: true}}, fields{2: 7, 7: nonce, 13: fields{7: true}}},
	{envelope.Declined{SYN: []byte{3}}, fields{2: 8, 3: []byte{3}}},
	{
		envelope.LeadQuery{Nonce: nonce, Sent: 11, Position: 6, WantsSite: envelope.Set, Wants: envelope.Wants{Keys: true, After: 5}},
		fields{2: 9, 6: 6, 7: nonce, 8: 1, 11: 11, 21: fields{1: true, 5: 5}},
	},
	{
		envelope.LeadReply{Nonce: nonce, Sent: 11, Claim: envelope.Claim{Leads: true}, Wall: 4, Ceiling: 6, NeedsLead: envelope.Set, Handover: envelope.Handover{Batch: 5}},
		fields{2: 10, 4: 4, 6: 6, 7: nonce, 8: 1, 11: 11, 20: fields{1: true}, 21: fields{5: 5}},
	},
	{envelope.EchoRequest{Life: 10, Echo: echo}, fields{2: 11, 10: 10, 14: fields{1: 1, 2: 2}}},
	{envelope.EchoRequest{Echo: echo, RepairTrip: 600, Keeps: true}, fields{2: 11, 14: fields{1: 1, 2: 2}, 15: 600, 16: true}},
	{envelope.Missed{Session: 8, Counters: []uint64{15}, Parity: 16}, fields{2: 13, 8: 8, 15: []int{15}, 16: 16}},
	{envelope.EchoReply{Life: 10, Echo: echo}, fields{2: 12, 10: 10, 14: fields{1: 1, 2: 2}}},
}

func TestEachMessageKeepsItsBytesAndIgnoresLaterFields(t *testing.T) {
	for _, s := range samples {
		s.fields[1] = 1
		if got, want := s.Encode(), wire.Encode(s.fields); !bytes.Equal(got, want) {
			t.Errorf("%T is %x, and was %x", s.Message, got, want)
		}
		s.fields[99] = "from a later release"
		if got, err := envelope.Decode(wire.Encode(s.fields)); err != nil || !reflect.DeepEqual(got, s.Message) {
			t.Errorf("%T was read as %+v: %v", s.Message, got, err)
		}
		delete(s.fields, 99)
	}
}

func FuzzDecode(f *testing.F) {
	for _, s := range samples {
		f.Add(s.Encode())
	}
	f.Add(envelope.Response{Handshake: handshake(device.MessageResponseType, 3)}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		m, err := envelope.Decode(body)
		if err != nil && wire.Reason(err) == "" {
			t.Errorf("unnamed refusal: %v", err)
		}
		if n, ok := m.(envelope.Initiation); ok && len(n.Packet) < device.MessageInitiationSize {
			t.Errorf("accepted an initiation of %d bytes", len(n.Packet))
		}
		if n, ok := m.(envelope.Response); ok && len(n.Packet) < device.MessageResponseSize {
			t.Errorf("accepted a response of %d bytes", len(n.Packet))
		}
	})
}
