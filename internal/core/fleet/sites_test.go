package fleet

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func TestASiteWasLastHeardWhenAnyOfItsDevicesWas(t *testing.T) {
	t.Parallel()
	w, gateway, standby := pairedWorld(t)
	standby.off = false
	w.run(3 * time.Minute)
	gateway.off = true
	w.run(7 * time.Minute)
	standby.off = true
	w.run(promise)
	if got := w.seen(w.gateways[5], gateway); got.Health != Dark || !got.Heard || got.Silence < promise || got.Silence > promise+time.Minute {
		t.Errorf("%+v", got)
	}
}

func TestAVoucherThatWasOffKeepsWhenItLastHeardASite(t *testing.T) {
	t.Parallel()
	for lease, mayHaveLapsed := range map[time.Duration]bool{10 * time.Minute: true, 48 * time.Hour: false} {
		w := settled(t, 4)
		w.setLease(lease)
		w.run(promise)
		dark, silence := w.gateways[3], 15*time.Minute
		dark.off = true
		w.run(silence)
		for range 2 {
			for _, g := range w.gateways[:3] {
				w.reboot(g, promise)
			}
			w.run(2 * promise)
			silence += 3 * promise
			got := w.seen(w.gateways[0], dark)
			if !got.OrLater || (got.Silence-silence).Abs() > time.Minute || got.MayHaveLapsed != mayHaveLapsed {
				t.Errorf("with leases of %v, after %v: %+v", lease, silence, got)
			}
			if got.LeaseLeft < lease-2*promise {
				t.Errorf("it may have renewed unseen, and has only %v", got.LeaseLeft)
			}
		}
	}
}

func TestADeadGatewayIsNamedThroughTheOthersRestarts(t *testing.T) {
	t.Parallel()
	w, gateway, standby := pairedWorld(t)
	standby.off = false
	w.run(3 * time.Minute)
	gateway.off = true
	w.run(3 * time.Minute)
	for _, g := range w.gateways[:6] {
		w.reboot(g, time.Second)
	}
	for range 20 {
		w.run(10 * time.Second)
		if got := w.seen(w.gateways[5], gateway); got.Health != Degraded || got.Up > 0 && !slices.Equal(got.Silent, []wire.Key{gateway.key}) {
			t.Fatalf("%+v", got)
		}
	}
}

func TestDeadGatewaysAtSitesThatAnswerAreNotThisVouchersOutage(t *testing.T) {
	t.Parallel()
	w := settled(t, 7)
	w.apply(roster.Change{M: new(1)})
	for i := 3; i < 7; i++ {
		first, second := w.laptops[2*i], w.laptops[2*i+1]
		first.off, first.around.Sources, first.around.Nearby = false, w.hubs[:1], []wire.Key{second.key}
		w.gateways[i].off = true
	}
	w.run(3 * promise)
	w.want(w.gateways, w.gateways[6], Degraded)
	if !w.gateways[0].HearsMost() {
		t.Error("it does not hear most sites")
	}
}

func TestAVoucherThatIsCutOffBlamesItsOwnSite(t *testing.T) {
	t.Parallel()
	w := settled(t, 7)
	alone := w.gateways[6]
	w.cut(alone)
	w.run(2 * promise)
	if own, other := w.seen(alone, alone), w.seen(alone, w.gateways[0]); own.Health != Degraded || own.Unsure || !other.Unsure || alone.HearsMost() {
		t.Errorf("its own site is %+v, and another %+v", own, other)
	}
	if got := w.seen(w.gateways[0], alone); got.Unsure {
		t.Errorf("the others see %+v", got)
	}
}
