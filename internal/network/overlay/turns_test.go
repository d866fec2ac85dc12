package overlay

import (
	"maps"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/timing"
)

func isOffer(order wire.Key, s Send) bool { return string(s.Message.Order) == string(order[:]) }

func roamers(t *testing.T, hubs, count int) (w *world, all []*device) {
	t.Parallel()
	w = roaming(t, hubs, count, 0, func(*device, *Surroundings) {})
	return w, w.devices[hubs:]
}

func TestHubsSendFewerCopiesThanTheyHaveCallers(t *testing.T) {
	w, all := roamers(t, 8, 100)
	w.After(0, func() { w.devices[0].sign() })
	copies := w.count(Promise, func(_, to *device, s Send) bool { return s.Message.Kind == Offer && slices.Contains(all, to) })
	if callers := datagram.Turns * len(all); copies < len(all) || copies > callers/2 {
		t.Errorf("%d copies for %d callers", copies, callers)
	}
}

func TestOneBurstOfLossCannotTakeEveryCopy(t *testing.T) {
	w, all := roamers(t, 8, 20)
	end := w.Now() + rtt/2 + lastTurn
	w.drops = func(from, to *device, _ Send) bool {
		return slices.Contains(all, from) || slices.Contains(all, to) && w.Now() < end-timing.Turn/2 // and no check gets through
	}
	w.wantBarred(w.devices[0].sign(), lastTurn+rtt+timing.Grain)
}

func TestLiarsInTheFirstTurnsCostOnlyThoseTurns(t *testing.T) {
	w, all := roamers(t, 8, 1)
	far := all[0].place.Far
	liars := len(far) - 1
	for _, hub := range far[:liars] {
		w.byKey[hub.Key].lying = true
	}
	w.wantBarred(w.byKey[far[liars].Key].sign(), time.Duration(liars)*timing.Turn+rtt/2+timing.Grain, all...)
}

func TestALastHubThatIsTheOnlyOneLeftRepeatsItsCopySoon(t *testing.T) {
	w, all := roamers(t, 8, 1)
	far := all[0].place.Far
	for _, hub := range far[:len(far)-1] {
		w.byKey[hub.Key].off = true
	}
	end := w.Now() + lastTurn + timing.Grain
	w.drops = func(from, to *device, _ Send) bool { return from == all[0] || to == all[0] && w.Now() < end }
	w.wantBarred(w.byKey[far[len(far)-1].Key].sign(), 750*time.Millisecond, all...)
}

func TestATurnIsNotTakenForFull(t *testing.T) {
	turn := datagram.Turn{Index: 2, Last: 3, Far: true}
	if m, _ := Decode(Message{Kind: Ask, Turn: turn}.Encode()); m.Turn != turn || m.Full {
		t.Errorf("it read %+v", m)
	}
}

func TestALateHubIsSentNeitherOrdersNorDials(t *testing.T) {
	w, all := roamers(t, 4, 20)
	late := w.devices[3]
	late.off = true
	w.After(0, func() { w.devices[0].sign() })
	burdens := func(from, to *device, s Send) bool {
		return to == late && slices.Contains(all, from) && (s.Message.Kind == Offer || s.Way == Wide)
	}
	if n := w.count(time.Second, burdens); n > 0 {
		t.Errorf("its callers sent it %d", n)
	}
}

// The roamer lacks the list of a large removal throughout, and loses every copy of the theft's order for a second.
func TestATheftIsRepairedBesideALongList(t *testing.T) {
	w, all := roamers(t, 1, 1)
	hub, healAt := w.devices[0], w.Now()+2*time.Second
	w.drops = func(_, to *device, s Send) bool {
		return s.Message.Kind == 0 || s.Message.Kind == Offer && w.Now() < healAt
	}
	hub.signMany()
	w.pass(time.Second)
	theft := hub.sign()
	w.wantBarred(theft, time.Second+timing.Round, all...)
	w.pass(rtt + timing.AfterOrder + timing.Grain)
	if n := w.count(Promise, func(_, _ *device, s Send) bool { return isOffer(theft, s) }); n > 0 {
		t.Errorf("it was sent %d more times, though the digest showed it", n)
	}
}

// The hubs have barred more keys than the site, and are too busy to answer it.
func TestAnOrderThatNoHubHoldsGoesFirstOnANewConnection(t *testing.T) {
	t.Parallel()
	w := settled(t, 3, 1, 1, 1, 1)
	hub, gateway := w.devices[0], w.devices[3]
	w.drops = crossing(3)
	order := gateway.sign()
	hub.sign()
	hub.sign()
	w.pass(time.Minute)
	connect := func() { gateway.do(func(now time.Duration) { gateway.Connected(now, hub.key) }) }
	w.drops = func(from, to *device, s Send) bool {
		return to == gateway || from == gateway && s.Message.Kind != Offer
	}
	connect()
	w.wantBarred(order, rtt, hub)

	w.drops = nil
	w.pass(time.Minute)
	other := gateway.peers.Find(hub.key)
	other.Said.Digest = 0
	w.After(0, connect)
	if n := w.count(rtt, func(_, _ *device, s Send) bool { return isOffer(order, s) }); n > 0 {
		t.Errorf("it was sent %d more times after the hubs had shown it", n)
	}
}

