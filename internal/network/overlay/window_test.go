package overlay

import (
	"testing"
	"time"

	"qmesh/internal/base/lists"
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
