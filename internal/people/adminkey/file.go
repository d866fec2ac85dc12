package adminkey

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"golang.org/x/crypto/ssh"

	"qmesh/internal/base/paste"
	"qmesh/internal/base/wire"
)

const (
	// maxKeyFile bounds a key file. An Ed25519 one is under 1 KiB.
	maxKeyFile = 64 << 10
	// maxRounds is the most that the SSH library spends on a passphrase.
	maxRounds  = 2048
	openSSHKey = "OPENSSH PRIVATE KEY"
)

// keyType starts a public key of any kind.
var keyType = regexp.MustCompile(`\b((?:sk-)?(?:ssh|ecdsa)-[a-z0-9@.-]+)[>\s]+AAAA`)

func readKeyFile(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, maxKeyFile+1))
	if err != nil {
		return "", err
	}
	if len(data) > maxKeyFile {
		return "", fmt.Errorf("%w: %s is too large to be a key", wire.ErrOversized, path)
	}
	text, err := paste.Decode(data)
	if strings.HasPrefix(text, "PuTTY-User-Key-File") {
		return "", fmt.Errorf("%s is in PuTTY's format; in PuTTYgen, choose Conversions and then Export OpenSSH key", path)
	}
	return text, err
}

// ReadPublic reads a .pub file, or a message that holds its line.
func ReadPublic(path string) (Public, error) {
	text, err := readKeyFile(path)
	if err != nil {
		return Public{}, err
	}
	if paste.PrivateKey(text) != nil {
		return Public{}, fmt.Errorf("%s is a private key: give its public half, %s.pub", path, path)
	}
	return parsePublic(path, text)
}

func parsePublic(path, text string) (Public, error) {
	keys, types := paste.PublicKeys(text), keyType.FindAllStringSubmatch(text, -1)
	for _, found := range types {
		if found[1] != ssh.KeyAlgoED25519 {
			return Public{}, fmt.Errorf("%s: %w", path, wrongType(found[1]))
		}
	}
	switch {
	case len(keys) > 1:
		return Public{}, fmt.Errorf("%w: %s holds more than one key; give each admin's in a file of its own", wire.ErrMalformed, path)
	case len(keys) == 0 && len(types) > 0:
		return Public{}, fmt.Errorf("%w: the key in %s was cut short or mistyped", wire.ErrTruncated, path)
	case len(keys) == 0:
		return Public{}, fmt.Errorf("%w: %s is not an OpenSSH key: make one with 'qmesh keygen'", wire.ErrMalformed, path)
	}
	key, err := ssh.ParsePublicKey(keys[0].Blob)
	if err != nil {
		return Public{}, fmt.Errorf("%w: the key in %s: %w", wire.ErrMalformed, path, err)
	}
	k, err := wireKey(key)
	if err != nil {
		return Public{}, fmt.Errorf("%s: %w", path, err)
	}
	return Public{Key: k, Name: keys[0].Comment}, nil
}

func wrongType(name string) error {
	return fmt.Errorf("the key is %s, and an admin key must be ssh-ed25519: make one with 'qmesh keygen'", name)
}

func notOpenSSH(path string) error {
	return fmt.Errorf("%s is not an OpenSSH Ed25519 key: make one with 'qmesh keygen'", path)
}

// checkCipher refuses, before its passphrase is asked for, a key that the SSH library cannot decrypt.
func checkCipher(path string, key *pem.Block) error {
	var header struct {
		Cipher, KDF string
		Options     []byte
		Rest        []byte `ssh:"rest"`
	}
	var options struct {
		Salt   string
		Rounds uint32
	}
	_ = ssh.Unmarshal(bytes.TrimPrefix(key.Bytes, []byte("openssh-key-v1\x00")), &header) // it has been parsed once
	if ssh.Unmarshal(header.Options, &options) == nil && options.Rounds > maxRounds {
		return fmt.Errorf("%s is sound, but qmesh opens keys of up to %d rounds, and it has %d; load it with 'ssh-add %[1]s', or lower them with 'ssh-keygen -p -a 100 -f %[1]s'", path, maxRounds, options.Rounds)
	}
	if header.Cipher == "aes256-ctr" || header.Cipher == "aes256-cbc" {
		return nil
	}
	return fmt.Errorf("%s is sound, but qmesh cannot open its cipher, %s; load it with 'ssh-add %[1]s', or change the cipher with 'ssh-keygen -p -Z aes256-ctr -f %[1]s'", path, header.Cipher)
}
