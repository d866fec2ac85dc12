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

// A muster is a restored voucher's roll call, which asks every device whether it knows more.
type muster struct {
	wanted, whole bool
	// level holds the devices that have answered with nothing that this one lacks.
	level map[wire.Key]bool
	due   time.Duration
	// round holds those that this round has yet to ask.
	round []wire.Key
}

// Muster starts or stops asking the devices, and reports whether every one has answered with nothing that this one lacks.
func (k *Keeper) Muster(wanted bool) (whole bool) {
	if k.muster.wanted != wanted {
		k.muster = muster{wanted: wanted, level: map[wire.Key]bool{}}
	}
	return k.muster.whole && len(k.Silent()) == 0 // an entry may have added one since
}

// Silent returns the devices for which a muster still waits.
func (k *Keeper) Silent() (keys []wire.Key) {
	for member := range k.facts.Roster.Scan() {
		exempt := member.Phone() || member.Key == k.self || k.facts.Barred(member.Key)
		if !exempt && !k.muster.level[member.Key] {
			keys = append(keys, member.Key)
		}
	}
	return keys
}

func (k *Keeper) mustering() bool { return k.muster.wanted && k.cfg.Restored && !k.facts.Recovered }

func (k *Keeper) noteMustered(from wire.Key, s Frontier) {
	if s.Digest == unsure {
		s.Digest = wire.Hash{}
	}
	if k.muster.level[from] = k.facts.holds(s); !k.muster.level[from] {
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
	silent := k.Silent()
	if whole := len(silent) == 0; whole != m.whole {
		m.whole = whole
		return now + time.Millisecond // for the caller to ask again
	}
	if len(m.round) == 0 {
		m.round = silent
	}
	nonce, batch := k.mint.nonce(now), min(musterBatch, len(m.round))
	for _, key := range m.round[:batch] {
		k.send(key, Message{Ask: &nonce})
	}
	m.round, m.due = m.round[batch:], now+musterEvery
	return m.due
}
