package gossip

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// A party is a Mesh with no links of its own, that passes on whatever is new to it.
type party struct {
	Handler
	*Mesh
	held map[string]time.Time
}

func (p *party) ReceiveOrder(from wire.Key, body []byte) bool {
	if _, old := p.held[string(body)]; !old {
		p.held[string(body)] = time.Now()
		p.Spread(body, from, false)
	}
	return true
}

// newPair joins a laptop to its gateway. A datagram takes a millisecond, if lost lets it pass.
func newPair(t *testing.T, far bool, lost func(fromLaptop bool, datagram []byte) bool) (laptop, gateway *party) {
	plan := newPlan(t, []int{2})
	keys := plan.sites[0]
	parties := []*party{{held: map[string]time.Time{}}, {held: map[string]time.Time{}}}
	for i, p := range parties {
		v := &view.View{Self: keys[i], Roster: plan.roster}
		p.Mesh = &Mesh{cfg: Config{View: func() *view.View { return v }, Handler: p}, ctx: context.Background()}
		p.spread.rumours = map[rumourID]*rumour{}
		p.spread.neighbours.Store(&[]neighbour{{key: keys[1-i], voucher: i == 1, far: far, ward: i == 0}})
		arrivals := make(chan []byte, 10_000)
		p.spread.send = func(_ wire.Key, datagram []byte) {
			if !lost(i == 1, datagram) {
				arrivals <- datagram
			}
		}
		go func() {
			for {
				select {
				case datagram := <-arrivals:
					time.Sleep(time.Millisecond)
					parties[1-i].receiveUrgent(keys[i], datagram)
				case <-t.Context().Done():
					return
				}
			}
		}()
	}
	return parties[1], parties[0]
}

func (p *party) begin(body string) {
	p.held[body] = time.Now()
	p.Spread([]byte(body), p.cfg.View().Self, false)
}

// finish lets every wave pass.
func finish() {
	time.Sleep(time.Minute)
	synctest.Wait()
}

func TestALostOrderIsRepaired(t *testing.T) {
	for _, c := range []struct {
		far    bool
		losses int
		within time.Duration
	}{
		{false, 1, 65 * time.Millisecond}, {false, 2, 565 * time.Millisecond}, {false, 4, 2 * time.Second},
		{true, 1, 65 * time.Millisecond}, {true, 2, 185 * time.Millisecond}, {true, 4, 705 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			losses := c.losses
			laptop, gateway := newPair(t, c.far, func(fromLaptop bool, _ []byte) bool {
				if fromLaptop {
					losses--
				}
				return fromLaptop && losses >= 0
			})
			began := time.Now()
			laptop.begin("order")
			finish()
			if at, ok := gateway.held["order"]; !ok || at.Sub(began) > c.within {
				t.Errorf("%+v: it arrived (%t) after %v", c, ok, at.Sub(began))
			}
		})
	}
}

func TestALostAcknowledgementIsRepeatedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent [2]int
		laptop, _ := newPair(t, false, func(fromLaptop bool, _ []byte) bool {
			if fromLaptop {
				sent[0]++
				return false
			}
			sent[1]++
			return sent[1] == 1
		})
		laptop.begin("order")
		finish()
		if sent != [2]int{3, 2} { // the order, its name and a reminder; the name, and that again
			t.Errorf("the laptop and the gateway sent %v datagrams", sent)
		}
	})
}

// Repeating each order to a gateway that is only slow would keep it from ever catching up.
func TestASilentNeighbourHearsOfABurstTwiceASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		offers, others := 0, 0
		laptop, _ := newPair(t, false, func(_ bool, datagram []byte) bool {
			if datagram[0] == offer {
				offers++
			} else {
				others++
			}
			return true
		})
		for i := range 100 {
			laptop.begin(fmt.Sprint("order ", i))
			time.Sleep(50 * time.Millisecond)
		}
		finish()
		if offers != 100 || others > 2*13 {
			t.Errorf("in 13 s it got %d copies of 100 orders, and %d other datagrams", offers, others)
		}
	})
}

func TestOneWantDrawsEachOrderOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		offers := 0
		laptop, gateway := newPair(t, false, func(_ bool, datagram []byte) bool {
			if datagram[0] == offer {
				offers++
			}
			return true
		})
		laptop.begin("order")
		id := idOf([]byte("order"))
		for _, ids := range [][]byte{bytes.Repeat(id[:], maxNames), bytes.Repeat(id[:], maxNames+1), id[:7]} {
			laptop.receiveUrgent(gateway.cfg.View().Self, append([]byte{want}, ids...))
		}
		if finish(); offers != 2 {
			t.Errorf("it sent %d copies; want the first, and one for the want that is well formed", offers)
		}
	})
}

func TestRoundsSlowDownInABurstAndNotAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rounds := 0
		laptop, gateway := newPair(t, false, func(fromLaptop bool, datagram []byte) bool {
			if fromLaptop && datagram[0] != offer {
				rounds++
			}
			return string(datagram[1:]) == "lost" && rounds == 0
		})
		for i := range 100 {
			laptop.begin(fmt.Sprint("order ", i))
			time.Sleep(200 * time.Millisecond)
		}
		if finish(); rounds > 26 { // its own, and its answers to reminders
			t.Errorf("100 orders in 20 s were named in %d datagrams", rounds)
		}
		rounds = 0
		laptop.begin("lost")
		time.Sleep(65 * time.Millisecond)
		if synctest.Wait(); gateway.held["lost"].IsZero() {
			t.Error("a later order was not repaired at once")
		}
		finish()
	})
}
