package route

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
)

var (
	ownKey, otherKey = wire.KeyFromSeed([32]byte{1}), wire.KeyFromSeed([32]byte{2}).Public()
	source, stranger = Hop{Addr: netip.MustParseAddrPort("192.0.2.2:2")}, Hop{Addr: netip.MustParseAddrPort("192.0.2.3:3")}
)

// pairNode returns one of two vouchers.
func pairNode(tb testing.TB, saved []byte) *Node {
	r, problems := roster.Empty().Apply(roster.Change{
		Add: []roster.Member{
			{Key: ownKey.Public(), Tunnel: wire.TunnelKey{1}, Name: "a", Networks: []string{"n"}},
			{Key: otherKey, Tunnel: wire.TunnelKey{2}, Name: "b", Networks: []string{"n"}},
		},
		AddVouchers: []wire.Key{ownKey.Public(), otherKey},
		AddAdmins:   []roster.Admin{{Key: wire.KeyFromSeed([32]byte{3}).Public(), Name: "admin1"}},
	})
	if len(problems) > 0 {
		tb.Fatal(problems)
	}
	v := &view.View{Roster: r}
	return New(Config{
		Config: directory.Config{
			Key: ownKey.Public(), Rand: rand.New(rand.NewPCG(1, 2)), Saved: saved,
			Sign:   func(message []byte) wire.Sig { sig, _ := ownKey.Sign(message); return sig },
			Verify: func(claim wire.Claim) bool { return wire.Scope{}.Verify(claim) },
		},
		Listen: netip.MustParseAddrPort("0.0.0.0:1"), View: func() *view.View { return v },
	}, 0)
}

// routedNode is pairNode with a path to the other.
func routedNode(tb testing.TB) *Node {
	n := pairNode(tb, nil)
	n.answered(n.peers.Get(otherKey), peers.Path{Hop: source}, &probe.Probe{Answer: probe.Challenge{At: n.ev.Now}})
	n.Flush()
	return n
}

// settle runs a node's timers for a while.
func settle(n *Node, until time.Duration) {
	for n.Flush(); n.Deadline() < until; n.Flush() {
		n.Tick(n.Deadline())
	}
}

func released(tb testing.TB) []byte {
	data, err := os.ReadFile("testdata/addresses-v1")
	if err != nil {
		tb.Fatal(err)
	}
	return data
}

// releasedRecords is a message that publishes the record in that cache.
func releasedRecords(tb testing.TB) []byte {
	return slices.Concat([]byte{0xa2, 1}, released(tb)[6:], []byte{2, 0xf5})
}

func TestTheCacheOfVersion1Opens(t *testing.T) {
	n := pairNode(t, released(t))
	n.Try(0, otherKey, packet.Urgent, nil, true)
	out := n.Flush()
	if len(out.Sends) != 1 || out.Sends[0].Hop.Addr.String() != "192.0.2.1:41820" || len(out.Dials) != 2 || out.Dials[1].Addr.Port() != 443 {
		t.Errorf("it tried %+v", out)
	}
}

func TestARecordOfVersion1VerifiesAndIsSavedAlike(t *testing.T) {
	n := routedNode(t)
	n.Receive(0, source, packet.Packet{Type: packet.Message, From: otherKey, Channel: packet.Records, Body: releasedRecords(t)})
	if saved := n.Unsaved(); !bytes.HasSuffix(saved, released(t)[5:]) {
		t.Errorf("it saved %x, and dropped %v", saved, n.Stats().Drops)
	}
}

func TestAnAlteredRecordIsRefused(t *testing.T) {
	for name, alter := range map[string]func([]byte) []byte{
		"address":   func(b []byte) []byte { return bytes.Replace(b, []byte(":41820"), []byte(":41821"), 1) },
		"signature": func(b []byte) []byte { b[len(b)-3] ^= 1; return b },
	} {
		n := routedNode(t)
		n.Receive(0, source, packet.Packet{Type: packet.Message, From: otherKey, Channel: packet.Records, Body: alter(releasedRecords(t))})
		if l, drops := n.ev.Dir.Location(otherKey), n.Stats().Drops; l != nil || drops[wire.ErrForged] != 1 {
			t.Errorf("with another %s it kept %+v, and dropped %v", name, l, drops)
		}
	}
}

