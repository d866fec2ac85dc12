package lease

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

const (
	short = 2 * time.Minute
	long  = 48 * time.Hour
)

func TestACutOffSiteLastsWarnsLapsesAndRecovers(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{short, long} {
		w := newWorld(t, 7, 3, length)
		w.loss = 0.02
		d := w.laptop(1)
		if got := w.lasts(d, 2*length); got != 2*length {
			t.Fatalf("a connected device lapsed after %v", got)
		}
		move(1, w.site(1)...)
		if got := w.lasts(d, 2*length); got < length*9/10 || got > length {
			t.Errorf("a lease of %v lasted %v", length, got)
		}
		w.Run(length / 10)
		move(0, w.site(1)...)
		w.wantLeases(t, 5*time.Second, w.site(1)...)
		w.Run(time.Second)
		if want := []view.Kind{view.Leased, view.LeaseEnding, view.Lapsed, view.Leased}; !slices.Equal(d.events, want) {
			t.Errorf("events %v, want %v", d.events, want)
		}
	}
}

func TestLiarsBesideAnHonestGatewayCannotProlongALease(t *testing.T) {
	t.Parallel()
	for liars, lapses := range map[int]bool{2: true, 3: false} {
		w := newWorld(t, 7, 3, short)
		for i := range liars {
			w.gateway(2 + i).lying = true
		}
		move(1, w.site(1)...)
		w.Run(short)
		if got := w.laptop(1).leased(); got == lapses {
			t.Errorf("with %d liars and M = 3, leased is %v after L", liars, got)
		}
	}
}

func TestLiarsCannotShortenALeaseWithOldGrants(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	d := w.laptop(1)
	for _, key := range w.org.Head.Roster.Anchors(d.key)[:2] {
		w.byKey[key].lying, w.byKey[key].lieAge = true, long-time.Hour
	}
	w.Run(2 * long)
	if left := d.keeper.Status(d.now()).Left; left < long*9/10 {
		t.Errorf("%v left", left)
	}
}

func TestReplayedGrantsAreWorthNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, short)
	d := w.laptop(1)
	d.recorded = true
	d.restart()
	w.Run(short / 4)
	move(1, d)
	w.Run(short)
	for _, reset := range []func(){func() {}, d.restart, d.boot} {
		reset()
		w.Run(Settle)
		for _, replay := range w.tape {
			replay()
		}
		if len(w.tape) < 3 || d.leased() {
			t.Fatalf("leased is %v after %d replays", d.leased(), len(w.tape))
		}
	}
}

// The gateway's age is still under L, but it has missed the removal.
func TestAnAgedGrantDoesNotReopenALapsedDevice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	w.gateway(2).lying, w.gateway(3).lying = true, true
	d := w.laptop(1)
	d.sleep(long, func() {})
	move(1, w.site(1)...)
	stolen := w.remove()
	w.After(time.Minute, func() { // a liar launders its nonce, as one that will take any age
		w.gateway(1).receive(d, Message{Request: &Request{Nonce: d.keeper.mint.nonce(d.now().Boot)}})
	})
	if w.Until(time.Hour, d.leased) {
		t.Fatal("it reopened in a site that has not heard of the removal")
	}
	move(0, w.site(1)...)
	if w.wantLeases(t, 5*time.Second, d); !d.orders[stolen] {
		t.Error("it reopened before it held the order")
	}
}

func TestAWakeClosesTheGateUntilTheDeviceHasSynced(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{time.Minute, 2 * long} {
		w := newWorld(t, 7, 3, long)
		d := w.laptop(1)
		var stolen wire.Key
		d.sleep(length, func() { stolen = w.remove() })
		if w.wantLeases(t, time.Second, d); !d.orders[stolen] {
			t.Errorf("after sleeping %v it opened before it held the order", length)
		}
	}
}

// With M = 1 a gateway's own grant is a whole renewal, and a short sleep leaves its age usual.
func TestAGatewayThatWakesGrantsNothingUntilItHasSynced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1, long)
	g, d := w.gateway(1), w.laptop(1)
	var stolen wire.Key
	d.sleep(0, func() { g.sleep(time.Hour, func() { stolen = w.remove() }) })
	d.slept += time.Hour
	if !w.Until(time.Second, func() bool { return g.leased() || d.leased() }) || !g.orders[stolen] {
		t.Error("the site did not open, or did before its gateway held the order")
	}
	if w.wantLeases(t, time.Second, g, d); !d.orders[stolen] {
		t.Error("the laptop opened before it held the order")
	}
}