func TestAnOrderThatNoHubHoldsIsTradedToOneThatIsAhead(t *testing.T) {
	w, hub, gateway := deafGateway(t)
	order := gateway.sign()
	hub.sign()
	hub.sign()
	w.pass(time.Minute)
	if !slices.ContainsFunc(gateway.drawn(hub), func(s Send) bool { return isOffer(order, s) }) {
		t.Error("the hub's ask did not draw it")
	}
}

// bySatellite moves the last roamer to a line with a round trip of 650 ms, and has the hubs learn that from an order.
func bySatellite(w *world) *device {
	far := w.devices[len(w.devices)-1]
	w.queues = map[*device]time.Duration{far: 550 * time.Millisecond}
	far.do(func(now time.Duration) {
		moved := far.ev.Around
		moved.Moves++
		far.Survey(now, moved)
	})
	w.pass(settling)
	w.devices[0].sign()
	w.pass(settling)
	w.pass(timing.IdleCheck / 2) // away from the checks, which began with the world
	return far
}

func TestAFarCallerLeadsItsTurn(t *testing.T) {
	w, all := roamers(t, 4, 40)
	far := bySatellite(w)
	hub := w.byKey[far.place.Far[0].Key]
	var sentTo []*device
	w.drops = func(from, to *device, s Send) bool {
		if from == hub && s.Message.Kind == Offer && slices.Contains(all, to) {
			sentTo = append(sentTo, to)
		}
		return false
	}
	if hub.sign(); slices.Index(sentTo, far) != 0 || len(sentTo) < 5 {
		t.Errorf("its copy has place %d of %d", slices.Index(sentTo, far), len(sentTo))
	}
}

func TestAFarCallersTurnsComeRoundAgainAtOnce(t *testing.T) {
	w, _ := roamers(t, 4, 1)
	far := bySatellite(w)
	end := w.Now() + rtt/2 + lastTurn + timing.Turn/2
	w.drops = func(from, to *device, _ Send) bool { return from == far || to == far && w.Now() < end }
	w.wantBarred(w.devices[0].sign(), lastTurn+timing.Turn+rtt+timing.Grain, far)
}

func TestALargeOrderLeavesAHubNoFasterThanAnOrdinaryOne(t *testing.T) {
	w, all := roamers(t, 1, 200)
	bytesAt, reached := map[time.Duration]int{}, map[*device]bool{}
	w.drops = func(_, to *device, s Send) bool {
		if len(s.Message.Order) > 1000 {
			bytesAt[w.Now()] += len(s.Message.Order)
			reached[to] = true
		}
		return false
	}
	hub, key := w.devices[0], wire.Key{1}
	hub.v = &view.View{Self: hub.key, Roster: w.roster, Barred: map[wire.Key]struct{}{key: {}}}
	order := Order{Body: key[:], Brief: make([]byte, 2000), From: hub.key, Bars: []wire.Key{key}}
	hub.do(func(now time.Duration) { hub.Spread(now, order) })
	w.pass(timing.Turn + timing.Grain)
	if most := slices.Max(slices.Collect(maps.Values(bytesAt))); most > 1000*len(all) || len(reached) < len(all) {
		t.Errorf("%d bytes left at once, and %d devices have had a copy", most, len(reached))
	}
}

func TestAFarCallerWaitsForNoTurn(t *testing.T) {
	w, _ := roamers(t, 4, 1)
	far := bySatellite(w)
	hubs := far.place.Far
	for _, hub := range hubs[:len(hubs)-1] {
		w.byKey[hub.Key].lying = true
	}
	w.wantBarred(w.byKey[hubs[len(hubs)-1].Key].sign(), rtt/2+timing.Grain, far)
}

// burst returns how many copies of a new order a hub sends to some callers at once.
func burst(hub *device, callers []*device) (copies int) {
	hub.w.After(0, func() { hub.sign() })
	return hub.w.count(timing.Grain, func(from, to *device, s Send) bool {
		return from == hub && s.Message.Kind == Offer && slices.Contains(callers, to)
	})
}

func TestFullQueuesMakeNoCallerFar(t *testing.T) {
	w, all := roamers(t, 4, 100)
	calm := burst(w.devices[0], all)
	w.pass(settling)
	w.queues = map[*device]time.Duration{}
	for _, hub := range w.devices[:4] {
		w.queues[hub] = 500 * time.Millisecond
	}
	w.pass(3 * settling)
	if queued := burst(w.devices[0], all); queued > calm+len(all)/10 {
		t.Errorf("%d copies left at once, where %d had in calm", queued, calm)
	}
}

func TestCallersThatAllSayThatTheyAreFarAddLittleToABurst(t *testing.T) {
	w, all := roamers(t, 4, 200)
	calm := burst(w.devices[0], all)
	w.forge = func(_ *device, m *Message) { m.Turn.Far = true }
	w.pass(settling)
	if far := burst(w.devices[0], all); far > calm+len(all)/10 {
		t.Errorf("%d copies left at once, where %d had before", far, calm)
	}
}
