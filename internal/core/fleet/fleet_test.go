package fleet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

const promise = 2 * time.Minute

func TestADarkSiteRaisesOneAlertWithinTwoMinutes(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	for _, sites := range []int{2, 3, 7, 140} {
		for _, victim := range []int{0, sites - 1} { // the first is a collector
			t.Run(fmt.Sprint(victim, " of ", sites), func(t *testing.T) {
				t.Parallel()
				w := settled(t, sites)
				d := w.gateways[victim]
				d.off = true
				w.run(promise)
				w.want(w.gateways, d, Dark, "site-dark "+d.site)
				w.run(promise)
				w.want(w.gateways, d, Dark)
				d.off = false
				w.run(time.Minute)
				w.want(slices.Delete(slices.Clone(w.gateways), victim, victim+1), d, OK, "site-back "+d.site)
				w.want([]*device{d}, w.gateways[1], OK) // it stood still, and blames nobody
			})
		}
	}
}

func TestADarkSiteLapsesNoSoonerThanItsLease(t *testing.T) {
	t.Parallel()
	w := settled(t, 4)
	const lease = time.Hour
	var problems []error
	if w.roster, problems = w.roster.Apply(roster.Change{Lease: lease}); len(problems) > 0 {
		t.Fatal(problems)
	}
	d := w.gateways[3]
	d.leaseEnd = w.now + lease/10
	w.run(time.Minute)
	w.want(w.gateways, d, Degraded)
	d.off = true
	w.run(lease)
	w.want(w.gateways, d, Dark, "site-dark site3")
	w.run(promise)
	w.want(w.gateways, d, Lapsed)
	d.off = false
	w.run(promise)
	w.want(w.gateways[:3], d, Lapsed, "site-back site3")
	d.leaseEnd = 0
	w.run(time.Minute)
	w.want(w.gateways, d, OK)
}

// The site renews at the last moment before it is cut off, which is at each point of a round in turn.
func TestNoLeaseOutlastsWhatAnotherSiteShowsForIt(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < longestRound; phase += time.Second {
		w := settled(t, 7)
		w.run(phase)
		d, end := w.gateways[6], w.now+w.roster.Authority().Lease
		d.off = true
		for range 30 {
			for _, by := range w.gateways[4:6] { // a collector, and one that is not
				if shown := w.seen(by, d).LeaseLeft; shown < end-w.now {
					t.Fatalf("%s shows %v, and %v is left", by.site, shown, end-w.now)
				}
			}
			w.run(5 * time.Second)
		}
	}
}

func TestAGatewayThatBootsWithNoLeaseIsNotCalledLapsed(t *testing.T) {
	t.Parallel()
	w := settled(t, 7)
	d := w.gateways[6]
	w.restart(d)
	d.tickAt, d.leaseEnd = w.now, 1
	w.run(time.Second)
	d.leaseEnd = 0
	for range 100 {
		if w.run(time.Second); w.seen(w.gateways[5], d).Pressing {
			t.Fatalf("%+v", w.seen(w.gateways[5], d))
		}
	}
}

// claim has a collector say the same of some sites in each answer.
func claim(r row, of ...*device) func(*answer) {
	return func(a *answer) {
		for _, d := range of {
			r.ID = idOf(d.key)
			a.Rows = append(a.Rows, r)
		}
	}
}

func TestTwoLiarsCannotHideADarkSiteAndThreeCan(t *testing.T) {
	t.Parallel()
	for liars, health := range map[int]Health{2: Dark, 3: OK} {
		w := settled(t, 20)
		d := w.gateways[19]
		for _, liar := range w.gateways[:liars] {
			liar.lie = claim(row{Pulse: pulse{Up: 1, Lease: eighths}}, d)
		}
		d.off = true
		w.run(promise)
		w.want(w.gateways, d, health, map[Health][]string{Dark: {"site-dark site19"}}[health]...)
	}
}