func TestWhatAStoredLeaseIsWorth(t *testing.T) {
	t.Parallel()
	const off = 10 * time.Hour
	for name, c := range map[string]struct {
		before, during func(*device)
		restart        bool
		lasts          bool
	}{
		"restart":                         {restart: true, lasts: true},
		"restart, clock in 1970":          {during: func(d *device) { d.skew = -57 * 365 * day }, restart: true, lasts: true},
		"restart, the id gains an offset": {during: func(d *device) { d.machine = clock.Machine{BootID: d.machine.BootID + " -60 0"} }, restart: true, lasts: true},
		"restart, with another offset": {during: func(d *device) {
			d.machine, d.booted = clock.Machine{BootID: d.machine.BootID + " -60 0"}, d.booted+time.Minute
		}, restart: true},
		"reboot":                  {lasts: true},
		"reboot, no battery":      {during: func(d *device) { d.machine.Battery = false }},
		"reboot, clock in 1970":   {during: func(d *device) { d.skew = -57 * 365 * day }},
		"reboot, clock in 2099":   {during: func(d *device) { d.skew = 72 * 365 * day }},
		"clock set back, reboot":  {before: func(d *device) { d.skew = -15 * time.Hour }, lasts: true},
		"clock set ahead, reboot": {before: func(d *device) { d.skew = 15 * time.Hour }, lasts: true},
		"clock stepped, but not the hardware's, reboot": {
			before: func(d *device) { d.skew, d.machine.Lag = 5*time.Hour, 5*time.Hour },
			during: func(d *device) { d.skew, d.machine.Lag = 0, 0 }, lasts: true,
		},
		"local time, and less than an hour left": {during: func(d *device) { d.skew, d.machine.Missed = 17*time.Hour+30*time.Minute, time.Hour }},
		"local time, and the clock shows no time off": {
			before: func(d *device) { d.skew, d.machine.Missed = time.Minute, time.Hour },
			during: func(d *device) { d.skew = -off },
		},
		"clock in 1970 throughout": {before: func(d *device) { d.skew = -57 * 365 * day }, lasts: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4, 2, long)
			d, cut := w.laptop(1), w.Now
			move(1, d)
			w.Run(20 * time.Hour)
			if c.before != nil {
				c.before(d)
				d.step()
			}
			d.keeper = nil
			if w.Run(off); c.during != nil {
				c.during(d)
			}
			if c.restart {
				d.restart()
			} else {
				d.boot()
			}
			if w.Until(Settle-time.Millisecond, d.leased) {
				t.Fatal("it opened before trying to sync")
			}
			if w.Run(time.Millisecond); d.leased() != c.lasts {
				t.Fatalf("leased is %v", d.leased())
			}
			if w.lasts(d, long); c.lasts && (w.Now-cut > long || w.Now-cut < long-time.Minute) {
				t.Errorf("it lasted %v from the cut", w.Now-cut)
			}
		})
	}
}

// The clock starts from one date at each boot, and this time the daemon starts later.
func TestAClockThatShowsLessThanTheUptimeIsNotTrusted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 2, long)
	d := w.laptop(1)
	move(1, d)
	d.keeper = nil
	w.Run(7 * day)
	d.machine.BootID, d.booted, d.skew = "next", w.Now, -w.Now
	w.Run(time.Minute)
	if d.restart(); w.Until(2*Settle, d.leased) {
		t.Error("leased after a week off")
	}
}

func TestAGrantorAgesALeaseFromABackup(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	for name, c := range map[string]struct {
		age       time.Duration // of the backup
		meanwhile func(gateway *device)
		// lasts is for how long after the boot.
		lasts time.Duration
	}{
		"lapsed":                  {age: long + time.Hour, meanwhile: func(*device) {}},
		"half used":               {age: long / 2, meanwhile: func(*device) {}, lasts: long / 2},
		"the gateway rebooted":    {age: long + time.Hour, meanwhile: (*device).boot},
		"its clock stepped ahead": {age: long / 2, meanwhile: func(g *device) { g.skew = 99 * day }, lasts: long / 2},
		"it lost its clock":       {age: long / 2, meanwhile: func(g *device) { g.machine.Battery = false; g.boot() }, lasts: long},
		"it is silent":            {age: long + time.Hour, meanwhile: func(g *device) { g.keeper = nil }, lasts: long},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 7, 3, long)
			d := w.laptop(1)
			move(1, w.site(1)...)
			w.Run(time.Second)
			d.keeper, d.skew = nil, time.Minute-c.age
			w.Run(c.age)
			c.meanwhile(w.gateway(1))
			d.boot()
			d.restart() // the marks outlive that too
			w.Run(Settle)
			if lasts := w.lasts(d, 2*long); lasts > c.lasts || lasts < c.lasts-2*time.Minute {
				t.Errorf("it lasted %v, want %v", lasts, c.lasts)
			}
		})
	}
}

