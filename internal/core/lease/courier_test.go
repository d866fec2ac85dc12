package lease

import (
	"errors"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// errandFor takes the gateway's petition to a connected device, an hour away.
func (w *world) errandFor(t testing.TB, gateway, courier *device) *Renewal {
	t.Helper()
	petition := gateway.keeper.Petition(gateway.now())
	w.Run(time.Hour)
	if err := courier.keeper.Procure(courier.now(), petition); err != nil {
		t.Fatal(err)
	}
	courier.step()
	w.Until(Settle, func() bool { return !courier.keeper.Procuring() })
	renewals := courier.keeper.Renewals(courier.now())
	if len(renewals) != 1 {
		t.Fatalf("%d renewals", len(renewals))
	}
	w.Run(time.Hour)
	return &renewals[0]
}

func TestAFileRenewsAWholeSite(t *testing.T) {
	t.Parallel()
	for _, cutFor := range []time.Duration{30 * time.Hour, long + time.Hour} {
		w := newWorld(t, 7, 3, long)
		gateway, courier, sleeper := w.gateway(1), w.laptop(2), w.laptop(1)
		move(1, w.site(1)...)
		w.Run(cutFor)
		stolen, asked := w.remove(), w.Now
		renewal := w.errandFor(t, gateway, courier)
		if named := courier.keeper.Errands(); len(named) != 3 {
			t.Errorf("the courier's errands name %d of the site's 3 devices", len(named))
		}

		if _, err := gateway.keeper.Deliver(gateway.now(), renewal); !errors.Is(err, wire.ErrUnderSigned) {
			t.Errorf("without the order that the grants name: %v", err)
		}
		gateway.learn(courier.orders)
		gateway.restart()
		sleeper.sleep(time.Minute, func() {
			if n, err := gateway.keeper.Deliver(gateway.now(), renewal); n != 3 || err != nil {
				t.Fatalf("delivered to %d: %v", n, err)
			}
		})
		w.Run(2 * Settle)
		for _, d := range w.site(1) {
			end := w.Now + d.keeper.Status(d.now()).Left
			if !d.leased() || !d.orders[stolen] || end > asked+long || end < asked+long-2*time.Hour {
				t.Errorf("cut for %v: %s is leased until %v after asking, and holds the order: %v", cutFor, d.name, end-asked, d.orders[stolen])
			}
		}
		w.Run(long)
		if _, err := gateway.keeper.Deliver(gateway.now(), renewal); !errors.Is(err, wire.ErrOlder) || gateway.leased() {
			t.Errorf("a lease later the file gives %v, and leased is %v", err, gateway.leased())
		}
	}
}

func TestALeaseThatIsEndingAsItStartsIsAnnounced(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	gateway := w.gateway(1)
	move(1, w.site(1)...)
	w.Run(long + time.Hour)
	renewal := w.errandFor(t, gateway, w.laptop(2))
	w.Run(long / 3)
	gateway.events = nil
	if _, err := gateway.keeper.Deliver(gateway.now(), renewal); err != nil {
		t.Fatal(err)
	}
	gateway.step()
	w.Run(2 * Settle)
	if want := []view.Kind{view.Leased, view.LeaseEnding}; !slices.Equal(gateway.events, want) {
		t.Errorf("events %v, want %v", gateway.events, want)
	}
}

func TestASpoiltFileIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	gateway := w.gateway(1)
	if p := gateway.keeper.Petition(gateway.now()); p != nil {
		t.Errorf("a connected gateway petitions for %d devices", len(p))
	}
	move(1, w.site(1)...)
	w.Run(2 * time.Hour)
	good := wire.Encode(w.errandFor(t, gateway, w.laptop(2)))
	for name, c := range map[string]struct {
		spoil func(*Renewal)
		want  wire.Refusal
	}{
		"newer nonce":    {func(r *Renewal) { r.Petition[0].Nonce = gateway.keeper.mint.nonce(w.Now) }, wire.ErrForged},
		"changed age":    {func(r *Renewal) { r.Replies[0].Grant.Age++ }, wire.ErrForged},
		"negative age":   {func(r *Renewal) { r.Replies[0].Grant.Age = -1 }, wire.ErrMalformed},
		"one grant, × 3": {func(r *Renewal) { r.Replies = slices.Repeat(r.Replies[:1], 3) }, wire.ErrUnderSigned},
		"long path":      {func(r *Renewal) { r.Replies[0].Path = make(Path, maxPath+1) }, wire.ErrOversized},
		"no devices":     {func(r *Renewal) { r.Petition = nil }, wire.ErrMalformed},
	} {
		r, _ := wire.Decode[Renewal](good)
		c.spoil(&r)
		if _, err := gateway.keeper.Deliver(gateway.now(), &r); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// FuzzDecoders gives a lapsed device anything as a message, a file and a stored lease.
func FuzzDecoders(f *testing.F) {
	w := newWorld(f, 4, 2, long)
	d := w.gateway(1)
	move(1, d)
	w.Run(2 * time.Hour)
	renewal := w.errandFor(f, d, w.laptop(2))
	w.Run(long)
	for _, m := range []Message{{Ask: &Nonce{}}, {Answer: &Answer{}}, {Request: &Request{Fresh: true}}, {Reply: &renewal.Replies[0]}} {
		f.Add(wire.Encode(m))
	}
	f.Add(wire.Encode(renewal))
	f.Add(d.stored.Record)
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := wire.Decode[Message](data); err == nil {
			d.receive(w.gateway(2), m)
		}
		if r, err := wire.Decode[Renewal](data); err == nil {
			_, _ = d.keeper.Deliver(d.now(), &r)
			_ = d.keeper.Procure(d.now(), r.Petition)
		}
		cfg := d.keeper.cfg
		cfg.Stored = Stored{Record: data}
		_, _ = Open(cfg, d.facts(), d.now())
		if d.step(); d.leased() {
			t.Fatal("leased")
		}
	})
}

