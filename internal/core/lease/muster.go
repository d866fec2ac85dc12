package lease

import (
	"fmt"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

// A restored voucher that finds itself the only one has no quorum to tell it what it has forgotten, and
// that may be that it is no longer alone. So it grants nothing, to itself either, until it holds all that
// more than half of its devices do, or until the admins have signed on top of its log. Devices that
// were restored too may have forgotten the same, so they count only once nobody is left to ask.

// A muster asks musterBatch devices every musterEvery.
const (
	musterBatch = 256
	musterEvery = 500 * time.Millisecond
)

type muster struct {
	// level holds the devices that have answered since the start, and hold nothing that this one lacks.
	// It is false for those that were restored.
	level map[wire.Key]bool
	// have and need are as of the last count.
	have, need int
	due        time.Duration
	turn       int
	done       bool
}

// mustering reports whether this is a restored sole voucher that nothing has yet shown to be current.
func (k *Keeper) mustering() bool {
	return k.cfg.Restored && !k.muster.done && k.facts.Roster.Authority().Q() == 1 && k.facts.confirms(k.self)
}

// Endorsed says that a quorum of admins has just signed an entry that this device has accepted.
// One of them would have refused if the log were further on.
func (k *Keeper) Endorsed() { k.muster.done, k.granter.changed = true, true }

func (k *Keeper) mustered(from wire.Key, s Standing) {
	restored := s.Digest == unsure
	if restored {
		s.Digest = wire.Hash{}
	}
	if k.facts.holds(s) {
		k.muster.level[from] = !restored
	} else {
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
	var restored int
	m.have = 0
	for member := range k.facts.Roster.Members() {
		switch sure, level := m.level[member.Key]; {
		case member.Phone() || !k.plain(member.Key):
		case sure:
			m.have++
		case level:
			restored++
		default:
			silent = append(silent, member.Key)
		}
	}
	if m.need = (m.have+restored+len(silent))/2 + 1; m.have >= m.need || restored > 0 && len(silent) == 0 {
		k.Endorsed()
		return pace.Never
	}
	nonce := k.mint.nonce(now)
	for range min(musterBatch, len(silent)) {
		k.send(silent[m.turn%len(silent)], Message{Ask: &nonce})
		m.turn++
	}
	m.due = now + musterEvery
	return m.due
}

// musterNotice is empty unless the voucher waits for its devices.
func (k *Keeper) musterNotice() string {
	if !k.mustering() {
		return ""
	}
	return fmt.Sprintf("this is the only voucher that its restored disk knows of, so it grants no lease until %d of its devices have shown that it lacks nothing, and %d have; "+
		"devices that were restored too count only once all have answered; "+
		"start more of them, or have a whole quorum sign one new change at this device while it runs, such as the removal of one that is gone", k.muster.need, k.muster.have)
}
