package lease

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
)

// campus has a first site in tiers, as the overlay makes them, on a quick LAN. It returns that site's laptops, lowest key first.
func campus(t *testing.T, size int, length time.Duration) (*world, []*device) {
	t.Parallel()
	w := build(t, plan{seed: 1, sites: 8, hubs: 6, size: size, m: 3, length: length})
	laptops, gateway := w.borders(1), w.gateway(1)
	above, rest := []*device{gateway}, laptops
	for tier := 0; len(rest) > 0; tier++ {
		these := rest[:min(len(rest), 8<<(2*tier))]
		for _, d := range these {
			for _, i := range w.rng.Perm(len(above))[:min(len(above), 3)] {
				d.around.Above = append(d.around.Above, above[i].key)
			}
			if d.around.Tier = tier; tier > 0 {
				d.around.Sources = append([]wire.Key{gateway.key}, d.around.Above...)
			}
		}
		above, rest = these, rest[len(these):]
	}
	w.lanDelay = time.Millisecond
	w.powerUp(w.site(1)...)
	w.wantLeases(t, Settle, w.site(1)...)
	w.Run(length / 10)
	return w, laptops
}

func TestALargeSitesRenewalsCostItsGatewayAndItsUplinkLittle(t *testing.T) {
	w, laptops := campus(t, 300, short)
	for _, d := range w.devices {
		d.sent, d.offSite = 0, 0
	}
	const rounds = 10
	w.Run(rounds * short / 40)
	for _, d := range w.site(1) {
		if d.sent > 80*rounds || d.offSite > w.gateway(2).offSite*3/2 {
			t.Fatalf("in a round, %s sent %d messages, and %d off site", d.name, d.sent/rounds, d.offSite/rounds)
		}
	}
	for _, d := range laptops {
		if left := d.keeper.holder.end - d.now().Boot; left < short*9/10 {
			t.Fatalf("%s has %v left", d.name, left)
		}
	}
}

func TestTiersRenewPastLiarsAndAThief(t *testing.T) {
	w, laptops := campus(t, 100, short)
	w.stall(1)
	laptops[5].lying, laptops[5].stalling = true, true
	w.powerUp(slices.DeleteFunc(slices.Clone(laptops), func(d *device) bool { return d.lying })...)
	w.wantLeases(t, 5*time.Second, laptops...)
}

func TestADeviceRenewsThoughAllAboveItStall(t *testing.T) {
	w, laptops := campus(t, 30, short)
	d := laptops[len(laptops)-1]
	for _, key := range d.around.Above {
		w.byKey[key].lying, w.byKey[key].stalling = true, true
	}
	if got := w.lasts(d, 2*short); got != 2*short {
		t.Errorf("it lapsed after %v", got)
	}
}

// As when a Wi-Fi begins to isolate its clients. The overlay tries many others before it gives up on the tiers.
func TestADeviceThatNobodyAboveAnswersRenewsThroughItsGateway(t *testing.T) {
	const length = 20 * time.Second
	w, laptops := campus(t, 30, length)
	d := laptops[len(laptops)-1]
	d.around.Above, d.around.Sources = nil, d.around.Sources[:1]
	if got := w.lasts(d, 2*length); got != 2*length {
		t.Errorf("it lapsed after %v", got)
	}
}

func TestALapsedSiteAsksItsGatewayAtABoundedRate(t *testing.T) {
	w, laptops := campus(t, 200, 20*time.Second)
	move(1, w.site(1)...)
	w.Run(20 * time.Second)
	gateway := w.gateway(1)
	gateway.asked = 0
	if w.Run(10 * time.Second); gateway.asked > 10*20 {
		t.Errorf("it is asked %d times a second", gateway.asked/10)
	}
	move(0, w.site(1)...)
	w.wantLeases(t, 5*time.Second, laptops...)
}

func TestAFileRenewsEveryTier(t *testing.T) {
	w, laptops := campus(t, 50, 40*time.Second)
	move(1, w.site(1)...)
	w.Run(40 * time.Second)
	gateway, carrier := w.gateway(1), w.laptop(2)
	if err := carrier.keeper.Procure(carrier.now(), gateway.keeper.Petition(gateway.now())); err != nil {
		t.Fatal(err)
	}
	carrier.step()
	w.Run(2 * time.Second)
	if _, err := gateway.keeper.Deliver(gateway.now(), &carrier.keeper.Renewals(carrier.now())[0]); err != nil {
		t.Fatal(err)
	}
	w.wantLeases(t, time.Second, laptops...)
}

// A site starts bit by bit, while the vouchers still lack a quorum. Its first flights then carry only the first few devices.
func TestTheLastToStartAreLeasedSoonAfterTheFirst(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	w, laptops := campus(t, 200, short)
	move(1, w.gateway(2), w.gateway(3), w.gateway(4), w.gateway(5))
	w.Run(2 * short)
	for _, d := range w.site(1) {
		d.keeper = nil
		w.After(time.Duration(w.rng.Int64N(int64(2*time.Second))), d.boot)
	}
	w.Run(5 * time.Second)
	move(0, w.devices...)
	w.Until(time.Minute, func() bool { return slices.ContainsFunc(laptops, (*device).leased) })
	w.wantLeases(t, 1200*time.Millisecond, laptops...)
}
