package lease

import (
	"strings"
	"testing"
	"time"

	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// giveAccess has the admins end the access of the first site's laptop, the locum, after a time.
func (w *world) giveAccess(length time.Duration) {
	d := w.laptop(1)
	w.signed = d.now().Wall.Add(-d.skew)
	w.org.Append(w.org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: d.key, Expires: roster.Expiry(w.signed.Add(length).Unix())}}}))
	for _, d := range w.devices {
		d.learn(nil)
	}
}

func (d *device) refusesLocum() bool {
	var v view.View
	d.keeper.Fill(&v)
	locum, _ := d.w.org.Head.Roster.Member(d.w.laptop(1).key)
	return v.Expired(locum, d.now())
}

// wantLocum checks every honest device for a while.
func (w *world) wantLocum(t *testing.T, length time.Duration, refused bool) {
	t.Helper()
	for range 200 {
		w.Run(length / 200)
		for _, d := range w.devices {
			if !d.lying && d.refusesLocum() != refused {
				t.Fatalf("%s refuses the locum: %v", d.name, !refused)
			}
		}
	}
}

// powerCut reboots every machine, with no battery and a clock that is wrong by skew.
func (w *world) powerCut(length, skew time.Duration) {
	for _, d := range w.devices {
		d.keeper = nil
	}
	w.Run(length)
	for _, d := range w.devices {
		d.skew, d.machine.Battery = skew, false
		d.boot()
	}
}

func (w *world) setClocks(skew time.Duration) {
	for _, d := range w.devices {
		d.skew = skew
	}
}

const backTo1970 = -1_800_000_000 * time.Second

func TestClocksFromBeforeTheLogGiveNoDate(t *testing.T) {
	w := newWorld(t, 7, 3, long)
	w.giveAccess(time.Hour)
	w.powerCut(2*time.Hour, backTo1970) // so no device sees the access end
	w.wantLeases(t, 10*time.Second, w.devices...)
	w.wantLocum(t, time.Hour, true)
}

func TestTheDateComesSoonAfterTheClocksAreSet(t *testing.T) {
	w := newWorld(t, 7, 3, long)
	w.giveAccess(day)
	w.powerCut(time.Minute, backTo1970)
	w.Run(15 * time.Second)
	w.setClocks(0)
	w.Run(30 * time.Second)
	w.wantDates(t, time.Minute, 5*time.Second)
	w.wantLocum(t, time.Minute, false)
}

func TestTheDateIsNeverEarlierThanTheLogs(t *testing.T) {
	w := newWorld(t, 7, 3, long)
	w.powerCut(time.Minute, -time.Hour)
	w.wantLeases(t, 10*time.Second, w.devices...)
	w.giveAccess(time.Minute)
	w.wantLocum(t, 50*time.Second, false)
	w.Run(10 * time.Second)
	w.wantLocum(t, time.Hour, true)
}

func TestAnAccessThatHasEndedStaysEndedUntilTheAdminsGiveAnother(t *testing.T) {
	w := newWorld(t, 7, 3, long)
	w.giveAccess(3 * time.Hour)
	w.Run(3*time.Hour + 5*time.Second)
	w.powerCut(time.Minute, -time.Hour) // as with a clock that is saved to a file every hour
	w.wantLocum(t, 10*time.Minute, true)
	w.giveAccess(day)
	w.wantLocum(t, time.Minute, false)
}

func TestAJumpToTheFutureEndsNoLaterAccess(t *testing.T) {
	w := newWorld(t, 7, 3, short)
	w.giveAccess(300 * day)
	w.setClocks(1000 * day)
	w.Run(short)
	w.wantLocum(t, time.Second, true)
	w.setClocks(0)
	w.Run(short)
	w.giveAccess(day)
	w.wantLocum(t, short, false)
}

func TestALiarEndsNoAccessForGood(t *testing.T) {
	w := newWorld(t, 7, 3, long)
	w.giveAccess(2 * day)
	d := w.laptop(2)
	move(1, d)
	w.Run(time.Minute)
	c, now := &d.keeper.calendar, d.now().Boot
	for site, ahead := range []time.Duration{0, 3 * day, 3 * day} {
		c.granted(word{voucher: w.gateway(1 + site).key, made: now, frontier: Frontier{Date: c.agreed.date(now + ahead)}}, now, 3)
	}
	d.step()
	if w.Run(time.Minute); !d.refusesLocum() {
		t.Fatal("the liars' date never stood, so this test shows nothing")
	}
	move(0, d)
	w.Run(long / 10)
	w.wantLocum(t, time.Hour, false)
}

func TestALogThatIsDatedAheadIsNamedUntilTheNextEntry(t *testing.T) {
	w := newWorld(t, 7, 3, short)
	w.giveAccess(14 * day)
	d := w.laptop(2)
	warnings := func() string { return strings.Join(d.keeper.Status(d.now()).Warnings(), "\n") }
	w.signed = w.signed.Add(2 * day)
	w.powerCut(time.Minute, 0)
	if w.Run(time.Minute); !strings.Contains(warnings(), "is dated 47h5") {
		t.Errorf("it warns %q", warnings())
	}
	w.giveAccess(14 * day)
	if w.Run(time.Minute); warnings() != "" || d.refusesLocum() {
		t.Errorf("after the next entry it warns %q, and refuses the locum: %t", warnings(), d.refusesLocum())
	}
}

func TestAClockThatIsFastAtABootStartsNoRuleAndEndsNoAccessForGood(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	w.giveAccess(8 * time.Hour)
	d := w.laptop(1)
	move(1, d)
	d.skew = 9 * time.Hour
	d.boot()
	for range 2 {
		if w.Run(time.Minute); !d.leased() || d.hasStarted(time.Minute-d.skew) || len(d.keeper.calendar.ended) > 0 {
			t.Fatalf("leased: %t, started early: %t, ended for good: %v", d.leased(), d.hasStarted(time.Minute-d.skew), d.keeper.calendar.ended)
		}
		d.restart()
	}
	move(0, d)
	w.Run(2 * time.Hour)
	if w.wantLocum(t, time.Minute, false); !d.hasStarted(-5*time.Second - d.skew) {
		t.Error("rules still start late after a renewal")
	}
}

func TestAnAccessThatEndsBetweenTwoBootsStaysEnded(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	w.giveAccess(3 * time.Hour)
	d := w.laptop(1)
	move(1, d)
	d.keeper = nil
	w.Run(2 * time.Hour)
	d.boot()
	w.Run(time.Hour + time.Minute)
	d.skew = -30 * time.Minute
	d.boot()
	if ahead, known := d.ahead(); known && ahead < -time.Minute {
		t.Errorf("the date has gone back by %v, to before the end", -ahead)
	}
}
