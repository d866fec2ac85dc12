package desk

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
)

// A backup is the same whether or not a phone was lost after it was made. So a pairing or a link that has come back
// from one admits nobody. The key and its record stay, and the admin's browser gets back in with a new link.

// A mark names the stamp beside one of the files that admit a browser, and what that file held then.
type mark struct {
	Version int             `cbor:"1,keyasint"`
	Stamp   store.FileStamp `cbor:"2,keyasint"`
	Content wire.Hash       `cbor:"3,keyasint"`
}

const markSuffix, markVersion = ".mark", 1

// original reports whether a file is the one that was last marked here. One that was never marked is taken on trust: see adopt.
func (d pairingDir) original(name string) bool {
	data, err := os.ReadFile(d.file(name + markSuffix))
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	m, errMark := wire.DecodeStored[mark]("this desk's mark", data, markVersion)
	content, err := os.ReadFile(d.file(name))
	return errors.Join(errMark, err) == nil && m.Content == sha256.Sum256(content) && m.Stamp.Beside(d.file(name))
}

// mark makes a file the original for as long as it holds content, and every earlier state of it a copy.
func (d pairingDir) mark(name string, content []byte) error {
	return store.Stamp(d.file(name), func(stamp store.FileStamp) error {
		return store.WriteFile(d.file(name+markSuffix), wire.Encode(mark{markVersion, stamp, sha256.Sum256(content)}))
	})
}

// revoke removes a file, so that no backup of it passes for the original.
func (d pairingDir) revoke(name string) error {
	return errors.Join(d.remove(name), store.DropStamps(d.file(name)))
}

// adopt marks a pairing that an earlier release made. It is a copy if the vault beside it is.
func (d pairingDir) adopt() error {
	content, err := os.ReadFile(d.file(pairingFile))
	if _, errMark := os.Stat(d.file(pairingFile + markSuffix)); err != nil || errMark == nil {
		return nil //nolint:nilerr // a pairing that cannot be read admits nobody
	}
	if s, err := d.stamped(); err == nil && !s.Stamp.Beside(d.file(vaultFile)) {
		return store.WriteFile(d.file(pairingFile+markSuffix), wire.Encode(mark{Version: markVersion}))
	}
	_ = d.mark(pairingFile, content) // on a full disk it stays trusted, and its admin can still answer a theft
	return nil
}

// restored reports whether the desk has a pairing that admits nobody until its link is opened.
func (d pairingDir) restored() bool { return Admin(string(d)) != "" && !d.original(pairingFile) }

// Restored reports whether the desk in a state directory is a copy, whose admin must open a new link.
func Restored(dir string) bool { return pairingDir(dir).restored() }

// readmit takes a restored pairing for the original. Its browser has shown both its token and the new link.
func (d pairingDir) readmit() error {
	content, err := os.ReadFile(d.file(pairingFile))
	if err == nil {
		err = d.mark(pairingFile, content)
	}
	if err != nil {
		return err
	}
	return d.revoke(invitationFile)
}
