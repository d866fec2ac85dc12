package lease

import (
	"testing"
	"time"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/view"
)

// lie is a liar's frontier: it has heard no news, and gives the date by its own wall clock.
func (d *device) lie() Frontier {
	s := NewFrontier(0, d.w.org.Scope.Log, nil)
	s.Date = d.now().Wall.UnixMilli()
	return s
}

// ahead returns by how much d's date is ahead of the truth.
func (d *device) ahead() (time.Duration, bool) {
	var v view.View
	d.keeper.Fill(&v)
	date, known := v.Date(d.now())
	return date.Sub(d.now().Wall.Add(-d.skew)), known
}

// wantDates checks every honest device for a while. The date may be ahead by no more than most.
func (w *world) wantDates(t *testing.T, length, most time.Duration) {
	t.Helper()
	for range 50 {
		w.Run(length / 50)
		for _, d := range w.devices {
			if ahead, known := d.ahead(); !d.lying && (!known || ahead < -5*time.Millisecond || ahead > most) {
				t.Fatalf("the date at %s is ahead by %v (known: %v)", d.name, ahead, known)
			}
		}
	}
}

func TestWrongClocksDoNotChangeTheDate(t *testing.T) {
	w := newWorld(t, 7, 3, short)
	for i, d := range append(w.site(1), w.site(2)...) {
		d.skew = []time.Duration{-400 * day, 400 * day}[i/3]
		d.stored = Stored{}
		d.boot()
	}
	w.wantLeases(t, 10*time.Second, w.devices...)
	w.wantDates(t, 2*short, time.Second)
}

func TestLiarsCannotSetTheDateBack(t *testing.T) {
	for liars, fooled := range map[int]bool{2: false, 3: true} {
		w := newWorld(t, 7, 3, short)
		for i := range liars {
			w.gateway(2+i).lying, w.gateway(2+i).skew = true, -day
		}
		move(1, w.laptop(1))
		if !fooled {
			w.wantDates(t, 2*short, time.Second)
		} else if !w.Until(short, func() bool { ahead, _ := w.laptop(1).ahead(); return ahead < -time.Hour }) {
			t.Error("M liars left the date alone, so this test shows nothing")
		}
	}
}

func TestLiarsCannotSetTheDateForward(t *testing.T) {
	w := newWorld(t, 7, 3, short)
	for i := range 2 {
		w.gateway(1+i).lying, w.gateway(1+i).skew = true, day
	}
	for range 200 { // often enough to see a date that is wrong for a moment at each renewal
		w.wantDates(t, short/100, time.Second)
	}
}

func TestALiarCannotSetTheDateForwardAtADeviceThatHasNone(t *testing.T) {
	w := newWorld(t, 7, 3, short)
	w.gateway(1).lying, w.gateway(1).skew = true, day
	d := w.laptop(1)
	d.stored = Stored{}
	d.boot()
	for range 5000 {
		w.Run(5 * time.Millisecond)
		if ahead, known := d.ahead(); known && ahead > time.Minute {
			t.Fatalf("the date is ahead by %v", ahead)
		}
	}
	if _, known := d.ahead(); !known {
		t.Error("it has no date")
	}
}

func TestALaterDateStandsIfNobodyElseAnswers(t *testing.T) {
	w := newWorld(t, 7, 3, long)
	d := w.laptop(1)
	move(1, d)
	w.Run(time.Minute)
	c, now := &d.keeper.calendar, d.now().Boot
	for site, ahead := range []time.Duration{0, 0, day} {
		c.granted(word{voucher: w.gateway(1 + site).key, made: now, frontier: Frontier{Date: c.agreed.date(now + ahead)}}, now, 3)
	}
	d.step()
	w.Run(disputeLength)
	if ahead, _ := d.ahead(); ahead < day-time.Second {
		t.Errorf("two liars hold the date back: it is ahead of theirs by %v", ahead)
	}
}

func TestALiarsLateDateEndsWithItsLies(t *testing.T) {
	w := newWorld(t, 7, 3, short)
	liar := w.gateway(1)
	liar.lying, liar.skew = true, day
	w.wantDates(t, short, day+time.Second)
	liar.lying, liar.skew = false, 0
	liar.boot()
	w.Run(short / 4)
	w.wantDates(t, short, time.Second)
}

func TestASoleVouchersClockIsNotSetBack(t *testing.T) {
	w := newWorld(t, 1, 1, short)
	w.wantDates(t, short/10, soleWait+time.Second) // the first nonces waited that long at the relay
	for _, d := range w.devices {
		d.skew = -day
	}
	w.wantDates(t, short, time.Second)
	w.gateway(1).restart()
	w.wantDates(t, short, time.Second)

	w.gateway(1).skew = day
	w.Run(short)
	w.gateway(1).skew = 0
	w.Run(short / 4)
	w.wantDates(t, short, time.Second)
}

func TestACutOffDeviceKeepsTheDateOrKnowsThatItHasNot(t *testing.T) {
	w := newWorld(t, 7, 3, long)
	d := w.laptop(1)
	move(1, d)
	w.Run(time.Hour)
	d.boot()
	w.wantDates(t, 2*long, time.Second)
	d.skew = -day
	d.restart()
	w.wantDates(t, time.Hour, time.Second)
	d.boot()
	if ahead, known := d.ahead(); known {
		t.Errorf("after a reboot with no lease, the date is taken as known, and is ahead by %v", ahead)
	}
}

func TestASlowGrantLeavesTheDateAlone(t *testing.T) {
	c := calendar{agreed: 1e12}
	c.granted(word{made: time.Minute, frontier: Frontier{Date: c.agreed.date(time.Hour)}}, 2*time.Hour, 1)
	if c.agreed != 1e12 {
		t.Errorf("the date moved by %d ms", c.agreed-1e12)
	}
}

func TestTheDateComesWithTheSwitchToFormat3(t *testing.T) {
	w := newWorld(t, 7, 3, long)
	latest := w.org
	w.org = chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, M: 3, Lease: long, Devices: chaintest.Clinics(7, 3), Cheap: true, Format: 2})
	w.org.Scope = latest.Scope
	for _, d := range w.devices {
		d.stored = Stored{}
		d.boot()
	}
	w.wantLeases(t, 10*time.Second, w.devices...)
	w.Run(time.Minute)
	if _, known := w.laptop(1).ahead(); known {
		t.Fatal("a grant in format 2 has a date")
	}
	w.org = latest
	for _, d := range w.devices {
		d.learn(nil)
	}
	w.Run(5 * time.Second)
	w.wantDates(t, time.Minute, 5*time.Second)
}
