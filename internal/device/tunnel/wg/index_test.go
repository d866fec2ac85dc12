package wg

import (
	"math/rand/v2"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
)

func TestOnlyAnIndexsMakerReadsItsPhoneBack(t *testing.T) {
	key, random := chaintest.TunnelKey(1, "hub"), rand.NewChaCha8([32]byte{})
	own, alias := NewIdentity(key).IndexCipher(), NewAlias(key, Aliases(wire.TunnelKeyOf(key))[0]).IndexCipher()
	for range 20 {
		var phone wire.TunnelKey
		_, _ = random.Read(phone[:])
		halves := map[uint16]bool{}
		for salt := range 256 {
			index := own.Index(phone, byte(salt))
			if own.Prefix(index) != Prefix(phone[:]) || alias.Prefix(index) == Prefix(phone[:]) {
				t.Fatalf("%x is read as %x, and by an alias as %x", phone[:3], own.Prefix(index), alias.Prefix(index))
			}
			halves[uint16(index)], halves[uint16(index>>16)] = true, true
		}
		if len(halves) < 500 {
			t.Errorf("one phone's indexes look alike: they have %d different halves", len(halves))
		}
	}
}
