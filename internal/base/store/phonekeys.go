package store

import (
	"crypto/ecdh"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"qmesh/internal/base/wire"
)

// formerKeysFile is where earlier releases kept Identity.FormerSeeds.
const formerKeysFile = "former-keys"

// MaxFormerKeys bounds them, since each takes a WireGuard device.
const MaxFormerKeys = 8

// PickKeys returns those of some keys whose public halves are wanted, in that order, and no more than a gateway can save.
func PickKeys(keys []*ecdh.PrivateKey, wanted []wire.TunnelKey) (picked []*ecdh.PrivateKey) {
	for _, public := range wanted {
		i := slices.IndexFunc(keys, func(key *ecdh.PrivateKey) bool { return wire.TunnelKeyOf(key) == public })
		if i >= 0 && len(picked) < MaxFormerKeys && !slices.Contains(picked, keys[i]) {
			picked = append(picked, keys[i])
		}
	}
	return picked
}

// FormatKeys writes WireGuard private keys as "wg genkey" does, one to a line.
func FormatKeys(keys ...*ecdh.PrivateKey) string {
	var text strings.Builder
	for _, key := range keys {
		text.WriteString(base64.StdEncoding.EncodeToString(key.Bytes()) + "\n")
	}
	return text.String()
}

// ParseKeys is the inverse of FormatKeys. Its error quotes nothing, as the text is secret.
func ParseKeys(text string) (keys []*ecdh.PrivateKey, err error) {
	for word := range strings.FieldsSeq(text) {
		raw, decodeErr := base64.StdEncoding.DecodeString(word)
		key, err := ecdh.X25519().NewPrivateKey(raw)
		if decodeErr != nil || err != nil {
			return nil, fmt.Errorf("%w: word %d is not a WireGuard key", wire.ErrMalformed, len(keys)+1)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// LoadFormerKeys returns what SaveFormerKeys last saved, if anything.
func LoadFormerKeys(dir string) (keys []*ecdh.PrivateKey, _ error) {
	id, err := LoadIdentity(dir)
	for _, seed := range id.FormerSeeds {
		keys = append(keys, tunnelKey(seed))
	}
	if err != nil || keys != nil {
		return keys, err
	}
	text, err := os.ReadFile(filepath.Join(dir, formerKeysFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return ParseKeys(string(text))
}

// SaveFormerKeys replaces the keys under which a gateway answers phones besides its own.
// They go into its identity, since the mesh cannot give them back.
func SaveFormerKeys(dir string, keys []*ecdh.PrivateKey) error {
	if len(keys) > MaxFormerKeys {
		return fmt.Errorf("%w: a gateway answers for at most %d others: delete the oldest, from the end of the file", wire.ErrOversized, MaxFormerKeys)
	}
	id, err := LoadIdentity(dir)
	if err != nil {
		return err
	}
	id.FormerSeeds = nil
	for _, key := range keys {
		id.FormerSeeds = append(id.FormerSeeds, [32]byte(key.Bytes()))
	}
	return id.rewrite(dir)
}
