// Package passkey lets an admin's phone authorise what their agent signs.
//
// The agent holds the key and has no network. The desk serves the page, and forwards each tap with a WebAuthn
// assertion over a socket. The agent trusts nothing else that comes from there: see Guard.
package passkey

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/people/adminkey"
)

const (
	pairingVersion = 1
	// linkLife is how long a link can pair a passkey.
	linkLife = time.Hour
	// maxBrowsers is how many stay signed in. One more signs the oldest out.
	maxBrowsers = 8
)

// A pairing is the one passkey that an agent obeys, or the link that is to pair it. It holds no secret.
type pairing struct {
	Version int      `cbor:"1,keyasint"`
	Admin   wire.Key `cbor:"2,keyasint"`
	// Origin is the page's address, as the agent's owner gave it.
	Origin string `cbor:"3,keyasint"`
	// Link is the hash of the link's secret, and Invited is when that was made, in Unix seconds.
	Link    wire.Hash `cbor:"4,keyasint,omitzero"`
	Invited int64     `cbor:"5,keyasint,omitempty"`
	// ID and Public are the passkey's, the second as a COSE key.
	ID     []byte `cbor:"6,keyasint,omitempty"`
	Public []byte `cbor:"7,keyasint,omitempty"`
	// Browsers holds the hashes of the tokens that may read the page.
	Browsers []wire.Hash     `cbor:"8,keyasint,omitempty"`
	Stamp    store.FileStamp `cbor:"9,keyasint"`
}

func hashOf(secret string) wire.Hash { return sha256.Sum256([]byte(secret)) }

func (p pairing) invites(link string, now time.Time) bool {
	return p.Link == hashOf(link) && now.Sub(time.Unix(p.Invited, 0)).Abs() < linkLife
}

func (p pairing) admits(token string) bool { return slices.Contains(p.Browsers, hashOf(token)) }

func (p *pairing) admit(token string) {
	p.Browsers = append(p.Browsers[max(0, len(p.Browsers)+1-maxBrowsers):], hashOf(token))
}

// relyingParty is the name that a browser binds the passkey to.
func (p pairing) relyingParty() string {
	u, err := url.Parse(p.Origin)
	if err != nil {
		return ""
	}
	return u.Hostname()
}

// A File keeps a key's pairing beside that key. It is read for each use, so Invite shuts a phone out of a running agent.
type File struct {
	KeyFile string
	Admin   wire.Key
}

func (f File) path() string { return adminkey.RecordPath(f.KeyFile) + ".passkey" }

// read returns an empty pairing if there is none for this key.
// A backup is the same whether or not the phone was lost afterwards, so one that was restored or copied is refused.
func (f File) read() (pairing, error) {
	for last := []byte(nil); ; {
		data, err := os.ReadFile(f.path())
		if errors.Is(err, fs.ErrNotExist) {
			return pairing{}, nil
		} else if err != nil {
			return pairing{}, err
		}
		p, err := wire.DecodeStored[pairing]("this agent's passkey", data, pairingVersion)
		switch {
		case err != nil || p.Admin != f.Admin:
			return pairing{}, err
		case p.Stamp.Beside(f.path()):
			return p, nil
		case bytes.Equal(data, last): // and so it was not just replaced
			return pairing{}, ErrRestored
		}
		last = data
	}
}

// replace stores what next returns, while no other process can.
func (f File) replace(next func() (pairing, error)) error {
	return store.Exclusively(f.path()+".lock", f.KeyFile, time.Minute, func() error {
		p, err := next()
		if err != nil {
			return err
		}
		defer store.ShareOwner(f.KeyFile, f.path())
		return store.Stamp(f.path(), func(stamp store.FileStamp) error {
			p.Version, p.Admin, p.Stamp = pairingVersion, f.Admin, stamp
			return store.WriteFile(f.path(), wire.Encode(p))
		})
	})
}

// Invite shuts out the paired passkey, its browsers and any earlier link. It returns the link that pairs another at a page.
func (f File) Invite(page *url.URL) (link string, err error) {
	secret := rand.Text()
	err = f.replace(func() (pairing, error) {
		return pairing{Origin: page.String(), Link: hashOf(secret), Invited: time.Now().Unix()}, nil
	})
	return page.String() + "/#passkey=" + secret, err
}

// Paired reports whether a passkey works at a page.
func (f File) Paired(page *url.URL) bool {
	p, _ := f.read() // one that cannot be read admits nobody
	return len(p.Public) > 0 && p.Origin == page.String()
}