func TestAGatewayThatIsMovedToARunningMachineEndsNoStoredLease(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	d, g := w.laptop(1), w.gateway(1)
	move(1, w.site(1)...)
	w.Run(time.Second)
	g.machine.BootID, g.booted, g.arrived = "the spare", w.Now-2*long, 2*long
	g.restart()
	d.boot()
	w.Run(Settle)
	if lasts := w.lasts(d, 2*long); lasts < long*9/10 {
		t.Errorf("it lasted %v", lasts)
	}
}

// With three vouchers, one grant is a lease. The one that grants it may have been stolen.
func TestOneVouchersWordDoesNotEndTheWait(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"laptop", "gateway"} {
		w := newWorld(t, 3, 1, long)
		d, stolen := w.laptop(1), w.gateway(1)
		if name == "gateway" {
			d = w.gateway(2)
		}
		stolen.lying = true
		move(1, d)
		d.sleep(time.Hour, func() {
			for _, other := range w.devices {
				if other.up() {
					other.learn(map[wire.Key]bool{stolen.key: true})
				}
			}
		})
		if w.Until(2*time.Second, d.leased) {
			t.Errorf("the %s opened on the stolen gateway's word", name)
		}
		move(0, d)
		if w.wantLeases(t, 2*time.Second, d); !d.orders[stolen.key] {
			t.Errorf("the %s opened before it held the order", name)
		}
	}
}

func TestALapseOutlivesAClockSetBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 2, long)
	d := w.laptop(1)
	move(1, d)
	w.Run(long + time.Hour)
	for d.skew = 0; d.skew > -2*long; d.skew -= time.Hour {
		stored := d.stored
		if d.boot(); w.Until(2*Settle, d.leased) {
			t.Fatalf("leased with the clock moved %v", d.skew)
		}
		d.stored = stored
	}
}

func TestEverythingComesBackFromAColdStart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 140, 3, short)
	for _, d := range w.devices {
		d.keeper = nil
	}
	w.Run(2 * short)
	w.loss = 0.02
	for _, d := range w.devices {
		w.After(time.Duration(w.rng.IntN(1000))*time.Millisecond, d.boot)
	}
	w.wantLeases(t, 5*time.Second, w.devices...)
}

func TestADeviceLeavesTheUplinkToItsGateway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 3, short)
	site, d := w.site(1), w.laptop(1)
	offSite := func() (n int) {
		for _, d := range site[1:] {
			n, d.offSite = n+d.offSite, 0
		}
		return n
	}
	if w.Run(2 * short); offSite() > 0 {
		t.Error("while connected its laptops sent messages off site")
	}
	move(1, site...)
	w.Run(short)
	d.requests, _ = 0, offSite()
	if w.Run(10 * time.Minute); d.requests > 90 {
		t.Errorf("in ten lapsed minutes it asked its neighbours %d times", d.requests)
	}
	if n := offSite(); n > 830 {
		t.Errorf("in ten lapsed minutes its laptops sent %d messages off site", n)
	}
}

func TestADeviceGetsRoundItsGateway(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	for name, c := range map[string]struct {
		fault  func(*device)
		within time.Duration
	}{
		"dead":     {func(g *device) { g.keeper = nil }, 5 * time.Second},
		"lying":    {func(g *device) { g.lying = true }, 5 * time.Second},
		"stalling": {func(g *device) { g.lying, g.stalling = true, true }, 5 * time.Second},
	} {
		for _, length := range []time.Duration{20 * time.Second, short, long} {
			w := newWorld(t, 10, 3, length)
			d := w.laptop(1)
			c.fault(w.gateway(1))
			if got := w.lasts(d, 2*length); got != 2*length {
				t.Errorf("with a %s gateway, a lease of %v lapsed after %v", name, length, got)
			}
			var stolen wire.Key
			d.sleep(length/10+time.Second, func() { stolen = w.remove() })
			if w.wantLeases(t, Settle+time.Second, d); !d.orders[stolen] {
				t.Errorf("with a %s gateway, it woke and opened before it held the order", name)
			}
			d.sleep(length, func() {})
			w.wantLeases(t, c.within, d)
		}
	}
}

