package wallet

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"unicode/utf8"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer"
)

// A Lock is what opens a key: the secret that a passkey gives, or else a passphrase.
type Lock struct {
	Secret     []byte `json:"secret"`
	Passphrase string `json:"passphrase"`
}

// A Locked is an admin's key as the browser stores it. It signs in one log only.
type Locked struct {
	Version int       `json:"version"`
	Public  wire.Key  `json:"public"`
	Log     wire.Hash `json:"log"`
	Salt    []byte    `json:"salt"`
	Box     []byte    `json:"box"`
}

const (
	keyVersion = 1
	// MinPassphrase is in characters.
	MinPassphrase = 12
	minSecret     = 32
)

// ErrLocked means that the passphrase or the passkey is not the key's.
var ErrLocked = errors.New("that does not unlock this key")

// stretch uses the second setting that RFC 9106 recommends, which a phone's browser has the memory for.
func (l Lock) stretch(salt []byte) ([]byte, error) {
	if len(l.Secret) > 0 {
		return hkdf.Key(sha256.New, l.Secret, salt, "qmesh/wallet/1", chacha20poly1305.KeySize)
	}
	return argon2.IDKey([]byte(l.Passphrase), salt, 3, 64<<10, 4, chacha20poly1305.KeySize), nil
}

// crypt seals or opens. Each salt gives a key that seals once, so the nonce can be constant.
func (k *Locked) crypt(lock Lock, data []byte, open bool) ([]byte, error) {
	secret, err := lock.stretch(k.Salt)
	if err != nil {
		return nil, err
	}
	aead, err := chacha20poly1305.New(secret)
	if err != nil {
		return nil, err
	}
	nonce, bound := make([]byte, aead.NonceSize()), append(k.Public[:], k.Log[:]...)
	if !open {
		return aead.Seal(nil, nonce, data, bound), nil
	}
	return aead.Open(nil, nonce, data, bound)
}

// NewKey makes a key, and the vote record without which it signs nothing.
func NewKey(log wire.Hash, lock Lock) (key Locked, record []byte, err error) {
	if len(lock.Secret) < minSecret && (len(lock.Secret) > 0 || utf8.RuneCountInString(lock.Passphrase) < MinPassphrase) {
		return key, nil, fmt.Errorf("a passphrase needs at least %d characters", MinPassphrase)
	}
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // it never fails
	key = Locked{Version: keyVersion, Public: wire.KeyFromSeed(seed).Public(), Log: log, Salt: []byte(rand.Text())}
	key.Box, err = key.crypt(lock, seed[:], false)
	return key, key.encodeRecord(&signer.Record{Log: log}), err
}

func (k *Locked) unlock(lock Lock) (wire.Signer, error) {
	if k.Version != keyVersion {
		return nil, fmt.Errorf("%w: this key has version %d", wire.ErrNeedsUpgrade, k.Version)
	}
	seed, err := k.crypt(lock, k.Box, true)
	if err != nil || len(seed) != 32 {
		return nil, ErrLocked
	}
	return wire.KeyFromSeed([32]byte(seed)), nil
}

// shut stands in for a key that is locked, in a session that only looks.
type shut wire.Key

func (s shut) Public() wire.Key            { return wire.Key(s) }
func (shut) Sign([]byte) (wire.Sig, error) { return wire.Sig{}, ErrLocked }

// ErrNoRecord is never taken for a key that has not voted: that is how an honest admin would sign twice.
var ErrNoRecord = errors.New("the record of what your key has signed is lost, so it signs nothing; have the other admins replace your key")

// A record has version 2 from format 6 on, whose changes an earlier release would take for damage.
const recordVersion = 2

type storedRecord struct {
	Version int           `cbor:"1,keyasint"`
	Admin   wire.Key      `cbor:"2,keyasint"`
	Record  signer.Record `cbor:"3,keyasint"`
}

func (k *Locked) encodeRecord(r *signer.Record) []byte {
	version := recordVersion
	if r.Format < 6 {
		version = 1
	}
	return wire.Encode(storedRecord{Version: version, Admin: k.Public, Record: *r})
}

// CheckRecord fails with ErrNoRecord if no browser could sign from a record.
func CheckRecord(admin wire.Key, log wire.Hash, data []byte) error {
	_, err := decodeRecord(admin, log, data)
	return err
}

func decodeRecord(admin wire.Key, log wire.Hash, data []byte) (*signer.Record, error) {
	stored, err := wire.DecodeStored[storedRecord]("this key's votes", data, recordVersion)
	if errors.Is(err, wire.ErrNeedsUpgrade) {
		stored, err = wire.DecodeStored[storedRecord]("this key's votes", data, 1)
	}
	if errors.Is(err, wire.ErrNeedsUpgrade) {
		return nil, err
	} else if err != nil || stored.Admin != admin || stored.Record.Log != log {
		return nil, ErrNoRecord
	}
	return &stored.Record, nil
}