func TestTwoLiarsCannotChangeWhatASiteSays(t *testing.T) {
	t.Parallel()
	for _, lie := range []row{{Silence: 1 << 31}, {Pulse: pulse{Up: 1}}, {Pulse: pulse{Up: 99, Lease: eighths, Release: "9"}}, {}} {
		w := settled(t, 20)
		d := w.gateways[19]
		w.gateways[0].lie, w.gateways[1].lie = claim(lie, w.gateways...), claim(lie, w.gateways...)
		w.run(2 * promise)
		w.want(w.gateways, d, OK)
		if got := w.seen(w.gateways[10], d); got.Up != 1 || got.Speakers[d.key].Release != "1.2.3" {
			t.Errorf("with the lie %+v: %+v", lie, got)
		}
	}
}

// A relay keeps all that a site sends and is sent, and plays it again once the site is dark, also to collectors that have restarted.
func TestReplaysDoNotHideADarkSite(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	d := w.gateways[9]
	var replays []func()
	w.drops = func(from, to *device, body []byte) bool {
		if !d.off && (from == d || body[0] == kindAnswer) {
			replays = append(replays, func() { w.deliver(from, to, body) })
		}
		return false
	}
	w.run(3 * time.Minute)
	d.off = true
	for _, collector := range w.gateways[:3] {
		w.restart(collector)
	}
	for range promise / (2 * time.Second) {
		for _, replay := range replays {
			replay()
		}
		w.run(2 * time.Second)
	}
	w.want(w.gateways[3:], d, Dark, "site-dark site9")
}

func TestAVoucherThatIsCutOffSaysSoOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	for name, side := range map[string][]int{"alone": {20}, "a collector": {1}, "a region": {17, 18, 19, 20}, "with every collector": {0, 1, 2, 3, 4, 20}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := settled(t, 40)
			var inside []*device
			var dark, back []string
			for _, i := range side {
				d := w.gateways[i]
				inside, dark, back = append(inside, d), append(dark, "site-dark "+d.site), append(back, "site-back "+d.site)
			}
			slices.Sort(dark)
			slices.Sort(back)
			check := func(health Health, all []string, own string) {
				t.Helper()
				for _, d := range w.gateways {
					if slices.Contains(inside, d) {
						w.want([]*device{d}, w.gateways[30], health, own+" "+d.site)
					} else {
						w.want([]*device{d}, inside[0], health, all...)
					}
				}
			}
			w.cut(inside...)
			w.run(promise)
			check(Dark, dark, "site-dark")
			w.run(10 * time.Minute)
			w.drops = nil
			w.run(promise)
			check(OK, back, "site-back")
		})
	}
}

func TestLossAndRestartsRaiseNoAlert(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	w := settled(t, 30)
	w.drops = func(_, _ *device, _ []byte) bool { return w.rand.IntN(5) == 0 }
	for i := range 60 {
		w.restart(w.gateways[i%8])
		w.run(time.Minute)
	}
	w.drops = nil
	w.run(time.Minute)
	w.want(w.gateways, w.gateways[0], OK)
}

func TestAVoucherThatStartsLaterLearnsOfADarkSite(t *testing.T) {
	t.Parallel()
	w := settled(t, 10)
	d, late := w.gateways[9], w.gateways[8]
	d.off = true
	w.run(time.Hour)
	w.restart(late)
	late.alerts = nil
	w.run(promise)
	w.want(w.gateways, d, Dark, "site-dark site9")
	if silence := w.seen(late, d).Speakers[d.key].Silence; silence < time.Hour+promise || silence > time.Hour+2*promise {
		t.Errorf("it was last heard %v ago", silence)
	}
}

func TestDevicesSpeakForADeadGatewayAndALoneLaptopDoesNot(t *testing.T) {
	t.Parallel()
	w := settled(t, 10)
	d, first, second := w.gateways[9], w.laptops[18], w.laptops[19]
	d.off, first.off = true, false
	first.around.Sources, first.around.Nearby = w.hubs[:1], []wire.Key{second.key}
	w.run(2 * promise)
	w.want(w.gateways, d, Degraded)
	if got := w.seen(w.gateways[7], d); got.Up != 2 || !got.Pressing {
		t.Errorf("%+v", got)
	}
	first.around.Nearby = []wire.Key{w.laptops[0].key}
	w.run(promise)
	w.want(w.gateways, d, Dark, "site-dark site9")
}

