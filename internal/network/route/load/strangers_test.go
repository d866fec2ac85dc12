package load

import (
	"net/netip"
	"testing"
	"time"

	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
)

func newStrangers() *Strangers {
	ev := &event.Context{Now: 24 * time.Hour}
	return NewStrangers(ev, peers.NewTable(ev), 1)
}

func TestARestartedServerAsksMostOfItsClientsInASecond(t *testing.T) {
	const clients = 9800
	n, asked := newStrangers(), map[int]bool{}
	for i := range 2 * clients {
		client := i % clients
		n.ev.Now = time.Hour + time.Duration(i)*time.Second/(2*clients)
		from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(client >> 8), byte(client)}), 41820)
		if !asked[client] && n.MayAskWho(peers.At(from), 0) {
			asked[client] = true
		}
	}
	if len(asked) < clients/2 {
		t.Errorf("it asked %d of %d", len(asked), clients)
	}
}

func TestASourceThatNeverAnswersIsAskedSeldom(t *testing.T) {
	n, thief := newStrangers(), peers.At(netip.MustParseAddrPort("192.0.2.1:1"))
	askedIn := func(length time.Duration) (asked int) {
		for end := n.ev.Now + length; n.ev.Now < end; n.ev.Now += 10 * time.Millisecond {
			if n.MayAskWho(thief, 0) {
				asked++
			}
		}
		return asked
	}
	first, _, later := askedIn(time.Second), askedIn(time.Minute), askedIn(10*time.Second)
	n.ev.Now += time.Minute
	if again := askedIn(time.Second); first != 10 || later != 10 || again != 10 {
		t.Errorf("asked %d times in the first second, %d in ten later ones, and %d after a silence", first, later, again)
	}
}
