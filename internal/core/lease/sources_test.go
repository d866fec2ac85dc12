package lease

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// stall has a site's gateway, and the hub of its lowest border, say "wait" to everything.
func (w *world) stall(site int) {
	for _, key := range w.borders(site)[0].around.Sources[:2] {
		w.byKey[key].lying, w.byKey[key].stalling = true, true
	}
}

// borders returns a site's laptops, lowest key first.
func (w *world) borders(site int) []*device {
	return slices.SortedFunc(slices.Values(w.site(site)[1:]), func(a, b *device) int { return a.key.Compare(b.key) })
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
	w := build(t, plan{seed: seed, sites: 10, size: 70, m: 3, length: short})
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
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	for seed := range byte(3) {
		if one, all := falseWait(t, seed); max(one, all) > 5*time.Second {
			t.Errorf("seed %d: a laptop took %v, and the site %v", seed, one, all)
		}
	}
}

func TestADeviceGetsPastAGatewayAndABorderThatBothStall(t *testing.T) {
	t.Parallel()
	w := build(t, plan{seed: 1, sites: 10, size: 8, m: 3, length: short})
	w.borders(1)[0].lying, w.borders(1)[0].stalling = true, true
	w.stall(1)
	move(1, w.site(1)...)
	w.Run(short)
	move(0, w.site(1)...)
	w.wantLeases(t, 5*time.Second, w.site(1)...)
}

// coldStart counts the paths that a site's laptops open off site, and their
// messages on them, while no quorum can be had for 20 s and until all are leased.
func coldStart(t testing.TB) (paths, messages int) {
	w := build(t, plan{seed: 1, sites: 20, size: 70, m: 3, length: short})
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
	t.Parallel()
	if paths, messages := coldStart(t); paths > 69 || messages > 2*69 {
		t.Errorf("69 laptops opened %d paths off site, and sent %d messages on them", paths, messages)
	}
}

// powerUp starts devices with empty disks, within a second of each other.
func (w *world) powerUp(devices ...*device) {
	for _, d := range devices {
		d.keeper, d.stored = nil, Stored{}
		w.After(time.Duration(w.rng.IntN(1000))*time.Millisecond, d.boot)
	}
}

// traffic returns the bytes that have crossed some devices' uplinks since it was last called.
func traffic(devices ...*device) (bytes int) {
	for _, d := range devices {
		bytes, d.uplink = bytes+d.uplink, 0
	}
	return bytes
}

// siteCost returns the bytes on the first site's uplink as it starts, and then in each second.
func siteCost(t testing.TB, size int, gateway bool) (start, idle int) {
	w := build(t, plan{seed: 1, sites: 40, size: size, hubs: 6, m: 3, length: short})
	site := w.site(1)
	if !gateway {
		site[0].keeper, site = nil, site[1:]
		w.survey((*device).up)
	}
	traffic(site...)
	w.powerUp(site...)
	w.wantLeases(t, 3*time.Second, site...)
	w.Run(time.Second)
	start = traffic(site...)
	w.Run(10 * time.Second)
	traffic(site...)
	w.Run(30 * time.Second)
	return start, traffic(site...) / 30
}

// A start costs a flight for each relayGap in which some device comes up, so a handful may cost less.
func TestALargeSiteCostsItsUplinkLittleMoreThanASmallOne(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	for _, gateway := range []bool{true, false} {
		smallStart, smallIdle := siteCost(t, 20, gateway)
		start, idle := siteCost(t, 200, gateway)
		t.Logf("gateway %v: to start, %d and %d bytes; then %d and %d a second", gateway, smallStart, start, smallIdle, idle)
		if start > min(smallStart*3/2, 50_000) || idle > smallIdle*3/2 {
			t.Error("200 devices cost too much")
		}
	}
}

func TestLyingAndDeadHubsCostSeconds(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	for name, fault := range map[string]func(*device){
		"dead":     func(d *device) { d.keeper = nil },
		"lying":    func(d *device) { d.lying = true },
		"stalling": func(d *device) { d.lying, d.stalling = true, true },
	} {
		for _, hubs := range []int{3, 6, 20} {
			t.Run(fmt.Sprint(name, " among ", hubs), func(t *testing.T) {
				t.Parallel()
				w := build(t, plan{seed: 1, sites: 40, hubs: hubs, m: 3, length: short})
				for _, key := range w.gateway(1).around.Sources[:2] {
					fault(w.byKey[key])
				}
				if got := w.lasts(w.laptop(1), 2*short); got != 2*short {
					t.Errorf("it lapsed after %v", got)
				}
				w.powerUp(w.site(1)...)
				w.wantLeases(t, 5*time.Second, w.site(1)...)
			})
		}
	}
}

// meshCost counts the messages between sites in a cold start, and then in each second.
func meshCost(t testing.TB, sites, hubs int) (start, idle int) {
	w := build(t, plan{seed: 1, sites: sites, hubs: hubs, m: 3, length: short})
	count := func() (n int) {
		for _, d := range w.devices {
			n, d.offSite = n+d.offSite, 0
		}
		return n
	}
	count()
	w.powerUp(w.devices...)
	w.wantLeases(t, 4*time.Second, w.devices...)
	start = count()
	w.Run(10 * time.Second)
	count()
	w.Run(30 * time.Second)
	return start, count() / 30
}

