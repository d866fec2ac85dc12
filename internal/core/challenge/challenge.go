// Package challenge is how a restored voucher asks the admins what it may have forgotten.
//
// No date can show that a vote is newer than a restore, since any clock may be wrong. So the voucher
// signs a random nonce, which gossip takes to every device. An admin's tool answers all the nonces
// that its device holds with one signature, and gossip takes that back. Nothing is stored, and the package is pure.
package challenge

import (
	"fmt"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// Limits on an answer.
const (
	MaxNonces = 2 * maxRuns * roster.MaxSealers // enough for the sealers before and after a reseat
	MaxVoted  = 8192
)

// A Challenge is a voucher's request for the admins' word. Each run of its daemon has a nonce of its own.
type Challenge struct {
	Voucher wire.Key  `cbor:"1,keyasint"`
	Nonce   wire.Hash `cbor:"2,keyasint"`
	// Round rises each time that the voucher repeats itself, and Answers is how many admins had answered by then.
	Round   uint64 `cbor:"3,keyasint"`
	Answers int    `cbor:"4,keyasint,omitempty"`
	// Over means that the voucher no longer waits.
	Over bool     `cbor:"5,keyasint,omitempty"`
	Sig  wire.Sig `cbor:"6,keyasint"`
}

func (c Challenge) message(scope wire.Scope) []byte {
	c.Sig = wire.Sig{}
	return wire.Message(scope, "challenge/1", c)
}

func (c Challenge) check(scope wire.Scope) error {
	if !scope.Verify(wire.Claim{Key: c.Voucher, Message: c.message(scope), Sig: c.Sig}) {
		return fmt.Errorf("%w: a restored voucher's challenge", wire.ErrForged)
	}
	return nil
}

// A Vote names an entry that an admin has voted for.
type Vote struct {
	_     struct{} `cbor:",toarray"`
	Slot  chain.Slot
	Entry wire.Hash
}

// A Testimony is what an admin's record holds.
type Testimony struct {
	// Seen is the slot of the newest entry that the admin has seen accepted.
	Seen chain.Slot `cbor:"1,keyasint"`
	// Voted holds every vote that may follow that entry. One that was taken back is never sent again, but may have counted before.
	Voted []Vote `cbor:"2,keyasint,omitempty"`
	// Recovered means that the record may lack votes. The admin has come, but rules nothing out.
	Recovered bool `cbor:"3,keyasint,omitempty"`
}

// An Answer is an admin's testimony, from a record that was read after some nonces were made.
type Answer struct {
	Admin     wire.Key    `cbor:"1,keyasint"`
	Nonces    []wire.Hash `cbor:"2,keyasint"`
	Testimony `cbor:"3,keyasint"`
	Sig       wire.Sig `cbor:"4,keyasint"`
}

func (a Answer) message(scope wire.Scope) []byte {
	a.Sig = wire.Sig{}
	return wire.Message(scope, "answer/1", a)
}

// Sign answers some challenges.
func (t Testimony) Sign(scope wire.Scope, admin wire.Signer, nonces []wire.Hash) (a Answer, err error) {
	a = Answer{Admin: admin.Public(), Nonces: nonces, Testimony: t}
	a.Sig, err = admin.Sign(a.message(scope))
	return a, err
}

func (a Answer) check(scope wire.Scope) error {
	if !scope.Verify(wire.Claim{Key: a.Admin, Message: a.message(scope), Sig: a.Sig}) {
		return fmt.Errorf("%w: an answer to a restored voucher", wire.ErrForged)
	}
	return nil
}

// Nonces returns what an answer to some challenges names.
func Nonces(open []Challenge) (nonces []wire.Hash) {
	for _, c := range open[:min(len(open), MaxNonces)] {
		nonces = append(nonces, c.Nonce)
	}
	return nonces
}
