// Package reply gives forward secrecy to the answer to one question. A datagram between two devices is encrypted under their lasting keys,
// so whoever later steals either can read a recording of it. A question can name a key that is only ever in the asker's memory.
package reply

import (
	"io"

	"golang.org/x/crypto/nacl/box"
)

// A Key is what a question names. It says nothing of who answers.
type Key [32]byte

// Seal returns an answer that only the key's Opener can read.
func (k Key) Seal(answer []byte, random io.Reader) ([]byte, error) {
	return box.SealAnonymous(nil, answer, (*[32]byte)(&k), random)
}

// An Opener is the private half of a Key. Never store one, and drop it once the question is answered.
type Opener struct{ public, private *[32]byte }

// NewOpener makes a fresh one.
func NewOpener(random io.Reader) (*Opener, error) {
	public, private, err := box.GenerateKey(random)
	if err != nil {
		return nil, err
	}
	return &Opener{public, private}, nil
}

// Key returns the public half.
func (o *Opener) Key() *Key { return new(Key(*o.public)) }

// Open reads an answer, if it was sealed to this key.
func (o *Opener) Open(sealed []byte) (answer []byte, ok bool) {
	return box.OpenAnonymous(nil, sealed, o.public, o.private)
}
