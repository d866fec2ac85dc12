package wg

import (
	"encoding/binary"

	"golang.zx2c4.com/wireguard/device"

	"qmesh/internal/base/wire"
)

// Addressed reports whether an initiation or a response was made for this identity.
func (id *Identity) Addressed(message []byte) bool { return id.cookies.CheckMAC1(message) }

// Challenge returns nil if an initiation or a response shows that its sender receives at source, and otherwise the cookie reply to send there.
func (id *Identity) Challenge(message, source []byte) []byte {
	if id.cookies.CheckMAC2(message, source) {
		return nil
	}
	return must(binary.Append(nil, le, must(id.cookies.CreateReply(message, Sender(message), source))))
}

// A Jar holds the cookie that one peer has given, if any.
type Jar struct{ cookies device.CookieGenerator }

// Init empties the jar.
func (j *Jar) Init(peer wire.TunnelKey) { j.cookies.Init(device.NoisePublicKey(peer)) }

// Sign fills in the MACs of an initiation or a response, and returns it.
func (j *Jar) Sign(message []byte) []byte {
	j.cookies.AddMacs(message)
	return message
}

// Take keeps the cookie in a reply to the last message that was signed.
func (j *Jar) Take(message []byte) bool {
	var reply device.MessageCookieReply
	_, err := binary.Decode(message, le, &reply)
	return err == nil && j.cookies.ConsumeReply(&reply)
}
