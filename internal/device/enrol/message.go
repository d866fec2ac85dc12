package enrol

import (
	"encoding/binary"
	"slices"

	"qmesh/internal/base/wire"
)

// A message is one datagram. Exactly one field is set.
type message struct {
	Deposit  *deposit  `cbor:"1,keyasint,omitempty"`
	Receipt  *receipt  `cbor:"2,keyasint,omitempty"`
	Question *question `cbor:"3,keyasint,omitempty"`
	Answer   *answer   `cbor:"4,keyasint,omitempty"`
}

// maxFromStranger bounds what is even decoded of a sender that is no member.
const maxFromStranger = 768

// A deposit leaves a slip at a hub. It comes from the slip's device, or from a hub that passes it on.
type deposit struct {
	Slip Slip `cbor:"1,keyasint"`
	// Also asks the hub to pass it on to some others, which the device has not reached.
	Also []wire.Key `cbor:"2,keyasint,omitempty"`
}

// maxAlso is at least the number of hubs in an invitation.
const maxAlso = 4

// A verdict is what a hub has done with a slip.
type verdict uint8

const (
	// unknown means that the hub takes no slip for this code.
	unknown verdict = iota + 1
	// held means that the slip is on the hub's disk.
	held
	// contested means that the hub holds another key's slip for the same code.
	contested
)

// A receipt answers a deposit. A hub that passed the deposit on passes the receipt back.
type receipt struct {
	_       struct{} `cbor:",toarray"`
	Device  wire.Key
	Ticket  Ticket
	Hub     wire.Key
	Verdict verdict
}

// A question is a member's, and has one of the lists.
type question struct {
	// ID is random, so that no old answer passes for a new one.
	ID uint64 `cbor:"1,keyasint"`
	// Issue has the hub take slips for some codes until Ends, in Unix seconds.
	Issue []Ticket `cbor:"2,keyasint,omitempty"`
	Ends  int64    `cbor:"3,keyasint,omitempty"`
	// Read asks for the slips that the asker lacks.
	Read []reading `cbor:"4,keyasint,omitempty"`
	// Find asks for the tickets under which some keys have asked.
	Find []keyID `cbor:"5,keyasint,omitempty"`
	// Give hands the hub slips that others hold.
	Give []Slip `cbor:"6,keyasint,omitempty"`
}

// These are the most items in one question. Each list fits a datagram, but for Give.
const perIssue, perRead, perFind, perGive = 48, 32, 32, 8

func (q *question) fits() bool {
	return len(q.Issue) <= perIssue && len(q.Read) <= perRead && len(q.Find) <= perFind && len(q.Give) <= perGive
}

// A reading names a ticket, and the slips that the asker has for it.
type reading struct {
	_      struct{} `cbor:",toarray"`
	Ticket Ticket
	Has    fingerprint
}

type answer struct {
	ID uint64 `cbor:"1,keyasint"`
	// Holdings answers Read, item by item.
	Holdings []holding `cbor:"2,keyasint,omitempty"`
	Found    []Ticket  `cbor:"3,keyasint,omitempty"`
	// Refusal says why the hub has not done what was asked.
	Refusal wire.Refusal `cbor:"4,keyasint,omitempty"`
	// Logged holds the additions that the hub's log records under the tickets in Read.
	Logged []Use `cbor:"5,keyasint,omitempty"`
}

type holding struct {
	_     struct{} `cbor:",toarray"`
	Known bool
	// Has stands for the hub's slips. They are left out if it is the asker's too.
	Has   fingerprint
	Slips []Slip
	// Reserved keeps the array's length, which the previous release checks.
	Reserved bool
}

// A keyID is the start of a key. Two that are alike only bring a ticket too many.
type keyID uint64

func idOf(key wire.Key) keyID { return keyID(binary.BigEndian.Uint64(key[:])) }

// A fingerprint stands for the keys of some slips, in any order. It is 0 for none.
type fingerprint uint64

func fingerprintOf(slips []Slip) fingerprint {
	if len(slips) == 0 {
		return 0
	}
	keys := make([]wire.Key, len(slips))
	for i := range slips {
		keys[i] = slips[i].Key
	}
	slices.SortFunc(keys, wire.Key.Compare)
	hash := wire.Digest("slips/1", keys)
	return fingerprint(binary.BigEndian.Uint64(hash[:]))
}

func hasKey(slips []Slip, key wire.Key) bool {
	return slices.ContainsFunc(slips, func(s Slip) bool { return s.Key == key })
}
