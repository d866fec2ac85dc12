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

// A stamp is a reading of one device's clock in tenths of a second, from an origin that is random for each run.
type stamp uint32

const stampUnit = 100 * time.Millisecond

func (n *Node) stamp() stamp { return n.run + stamp(n.now/stampUnit) }

// when returns the time of a stamp that this device gave out, if that was lately. Any other may be a replay.
func (n *Node) when(s stamp) (at time.Duration, recent bool) {
	age := time.Duration(n.stamp()-s) * stampUnit
	return n.now.Truncate(stampUnit) - age, age <= n.liveFor()
}

// A place is how far a voucher has read one run of a collector's table.
type place struct {
	Run     stamp
	Version uint64
	_       struct{} `cbor:",toarray"`
}

// A question gives a collector a pulse, and asks for the rows that have changed.
type question struct {
	// Stamp is the sender's, and Echo the last that it had from the collector.
	Stamp, Echo stamp
	Place       place
	Pulse       pulse
	_           struct{} `cbor:",toarray"`
}

type answer struct {
	// Stamp is the collector's, and Echo the question's.
	Stamp, Echo stamp
	Place       place
	Rows        []row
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

func encode[T question | answer | wire.Key | challenge | signedPulse | stamp](kind byte, message T) []byte {
	return slices.Concat([]byte{kind}, wire.Encode(message))
}
