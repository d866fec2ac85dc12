package wire

import "testing"

func TestDecodeRefusesInputThatInflates(t *testing.T) {
	type wide struct {
		Sig [1024]byte `cbor:"1,keyasint,omitzero"`
	}
	type inner struct {
		_     struct{} `cbor:",toarray"`
		Name  string
		Items []wide
	}
	type outer struct {
		Inner *inner `cbor:"7,keyasint"`
	}
	items := make([]wide, 30_000)
	if _, err := Decode[outer](Encode(outer{&inner{Items: items}})); Reason(err) != ErrOversized {
		t.Errorf("30 kB that decode to 30 MB: %v", err)
	}
	for i := range items {
		items[i].Sig[0] = 1
	}
	if _, err := Decode[outer](Encode(outer{&inner{Items: items}})); err != nil {
		t.Errorf("30 MB that decode to 30 MB: %v", err)
	}
}