func TestASoleVoucherWaitsForItsDevicesBeforeItOpens(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, long)
	g := w.gateway(1)
	if g.restart(); w.Until(soleWait-time.Millisecond, g.leased) {
		t.Error("it opened on its own word alone")
	}
	w.wantLeases(t, time.Second, g)
}

func TestFiveYearsPassWithNoLapse(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	w := newWorld(t, 1, 1, long)
	w.loss = 0.02
	if w.Run(5 * 365 * day); !w.laptop(1).leased() || len(w.laptop(1).events) != 1 {
		t.Errorf("events: %v", w.laptop(1).events)
	}
}

func TestWithoutAQuorumEveryDeviceLapses(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 2, short)
	move(1, slices.Concat(w.site(1), w.site(2))...)
	w.Run(short)
	if i := slices.IndexFunc(w.devices, (*device).leased); i >= 0 {
		t.Errorf("%s is leased", w.devices[i].name)
	}
}

func TestABarredVouchersGrantsStopCountingAndTheLeaseStands(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1, short)
	d, stolen := w.laptop(1), w.gateway(1)
	stolen.lying = true
	w.Run(short / 4)
	move(1, d)
	d.learn(map[wire.Key]bool{stolen.key: true})
	if got := w.lasts(d, 2*short); got < short*9/10 || got > short {
		t.Errorf("it lasted %v", got)
	}
}

func TestAnswering(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 2, long)
	d, up, down := w.laptop(1), w.laptop(2), w.gateway(3)
	keys := []wire.Key{d.key, up.key, down.key}
	d.keeper.Answering(w.Now, keys, w.Now)
	w.Run(time.Second)
	down.keeper = nil
	since := w.Now
	d.keeper.Answering(w.Now, keys, since)
	w.Run(time.Second)
	if got := d.keeper.Answering(w.Now, keys, since); !slices.Equal(got, keys[:2]) {
		t.Errorf("answering: %v", got)
	}
}

// Whatever happens, a device that lacks an order is not leased L after a quorum held it.
func TestNoFaultOutlastsALease(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	for seed := range byte(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			randomFaults(t, seed)
		})
	}
}

func randomFaults(t *testing.T, seed byte) {
	t.Helper()
	w := seededWorld(t, seed, 7, 3, short)
	w.gateway(6).lying, w.gateway(7).lying, w.loss = true, true, 0.1
	removed := map[wire.Key]time.Duration{}
	disks := map[*device]Stored{}
	for range 400 {
		d := w.devices[w.rng.IntN(15)]
		switch w.rng.IntN(20) {
		case 0:
			move(0, w.devices...)
			move(1, w.site(1+w.rng.IntN(2))...)
		case 1:
			d.side = 1
		case 2:
			d.boot()
		case 3:
			d.skew = time.Duration(w.rng.Int64N(int64(4 * short)))
			d.step()
			disks[d] = Stored{} // an old disk with a clock set back to match is beyond any rule
		case 4:
			disks[d] = d.stored
		case 5:
			d.stored = disks[d]
			d.boot()
		case 6:
			d.sleep(time.Duration(w.rng.Int64N(int64(short/2))), func() {})
		case 7:
			if connected := slices.DeleteFunc(slices.Clone(w.devices[:15]), func(d *device) bool {
				return d.side != 0 || !w.org.Head.Roster.Authority().IsVoucher(d.key)
			}); len(connected) >= 3 { // with the two liars, a quorum
				removed[w.remove()] = w.Now
			}
		}
		w.Run(time.Duration(w.rng.Int64N(int64(4 * time.Second))))
		for key, at := range removed {
			for _, d := range w.devices[:15] {
				if w.Now > at+short && d.leased() && !d.orders[key] {
					t.Fatalf("%s is leased %v after a removal that it lacks", d.name, w.Now-at)
				}
			}
		}
	}
}

// BenchmarkIdleTraffic counts a day of lease messages at 140 vouchers and L = 48 h, both ways.
func BenchmarkIdleTraffic(b *testing.B) {
	for b.Loop() {
		w := newWorld(b, 140, 3, long)
		w.Run(time.Hour)
		laptop, gateway := w.laptop(1), w.gateway(1)
		laptop.bytes, gateway.bytes, w.loss = 0, 0, 0.02
		w.Run(day)
		b.ReportMetric(float64(laptop.bytes)/1e3, "kB/device/day")
		b.ReportMetric(float64(gateway.bytes)/1e3, "kB/voucher/day")
	}
}
