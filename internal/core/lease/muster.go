package lease

import (
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

// A muster asks musterBatch devices every musterEvery.
const (
	musterBatch = 256
	musterEvery = 500 * time.Millisecond
)

// A muster is how a restored voucher asks every device whether it knows more.
type muster struct {
	wanted  bool
	answers map[wire.Key]mustered
	count   Muster
	due     time.Duration
	// round holds those that this round has yet to ask, and askedAll is set once one has ended.
	round    []wire.Key
	askedAll bool
}

// mustered is one device's answer.
type mustered struct {
	ahead, restored bool
	// clock is the earliest that its date can mean, or 0.
	clock origin
}

// A Muster is what the other devices have answered. It is zero until each has had time to.
type Muster struct {
	// Whole means that every device has answered with nothing that this one lacks. Ahead means that one knows more.
	Whole, Ahead bool
	// Kept counts those that know no more and have kept their disks, and Restored those that have not.
	Kept, Restored int
	// Clocks counts those that gave a date, and Lag is how far this device's clock is behind the latest.
	Clocks int
	Lag    time.Duration
}

// Muster starts or stops asking the devices.
func (k *Keeper) Muster(wanted bool) Muster {
	if k.muster.wanted != wanted {
		k.muster = muster{wanted: wanted, answers: map[wire.Key]mustered{}}
	}
	return k.muster.count
}

// Silent returns the devices for which a muster still waits.
func (k *Keeper) Silent() []wire.Key {
	if !k.mustering() {
		return nil
	}
	_, unsettled := k.countMuster()
	return unsettled
}

func (k *Keeper) mustering() bool { return k.muster.wanted && k.forgetful() }

func (k *Keeper) noteMustered(from wire.Key, s Standing) {
	a := mustered{restored: s.Digest == unsure}
	if a.restored {
		s.Digest = wire.Hash{}
	}
	if s.Date != 0 {
		a.clock = originOf(s.Date, k.now.Boot)
	}
	if a.ahead = !k.facts.holds(s); a.ahead {
		k.cfg.Host.Fetch(from)
	}
	k.muster.answers[from] = a
}

// countMuster also returns the devices that are still to be asked.
func (k *Keeper) countMuster() (count Muster, unsettled []wire.Key) {
	for member := range k.facts.Roster.Scan() {
		if member.Phone() || member.Key == k.self || k.facts.Barred(member.Key) {
			continue
		}
		a, answered := k.muster.answers[member.Key]
		switch {
		case !answered || a.ahead:
			count.Ahead, unsettled = count.Ahead || a.ahead, append(unsettled, member.Key)
		case a.restored:
			count.Restored++
		default:
			count.Kept++
		}
		if a.clock != 0 {
			count.Clocks, count.Lag = count.Clocks+1, max(count.Lag, k.behind(a.clock))
		}
	}
	count.Whole = len(unsettled) == 0
	return count, unsettled
}

func (k *Keeper) stepMuster() time.Duration {
	m, now := &k.muster, k.now.Boot
	if !k.mustering() {
		return pace.Never
	} else if now < m.due {
		return m.due
	}
	count, unsettled := k.countMuster()
	if (m.askedAll || count.Whole) && count != m.count {
		m.count = count
		return now + time.Millisecond // for the caller to ask again
	}
	if len(m.round) == 0 {
		m.round = unsettled
	}
	nonce, batch := k.mint.nonce(now), min(musterBatch, len(m.round))
	for _, key := range m.round[:batch] {
		k.send(key, Message{Ask: &nonce})
	}
	m.round = m.round[batch:]
	m.askedAll = m.askedAll || len(m.round) == 0
	m.due = now + musterEvery
	return m.due
}

func (k *Keeper) behind(theirs origin) time.Duration {
	return (time.Duration(theirs-k.ownClock()) * time.Millisecond).Truncate(time.Second)
}

// Lag returns how far this device's clock is behind the latest of some vouchers', and whether all have answered.
// One that was restored too gives no date.
func (k *Keeper) Lag(vouchers []wire.Key) (lag time.Duration, known bool) {
	for _, voucher := range vouchers {
		_, restored := k.recovering[voucher]
		switch theirs := k.calendar.clocks[voucher]; {
		case theirs != 0:
			lag = max(lag, k.behind(theirs))
		case !restored:
			return 0, false
		}
	}
	return lag, len(vouchers) > 0
}