func TestAForgedGrantIsRefusedByWhoeverAsked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	gateway, courier := w.gateway(1), w.laptop(2)
	refuses := func(d *device, as string, nonce Nonce) {
		replies, _ := Sign(w.org.Scope, w.org.Signer(courier.name), []Nonce{nonce}, 0, d.facts().Frontier)
		replies[0].Grant.Voucher = w.gateway(3).key
		if err := d.keeper.Receive(d.now(), courier.key, Message{Reply: &replies[0]}); !errors.Is(err, wire.ErrForged) {
			t.Errorf("the %s gave %v", as, err)
		}
	}
	refuses(gateway, "holder", gateway.keeper.mint.nonce(gateway.now().Boot))
	move(1, w.site(1)...)
	w.Until(long, func() bool { return gateway.keeper.relay.flight != nil })
	refuses(gateway, "relay", gateway.keeper.relay.flight.request.Nonce)
	w.Run(2 * time.Hour)
	if err := courier.keeper.Procure(courier.now(), gateway.keeper.Petition(gateway.now())); err != nil {
		t.Fatal(err)
	}
	refuses(courier, "courier", courier.keeper.courier.errand.root)
}

func TestAGrantCountsOnlyFromAVoucherAndForADeviceThatHoldsWhatItNames(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 2, long)
	d, stolen := w.laptop(1), w.gateway(2).key
	before := d.facts()
	ahead, barring := Frontier{Position: before.Frontier.Position + 1}, before.Frontier
	barring.Barred = []wire.Key{stolen}
	if !before.counts(stolen) || before.counts(d.key) || !before.holds(before.Frontier) || before.holds(ahead) || before.holds(barring) {
		t.Error("before the removal")
	}
	d.learn(map[wire.Key]bool{stolen: true})
	if after := d.facts(); after.counts(stolen) || !after.holds(barring) {
		t.Error("after the removal")
	}
}

func TestARequestThatWaitsIsNotGrantedOnceItsKeyIsBarred(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 2, long)
	gateway := w.gateway(1)
	waiting := &request{Request: Request{Nonce: Nonce{1}}, asker: asker{device: w.laptop(1).key}, arrived: gateway.now().Boot}
	gateway.keeper.file(waiting)
	gateway.learn(map[wire.Key]bool{waiting.device: true})
	if w.Run(time.Minute); waiting.answered {
		t.Error("it was granted")
	}
}

func TestATrueGrantForAnotherNonceOrAnOldOneIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 2, long)
	d, gateway := w.laptop(1), w.gateway(2)
	old := d.keeper.mint.nonce(d.now().Boot)
	w.Run(long)
	for want, nonce := range map[error]Nonce{wire.ErrOlder: old, wire.ErrReplayed: gateway.keeper.mint.nonce(d.now().Boot)} {
		replies, _ := Sign(w.org.Scope, w.org.Signer(gateway.name), []Nonce{nonce}, 0, d.facts().Frontier)
		if err := d.keeper.Receive(d.now(), gateway.key, Message{Reply: &replies[0]}); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestALaptopCarriesTheRequestsOfTwoSites(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	courier := w.laptop(3)
	move(1, w.site(1)...)
	move(2, w.site(2)...)
	move(3, courier)
	w.Run(30 * time.Hour)
	for _, site := range []int{1, 2, 1} {
		if err := courier.keeper.Procure(courier.now(), w.gateway(site).keeper.Petition(w.gateway(site).now())); err != nil {
			t.Fatal(err)
		}
		courier.step()
		w.Run(time.Hour)
	}
	move(0, courier)
	w.Run(time.Minute)
	if renewals := courier.keeper.Renewals(courier.now()); len(renewals) != 2 {
		t.Errorf("it brings back %d renewals", len(renewals))
	}
}

func TestAChangeOfVouchersRevivesNoRequestThatANewerHasReplaced(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w := newWorld(t, 7, 2, long)
		gateway, courier := w.gateway(1), w.laptop(2)
		move(1, w.site(1)...)
		w.Run(2 * time.Hour)
		w.errandFor(t, gateway, courier)
		today := gateway.keeper.Petition(gateway.now())
		if err := courier.keeper.Procure(courier.now(), today); err != nil {
			t.Fatal(err)
		}
		move(1, courier)
		courier.step()
		w.change(roster.Change{M: new(3)}, w.devices...)
		if restarts {
			courier.restart()
		}
		move(0, courier)
		w.Run(time.Minute)
		if renewals := courier.keeper.Renewals(courier.now()); len(renewals) != 1 || !slices.Equal(renewals[0].Petition, today) {
			t.Errorf("restarts is %v: it does not bring back the grants for the newer request alone", restarts)
		}
	}
}

