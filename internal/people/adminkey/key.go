package adminkey

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/crypto/ssh"

	"qmesh/internal/base/paste"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
)

// ErrPassphrase reports a passphrase that does not open the key.
const ErrPassphrase wire.Refusal = "wrong passphrase"

// A Public is the content of a .pub file: a key, and its comment as the name.
type Public struct {
	Key  wire.Key
	Name string
}

// Generate writes a new key to path, its public half to path.pub and an empty
// vote record beside them. An empty passphrase leaves the key unencrypted.
// It replaces no file.
func Generate(path, name string, passphrase []byte) (Public, error) {
	_, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return Public{}, err
	}
	return write(path, name, private, passphrase)
}

// Write is Generate for a given key, which it leaves unencrypted.
func Write(path, name string, key wire.PrivateKey) error {
	_, err := write(path, name, ed25519.PrivateKey(key), nil)
	return err
}

func write(path, name string, private ed25519.PrivateKey, passphrase []byte) (pub Public, err error) {
	for _, p := range []string{path, path + ".pub", RecordPath(path)} {
		if _, err := os.Lstat(p); !errors.Is(err, fs.ErrNotExist) {
			return Public{}, fmt.Errorf("%s is in the way: choose another file name, as a replaced key is lost for good", p)
		}
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return Public{}, err
	}
	var block *pem.Block
	if len(passphrase) == 0 {
		block, err = ssh.MarshalPrivateKey(private, name)
	} else {
		block, err = ssh.MarshalPrivateKeyWithPassphrase(private, name, passphrase)
	}
	if err != nil {
		return Public{}, fmt.Errorf("encode key: %w", err)
	}
	pub = Public{Key: wire.PrivateKey(private).Public(), Name: name}
	// The key goes last, so that a crash never leaves one without its record.
	if err := (recordFile{Admin: pub.Key}).writeAfresh(RecordPath(path), store.CreateFile); err != nil {
		return Public{}, err
	}
	if err := store.CreateFile(path+".pub", []byte(pub.String()+"\n")); err != nil {
		return Public{}, err
	}
	return pub, store.CreateFile(path, pem.EncodeToMemory(block))
}

// String returns the line that a .pub file holds.
func (p Public) String() string {
	return strings.TrimSpace(string(ssh.MarshalAuthorizedKey(sshKey(p.Key)))) + " " + p.Name
}

func sshKey(k wire.Key) ssh.PublicKey {
	key, _ := ssh.NewPublicKey(ed25519.PublicKey(k[:])) // fails only on a wrong length
	return key
}

func wireKey(key ssh.PublicKey) (wire.Key, error) {
	if key.Type() != ssh.KeyAlgoED25519 {
		return wire.Key{}, wrongType(key.Type())
	}
	k := wire.Key(key.(ssh.CryptoPublicKey).CryptoPublicKey().(ed25519.PublicKey))
	return k, k.Check()
}

// A Key is an admin's key. It is a wire.Signer that unlocks on first use, so a
// command asks for the passphrase only once there is something to sign.
type Key struct {
	// Verified is the caller's note of signatures that need no second check. It
	// comes from the vote record, which no daemon writes, and Update stores it.
	Verified []wire.Hash

	path, agent string
	public      wire.Key
	file        *pem.Block // the encrypted key; nil if only the public half was given
	passphrase  func() ([]byte, error)
	unlocked    wire.Signer
	// sound means that the key is in memory, and that a signature has shown its halves to match.
	sound  bool
	copied bool
}

// Open reads a private key file, or the .pub file of a key held in ssh-agent.
// Agent is that agent's socket, or empty. Open calls passphrase only for an
// encrypted key that the agent does not hold.
func Open(path, agent string, passphrase func() ([]byte, error)) (*Key, error) {
	k, err := readInTime(path, func() (*Key, error) { return open(path, agent, passphrase) })
	if err != nil {
		return nil, err
	}
	f, err := k.readRecords()
	if errors.Is(err, store.ErrHung) { // Record and Update report a bad one
		return nil, err
	}
	k.Verified = f.verified()
	return k, nil
}

func open(path, agent string, passphrase func() ([]byte, error)) (*Key, error) {
	text, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	k := &Key{path: path, agent: agent, passphrase: passphrase}
	block := paste.PrivateKey(text)
	if block == nil {
		pub, err := parsePublic(path, text)
		k.public = pub.Key
		return k, err
	}
	if block.Type != openSSHKey {
		return nil, notOpenSSH(path)
	}
	data := pem.EncodeToMemory(block)
	raw, err := ssh.ParseRawPrivateKey(data)
	if locked, ok := errors.AsType[*ssh.PassphraseMissingError](err); ok && locked.PublicKey != nil {
		k.file = block
		k.public, err = wireKey(locked.PublicKey)
		return k, err
	}
	if k.unlocked, err = private(path, raw, err); err != nil {
		return nil, err
	}
	k.public = k.unlocked.Public()
	return k, nil
}

func private(path string, raw crypto.PrivateKey, err error) (wire.Signer, error) {
	switch {
	case errors.Is(err, x509.IncorrectPasswordError):
		return nil, fmt.Errorf("%w for %s: try again", ErrPassphrase, path)
	case err != nil:
		return nil, fmt.Errorf("%w: key file %s: %w: restore it from a backup", wire.ErrDamaged, path, err)
	}
	key, ok := raw.(*ed25519.PrivateKey)
	if !ok {
		return nil, notOpenSSH(path)
	}
	return wire.PrivateKey(*key), nil
}

// Public returns the public half.
func (k *Key) Public() wire.Key { return k.public }

// Unlock readies the key for signing, from ssh-agent if that holds it.
func (k *Key) Unlock() error {
	if k.unlocked != nil {
		return nil
	}
	held, err := findInAgent(k.agent, k.public)
	switch {
	case err == nil:
		k.unlocked = held
		return nil
	case k.file == nil:
		return fmt.Errorf("%s is only a public key, and %w", k.path, err)
	}
	if err := checkCipher(k.path, k.file); err != nil {
		return err
	}
	passphrase, err := k.passphrase()
	if err != nil {
		return err
	}
	if len(passphrase) == 0 {
		return fmt.Errorf("%w for %s: it has one, and none was typed", ErrPassphrase, k.path)
	}
	raw, err := ssh.ParseRawPrivateKeyWithPassphrase(pem.EncodeToMemory(k.file), passphrase)
	k.unlocked, err = private(k.path, raw, err)
	return err
}

// Sign implements wire.Signer.
func (k *Key) Sign(message []byte) (wire.Sig, error) {
	if err := k.Unlock(); err != nil {
		return wire.Sig{}, err
	}
	sig, err := k.unlocked.Sign(message)
	if err == nil && !k.sound {
		if !(wire.Scope{}).Verify(wire.Claim{Key: k.public, Message: message, Sig: sig}) {
			return wire.Sig{}, fmt.Errorf("%w: %s gave a signature that does not verify", wire.ErrDamaged, k.path)
		}
		_, k.sound = k.unlocked.(wire.PrivateKey)
	}
	return sig, err
}
