package keypack_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/keypack"
)

func numbered(i int) wire.Key { return wire.Key(wire.Digest("test/1", i)) }

func someKeys(n int) (keys []wire.Key) {
	for i := range n {
		keys = append(keys, numbered(i))
	}
	return keys
}

func dictionaryOf(keys []wire.Key) keypack.Dictionary {
	alike := map[keypack.Prefix][]wire.Key{}
	for _, key := range keys {
		alike[keypack.PrefixOf(key)] = append(alike[keypack.PrefixOf(key)], key)
	}
	return func(p keypack.Prefix) (wire.Key, bool) {
		if len(alike[p]) != 1 {
			return wire.Key{}, false
		}
		return alike[p][0], true
	}
}

func twinOf(key wire.Key) wire.Key {
	key[len(key)-1]++
	return key
}

func TestAListTakesAFewBytesForEachKey(t *testing.T) {
	members := someKeys(100_000)
	find := dictionaryOf(members)
	for _, c := range []struct {
		keys []wire.Key
		most int
	}{{lists.SortedSet(members[:300]), 950}, {lists.SortedSet(members[:5000]), 12_000}, {members[:5000], 21_000}} {
		message := wire.Encode(c.keys)
		packed := keypack.Pack(message, find)
		if got, err := keypack.Unpack(packed, find, len(message)); !bytes.Equal(got, message) || len(packed) > c.most {
			t.Errorf("%d keys take %d bytes, and unpack with %v", len(c.keys), len(packed), err)
		}
		if _, err := keypack.Unpack(packed, find, len(message)-1); !errors.Is(err, wire.ErrOversized) {
			t.Errorf("past its limit: %v", err)
		}
	}
}

// Whatever the two ends know, and whatever happens on the way, the reader gets the message or an error.
func TestAReaderNeverGetsAnotherMessage(t *testing.T) {
	members := someKeys(60)
	key := rapid.OneOf(rapid.SampledFrom(members), rapid.SampledFrom(members), rapid.Map(rapid.SampledFrom(members), twinOf))
	part := rapid.OneOf(rapid.SliceOfN(rapid.SampledFrom([]byte{0x58, 0x20, 0}), 0, 80),
		rapid.Map(rapid.SliceOfN(key, keypack.LeastList-1, 40), func(keys []wire.Key) []byte { return wire.Encode(keys) }))
	rapid.Check(t, func(t *rapid.T) {
		message := slices.Concat(rapid.SliceOfN(part, 1, 5).Draw(t, "parts")...)
		writer := dictionaryOf(members)
		packed := keypack.Pack(message, writer)
		if packed == nil {
			return
		}
		if got, err := keypack.Unpack(packed, writer, len(message)); err != nil || !bytes.Equal(got, message) {
			t.Fatal("the writer cannot read its own message: ", err)
		}
		changed, theirs := rapid.IntRange(0, len(members)-1).Draw(t, "changed"), slices.Clone(members)
		theirs[changed] = twinOf(theirs[changed])
		if got, err := keypack.Unpack(packed, dictionaryOf(theirs), len(message)); !errors.Is(err, keypack.ErrUnknownKey) && !bytes.Equal(got, message) {
			t.Fatal("a reader with a look-alike gets another message: ", err)
		}
		packed[rapid.IntRange(0, len(packed)-1).Draw(t, "at")] = rapid.Byte().Draw(t, "byte")
		packed = packed[:rapid.IntRange(0, len(packed)).Draw(t, "cut")]
		if got, err := keypack.Unpack(packed, writer, 1<<20); err == nil && !bytes.Equal(got, message) {
			t.Fatal("damage gives another message")
		}
	})
}
