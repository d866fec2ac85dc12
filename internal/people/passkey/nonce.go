package passkey

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// nonceLife is how long an admin has to unlock the passkey, and so how long a desk could hold an assertion back.
const nonceLife = 3 * time.Minute

// A mint issues nonces, each a time and its MAC. So it stores nothing for one, and no flood of requests can push one out.
// Its secret is never on a disk, so no nonce outlasts a restart or comes back with a restore.
type mint struct{ secret string }

// spend ends every nonce that has been issued. So an assertion works once, and never after a later one.
func (m *mint) spend() { m.secret = rand.Text() }

const timeSize = 8

func (m *mint) seal(issued []byte) []byte {
	mac := hmac.New(sha256.New, []byte(m.secret))
	mac.Write(issued)
	return mac.Sum(issued[:timeSize:timeSize])
}

// issue goes by the wall clock, which counts a sleep.
func (m *mint) issue(now time.Time) []byte {
	return m.seal(binary.BigEndian.AppendUint64(nil, uint64(now.UnixNano())))
}

func (m *mint) fresh(nonce []byte, now time.Time) bool {
	if len(nonce) < timeSize || !hmac.Equal(nonce, m.seal(nonce[:timeSize])) {
		return false
	}
	return now.Sub(time.Unix(0, int64(binary.BigEndian.Uint64(nonce)))).Abs() < nonceLife
}
