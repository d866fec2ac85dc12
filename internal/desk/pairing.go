package desk

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"qmesh/internal/roster"
	"qmesh/internal/store"
	"qmesh/internal/wire"
)

// RequestPrefix starts the line with which a browser's key asks to become an admin's.
const RequestPrefix = "qmesh-admin1"

// A Request is what the admins need to enrol a browser's key.
type Request struct {
	Log  wire.Hash   `cbor:"1,keyasint"`
	Name string      `cbor:"2,keyasint"`
	Desk roster.Desk `cbor:"3,keyasint"`
}

func (r Request) String() string { return wire.Token(RequestPrefix, r) }

// pairingFile is in the device's state directory, so a machine has one.
const (
	pairingFile    = "desk"
	pairingVersion = 1
)

// A pairing is the one browser that a desk serves.
type pairing struct {
	Version int     `cbor:"1,keyasint"`
	Request Request `cbor:"2,keyasint"`
	// Token is the hash of the secret that the browser shows.
	Token wire.Hash `cbor:"3,keyasint"`
}

// A door lets in the paired browser, or until there is one whoever has the link.
type door struct {
	file string

	mu     sync.Mutex
	paired *pairing
	// invitation is the secret in the link. Pairing uses it up.
	invitation string
}

func openDoor(dir string, afresh bool) (*door, error) {
	d := &door{file: filepath.Join(dir, pairingFile)}
	if afresh {
		if err := os.Remove(d.file); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	data, err := os.ReadFile(d.file)
	if errors.Is(err, fs.ErrNotExist) {
		d.invitation = rand.Text()
		return d, nil
	} else if err != nil {
		return nil, err
	}
	p, err := wire.DecodeStored[pairing]("this desk's browser", data, pairingVersion)
	d.paired = &p
	return d, err
}

func hashOf(token string) wire.Hash { return sha256.Sum256([]byte(token)) }

func matches(token string, want wire.Hash) bool {
	got := hashOf(token)
	return subtle.ConstantTimeCompare(got[:], want[:]) == 1
}

func (d *door) invited(token string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.paired == nil && matches(token, hashOf(d.invitation))
}

// admits returns the request of the browser that has a token.
func (d *door) admits(token string) (Request, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.paired == nil || !matches(token, d.paired.Token) {
		return Request{}, false
	}
	return d.paired.Request, true
}

// pair lets in the browser that chose token, and no other from then on.
func (d *door) pair(r Request, token string) error {
	const minToken = 26
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.paired != nil || len(token) < minToken {
		return fmt.Errorf("%w: this link has been used", wire.ErrReplayed)
	}
	p := pairing{Version: pairingVersion, Request: r, Token: hashOf(token)}
	if err := store.CreateFile(d.file, wire.Encode(p)); err != nil {
		return err
	}
	d.paired = &p
	return nil
}