// idle returns the traffic in a day of a voucher that is no collector, and of one that is.
func idle(t testing.TB, sites int) (plain, collector device) {
	w := settled(t, sites)
	for _, d := range w.gateways {
		d.messages, d.bytes = 0, 0
	}
	const span = 2 * time.Minute
	w.run(span)
	daily := func(d *device) device {
		const times = int(24 * time.Hour / span)
		return device{messages: d.messages * times, bytes: d.bytes * times}
	}
	return daily(w.gateways[sites-1]), daily(w.gateways[0])
}

func TestASitesTrafficDoesNotGrowWithTheFleet(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	small, _ := idle(t, 14)
	large, _ := idle(t, 140)
	if small.messages != large.messages || large.bytes > 7e6 {
		t.Errorf("%d messages a day among 14 sites, and %d, of %d bytes, among 140", small.messages, large.messages, large.bytes)
	}
}

func BenchmarkIdleTraffic(b *testing.B) {
	for _, sites := range []int{140, 1400} {
		b.Run(fmt.Sprint(sites), func(b *testing.B) {
			for b.Loop() {
				plain, collector := idle(b, sites)
				b.ReportMetric(float64(plain.messages), "site-messages/day")
				b.ReportMetric(float64(plain.bytes)/1e6, "site-MB/day")
				b.ReportMetric(float64(collector.bytes)/1e6, "collector-MB/day")
			}
		})
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(encode(kindQuestion, question{Pulse: pulse{Up: 1}}))
	f.Add(encode(kindAnswer, answer{Rows: []row{{Silence: 1<<32 - 1}}, More: true}))
	f.Add(encode(kindIntroduction, wire.Key{}))
	f.Add(encode(kindChallenge, challenge{}))
	f.Add(encode(kindSignedPulse, signedPulse{Pulse: pulse{Up: 1}}))
	f.Add(encode(kindPong, timestamp(0)))
	f.Fuzz(func(t *testing.T, body []byte) {
		w := settled(t, 7)
		for _, d := range w.gateways[1:] {
			w.carry(d, d.Receive(w.now, w.viewOf(d), w.hubs[0], body))
		}
		w.run(time.Minute)
		w.want(w.gateways, w.gateways[6], OK)
	})
}

func (w *world) setLease(lease time.Duration) {
	var problems []error
	if w.roster, problems = w.roster.Apply(roster.Change{Lease: lease}); len(problems) > 0 {
		w.Fatal(problems)
	}
}

func TestADarkSiteKeepsTheLeaseThatItHeardOf(t *testing.T) {
	t.Parallel()
	const lease = 2 * time.Minute
	for _, later := range []time.Duration{lease / 4, time.Hour} {
		w := settled(t, 4)
		w.setLease(lease)
		w.run(promise)
		d := w.gateways[3]
		d.off = true
		w.run(lease / 2)
		w.setLease(later)
		w.run(lease / 2)
		w.want(w.gateways, d, Dark, "site-dark site3")
		w.run(lease / 2)
		w.want(w.gateways, d, Lapsed)
	}
}

func TestRestartsGiveALapsedSiteNoLease(t *testing.T) {
	t.Parallel()
	for down, health := range map[time.Duration]Health{time.Second: Lapsed, time.Hour: Dark} { // in an hour it may have renewed
		w := settled(t, 4)
		w.setLease(10 * time.Minute)
		d := w.gateways[3]
		w.run(promise)
		d.off = true
		w.run(15 * time.Minute)
		w.want(w.gateways, d, Lapsed, "site-dark site3")
		for _, g := range w.gateways[:3] {
			m, _ := g.Remember()
			w.restart(g)
			g.Recall(w.now, w.viewOf(g), m, down)
		}
		if w.run(promise); health == Dark { // with no memory, the five rounds begin at its first tick
			w.run(longestRound)
		}
		w.want(w.gateways, d, health, "site-dark site3")
		d.off = false
		w.run(time.Minute)
		w.want(w.gateways[:3], d, OK, "site-back site3")
	}
}