func FuzzPacket(f *testing.F) {
	wrapped := packet.Packet{Type: packet.Link, Body: []byte{0x40}}.Wrap(packet.Forward, otherKey).Wrap(packet.Forwarded, wire.Key{1})
	for _, seed := range []packet.Packet{{Type: packet.Who}, packet.Packet{Type: packet.Who}.Wrap(packet.Introduce, otherKey), wrapped} {
		f.Add(seed.Append(nil, packet.Pair{}))
	}
	f.Add([]byte{4, 0, 0, 0})
	beacon := pairNode(f, nil).ev.Site.Beacon(3, 0)
	own := ownKey.Public()
	f.Add(bytes.Replace(beacon.Append(nil, packet.Pair{}), own[:], otherKey[:], 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		n := routedNode(t)
		for _, from := range []Hop{source, stranger} {
			n.Receive(0, from, packet.Parse(data, nil))
			n.Flush()
		}
		settle(n, 2*time.Second)
		if got := n.Route(otherKey); got.Kind != None && got.Addr != source.Addr {
			t.Fatalf("the route became %+v", got)
		}
	})
}

// FuzzMessage plays a member that has the pair's key.
func FuzzMessage(f *testing.F) {
	f.Add(uint8(packet.Probes), wire.Encode(probe.Probe{Ask: probe.Challenge{At: 1}, Answer: probe.Challenge{At: 2}, Size: -1, Punch: []netip.AddrPort{{}}}))
	f.Add(uint8(packet.Lookups), slices.Concat([]byte{0x82, 0x81, 0x82, 0x58, 32}, otherKey[:], []byte{0, 1}))
	f.Add(uint8(packet.Records), releasedRecords(f))
	genuine := wire.Encode(pairNode(f, released(f)).ev.Dir.Location(otherKey))
	f.Fuzz(func(t *testing.T, channel uint8, body []byte) {
		n := routedNode(t)
		message := packet.Packet{Type: packet.Message, From: otherKey, Channel: packet.Channel(channel), Body: body}
		for _, p := range []packet.Packet{message, message.Wrap(packet.Forwarded, otherKey)} {
			n.Receive(0, source, p)
			n.Flush()
		}
		settle(n, 2*time.Second)
		if l := n.ev.Dir.Location(otherKey); l != nil && !bytes.Equal(wire.Encode(l), genuine) {
			t.Fatalf("a forged record was kept: %+v", l)
		}
	})
}

func FuzzSaved(f *testing.F) {
	f.Add(released(f))
	f.Add(bytes.Replace(released(f), []byte(":41820"), []byte("?41820"), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		n := pairNode(t, data)
		n.Send(0, otherKey, packet.Urgent, nil)
		settle(n, 5*time.Second)
		if got := n.Route(otherKey); got.Kind != None && got.Kind != Relayed {
			t.Fatalf("the cache alone made the route %+v", got)
		}
	})
}

// A handler that ran inside Send could wait for a lock that its caller holds.
func TestAnEarlyPacketIsDeliveredOnceProvenButNeverBySend(t *testing.T) {
	n := pairNode(t, nil)
	n.Receive(0, source, packet.Packet{Type: packet.Link, Body: []byte{0x40}})
	early := n.Flush().Delivered
	n.Send(0, otherKey, packet.Replica, nil)
	n.peers.Proves(n.peers.Get(otherKey), peers.Path{Hop: source}, n.ev.Now, netip.AddrPort{})
	early = append(early, n.Flush().Delivered...)
	n.Tick(n.Deadline())
	if late := n.Flush().Delivered; len(early) != 0 || len(late) != 1 || late[0].From != otherKey {
		t.Errorf("it delivered %v, and then %v", early, late)
	}
}
