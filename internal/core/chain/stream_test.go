package chain_test

import (
	"bytes"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

func readHistory(data []byte) (chain.Bundle, error) {
	h, err := chain.ReadHistory(bytes.NewReader(data), len(data))
	if err != nil {
		return chain.Bundle{}, err
	}
	b := h.Bundle
	b.Past = make([]chain.Record, h.Count)
	for i := 0; i < h.Count && err == nil; i++ {
		var record []byte
		if record, err = h.Next(); err == nil {
			b.Past[i], err = wire.Decode[chain.Record](record)
		}
	}
	return b, err
}

func sameAsDecodeBundle(t *testing.T, data []byte) {
	got, err := readHistory(data)
	if err != nil {
		return
	}
	if _, err := chain.DecodeBundle(data); err != nil || !bytes.Equal(got.Encode(), data) {
		t.Fatalf("misread %.40x, which DecodeBundle takes as: %v", data, err)
	}
}

// shortHistory has only a few bytes that are not records.
func shortHistory() chain.Bundle {
	o := chaintest.New(chaintest.Spec{Admins: 1, Devices: chaintest.Clinics(1, 1), Cheap: true})
	o.Fill(3, 0)
	return chain.Bundle{Log: o.Scope.Log, Votes: o.Records[1].Votes, Past: o.Records[1:3]}
}

func TestAHistoryIsReadAsDecodeBundleReadsIt(t *testing.T) {
	o := cheapOrg()
	o.Fill(1000, 4) // several reads
	long, short := o.History().Encode(), shortHistory().Encode()
	for _, data := range [][]byte{long, short} {
		if b, err := readHistory(data); err != nil || !bytes.Equal(b.Encode(), data) {
			t.Fatalf("a history of %d bytes: %v", len(data), err)
		}
	}
	longer := append(slices.Clone(short), 0)
	sameAsDecodeBundle(t, longer)
	longer[7]++ // the stated length
	sameAsDecodeBundle(t, longer)
	for i := range short {
		sameAsDecodeBundle(t, short[:i])
		for bit := range 8 {
			changed := slices.Clone(short)
			changed[i] ^= 1 << bit
			sameAsDecodeBundle(t, changed)
		}
	}
}

func FuzzReadHistory(f *testing.F) {
	f.Add(shortHistory().Encode())
	f.Fuzz(sameAsDecodeBundle)
}
