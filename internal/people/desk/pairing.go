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
	"strings"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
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

// These files are in the device's state directory, so a machine has one desk.
const (
	pairingFile    = "desk"
	invitationFile = "desk-invitation"
	vaultFile      = "desk-vault"
	pairingVersion = 1
)

// A pairing is the one browser that a desk serves.
type pairing struct {
	Version int     `cbor:"1,keyasint"`
	Request Request `cbor:"2,keyasint"`
	// Token is the hash of the secret that the browser shows.
	Token wire.Hash `cbor:"3,keyasint"`
}

// A pairingDir lets in the paired browser, or until there is one whoever has the link. It is the state
// directory and remembers nothing, so another process can shut a browser out while a desk runs.
type pairingDir string

func (d pairingDir) file(name string) string { return filepath.Join(string(d), name) }

func (d pairingDir) remove(names ...string) error {
	for _, name := range names {
		if err := os.Remove(d.file(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return store.SyncDir(string(d))
}

// paired fails with fs.ErrNotExist if no browser is.
func (d pairingDir) paired() (pairing, error) {
	data, err := os.ReadFile(d.file(pairingFile))
	if err != nil {
		return pairing{}, err
	}
	return wire.DecodeStored[pairing]("this desk's browser", data, pairingVersion)
}

// ShutOut has the desk in a state directory forget an admin's browser at once, whether or not it runs.
func ShutOut(dir, admin string) error {
	if other := Admin(dir); other != "" && other != admin {
		return nil // Serve decides whether this admin may take the desk over
	}
	return pairingDir(dir).forget()
}

// Admin names the admin whose browser the desk in a state directory is paired with, if any.
func Admin(dir string) string {
	p, _ := pairingDir(dir).paired() // a damaged file names nobody, and admits nobody
	return p.Request.Name
}

// AdminKey returns the key of that admin, or zero.
func AdminKey(dir string) wire.Key {
	p, _ := pairingDir(dir).paired()
	return p.Request.Desk.Admin
}

func (d pairingDir) forget() error {
	return errors.Join(d.revoke(invitationFile), d.dropBrowser())
}

func (d pairingDir) dropBrowser() error {
	return errors.Join(d.revoke(pairingFile), d.remove(vaultFile, spareVaultFile, damagedVaultFile, stampedFile))
}

// invitation returns the secret for the link, or nothing if a browser is admitted.
// The installer and the service may ask at once, so they take turns.
func (d pairingDir) invitation() (secret string, err error) {
	if _, err := d.paired(); !errors.Is(err, fs.ErrNotExist) && !d.restored() {
		return "", err
	}
	err = store.Exclusively(d.file(invitationFile+".lock"), d.file("."), time.Minute, func() (err error) {
		secret, err = d.invite()
		return err
	})
	return secret, err
}

// invite makes a secret, unless there is one that no backup has brought back.
func (d pairingDir) invite() (string, error) {
	if secret, err := os.ReadFile(d.file(invitationFile)); err == nil && d.original(invitationFile) {
		return string(secret), nil
	}
	secret := rand.Text()
	if err := d.mark(invitationFile, []byte(secret)); err != nil {
		return "", err
	}
	return secret, store.WriteFile(d.file(invitationFile), []byte(secret))
}

// Link returns the address to open in the admin's browser. Until one is admitted, it holds a secret.
func Link(dir string, site *Site) (string, error) {
	secret, err := pairingDir(dir).invitation()
	return strings.TrimSuffix(site.URL.String()+"/#pair="+secret, "#pair="), err
}

func hashOf(token string) wire.Hash { return sha256.Sum256([]byte(token)) }

func matches(token string, want wire.Hash) bool {
	got := hashOf(token)
	return subtle.ConstantTimeCompare(got[:], want[:]) == 1
}

func (d pairingDir) invited(token string) bool {
	secret, err := os.ReadFile(d.file(invitationFile))
	open := Admin(string(d)) == "" || d.restored()
	return err == nil && open && d.original(invitationFile) && matches(token, hashOf(string(secret)))
}

// knows returns the pairing's request to a browser that has its token, or the one that its passkey or its spare link gives.
func (d pairingDir) knows(token string) (Request, bool) {
	p, err := d.paired()
	if err != nil || matches(token, p.Token) {
		return p.Request, err == nil
	}
	v, err := d.vault(p.Request.Desk.Admin)
	if errors.Is(err, wire.ErrDamaged) { // let its admin in, to be told so
		v, err = d.vaultIn(spareVaultFile, p.Request.Desk.Admin)
	}
	return p.Request, err == nil && matches(token, v.Token)
}

// pair lets in the browser that chose token, and no other from then on.
func (d pairingDir) pair(r Request, token string) error {
	const minToken = 26
	if len(token) < minToken {
		return fmt.Errorf("%w: a token has at least %d characters", wire.ErrMalformed, minToken)
	}
	if d.restored() {
		if err := d.dropBrowser(); err != nil {
			return err
		}
	}
	content := wire.Encode(pairing{Version: pairingVersion, Request: r, Token: hashOf(token)})
	if err := d.mark(pairingFile, content); err != nil {
		return err
	}
	if err := store.CreateFile(d.file(pairingFile), content); err != nil {
		return err
	}
	return d.revoke(invitationFile)
}