func TestMessagesGrowWithTheVouchersAndNotTheirSquare(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	for _, hubs := range []int{6, 0} {
		fewStart, fewIdle := meshCost(t, 35, hubs)
		start, idle := meshCost(t, 140, hubs)
		t.Logf("%d hubs: to start, %d and %d messages; then %d and %d a second", hubs, fewStart, start, fewIdle, idle)
		if start > 6*fewStart || idle > 6*fewIdle {
			t.Error("four times the vouchers cost over six times the messages")
		}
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

// A LAN remembers its dead for minutes, so they still look like its borders.
func TestADeviceGetsPastBordersThatAreLongDead(t *testing.T) {
	t.Parallel()
	w := build(t, plan{seed: 1, sites: 10, size: 70, m: 3, length: short})
	nearby, alive := w.gateway(1).around.Nearby, w.borders(1)[20:]
	for _, d := range append(w.borders(1)[:20], w.gateway(1)) {
		d.keeper = nil
	}
	w.survey((*device).up)
	for _, d := range alive {
		d.around.Nearby = nearby
	}
	if got := w.lasts(alive[len(alive)-1], 2*short); got != 2*short {
		t.Errorf("it lapsed after %v", got)
	}
	w.powerUp(alive...)
	w.wantLeases(t, 10*time.Second, alive...)
}

func TestTimeLostToALiarIsNotTakenForASlowNetwork(t *testing.T) {
	t.Parallel()
	w := build(t, plan{seed: 1, sites: 10, m: 3, length: long})
	w.gateway(1).lying, w.gateway(1).stalling = true, true
	d := w.borders(1)[1]
	for range 4 {
		d.sleep(time.Minute, func() {})
		w.wantLeases(t, 2*patience, d)
	}
}

// BenchmarkRound gives what one renewal of every lease costs off site.
func BenchmarkRound(b *testing.B) {
	const rounds = 4
	for _, size := range [][2]int{{140, 6}, {140, 28}, {1400, 60}, {1400, 280}} {
		b.Run(fmt.Sprintf("vouchers=%d/hubs=%d", size[0], size[1]), func(b *testing.B) {
			for b.Loop() {
				w := build(b, plan{seed: 1, sites: size[0], hubs: size[1], m: 3, length: long})
				w.Run(long / 40 * 5 / 2)
				for _, d := range w.devices {
					d.offSite, d.uplink = 0, 0
				}
				w.Run(long / 40 * rounds)
				messages, busiest := 0, 0
				for _, d := range w.devices {
					messages, busiest = messages+d.offSite, max(busiest, d.uplink)
				}
				b.ReportMetric(float64(messages)/rounds, "messages")
				b.ReportMetric(float64(busiest)/rounds/1000, "hub-kB")
				b.ReportMetric(float64(traffic(w.devices[:3*(size[0]-size[1])]...)/(size[0]-size[1]))/rounds/1000, "site-kB")
			}
		})
	}
}

// A release too old to read the log relays nothing, but still carries messages.
func TestADeviceGetsPastASiteThatIsStuck(t *testing.T) {
	t.Parallel()
	w := build(t, plan{seed: 1, sites: 20, hubs: 6, size: 20, m: 3, length: short})
	upgraded := w.borders(1)[16:]
	for _, d := range append(w.borders(1)[:16], w.gateway(1)) {
		facts := d.facts()
		facts.Stuck = true
		d.keeper.Update(d.now(), facts)
	}
	w.powerUp(upgraded...)
	w.wantLeases(t, 10*time.Second, upgraded...)
	if got := w.lasts(upgraded[2], 2*short); got != 2*short {
		t.Errorf("it lapsed after %v", got)
	}
}

func TestLapsedDevicesCannotHurryAVoucher(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	g := w.gateway(1)
	g.offSite = 0
	for i := range 200 {
		g.receive(w.laptop(1), Message{Request: &Request{Nonce: Nonce{byte(i)}, Fresh: true}})
		w.Run(50 * time.Millisecond)
	}
	if most := 6 * int(10*time.Second/leastGap+2); g.offSite > most {
		t.Errorf("it asked %d questions in 10 s, and not %d", g.offSite, most)
	}
}

func TestAnOldGrantIsNotSentAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	g, asker := w.gateway(1), w.laptop(2)
	move(1, g)
	w.Run(long / 4)
	asker.recorded = true
	for range 10 {
		g.receive(asker, Message{Request: &Request{Nonce: Nonce{1}}})
		w.Run(time.Second)
	}
	if len(w.tape) != 1 {
		t.Errorf("it was sent %d times", len(w.tape))
	}
}

// The site's router and gateway are dead, and the laptop with the highest key is tethered.
func TestASiteRenewsThroughItsOnlyBorder(t *testing.T) {
	t.Parallel()
	w := build(t, plan{seed: 1, sites: 10, size: 16, m: 3, length: short})
	w.gateway(1).keeper = nil
	w.survey((*device).up)
	site := w.borders(1)
	hubs, tethered, rest := site[0].around.Hubs, site[len(site)-1], site[:len(site)-1]
	for _, d := range rest {
		d.around.Sources, d.around.Hubs = keep(d.around.Sources, d.around.isNearby), nil
		d.around.Borders = append(d.around.Borders, tethered.key)
	}
	tethered.around.Sources = hubs[:3]
	move(1, rest...)
	tethered.bridging = true
	w.powerUp(rest...)
	w.wantLeases(t, 5*time.Second, rest...)
}

// Each voucher that is asked polls the others, so asking more of them would make a slow network slower.
func TestAPanelThatIsSlowDrawsInFewOtherVouchers(t *testing.T) {
	t.Parallel()
	const sites = 60
	w := build(t, plan{seed: 1, sites: sites, hubs: 4, m: 3, length: 2 * time.Minute})
	w.loss = 0.2
	for site := range sites / 2 {
		move(1, w.site(site+1)...)
	}
	w.Run(40 * time.Second)
	if granting := len(slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return d.side != 0 || !d.keeper.Granting() })); granting > 12 {
		t.Errorf("%d vouchers are seeking a quorum", granting)
	}
}
