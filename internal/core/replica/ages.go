package replica

import (
	"time"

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

// dateBars notes on a voucher that the bars of some keys are on disk.
func (v *vouching) dateBars(keys []wire.Key) {
	r := v.r
	if len(keys) == 0 || !r.ledger.Roster().Authority().IsVoucher(r.self) {
		return
	}
	v.odometer.Until = v.odometer.at(r.now.Boot) + r.ledger.LongestLease()
	v.storeOdometer()
	for _, key := range keys[:min(len(keys), maxWitnessed)] {
		r.putAtLeisure(heldPrefix+key.String(), wire.Encode(v.odometer.Reading))
	}
}

// barredBy returns a time by which a key's bar was on disk, if that was noted. It may be before this run.
func (v *vouching) barredBy(key wire.Key) (time.Duration, bool) {
	stored, _ := v.r.Get(heldPrefix + key.String()) // there may be none
	reading, err := wire.Decode[time.Duration](stored)
	return v.odometer.Boot + reading - v.odometer.Reading, err == nil
}
