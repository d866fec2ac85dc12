package lease

import (
	"errors"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func TestCarriedGrantsWaitForADeviceThatCannotCountThemYet(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	gateway, slow := w.gateway(1), w.laptop(1)
	move(1, w.site(1)...)
	w.Run(10 * time.Hour)
	renewal := w.errandFor(t, gateway, w.laptop(2))
	move(2, slow)
	gateway.deliver(t, renewal)
	for range 20 { // it asks, and makes nothing of the answers
		request := slow.keeper.ownRequest()
		gateway.receive(slow, Message{Request: &request})
	}
	move(1, slow)
	slow.restart()
	w.wantLeft(t, long-5*time.Hour, slow)
}

func (d *device) deliver(t *testing.T, renewal *Renewal) {
	t.Helper()
	if _, err := d.keeper.Deliver(d.now(), renewal); err != nil {
		t.Fatal(err)
	}
	d.step()
}

func (w *world) wantLeft(t *testing.T, least time.Duration, devices ...*device) {
	t.Helper()
	w.Run(2 * Settle)
	for _, d := range devices {
		if left := d.keeper.Status(d.now()).Left; left < least {
			t.Errorf("%s has %v of its lease left", d.name, left)
		}
	}
}

func TestCarriedGrantsThatNameALongListCountWhereMoreIsBarred(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	gateway, courier := w.gateway(1), w.laptop(2)
	move(1, w.site(1)...)
	w.Run(10 * time.Hour)
	for range 2*maxNamed + 1 {
		w.remove()
	}
	renewal := w.errandFor(t, gateway, courier)
	for _, d := range w.site(1) {
		d.learn(map[wire.Key]bool{{1}: true}) // by text
	}
	if _, err := gateway.keeper.Deliver(gateway.now(), renewal); !errors.Is(err, wire.ErrUnderSigned) {
		t.Errorf("without the orders that the grants name: %v", err)
	}
	gateway.learn(courier.orders)
	gateway.deliver(t, renewal)
	w.wantLeft(t, long-5*time.Hour, w.site(1)...)
}

func TestAFileFromEitherVoucherOfASiteRenewsAllOfIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	standby := w.laptop(1)
	w.org.Append(w.org.Change(roster.Change{AddVouchers: []wire.Key{standby.key}}))
	for _, d := range w.devices {
		d.around.Sources = keep(d.around.Sources, func(key wire.Key) bool { return key != standby.key })
		d.learn(nil)
	}
	w.Run(time.Minute)
	move(1, w.site(1)...)
	w.Run(10 * time.Hour)
	standby.deliver(t, w.errandFor(t, standby, w.laptop(2)))
	w.wantLeft(t, long-5*time.Hour, w.site(1)...)
}
