package lease

import (
	"slices"
	"testing"
	"time"
)

func TestASiteRenewsTogether(t *testing.T) {
	offSite := func(size int) int {
		w := sizedWorld(t, 1, 10, size, 3, long)
		gateway := w.gateway(1)
		gateway.links = w.site(1)[1:]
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

func TestARoutineRoundAsksABareQuorumAndAllAreHeardFrom(t *testing.T) {
	const sites = 40
	w := newWorld(t, sites, 3, long)
	g := w.gateway(1)
	q := g.keeper.facts.Roster.Authority().Q()
	w.Run(long / 10)
	for range day / time.Minute {
		if w.Run(time.Minute); w.laptop(1).keeper.Status(w.laptop(1).now()).Left < long*92/100 {
			t.Fatal("a connected device's lease ran down")
		}
		for site := 2; site <= sites; site++ {
			if at, _ := g.keeper.Heard(w.gateway(site).key); g.now().Boot-at > long/10 {
				t.Fatalf("site %d last answered %v ago, which is more than two rounds", site, g.now().Boot-at)
			}
		}
	}
	answered := 0
	for _, at := range g.keeper.confirm.answers {
		if at >= g.keeper.confirm.asked {
			answered++
		}
	}
	if answered != q {
		t.Errorf("%d answered the last round, and a quorum is %d", answered, q)
	}
}

// The dead are the very vouchers that a routine round asks first.
func TestARoutineRoundGetsPastTheDead(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		w := newWorld(t, 40, 3, 41*time.Minute) // the shortest lease with routine rounds
		g := w.gateway(1)
		a := g.keeper.facts.Roster.Authority()
		i, _ := a.VoucherIndex(g.key)
		c, others := &g.keeper.confirm, slices.Concat(a.Vouchers[i+1:], a.Vouchers[:i])
		for n := range len(a.Vouchers) - a.Q() {
			w.byKey[others[(c.reached+n)%len(others)]].keeper = nil
		}
		if cutOff {
			move(1, w.site(1)...)
			w.Run(a.Lease + time.Minute)
			move(0, w.site(1)...)
			w.wantLeases(t, 5*time.Second, w.site(1)...)
		} else if due := c.due; !w.Until(due-g.now().Boot+time.Minute, func() bool { return c.asOf >= due }) {
			t.Error("not confirmed within a minute")
		}
	}
}

// A relay can replay a question, and a voucher whose downlink is dead goes on asking.
func TestASiteThatOnlyAsksIsNotShownAsHeard(t *testing.T) {
	w := newWorld(t, 10, 3, long)
	g, dark := w.gateway(1), w.gateway(2)
	move(1, w.site(2)...)
	w.Run(day)
	g.receive(dark, Message{Ask: &Nonce{}})
	if at, _ := g.keeper.Heard(dark.key); g.now().Boot-at < day {
		t.Errorf("a site that has been cut off for a day was last heard %v ago", g.now().Boot-at)
	}
}

func TestNoLeaseOutlastsWhatAnotherSiteShowsForIt(t *testing.T) {
	const sites = 40
	w := newWorld(t, sites, 3, long)
	here := w.gateway(1)
	w.Run(long / 4)
	for range 144 {
		w.Run(10 * time.Minute)
		for site := 2; site <= sites; site++ {
			heard, _ := here.keeper.Heard(w.gateway(site).key)
			laptop := w.laptop(site)
			if left, shown := laptop.keeper.Status(laptop.now()).Left, LeftAtMost(long, here.now().Boot-heard); left > shown {
				t.Fatalf("site %d, if cut off now, has %v left and is shown with %v", site, left, shown)
			}
		}
	}
}
