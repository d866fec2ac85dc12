package packet

import (
	"bytes"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
)

// Whatever another source sends, a split packet arrives whole.
func FuzzJoiner(f *testing.F) {
	whole := bytes.Repeat([]byte("0123456789"), 30)
	pieces := Split(whole, 128, 7)
	f.Add(pieces[0], pieces[1], pieces[2])
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		var j Joiner[int]
		var got []byte
		for i, junk := range [][]byte{a, b, c} {
			if IsPiece(junk) && len(j.Add(0, 1, junk)) > MaxSize {
				t.Fatal("it joined too much")
			}
			got = j.Add(0, 2, pieces[i])
		}
		if !bytes.Equal(got, whole) {
			t.Fatalf("it joined %q", got)
		}
	})
}

// Anyone can make a key, and so seal any bytes at all.
func FuzzOpen(f *testing.F) {
	key := wire.KeyFromSeed([32]byte{1})
	pair, _ := NewPair(key.Exchange(), key.Public(), key.Public(), wire.Hash{})
	header := pair.seal(nil, &Packet{From: key.Public()})[:sealedHeader]
	f.Add([]byte{})
	f.Add([]byte{byte(Probes), 1})
	f.Fuzz(func(t *testing.T, plain []byte) {
		p := Parse(pair.aead.Seal(slices.Clone(header), header[MarkOffset:], plain, header[:MarkOffset]), nil)
		if p.Type == Sealed && (!pair.Open(&p) || !bytes.Equal(append([]byte{byte(p.Channel)}, p.Body...), plain)) {
			t.Fatalf("it opened as %+v", p)
		}
	})
}
