package tunnel_test

import (
	"testing"
	"time"

	"qmesh/internal/base/batch"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/ippacket"
	. "qmesh/internal/device/tunnel/tunneltest"
)

func TestNoBatchOutlastsABarALapseOrASleep(t *testing.T) {
	for name, c := range map[string]struct {
		happen func(w *World, judge, peer *Node)
		passes bool
	}{
		"a bar":            {happen: func(_ *World, judge, peer *Node) { judge.Quietly(Bar(peer)) }},
		"a shorter lease":  {happen: func(_ *World, judge, _ *Node) { judge.Quietly(LeaseUntil(1)) }},
		"the lease's end":  {happen: func(*World, *Node, *Node) { time.Sleep(time.Minute) }},
		"a sleep":          {happen: func(w *World, _, peer *Node) { sleepBeside(w, peer) }},
		"any other change": {happen: func(_ *World, judge, _ *Node) { judge.Quietly(LeaseUntil(time.Hour)) }, passes: true},
	} {
		for _, direction := range []string{"leaving", "arriving", "half written"} {
			SimulateCase(t, name+", "+direction, func(t *testing.T) {
				w := newWorld(t, "gateway", "a", "b")
				a, b := w.Up("a"), w.Up("b")
				Stream(a, b)
				before, order, judge, peer := b.Got(a), b.Inbound(), b, a
				if direction == "leaving" {
					order, judge, peer = a.Outbound(), a, b
				}
				judge.Quietly(LeaseUntil(w.Now().Boot + time.Minute))
				if direction == "half written" {
					b.Host.Written = func() { c.happen(w, b, a) }
					b.Admit(a.Member, room(a, b), room(a, b))
					before++
				} else {
					ahead := order.Take(batch.AllFlows)
					a.SendTo(b)
					time.Sleep(time.Second)
					c.happen(w, judge, peer)
					order.Finish(ahead, batch.AllFlows, func() {})
				}
				time.Sleep(time.Second)
				if passed := b.Got(a) > before; passed != c.passes {
					t.Errorf("the packet passed: %v", passed)
				}
			})
		}
	}
}

// sleepBeside has every device sleep, and only one sync again.
func sleepBeside(w *World, synced *Node) {
	w.Slept.Store(int64(view.WakeGap))
	synced.Quietly(func(v *view.View) { v.Slept = view.WakeGap })
}

func room(from, to *Node) []byte {
	return append(make([]byte, ippacket.Headroom), Datagram(from.Member.Addr, to.Member.Addr)...)
}
