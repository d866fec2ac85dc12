// Package wg is WireGuard's messages and cryptography, with no I/O, timers or table of peers.
// Every primitive comes from a library: the handshake from flynn/noise, and the cookies and
// the replay window from wireguard-go.
//
// It has one extension, which is only offered to other daemons: see Stamp.
package wg

import (
	"encoding/binary"

	"golang.zx2c4.com/wireguard/device"
)

// The protocol's times.
const (
	RekeyAfterTime   = device.RekeyAfterTime
	RejectAfterTime  = device.RejectAfterTime
	RekeyTimeout     = device.RekeyTimeout
	KeepaliveTimeout = device.KeepaliveTimeout
	// InitiationGap is the least time between two initiations of one peer.
	InitiationGap = device.HandshakeInitationRate
)

// A Kind is the type of a message.
type Kind uint32

// The kinds.
const (
	Malformed Kind = iota
	Initiation
	Response
	CookieReply
	Transport
)

const (
	// HeaderSize is what comes before the packet in a transport message, and Overhead all that the message adds.
	HeaderSize, Overhead = device.MessageTransportHeaderSize, device.MessageTransportSize
	macsSize             = 32
	padding              = device.PaddingMultiple
)

var le = binary.LittleEndian

// KindOf returns Malformed unless the message has its kind's size. The other functions here take only messages that it has accepted.
func KindOf(message []byte) Kind {
	if len(message) < Overhead {
		return Malformed
	}
	kind, fits := Kind(le.Uint32(message)), false
	switch kind {
	case Initiation:
		fits = len(message) == device.MessageInitiationSize
	case Response:
		fits = len(message) == device.MessageResponseSize || len(message) == device.MessageResponseSize+len(acceptAES)
	case CookieReply:
		fits = len(message) == device.MessageCookieReplySize
	case Transport:
		fits = true
	}
	if !fits {
		return Malformed
	}
	return kind
}

// Sender returns the index by which the sender of an initiation or a response knows the session.
func Sender(message []byte) uint32 { return le.Uint32(message[4:]) }

// Receiver returns the index by which the receiver of any message but an initiation knows the session.
func Receiver(message []byte) uint32 {
	if Kind(le.Uint32(message)) == Response {
		return le.Uint32(message[8:])
	}
	return le.Uint32(message[4:])
}

// Counter returns that of a transport message, or of what Session.Open has made of one.
func Counter(message []byte) uint64 { return le.Uint64(message[8:]) }

func header(kind Kind, indexes ...uint32) []byte {
	message := le.AppendUint32(make([]byte, 0, device.MessageInitiationSize), uint32(kind))
	for _, index := range indexes {
		message = le.AppendUint32(message, index)
	}
	return message
}
