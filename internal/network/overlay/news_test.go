package overlay

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/timing"
)

// Links alone would take several hops round a ring of 60.
func TestAnOrderCrossesTheWideAreaOnce(t *testing.T) {
	t.Parallel()
	w := settled(t, 60, slices.Repeat([]int{5}, 60)...)
	w.wantBarred(w.plain(7).sign(), rtt/2+5*time.Millisecond)
}

func TestOneLostDatagramCostsNoSecondCrossing(t *testing.T) {
	t.Parallel()
	w := settled(t, 60, slices.Repeat([]int{5}, 60)...)
	lost := map[*device]bool{}
	w.drops = func(from, to *device, s Send) bool {
		first := s.Message.Kind == Offer && from.site != to.site && to == w.sites[to.site][0] && !lost[to]
		lost[to] = lost[to] || first
		return first
	}
	w.wantBarred(w.plain(7).sign(), rtt/2+5*time.Millisecond)
}

func TestAnotherHubFinishesAFanOutThatAThinUplinkDrops(t *testing.T) {
	t.Parallel()
	w := settled(t, 60, slices.Repeat([]int{1}, 60)...)
	first, room := w.sites[7][0], 1
	w.drops = func(from, _ *device, s Send) bool {
		if from != first || s.Message.Kind != Offer {
			return false
		}
		room--
		return room < 0
	}
	w.wantBarred(first.sign(), rtt+5*time.Millisecond)
}

func TestAnyOneBorderTellsItsWholeSiteInFewCopies(t *testing.T) {
	t.Parallel()
	const size = 70
	w := settled(t, 60, append([]int{size}, slices.Repeat([]int{2}, 59)...)...)
	site, borders := w.sites[0], 0
	for _, border := range site[1:] {
		if len(linksOffSite(border)) == 0 {
			continue
		}
		borders++
		w.drops = func(from, to *device, s Send) bool {
			return s.Message.Kind == Offer && (from == site[0] || from.site != 0 && to.site == 0 && to != border)
		}
		order := w.plain(1).sign()
		copies := w.count(lastTurn+rtt+20*time.Millisecond, func(from, to *device, s Send) bool {
			return s.Message.Kind == Offer && from != site[0] && from.site == 0 && to.site == 0
		})
		w.wantBarred(order, 0, site...)
		if copies > 4*size {
			t.Errorf("%d copies crossed a LAN of %d", copies, size)
		}
		w.drops = nil
		w.pass(time.Minute)
	}
	if borders != 3 {
		t.Errorf("%d borders", borders)
	}
}

func TestALostOrderIsRepaired(t *testing.T) {
	for name, site := range map[string]int{"on a LAN": 0, "far away": 1} {
		for _, losses := range []int{1, 3} {
			t.Run(name, func(t *testing.T) {
				w := settled(t, 1, 2, 1)
				to, left := w.sites[site][1-site], losses
				w.drops = func(_, dest *device, s Send) bool {
					if dest == to && s.Message.Order != nil {
						left--
					}
					return dest == to && s.Message.Order != nil && left >= 0
				}
				w.wantBarred(w.sites[0][0].sign(), time.Duration(losses)*timing.Round, to)
			})
		}
	}
}

func TestARemovalCostsADeviceFewBytes(t *testing.T) {
	w := coOp(t)
	const orderSize, overhead = 700, 90
	received := map[*device]int{}
	w.At(w.Now(), func() { w.sites[30][1].sign() })
	w.count(20*time.Second, func(_, to *device, s Send) bool {
		if received[to] += overhead + s.Message.Size(); s.Message.Order != nil {
			received[to] += orderSize
		}
		return false
	})
	total := 0
	for _, size := range received {
		total += size
	}
	if mean := total / len(w.devices); mean > 5000 || len(received) != len(w.devices) {
		t.Errorf("%d devices received %d bytes each", len(received), mean)
	}
}

func TestABurstIsCheckedInRounds(t *testing.T) {
	w := settled(t, 1, 8)
	gateway, deaf := w.sites[0][0], w.plain(0)
	var last wire.Key
	for i := range 100 {
		w.After(time.Duration(i)*20*time.Millisecond, func() { last = gateway.sign() })
	}
	w.drops = func(_, to *device, s Send) bool { return to == deaf && s.Message.Order != nil }
	asks := w.count(2*time.Second, func(from, to *device, s Send) bool { return from == gateway && to == deaf && s.Message.Kind == Ask })
	if asks > 9 {
		t.Errorf("%d asks in 2 s", asks)
	}
	w.drops = nil
	if w.wantBarred(last, time.Second); len(deaf.barredAt) != 100 {
		t.Errorf("it has %d of the orders", len(deaf.barredAt))
	}
}

func TestOneWantDrawsEachOrderOnce(t *testing.T) {
	w := settled(t, 1, 2)
	gateway, d := w.sites[0][0], w.sites[0][1]
	order := gateway.sign()
	w.pass(time.Second)
	gateway.Receive(w.Now(), d.key, Message{Kind: Want, Names: slices.Repeat([]datagram.Name{datagram.NameOf(order[:])}, datagram.MaxNames)})
	if sends := gateway.Drain().Sends; len(sends) != 1 {
		t.Errorf("%d datagrams", len(sends))
	}
}

func TestAStrangerIsToldNothing(t *testing.T) {
	w := settled(t, 1, 2)
	gateway, stranger := w.sites[0][0], wire.Key{1}
	order := gateway.sign()
	for _, m := range []Message{{Kind: Want, Names: []datagram.Name{datagram.NameOf(order[:])}}, {Kind: Ask, Nonce: 7, Digest: 1 << 63}} {
		gateway.Receive(w.Now(), stranger, m)
		gateway.Receive(w.Now(), order, m)
	}
	if got, want := gateway.Drain().Sends, []Send{{To: stranger, Message: Message{Kind: Answer, Nonce: 7}}}; !reflect.DeepEqual(got, want) {
		t.Errorf("it sent %+v", got)
	}
}

func FuzzReceive(f *testing.F) {
	for _, m := range []Message{{Kind: Offer, Order: []byte("x")}, {Kind: Have, Names: []datagram.Name{{1}}}, {Kind: Answer, Silent: []byte{255, 255}}} {
		if len(m.Encode()) != m.Size() {
			f.Errorf("Size is wrong for %+v", m)
		}
		f.Add(m.Encode())
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		w := settled(t, 2, 1, 1)
		if m, err := Decode(datagram); err == nil {
			d := w.devices[0]
			d.do(func(now time.Duration) { d.Receive(now, w.devices[1].key, m) })
		}
		w.wantBarred(w.devices[1].sign(), rtt)
	})
}

func TestAReplayedAskDrawsOrdersOnlyNowAndThen(t *testing.T) {
	w := settled(t, 2, 1, 1)
	d, asker := w.devices[0], w.devices[1]
	d.sign()
	w.pass(time.Second)
	for range 100 {
		d.Receive(w.Now(), asker.key, Message{Kind: Ask, Flags: Linked, Digest: 1 << 63})
	}
	if n := len(slices.DeleteFunc(d.Drain().Sends, func(s Send) bool { return s.Message.Kind == Answer })); n != 1 {
		t.Errorf("%d datagrams beside the answers", n)
	}
}
