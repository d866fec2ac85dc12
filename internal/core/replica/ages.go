package replica

import (
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

const (
	odometerKey, heldPrefix = "odometer", "held/"
	// odometerGap is how often the odometer is stored while a lease from before the last bar may be running.
	odometerGap = 4 * time.Minute
)

// An odometer counts the time that a voucher knows to have passed, across restarts. It dates the voucher's bars, and so
// bounds the leases of devices that lack them. A wrong date would end those too soon, so it never goes by the time of day.
type odometer struct {
	// It showed Reading at Boot, in the run of the machine that BootID names.
	BootID  string        `cbor:"1,keyasint"`
	Boot    time.Duration `cbor:"2,keyasint"`
	Reading time.Duration `cbor:"3,keyasint"`
	// Until is the reading at which it ceases to matter.
	Until time.Duration `cbor:"4,keyasint"`
}

func (o odometer) at(boot time.Duration) time.Duration { return o.Reading + boot - o.Boot }

func (v *vouching) resumeOdometer() {
	r := v.r
	stored, _ := r.Get(odometerKey) // without it, bars only seem younger
	o, _ := wire.Decode[odometer](stored)
	if id := r.cfg.Machine.BootID; id == "" || id != o.BootID || r.now.Boot < o.Boot {
		o.BootID, o.Boot = id, r.now.Boot
	}
	v.odometer = o
}

func (v *vouching) storeOdometer() {
	o, now := &v.odometer, v.r.now.Boot
	o.Reading, o.Boot = o.at(now), now
	v.r.putAtLeisure(odometerKey, wire.Encode(o))
}

// stepOdometer returns when it should next be called.
func (v *vouching) stepOdometer() time.Duration {
	if v.odometer.Reading >= v.odometer.Until {
		return pace.Never
	}
	if v.r.now.Boot-v.odometer.Boot >= odometerGap {
		v.storeOdometer()
	}
	return v.odometer.Boot + odometerGap
}

// date notes on a voucher that some things have happened by now. A key stands for its bar being on disk.
func (v *vouching) date(events ...wire.Key) {
	if len(events) == 0 || !v.keepsDates() {
		return
	}
	v.storeOdometer()
	for _, event := range events[:min(len(events), maxWitnessed)] {
		v.r.putAtLeisure(heldPrefix+event.String(), wire.Encode(v.odometer.Reading))
	}
}

func (v *vouching) keepsDates() bool { return v.r.ledger.Roster().Authority().IsVoucher(v.r.self) }

// dated returns a time by which something had happened, if that was noted. It may be before this run.
func (v *vouching) dated(event wire.Key) (time.Duration, bool) {
	stored, _ := v.r.Get(heldPrefix + event.String()) // there may be none
	reading, err := wire.Decode[time.Duration](stored)
	return v.odometer.Boot + reading - v.odometer.Reading, err == nil
}

// logging stands for the acceptance of a key's removal.
func logging(key wire.Key) wire.Key { return wire.Key(wire.Digest("logged/1", key)) }

// dateRemovals notes the keys that a change has barred, and those whose removal it has logged.
func (v *vouching) dateRemovals(barred, logged []wire.Key) {
	if len(barred) > 0 && v.keepsDates() {
		v.odometer.Until = v.odometer.at(v.r.now.Boot) + v.r.ledger.LongestLease()
	}
	v.date(barred...)
	v.date(lists.Map(logged[:min(len(logged), maxWitnessed)], logging)...)
}

// A seating says by when the present sealers had taken office.
type seating struct {
	event wire.Key
	// by is nil on a device that keeps no dates, until it sees them change.
	by *time.Duration
}

func (v *vouching) noteSeating() {
	l, s := v.r.ledger, &v.seating
	a := l.Roster().Authority()
	event, starting := wire.Key(wire.Digest("seated/1", [][]byte{wire.Encode(l.Seated()), wire.Encode(a.Sealers()), wire.Encode(a.Q())})), s.event == wire.Key{}
	if event == s.event {
		return
	}
	s.event = event
	if at, ok := v.dated(event); ok && starting {
		s.by = &at
	} else if v.keepsDates() || !starting {
		s.by = new(v.r.now.Boot)
		v.date(event)
	}
}
