package visits

import "qmesh/internal/base/wire"

// A Journal is all that a device holds, for its own owner.
type Journal struct {
	_     struct{} `cbor:",toarray"`
	Peers []Peer
	Gaps  []Gap
}

// A Peer is one member's part of a Journal.
type Peer struct {
	_     struct{} `cbor:",toarray"`
	Key   wire.Key
	Lines []Line
}
