package lease

import (
	"testing"
	"time"
)

func TestASiteRenewsTogether(t *testing.T) {
	t.Parallel()
	offSite := func(size int) int {
		w := build(t, plan{seed: 1, sites: 10, size: size, m: 3, length: long})
		gateway := w.gateway(1)
		w.Run(3 * time.Hour)
		gateway.offSite = 0
		w.Run(5 * day)
		for _, d := range w.site(1) {
			if left := d.keeper.Status(d.now()).Left; left < long*9/10 {
				t.Errorf("%s has %v left", d.name, left)
			}
		}
		return gateway.offSite
	}
	if few, many := offSite(3), offSite(70); many > few*11/10 {
		t.Errorf("a gateway sent %d messages off site for 3 devices, and %d for 70", few, many)
	}
}

func TestCallsCannotWearADeviceOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 3, long)
	d := w.laptop(1)
	for caller, most := range map[*device]int{w.gateway(1): 2*20 + 1, w.gateway(2): 25} {
		d.sent = 0
		for range day / time.Minute {
			d.receive(caller, Message{Call: true})
			w.Run(time.Minute)
		}
		if d.sent > most {
			t.Errorf("called each minute by %s, it sent %d messages in a day", caller.name, d.sent)
		}
	}
}

func TestLeasesStayFull(t *testing.T) {
	t.Parallel()
	const sites = 40
	w := newWorld(t, sites, 3, long)
	w.Run(long / 10)
	for range day / time.Minute {
		if w.Run(time.Minute); w.laptop(1).keeper.Status(w.laptop(1).now()).Left < long*92/100 {
			t.Fatal("a connected device's lease ran down")
		}
	}
}

// The dead are the whole panel and those next in line, and nobody has been told.
func TestLeasesGetPastTheDead(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	for _, cutOff := range []bool{false, true} {
		w := newWorld(t, 40, 3, 41*time.Minute)
		a := w.org.Head.Roster.Authority()
		for _, key := range a.Vouchers[:len(a.Vouchers)-a.Q()] {
			w.byKey[key].keeper = nil
		}
		site := w.site(w.byKey[a.Vouchers[len(a.Vouchers)-1]].site)
		if cutOff {
			move(1, site...)
			w.Run(a.Lease + time.Minute)
			move(0, site...)
			w.survey((*device).up)
			w.wantLeases(t, 5*time.Second, site...)
		} else if h := &site[0].keeper.holder; !w.Until(h.due-w.Now+time.Minute, func(was time.Duration) func() bool {
			return func() bool { return h.end > was }
		}(h.end)) {
			t.Error("not renewed within a minute")
		}
	}
}

// A relay can replay a question, and a voucher whose downlink is dead goes on asking.
func TestASiteThatOnlyAsksIsNotShownAsHeard(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 3, long)
	g, dark := w.gateway(1), w.gateway(2)
	move(1, w.site(2)...)
	w.Run(day)
	g.receive(dark, Message{Ask: &Nonce{}})
	if at, _ := g.keeper.Heard(dark.key); g.now().Boot-at < day {
		t.Errorf("a site that has been cut off for a day was last heard %v ago", g.now().Boot-at)
	}
}
