package overlay

import (
	"qmesh/internal/network/directory"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/load"
	"qmesh/internal/network/overlay/orders"
)

// Surroundings is what the layer below knows of other devices.
type Surroundings = directory.Surroundings

// An Order is what Spread passes on.
type Order = orders.Order

// MostCallers is how many devices off site a hub takes on before it says that it is full.
const MostCallers = load.MostCallers

// A Node's caller handles datagrams by these names. Package datagram describes them.
type (
	Send       = datagram.Send
	Way        = datagram.Way
	Message    = datagram.Message
	Kind       = datagram.Kind
	Flags      = datagram.Flags
	Digest     = datagram.Digest
	Congestion = datagram.Congestion
)

// The ways, kinds and flags.
const (
	Routed, Direct, Wide, Knock = datagram.Routed, datagram.Direct, datagram.Wide, datagram.Knock

	Offer, Have, Want = datagram.Offer, datagram.Have, datagram.Want
	Ask, Answer, Seek = datagram.Ask, datagram.Answer, datagram.Seek

	Linked, Lost, Busy         = datagram.Linked, datagram.Lost, datagram.Busy
	NoGateway, Source, Lacking = datagram.NoGateway, datagram.Source, datagram.Lacking
)

// Decode is the inverse of Message.Encode. The result shares b's memory.
func Decode(b []byte) (Message, error) { return datagram.Decode(b) }
