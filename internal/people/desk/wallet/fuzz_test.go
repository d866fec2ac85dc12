package wallet

import (
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/signer"
)

// A desk keeps the record, and may hand the browser anything in its place.
func FuzzRecord(f *testing.F) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})
	lock, l := Lock{Secret: make([]byte, minSecret)}, org.Ledger()
	seed := chaintest.KeySeed(1, "admin1")
	key := Locked{Version: keyVersion, Public: org.Admins[0].Public(), Log: org.Scope.Log}
	key.Box, _ = key.crypt(lock, seed[:], false)
	waiting := org.Vote(chaintest.Child(org.Head, org.Remove("clinic-1-device-1")).Entry, org.Admins[1])
	if _, err := l.Add(chain.Bundle{Records: []chain.Record{waiting}}); err != nil {
		f.Fatal(err)
	}
	// tap presses a button on the first card.
	tap := func(record []byte, button func(Card) *Tap) (Signed, error) {
		table, err := Lay(l.Clone(), key.Public, record, nil)
		if err != nil || len(table.Cards) == 0 || button(table.Cards[0]) == nil {
			return Signed{}, err
		}
		return (&Wallet{Key: key, ledger: l.Clone()}).Sign(lock, record, []Tap{*button(table.Cards[0])})
	}
	buttons := []func(Card) *Tap{func(c Card) *Tap { return c.Approve }, func(c Card) *Tap { return c.Reject }}
	empty := key.encodeRecord(&signer.Record{Log: key.Log})
	f.Add(empty)
	for _, button := range buttons {
		signed, err := tap(empty, button)
		if err != nil || signed.Record == nil {
			f.Fatal(signed, err)
		}
		f.Add(signed.Record)
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		_, unread := decodeRecord(key.Public, key.Log, record)
		for _, button := range buttons {
			signed, err := tap(record, button)
			if unread != nil && err == nil {
				t.Error("a record that does not decode was taken for an empty one")
			}
			if _, err := decodeRecord(key.Public, key.Log, signed.Record); err != nil && signed.Record != nil {
				t.Errorf("it wrote a record that it cannot read: %v", err)
			}
		}
	})
}
