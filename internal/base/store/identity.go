package store

import (
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"qmesh/internal/base/wire"
)

// The files in a state directory.
const (
	IdentityFile = "identity"
	DatabaseFile = "state.db"
)

// ErrNoIdentity means that a directory is not a device's state directory yet.
var ErrNoIdentity = errors.New("no device here yet; run 'qmesh init' or 'qmesh join', or pass --state")

// An Identity is all that a device needs in order to rebuild the rest from the mesh.
type Identity struct {
	Seed       [32]byte `cbor:"1,keyasint"` // of the Ed25519 device key
	TunnelSeed [32]byte `cbor:"2,keyasint"` // the WireGuard private key
	Name       string   `cbor:"3,keyasint"`
	// Endpoints are the HOST:PORT addresses at which others can reach the device.
	Endpoints  []string   `cbor:"4,keyasint,omitempty"`
	Invitation Invitation `cbor:"5,keyasint"`
	// FormerSeeds are the WireGuard keys of the gateways that this one has replaced, by which its phones know it.
	FormerSeeds [][32]byte `cbor:"6,keyasint,omitempty"`
}

const identityPrefix = "qmesh-identity1"

// NewIdentity makes fresh keys.
func NewIdentity(name string, endpoints []string) Identity {
	id := Identity{Name: name, Endpoints: endpoints}
	rand.Read(id.Seed[:])
	rand.Read(id.TunnelSeed[:])
	return id
}

// Key returns the device key.
func (id *Identity) Key() wire.PrivateKey { return wire.KeyFromSeed(id.Seed) }

// TunnelKey returns the WireGuard key.
func (id *Identity) TunnelKey() *ecdh.PrivateKey { return tunnelKey(id.TunnelSeed) }

func tunnelKey(seed [32]byte) *ecdh.PrivateKey {
	key, err := ecdh.X25519().NewPrivateKey(seed[:])
	if err != nil {
		panic(err) // any 32 bytes are a key
	}
	return key
}

// TunnelPublic returns the public half of the WireGuard key.
func (id *Identity) TunnelPublic() wire.TunnelKey {
	return wire.TunnelKey(id.TunnelKey().PublicKey().Bytes())
}

// Create makes dir a state directory that only its owner can enter. It never
// replaces an identity, and never puts a new one beside an old database.
func (id *Identity) Create(dir string) error {
	if err := makeRoom(dir); err != nil {
		return err
	}
	return CreateFile(filepath.Join(dir, IdentityFile), id.encode())
}

func (id *Identity) encode() []byte { return []byte(wire.Token(identityPrefix, id) + "\n") }

// Reinvite stores another invitation to the same log in place of the identity's, unless it is older. The keys stay.
func (id *Identity) Reinvite(dir string, in Invitation) error {
	if in.Position < id.Invitation.Position || in.String() == id.Invitation.String() {
		return nil
	}
	id.Invitation = in
	return id.rewrite(dir)
}

// rewrite keeps the file itself, and makes no other. The desk's service hides
// it with a mount, which the kernel would drop if the file were replaced.
func (id *Identity) rewrite(dir string) error {
	name := filepath.Join(dir, IdentityFile)
	_ = os.Chmod(name, 0o600) // its owner may have made it read-only, and the opening reports what else is wrong
	f, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err == nil {
		err = rewriteLine(f, int(info.Size()), id.encode())
	}
	return errors.Join(err, f.Close())
}

func makeRoom(dir string) error {
	if _, err := LoadIdentity(dir); err == nil {
		return fmt.Errorf("%s already holds a device: %w", dir, fs.ErrExist)
	} else if !errors.Is(err, ErrNoIdentity) {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return errors.Join(Seclude(dir), SyncDir(filepath.Dir(filepath.Clean(dir))))
}

// LoadIdentity reads the identity in a state directory.
func LoadIdentity(dir string) (Identity, error) {
	name := filepath.Join(dir, IdentityFile)
	var text []byte
	err := whenFree(func() (err error) { text, err = os.ReadFile(name); return err })
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(filepath.Join(dir, DatabaseFile)); err == nil {
			return Identity{}, fmt.Errorf("%s: %w: it is missing beside %s; restore it, or join again in a new directory", name, wire.ErrDamaged, DatabaseFile)
		}
		return Identity{}, fmt.Errorf("%s: %w", dir, ErrNoIdentity)
	} else if err != nil {
		return Identity{}, err
	}
	id, ok := parseIdentity(string(text))
	if !ok {
		return Identity{}, fmt.Errorf("%s: %w, or from a newer qmesh; restore it, or join again in a new directory", name, wire.ErrDamaged)
	}
	return id, id.finishInstall(dir)
}

// parseIdentity reads the whole text, which may be wrapped, or else the last whole line that a crash in rewriteLine has left.
func parseIdentity(text string) (Identity, bool) {
	for _, token := range slices.Backward(append(strings.Fields(text), text)) {
		if id, err := wire.ParseToken[Identity](identityPrefix, token); err == nil {
			return id, true
		}
	}
	return Identity{}, false
}

// An Invitation tells a new device which log to trust and where to find it. It grants nothing.
type Invitation struct {
	Log wire.Hash `cbor:"1,keyasint"`
	// Position is that of a recent sealed entry, and Authority the hash of the
	// last authority entry up to there. The device takes no history without them.
	Position          uint64    `cbor:"2,keyasint,omitempty"`
	AuthorityPosition uint64    `cbor:"3,keyasint,omitempty"`
	Authority         wire.Hash `cbor:"4,keyasint,omitzero"`
	Vouchers          []Contact `cbor:"5,keyasint,omitempty"`
}

// A Contact is a device and its HOST:PORT addresses.
type Contact struct {
	_     struct{} `cbor:",toarray"`
	Key   wire.Key
	Addrs []string
}

const invitationPrefix = "qmesh-invite1"

// RangesPrefix begins the mesh's address ranges, which follow an invitation after a full stop.
const RangesPrefix = "ranges1"

func (in Invitation) String() string { return wire.Token(invitationPrefix, in) }

// Line returns the one line that `qmesh invite` prints.
func (in Invitation) Line(ranges []netip.Prefix) string {
	return in.String() + "." + wire.Token(RangesPrefix, ranges)
}

// ParseInvitation reads such a line. One of an earlier release has no ranges.
func ParseInvitation(line string) (in Invitation, ranges []netip.Prefix, err error) {
	token, postscript, _ := strings.Cut(line, ".")
	if in, err = wire.ParseToken[Invitation](invitationPrefix, token); err != nil || postscript == "" {
		return in, nil, err
	}
	ranges, err = wire.ParseToken[[]netip.Prefix](RangesPrefix, postscript)
	if err != nil || slices.ContainsFunc(ranges, func(r netip.Prefix) bool { return !r.IsValid() || !r.Addr().Is4() }) {
		return in, nil, fmt.Errorf("%w: the %s line was cut short or mistyped; copy all of it again", wire.ErrTruncated, invitationPrefix)
	}
	return in, ranges, nil
}
