package overlay

import (
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/timing"
)

func TestAHubsLinksShareOneWindow(t *testing.T) {
	const chunk, window = 8000, 200_000
	w, all := roamers(t, 1, 100)
	hub := w.devices[0]
	write := func(bytes int, to ...*device) (let []*device) {
		return lists.Filter(to, func(d *device) bool { return hub.MayWrite(w.Now(), d.key, bytes) })
	}
	first := write(chunk, all...)
	if len(first) != 1 {
		t.Fatalf("%d links wrote before any was acknowledged", len(first))
	}
	for range 12 {
		for _, d := range first {
			hub.Received(w.Now(), d.key)
		}
		first = write(chunk, all...)
	}
	if len(first) != window/chunk {
		t.Fatalf("%d links wrote at once", len(first))
	}
	if n := len(write(100, all...)); n != len(all) {
		t.Errorf("only %d could send a digest", n)
	}
	rest := all[len(first):]
	if !hub.Received(w.Now(), first[0].key) || hub.Received(w.Now(), first[0].key) {
		t.Error("only the first acknowledgement makes room")
	}
	if again, next := write(chunk, first[1:]...), write(chunk, rest...); len(again) > 0 || len(next) != 1 {
		t.Errorf("one acknowledgement let %d links write again, and %d begin", len(again), len(next))
	}
	if w.pass(time.Second); len(write(chunk, rest...)) != len(first) {
		t.Error("links that never answered have kept their room")
	}
	if w.pass(3 * time.Second); len(write(chunk, all...)) != 1 {
		t.Error("the window did not start afresh after a rest")
	}
	if len(write(10*window, all[0], all[0], all[0])) != 3 {
		t.Error("one transfer by itself had to wait")
	}
	if !all[0].MayWrite(w.Now(), hub.key, chunk) {
		t.Error("a device that is no hub had to wait")
	}
}

func TestAHubsLinksLeaveRoomForAnOrder(t *testing.T) {
	w, all := roamers(t, 1, 100)
	hub := w.devices[0]
	roundTrip := func() int {
		let := lists.Filter(all, func(d *device) bool { return hub.MayWrite(w.Now(), d.key, 8000) })
		for _, d := range let {
			hub.Received(w.Now(), d.key)
		}
		return len(let)
	}
	for range 12 {
		roundTrip()
	}
	full := roundTrip()
	hub.sign()
	if w.pass(lastTurn); roundTrip() > full/3 {
		t.Error("the links keep their room while the order's copies leave")
	}
	if w.pass(2 * timing.Turn); roundTrip() != full {
		t.Error("they do not get it back")
	}
}

// roundTrips counts those that a hub needs to write 8 kB to each of 1,000 callers.
func roundTrips(hub *device, now time.Duration) (trips int) {
	var waiting []wire.Key
	for i := range 1000 {
		waiting = append(waiting, wire.Key{1, byte(i), byte(i >> 8)})
	}
	for ; len(waiting) > 0; trips++ {
		let := lists.Filter(waiting, func(to wire.Key) bool { return hub.MayWrite(now, to, 8000) })
		for _, to := range let {
			hub.Received(now, to)
		}
		waiting = waiting[len(let):]
	}
	return trips
}

func TestAWideHubWritesToAThousandCallersInAFewRoundTrips(t *testing.T) {
	w, _ := roamers(t, 1, 1)
	hub := w.devices[0]
	around := hub.ev.Around
	around.Uplinks = map[wire.Key]directory.Kbits{hub.key: 1_000_000}
	hub.Survey(w.Now(), around)
	if trips := roundTrips(hub, w.Now()); trips > 4 {
		t.Errorf("it took %d", trips)
	}
}

func TestAHubsCallersDoNotKeepAnEntryFromAnotherHub(t *testing.T) {
	w, all := roamers(t, 2, 10)
	hub, other := w.devices[0], w.devices[1]
	if let := lists.Filter(all, func(d *device) bool { return hub.MayWrite(w.Now(), d.key, 8000) }); len(let) == len(all) {
		t.Fatal("no caller had to wait")
	}
	if !hub.MayWrite(w.Now(), other.key, 8000) {
		t.Error("the other hub had to wait")
	}
}
