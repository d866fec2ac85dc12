package path

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"qmesh/internal/roster"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// mute is a Network whose socket sends and hears nothing, so that whatever addresses a
// fuzzer invents, no packet leaves.
type mute struct{ Network }

func (mute) ListenUDP(netip.AddrPort) (Socket, error) { return mute{}, nil }
func (mute) Serve(Receiver)                           {}
func (mute) Send([]byte, netip.AddrPort)              {}
func (mute) SendBatch([][]byte, netip.AddrPort)       {}
func (mute) Broadcast([]byte)                         {}
func (mute) Prefixes() []netip.Prefix                 { return nil }
func (mute) Port() uint16                             { return 1 }
func (mute) Close() error                             { return nil }

var fuzzSource = route{addr: netip.MustParseAddrPort("127.0.0.1:2")}

// fuzzMux returns a voucher's Mux, and a member that it has a route to.
func fuzzMux(f *testing.F, saved []byte) (*Mux, *peer) {
	own, other := wire.KeyFromSeed([32]byte{1}), wire.KeyFromSeed([32]byte{2}).Public()
	r, _ := roster.Empty().Apply(roster.Change{
		Add: []roster.Member{
			{Key: own.Public(), Tunnel: wire.TunnelKey{1}, Name: "a", Networks: []string{"n"}},
			{Key: other, Tunnel: wire.TunnelKey{2}, Name: "b", Networks: []string{"n"}},
		},
		AddVouchers: []wire.Key{own.Public()},
		AddAdmins:   []roster.Admin{{Key: wire.KeyFromSeed([32]byte{3}).Public(), Name: "admin1"}},
	})
	v := &view.View{Roster: r}
	m, err := Open(Config{Key: own, Listen: fuzzSource.addr, View: func() *view.View { return v }, Network: mute{}, Saved: saved})
	if err != nil || !v.Known(other) {
		f.Fatal("setting up:", err)
	}
	f.Cleanup(func() { m.Close() })
	m.lock()
	defer m.mu.Unlock()
	p := m.peer(other)
	m.cipher(p)
	m.answered(p, fuzzSource, probe{Answer: challenge{At: m.now}})
	return m, p
}

func FuzzPacket(f *testing.F) {
	m, p := fuzzMux(f, nil)
	f.Add([]byte{typeWho})
	f.Add([]byte{4, 0, 0, 0})
	f.Add(append([]byte{typeBeacon}, wire.Encode(beacon{Log: m.lan.log, Key: p.key, Ask: askAddress})...))
	f.Add([]byte{typePiece, 0, 0, 0, 0, 0, 1, 0x40})
	f.Add(wrap(typeForwarded, 1, wrap(typeForward, idOf(p.key), []byte{0x40})))
	f.Add(slices.Concat([]byte{typeIntroduce}, p.key[:], []byte{typeWho}))
	f.Fuzz(func(t *testing.T, packet []byte) {
		for _, from := range []netip.AddrPort{fuzzSource.addr, netip.MustParseAddrPort("127.0.0.1:3")} {
			receiver{m}.Receive(packet, len(packet), from)
		}
		if got := m.Route(p.key); got.Kind != None && got.Addr != fuzzSource.addr {
			t.Fatalf("the route became %+v", got)
		}
	})
}

// FuzzMessage plays a member that has the pair's key.
func FuzzMessage(f *testing.F) {
	m, p := fuzzMux(f, nil)
	l := location{Key: p.key, Seq: 1, Advertised: []string{"tcp://localhost:1"}, Via: []wire.Key{p.key, m.key}}
	sig, _ := wire.KeyFromSeed([32]byte{2}).Sign(m.signed(l))
	f.Add(uint8(channelProbe), wire.Encode(probe{Ask: challenge{At: 1}, Answer: challenge{At: 2}, Size: -1, Punch: []netip.AddrPort{{}}}))
	f.Add(uint8(channelLookup), wire.Encode(lookup{Wants: []want{{Key: m.key}, {Key: p.key}}, At: 1}))
	f.Add(uint8(channelRecords), wire.Encode(records{List: []record{{location: l, Sig: sig}}, Publish: true}))
	f.Fuzz(func(t *testing.T, channel uint8, body []byte) {
		packet := seal(p.pair, p.key, Channel(channel), body)
		receiver{m}.Receive(packet, len(packet), fuzzSource.addr)
		m.lock()
		defer m.mu.Unlock()
		if p.record != nil && p.record.Sig != sig {
			t.Fatalf("a forged record was kept: %+v", p.record)
		}
	})
}

func FuzzSaved(f *testing.F) {
	m, p := fuzzMux(f, nil)
	f.Add(wire.Encode(saved{Version: savedVersion, Records: []record{{location: location{Key: p.key, Advertised: []string{"?"}}}}}))
	f.Fuzz(func(_ *testing.T, data []byte) {
		m.lock()
		defer m.mu.Unlock()
		m.config.Saved = data
		m.restore()
		m.candidates(p)
	})
}

func TestPiecesRejoinInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.IntRange(floorSize, 1500).Draw(t, "limit")
		packet := make([]byte, rapid.IntRange(limit+1, maxPacket).Draw(t, "size"))
		for i := range packet {
			packet[i] = byte(i % 251)
		}
		var r reassembly
		var whole []byte
		for _, piece := range rapid.Permutation(split(packet, limit)).Draw(t, "order") {
			if len(piece) > limit || whole != nil {
				t.Fatalf("a piece of %d bytes, with %d joined already", len(piece), len(whole))
			}
			whole = r.add(partialKey{}, int(piece[5]), int(piece[6]), piece[pieceHeader:])
		}
		if !bytes.Equal(whole, packet) || len(r.order) != 0 {
			t.Fatalf("%d bytes came of %d", len(whole), len(packet))
		}
	})
}

func TestAMessageForANegatedKeyDoesNotOpen(t *testing.T) {
	a, b := wire.KeyFromSeed([32]byte{1}), wire.KeyFromSeed([32]byte{2})
	negated := b.Public()
	negated[31] ^= 0x80
	receiving, _ := pairCipher(b.Exchange(), b.Public(), a.Public(), wire.Hash{})
	for to, want := range map[wire.Key]bool{b.Public(): true, negated: false} {
		sending, err := pairCipher(a.Exchange(), a.Public(), to, wire.Hash{})
		if err != nil {
			t.Fatal(err)
		}
		if _, _, opened := unseal(receiving, seal(sending, a.Public(), Urgent, nil)); opened != want {
			t.Errorf("a message to %s opened: %v", to.Short(), opened)
		}
	}
}
