package links

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"qmesh/internal/packet"
)

// A ping is a counter and the start of its MAC, and a pong is more of that MAC. Unlike a beat, it delivers nothing.
const pingSize = 1 + 4 + 3

func pingOf(key []byte, count uint32) (ping, pong []byte) {
	ping = binary.BigEndian.AppendUint32([]byte{packet.Beat}, count)
	mac := hmac.New(sha256.New, key)
	mac.Write(ping)
	sum := mac.Sum(nil)
	return append(ping, sum[:pingSize-len(ping)]...), append([]byte{packet.Beat}, sum[len(sum)-tagSize:]...)
}

func (l *link) ping() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pings++
	ping, pong := pingOf(l.sent.key, l.pings)
	l.pong = pong
	l.post(ping)
}

// answerPing replies to a ping. That may be a replay, so it is no sign of life.
func (l *link) answerPing(data []byte) {
	if len(data) != pingSize {
		return
	}
	if ping, pong := pingOf(l.received.key, binary.BigEndian.Uint32(data[1:])); hmac.Equal(data, ping) {
		l.post(pong)
	}
}

func (l *link) takePong(data []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pong == nil || !hmac.Equal(data, l.pong) {
		return false
	}
	l.pong = nil
	return true
}
