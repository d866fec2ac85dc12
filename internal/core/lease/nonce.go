package lease

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"qmesh/internal/base/wire"
)

// A Nonce holds the time at which it was made and a MAC of that time. Nobody
// else can know it earlier, and its maker need not remember it, so an answer
// counts for what it is worth however late and by whatever path it comes.
type Nonce [32]byte

// A mint makes nonces. Its key must not outlive the run of the machine.
type mint [32]byte

func (m *mint) nonce(at time.Duration) (n Nonce) {
	binary.BigEndian.PutUint64(n[:], uint64(at))
	mac := hmac.New(sha256.New, m[:])
	mac.Write(n[:8])
	copy(n[8:], mac.Sum(nil))
	return n
}

// madeAt returns when m made n, if it did.
func (m *mint) madeAt(n Nonce) (time.Duration, bool) {
	at := time.Duration(binary.BigEndian.Uint64(n[:]))
	want := m.nonce(at)
	return at, hmac.Equal(n[:], want[:])
}

// A Path leads from a nonce to the root of its batch. A root may itself be
// batched as a nonce, and the two paths then join end to end.
type Path []wire.Hash

// A nonce is batched by its site, by a hub and by its grantor, each of which adds up to maxDepth.
const maxDepth, maxPath = 16, 3 * 16

func (p Path) root(n Nonce) wire.Hash {
	node := wire.Hash(n)
	for _, sibling := range p {
		node = join(node, sibling)
	}
	return node
}

// join ignores order and depth. A root has only to show that the nonce existed
// before it, not where in the batch it stood.
func join(a, b wire.Hash) wire.Hash {
	if a.Compare(b) > 0 {
		a, b = b, a
	}
	return wire.Digest("grant-node/1", [2]wire.Hash{a, b})
}

// merkle returns the root of one or more nonces, and the path from each.
func merkle(nonces []Nonce) (wire.Hash, []Path) {
	if len(nonces) == 1 {
		return wire.Hash(nonces[0]), []Path{nil}
	}
	left, leftPaths := merkle(nonces[:len(nonces)/2])
	right, rightPaths := merkle(nonces[len(nonces)/2:])
	for i := range leftPaths {
		leftPaths[i] = append(leftPaths[i], right)
	}
	for i := range rightPaths {
		rightPaths[i] = append(rightPaths[i], left)
	}
	return join(left, right), append(leftPaths, rightPaths...)
}
