package seal

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

const stateVersion = 1

// A state is what a voucher must not forget. Its commit follows from it.
type state struct {
	Version int `cbor:"1,keyasint"`
	// Echoes holds the ballots echoed in rounds above the lock, lowest first. V3
	// needs each of their targets, not just the last.
	Echoes []chain.Ballot     `cbor:"2,keyasint,omitempty"`
	Lock   *chain.Certificate `cbor:"3,keyasint,omitempty"`
}

func decodeState(stored []byte) (state, error) {
	if stored == nil {
		return state{Version: stateVersion}, nil
	}
	return wire.DecodeStored[state]("seal votes", stored, stateVersion)
}

func above(a, b chain.Round) bool { return a.Compare(b) > 0 }

func later(a, b chain.Round) chain.Round {
	if above(a, b) {
		return a
	}
	return b
}

// locked returns the round of the highest lock. A seal shows that its round had one.
func (s *state) locked(sealed chain.Round) chain.Round {
	if s.Lock == nil {
		return sealed
	}
	return later(s.Lock.Ballot.Round, sealed)
}

// top returns the round that the next echo must exceed (V1).
func (s *state) top(sealed chain.Round) chain.Round {
	if len(s.Echoes) == 0 {
		return s.locked(sealed)
	}
	return later(s.Echoes[len(s.Echoes)-1].Round, s.locked(sealed))
}

// covers reports whether an echo of b would add nothing to what binds this voucher.
func (s *state) covers(b chain.Ballot) bool {
	return slices.ContainsFunc(s.Echoes, func(e chain.Ballot) bool { return e.Target == b.Target && !above(b.Round, e.Round) })
}

// addEcho keeps only the highest echo of each target. Like setLock, it leaves
// earlier copies of s unchanged.
func (s *state) addEcho(b chain.Ballot) {
	s.Echoes = append(slices.DeleteFunc(slices.Clone(s.Echoes), func(e chain.Ballot) bool { return e.Target == b.Target }), b)
	lists.SortStable(s.Echoes, func(a, b chain.Ballot) int { return a.Round.Compare(b.Round) })
}

func (s *state) setLock(lock *chain.Certificate) {
	s.Lock = lock
	s.Echoes = slices.DeleteFunc(slices.Clone(s.Echoes), func(e chain.Ballot) bool { return !above(e.Round, lock.Ballot.Round) })
}
