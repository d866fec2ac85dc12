package lease

import (
	"time"

	"qmesh/internal/base/wire"
)

// A clock with no battery may resume where it stopped, so that a power cut of any length looks like none.
// Such a clock tells nobody the date until it has been set, or has been found to agree with clocks that were.

// leastStep is the smallest change of a clock that counts as setting it.
const leastStep = origin(time.Second / time.Millisecond)

// storedResumed is saved with each record.
type storedResumed struct {
	Version int    `cbor:"1,keyasint"`
	Clock   origin `cbor:"2,keyasint,omitempty"`
	// Expected is calendar.counted, and Wall is that of the record which it belongs to.
	Expected origin `cbor:"3,keyasint,omitempty"`
	Wall     int64  `cbor:"4,keyasint,omitempty"`
}

const resumedVersion = 1

func (k *Keeper) loadResumed() (storedResumed, error) {
	if k.cfg.Stored.Resumed == nil {
		return storedResumed{}, nil
	}
	return wire.DecodeStored[storedResumed]("the state of the clock", k.cfg.Stored.Resumed, resumedVersion)
}

// storedDate returns the date that was agreed or expected when a record was written, or 0.
func (k *Keeper) storedDate(r *record) origin {
	if stored, _ := k.loadResumed(); r.Agreed == 0 && stored.Wall == r.Wall { // restoreResumed reports damage
		return stored.Expected
	}
	return r.Agreed
}

// restoreResumed finds out whether this machine's clock may have resumed in this boot.
func (k *Keeper) restoreResumed(sameBoot bool) error {
	stored, err := k.loadResumed()
	switch {
	case !k.cfg.Machine.Unset:
	case sameBoot:
		k.calendar.resumed = stored.Clock
	default:
		k.calendar.resumed = k.wallClock()
	}
	return err
}

func (k *Keeper) wallClock() origin { return originOf(k.now.Wall.UnixMilli(), k.now.Boot) }

// vouchedClock is ownClock, or 0 while that may have resumed.
func (k *Keeper) vouchedClock() origin {
	c, own := &k.calendar, k.ownClock()
	if c.resumed == 0 {
		return own
	}
	set, agrees := own-c.resumed > leastStep, c.agreed != 0 && own >= c.agreed-leastStep
	if !set && !agrees && k.cfg.machineNow().Unset {
		return 0
	}
	c.resumed, c.unsaved = 0, true
	return own
}
