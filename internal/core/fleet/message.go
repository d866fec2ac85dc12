package fleet

import (
	"encoding/binary"
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

// A datagram's first byte. Every release ignores the kinds that it does not know.
const (
	kindQuestion = iota + 32
	kindAnswer
	kindIntroduction
	kindChallenge
	kindSignedPulse
	kindPing
	kindPong
	kindWhere
	kindArrived
	kindRenewal
	kindUnmet
	kindOnBench
	kindSeen
	kindBeside
	kindErrands
)

const (
	maxRelease = 48
	// pageSize keeps an answer within one packet on any route.
	pageSize = 880
	// eighths is how finely a lease is told. A site that is renewing always has all eight, so renewals are no news.
	eighths = 8
)

// An id stands for a voucher, or for whichever device speaks for a network that has no voucher in reach.
type id uint64

func idOf[T wire.Key | string](speaker T) id {
	digest := wire.Digest("fleet/1", speaker)
	return id(binary.BigEndian.Uint64(digest[:]))
}

// A pulse is what a site says of itself.
type pulse struct {
	// Up counts its devices that are running, the speaker included.
	Up uint32
	// Lease is the eighths that are left of the speaker's lease, rounded up.
	Lease   uint8
	Release string
	_       struct{} `cbor:",toarray"`
}

func (p pulse) valid() bool { return p.Up > 0 && p.Lease <= eighths && len(p.Release) <= maxRelease }

// A timestamp is a reading of one device's clock in tenths of a second, from an origin that is random for each run.
type timestamp uint32

const timestampUnit = 100 * time.Millisecond

func (n *Node) timestamp() timestamp { return n.run + timestamp(n.now/timestampUnit) }

// when returns the time of a timestamp that this device gave out, if that was lately. Any other may be a replay.
func (n *Node) when(s timestamp) (at time.Duration, recent bool) {
	age := time.Duration(n.timestamp()-s) * timestampUnit
	return n.now.Truncate(timestampUnit) - age, age <= n.liveFor()
}

// A place is how far a voucher has read one run of a collector's table.
type place struct {
	Run     timestamp
	Version uint64
	_       struct{} `cbor:",toarray"`
}

// A question gives a collector a pulse, and asks for the rows that have changed.
type question struct {
	// Timestamp is the sender's, and Echo the last that it had from the collector.
	Timestamp, Echo timestamp
	Place           place
	Pulse           pulse
	_               struct{} `cbor:",toarray"`
}

type answer struct {
	// Timestamp is the collector's, and Echo the question's.
	Timestamp, Echo timestamp
	Place           place
	Rows            []row
	// More is set if there are further rows, or if the question's Echo was too old for its pulse to count.
	More bool
	_    struct{} `cbor:",toarray"`
}

// A row is a collector's word on one speaker.
type row struct {
	ID id
	// Silence is how many seconds ago the collector last heard it. It is 0 for as long as the speaker keeps in touch.
	Silence uint32
	Pulse   pulse
	_       struct{} `cbor:",toarray"`
}

func encode[T question | answer | wire.Key | challenge | signedPulse | timestamp | renewal](kind byte, message T) []byte {
	return slices.Concat([]byte{kind}, wire.Encode(message))
}