func TestASleeperGetsItsBestGrantsWhateverIsImportedAfterThem(t *testing.T) {
	t.Parallel()
	for _, after := range []string{"another site's renewal", "yesterday's"} {
		w := newWorld(t, 7, 3, long)
		gateway, neighbour, sleeper := w.gateway(1), w.gateway(2), w.laptop(1)
		move(1, w.site(1)...)
		move(2, w.site(2)...)
		w.Run(2 * time.Hour)
		later := w.errandFor(t, gateway, w.laptop(3))
		w.Run(20 * time.Hour)
		asked := w.Now
		own := w.errandFor(t, gateway, w.laptop(3))
		if after != "yesterday's" {
			neighbour.keeper.clientele.nonces[gateway.key] = own.Petition[0].Nonce
			later = w.errandFor(t, neighbour, w.laptop(4))
		}
		sleeper.sleep(time.Minute, func() {
			for _, renewal := range []*Renewal{own, later} {
				if _, err := gateway.keeper.Deliver(gateway.now(), renewal); err != nil {
					t.Fatal(err)
				}
			}
		})
		w.Run(time.Hour)
		if end := w.Now + sleeper.keeper.Status(sleeper.now()).Left; end < asked+long-2*time.Hour {
			t.Errorf("after %s: it is leased until %v after asking", after, end-asked)
		}
	}
}

// change tells some devices at once.
func (w *world) change(c roster.Change, told ...*device) {
	w.org.Append(w.org.Change(c))
	for _, d := range told {
		d.learn(nil)
	}
}

func TestACourierBringsEnoughGrantsWhateverHappensOnceItHasThem(t *testing.T) {
	t.Parallel()
	for name, happen := range map[string]func(w *world, courier *device, got *Renewal){
		"M rises": func(w *world, _ *device, _ *Renewal) { w.change(roster.Change{M: new(3)}, w.devices...) },
		"a grantor is removed": func(w *world, _ *device, got *Renewal) {
			for _, d := range w.devices {
				d.learn(map[wire.Key]bool{got.Replies[0].Grant.Voucher: true})
			}
		},
		"it restarts on the way home": func(_ *world, courier *device, _ *Renewal) {
			move(1, courier)
			courier.boot()
		},
	} {
		w := newWorld(t, 7, 2, long)
		gateway, courier := w.gateway(1), w.laptop(2)
		move(1, w.site(1)...)
		w.Run(2 * time.Hour)
		happen(w, courier, w.errandFor(t, gateway, courier))
		w.Run(5 * time.Minute)
		renewals := courier.keeper.Renewals(courier.now())
		if len(renewals) != 1 {
			t.Errorf("%s: it has %d renewals", name, len(renewals))
		} else if _, err := gateway.keeper.Deliver(gateway.now(), &renewals[0]); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestADarkSiteGoesOnAskingAGatewayThatNoLongerVouches(t *testing.T) {
	t.Parallel()
	w := build(t, plan{seed: 1, sites: 7, size: 17, m: 2, length: long})
	gateway := w.gateway(1)
	move(1, w.site(1)...)
	w.change(roster.Change{DropVouchers: []wire.Key{gateway.key}}, w.devices...)
	for _, d := range w.site(1) {
		d.around.Sources = keep(d.around.Sources, func(key wire.Key) bool { return key != gateway.key })
	}
	w.Run(30 * time.Hour)
	gateway.deliver(t, w.errandFor(t, gateway, w.laptop(2)))
	w.wantLeft(t, long-5*time.Hour, w.site(1)...)
}

func TestACourierAnswersEveryRequestThatItHasTaken(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 2, long)
	courier, taken := w.laptop(2), 0
	for site := range 300 {
		if courier.keeper.Procure(courier.now(), Petition{{Device: wire.Key{byte(site), byte(site >> 8)}, Nonce: Nonce{byte(site), byte(site >> 8)}}}) == nil {
			taken++
		}
		courier.step()
		w.Run(time.Minute)
	}
	if got := len(courier.keeper.Renewals(courier.now())); got != taken || taken < 140 {
		t.Errorf("it took %d requests, and answers %d", taken, got)
	}
}
