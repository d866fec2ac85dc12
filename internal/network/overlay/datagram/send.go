package datagram

import "qmesh/internal/base/wire"

// A Way says how to deliver a datagram.
type Way uint8

// The ways.
const (
	// Routed is as any control traffic goes.
	Routed Way = iota
	// Direct is straight to the peer, and through no relay.
	Direct
	// Wide is Direct, to each of its addresses and by TCP too.
	Wide
	// Knock is by TCP alone, and gives up within a round trip or so unless a connection is taken.
	Knock
)

// A Send is a datagram for a peer.
type Send struct {
	To      wire.Key
	Message Message
	Way     Way
}

// A Poll sends the first half of a check, and keeps no note that an answer is owed. Its nonce is 0.
type Poll func(to wire.Key, way Way)

// AnswersPoll reports whether a message does.
func (m Message) AnswersPoll() bool { return m.Kind == Answer && m.Nonce == 0 }
