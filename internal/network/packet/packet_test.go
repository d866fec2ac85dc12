package packet

import (
	"bytes"
	"encoding/hex"
	"testing"
	"time"

	"pgregory.net/rapid"

	"qmesh/internal/base/wire"
)

var a, b = wire.KeyFromSeed([32]byte{1}), wire.KeyFromSeed([32]byte{2})

func pairOf(t testing.TB, own wire.PrivateKey, other wire.Key) Pair {
	pair, err := NewPair(own.Exchange(), own.Public(), other, wire.Hash{7})
	if err != nil {
		t.Fatal(err)
	}
	return pair
}

func TestARelayedOrderFromVersion1Opens(t *testing.T) {
	data, _ := hex.DecodeString("16cecc1507dc1ddd7210cecc1507dc1ddd7295951c290888f095adb9044d1b73d696e6df065d683bd4fccadfb640504cd55e328e97725bd6ddf63389b9094710b6771bc45ad4d8ba05d948b2")
	p := Parse(data, nil)
	if !p.Arrived() || IDOf(p.Relays[0].Key) != IDOf(a.Public()) || !pairOf(t, b, a.Public()).Open(&p) {
		t.Fatalf("it was read as %+v", p)
	}
	if p.From != a.Public() || p.Channel != Urgent || string(p.Body) != "order" || p.Size() != len(data) {
		t.Errorf("it was read as %+v", p)
	}
}

func TestAMessageForANegatedKeyDoesNotOpen(t *testing.T) {
	negated := b.Public()
	negated[31] ^= 0x80
	for to, want := range map[wire.Key]bool{b.Public(): true, negated: false} {
		message := Packet{Type: Message, From: a.Public(), Channel: Urgent}
		p := Parse(message.Append(nil, pairOf(t, a, to)), nil)
		if opened := pairOf(t, b, a.Public()).Open(&p); opened != want {
			t.Errorf("a message to %s opened: %v", to.Short(), opened)
		}
	}
}

func TestALaneShowsThroughSealsRelaysAndPieces(t *testing.T) {
	for channel, want := range map[Channel]Lane{Urgent: OrderLane, Replica: LeaseLane, Probes: LeaseLane, Handshakes: SetupLane, Records: SetupLane} {
		message := Packet{Type: Message, Channel: channel, Body: make([]byte, 3000)}.Wrap(Forward, b.Public()).Wrap(Introduce, b.Public())
		data := message.Append(nil, pairOf(t, a, b.Public()))
		for serial := range uint32(256) {
			for _, datagram := range append(Split(data, SafeSize, serial<<24), data) {
				if got := LaneOf(datagram); got != want {
					t.Fatalf("channel %d is in lane %d", channel, got)
				}
			}
		}
	}
}

func TestPiecesRejoinInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.IntRange(FloorSize, 1500).Draw(t, "limit")
		data := make([]byte, rapid.IntRange(limit+1, MaxSize).Draw(t, "size"))
		for i := range data {
			data[i] = byte(i % 251)
		}
		var j Joiner[int]
		var whole []byte
		for _, piece := range rapid.Permutation(Split(data, limit, 1)).Draw(t, "order") {
			if len(piece) > limit || whole != nil {
				t.Fatalf("a piece of %d bytes, with %d joined already", len(piece), len(whole))
			}
			whole = j.Add(0, 0, piece)
		}
		if !bytes.Equal(whole, data) || len(j.partials) != 0 {
			t.Fatalf("%d bytes came of %d", len(whole), len(data))
		}
	})
}

func TestOnlyOldPiecesAreForgotten(t *testing.T) {
	var j Joiner[int]
	abandoned := Split(make([]byte, 2000), SafeSize, 0)
	j.Add(0, 0, abandoned[0])
	for now := time.Duration(0); now < 300*time.Second; now += time.Second { // one is always half done
		pieces := Split(make([]byte, 2000), SafeSize, uint32(now/time.Second+1))
		if j.Add(now, 0, pieces[0]); j.Add(now+time.Second, 0, pieces[1]) == nil {
			t.Fatalf("a packet was lost at %v", now)
		}
	}
	if j.Add(300*time.Second, 0, abandoned[1]) != nil {
		t.Error("a piece was kept for five minutes")
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte{firstWho})
	f.Add(Header{Kind: Forwarded}.Append(Header{Kind: Introduce}.Append(nil)))
	f.Add(append(Header{Kind: Forward}.Append(nil), 4, 0, 0, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		p := Parse(data, nil)
		if LaneOf(data) >= Lanes {
			t.Fatal("no such lane")
		}
		if again := p.Append(nil, Pair{}); p.Type != Malformed && (!bytes.Equal(again, data) || p.Size() != len(data)) {
			t.Fatalf("it came back as %x", again)
		}
	})
}

func TestOnlyTheSameOrderBetweenTheSameEndsRepeatsANonce(t *testing.T) {
	nonce := func(from, to wire.PrivateKey, channel Channel, body ...byte) string {
		p := Packet{Type: Message, From: from.Public(), Channel: channel, Body: body}
		return string(p.Append(nil, pairOf(t, from, to.Public()))[MarkOffset:sealedHeader])
	}
	order := nonce(a, b, Urgent, OrderKind, SignatureKind)
	if order != nonce(a, b, Urgent, OrderKind, SignatureKind) {
		t.Error("two tries of one order differ")
	}
	seen := map[string]bool{order: true}
	for i, other := range []string{
		nonce(b, a, Urgent, OrderKind, SignatureKind), nonce(a, b, Urgent, OrderKind, 0),
		nonce(a, b, Replica, OrderKind, SignatureKind), nonce(a, b, Replica, OrderKind, SignatureKind), nonce(a, b, Urgent, 5), nonce(a, b, Urgent, 5),
	} {
		if seen[other] {
			t.Errorf("message %d repeats a nonce", i)
		}
		seen[other] = true
	}
}

func TestOneSourceCannotDisplaceAnothersPieces(t *testing.T) {
	var j Joiner[int]
	pieces := Split(make([]byte, 2000), SafeSize, 0)
	j.Add(0, 1, pieces[0])
	for serial := range uint32(10 * maxPartial) {
		j.Add(0, 2, Split(make([]byte, 2000), SafeSize, serial)[0])
	}
	if len(j.partials) > maxPartial || j.Add(0, 1, pieces[1]) == nil {
		t.Errorf("it was displaced, or %d are held", len(j.partials))
	}
}
