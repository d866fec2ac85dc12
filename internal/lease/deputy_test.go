package lease

import (
	"slices"
	"testing"
	"time"
)

// stall has a site's gateway, and the first other voucher that its deputy turns to, say "wait" to everything.
func (w *world) stall(site int) {
	for _, key := range w.deputy(site).keeper.vouchers()[:2] {
		w.byKey[key].lying, w.byKey[key].stalling = true, true
	}
}

// recovery returns how long it takes until some devices are all leased.
func (w *world) recovery(devices ...*device) time.Duration {
	began := w.Now
	w.Until(time.Minute, func() bool { return !slices.ContainsFunc(devices, func(d *device) bool { return !d.leased() }) })
	return w.Now - began
}

// falseWait times, in a site of 70 whose gateway stalls, a laptop that has slept
// past its lease, and then the whole site after an outage.
func falseWait(t testing.TB, seed byte) (one, all time.Duration) {
	w := sizedWorld(t, seed, 10, 70, 3, short)
	w.stall(1)
	laptops := w.site(1)[1:]
	sleeper := laptops[w.rng.IntN(len(laptops))]
	sleeper.sleep(short, func() {})
	one = w.recovery(sleeper)
	move(1, laptops...)
	w.Run(short + time.Duration(w.rng.Int64N(int64(time.Minute))))
	move(0, laptops...)
	return one, w.recovery(laptops...)
}

func TestAFalseWaitCostsSeconds(t *testing.T) {
	for seed := range byte(3) {
		if one, all := falseWait(t, seed); max(one, all) > 5*time.Second {
			t.Errorf("seed %d: a laptop took %v, and the site %v", seed, one, all)
		}
	}
}

func TestADeviceGetsPastAGatewayAndADeputyThatBothStall(t *testing.T) {
	w := sizedWorld(t, 1, 10, 8, 3, short)
	w.stall(1)
	w.deputy(1).lying, w.deputy(1).stalling = true, true
	move(1, w.site(1)...)
	w.Run(short)
	move(0, w.site(1)...)
	w.wantLeases(t, 35*time.Second, w.site(1)...)
}

// coldStart counts the paths that a site's laptops open off site, and their
// messages on them, while no quorum can be had for 20 s and until all are leased.
func coldStart(t testing.TB) (paths, messages int) {
	w := sizedWorld(t, 1, 20, 70, 3, short)
	for _, d := range w.devices {
		d.keeper, d.stored, d.offSite = nil, Stored{}, 0
	}
	clear(w.paths)
	for site := range 20 {
		for i, d := range w.site(site + 1) {
			delay := time.Duration(w.rng.IntN(1000)) * time.Millisecond
			if i == 0 && site >= 10 {
				delay += 20 * time.Second
			}
			w.After(delay, d.boot)
		}
	}
	w.wantLeases(t, 26*time.Second, w.devices...)
	for _, d := range w.site(1)[1:] {
		messages += d.offSite
		for _, to := range w.devices {
			if w.paths[[2]*device{d, to}] {
				paths++
			}
		}
	}
	return paths, messages
}

func TestASlowStartSendsFewOfASitesLaptopsOffSite(t *testing.T) {
	if paths, messages := coldStart(t); paths > 69 || messages > 2*69 {
		t.Errorf("69 laptops opened %d paths off site, and sent %d messages on them", paths, messages)
	}
}

// BenchmarkFalseWait gives virtual times, with round trips of 60 to 140 ms everywhere.
func BenchmarkFalseWait(b *testing.B) {
	for b.Loop() {
		var ones, alls []time.Duration
		for seed := range byte(21) {
			one, all := falseWait(b, seed)
			ones, alls = append(ones, one), append(alls, all)
		}
		for name, times := range map[string][]time.Duration{"laptop": ones, "site": alls} {
			slices.Sort(times)
			b.ReportMetric(times[len(times)/2].Seconds(), name+"-median-s")
			b.ReportMetric(times[len(times)-1].Seconds(), name+"-worst-s")
		}
		paths, messages := coldStart(b)
		b.ReportMetric(float64(paths), "cold-paths/site")
		b.ReportMetric(float64(messages), "cold-messages/site")
	}
}
