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

// A muster stands in for another voucher's word, at a restored voucher that knows of no other.
// Every device must answer, because any that is silent may be the only one that knows more.
// Most must have kept their disks, and two at least, because one that did may be the stolen one.
type muster struct {
	wanted, done bool
	// kept holds the devices that have answered with nothing that this one lacks, and whether each has kept its disk.
	kept map[wire.Key]bool
	due  time.Duration
	turn int
}

// Muster starts or stops asking the devices, and reports whether they have shown that this one lacks nothing.
func (k *Keeper) Muster(wanted bool) bool {
	k.muster.wanted = wanted
	return wanted && k.muster.done
}

func (k *Keeper) mustering() bool { return k.muster.wanted && !k.muster.done && k.forgetful() }

func (k *Keeper) countMuster(from wire.Key, s Standing) {
	kept := s.Digest != unsure
	if !kept {
		s.Digest = wire.Hash{}
	}
	if k.facts.holds(s) {
		k.muster.kept[from] = kept
	} else {
		delete(k.muster.kept, from)
		k.cfg.Host.Fetch(from)
	}
}

func (k *Keeper) stepMuster() time.Duration {
	m, now := &k.muster, k.now.Boot
	if !k.mustering() {
		return pace.Never
	} else if now < m.due {
		return m.due
	}
	var silent []wire.Key
	kept, restored := 0, 0
	for member := range k.facts.Roster.Scan() {
		switch itsOwn, answered := m.kept[member.Key]; {
		case member.Phone() || member.Key == k.self || k.facts.Barred(member.Key):
		case !answered:
			silent = append(silent, member.Key)
		case itsOwn:
			kept++
		default:
			restored++
		}
	}
	m.done = len(silent) == 0 && kept > max(restored, 1)
	if m.done {
		return now + time.Millisecond // for the caller to ask again
	}
	nonce := k.mint.nonce(now)
	for range min(musterBatch, len(silent)) {
		k.send(silent[m.turn%len(silent)], Message{Ask: &nonce})
		m.turn++
	}
	m.due = now + musterEvery
	return m.due
}

// Lag returns how far this device's clock is behind the latest of some vouchers', and whether all have answered.
// One that was restored too gives no date.
func (k *Keeper) Lag(vouchers []wire.Key) (lag time.Duration, known bool) {
	for _, voucher := range vouchers {
		_, restored := k.recovering[voucher]
		switch theirs := k.calendar.clocks[voucher]; {
		case theirs != 0:
			lag = max(lag, time.Duration(theirs-k.ownClock())*time.Millisecond)
		case !restored:
			return 0, false
		}
	}
	return lag.Truncate(time.Second), len(vouchers) > 0
}
