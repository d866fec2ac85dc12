package desk

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/people/desk/wallet"
)

func TestEveryFlippedBitOfAVaultIsNoticed(t *testing.T) {
	data := vault{Admin: wire.Key{1}, Revision: 2, Record: []byte("record"), Key: json.RawMessage(`"locked"`), Token: wire.Hash{3}}.encode()
	for bit := range 8 * len(data) {
		spoilt := slices.Clone(data)
		spoilt[bit/8] ^= 1 << (bit % 8)
		if v, err := decodeVault(spoilt); !errors.Is(err, wire.ErrDamaged) {
			t.Errorf("with bit %d flipped it reads as %+v, %v", bit, v, err)
		}
	}
}

func TestADamagedVaultIsNamedToItsAdminAndMended(t *testing.T) {
	r := enrolled(t)
	v, err := r.pairingDir.vault(r.key)
	r.must(err)
	v.Token[0] ^= 1
	r.must(os.WriteFile(r.pairingDir.file(vaultFile), wire.Encode(v), 0o600))
	if said := r.reply("GET vault", passkeyToken, "").Body.String(); !strings.Contains(said, "qmesh recover --desk") {
		t.Errorf("the admin is told %q", said)
	}
	r.must(Recover(string(r.pairingDir)))
	r.want(http.StatusOK, "GET vault", passkeyToken, "")
}

func TestAVaultWithNoChecksumOpensWhole(t *testing.T) {
	r := enrolled(t)
	old := map[int]any{1: 1, 2: r.key, 3: 1, 4: r.record, 5: []byte(`"locked"`), 6: hashOf(passkeyToken)}
	r.must(os.WriteFile(r.pairingDir.file(vaultFile), wire.Encode(old), 0o600))
	var v vault
	r.must(json.Unmarshal(r.reply("GET vault", passkeyToken, "").Body.Bytes(), &v))
	if v.Revision != 1 || !slices.Equal(v.Record, r.record) || string(v.Key) != `"locked"` {
		t.Errorf("it reads as %+v", v)
	}
}

func TestASecondBrowsersVoteIsNotTakenForARestore(t *testing.T) {
	r := enrolled(t)
	r.ledger = r.org.Ledger()
	table, err := wallet.Lay(r.ledger.Clone(), r.key, r.record, nil)
	r.must(err)
	snapshot, record, said := r.ledger.Snapshot().Encode(), r.record, ""
	for range 2 {
		browser := wallet.Wallet{Key: r.locked}
		_, err = browser.Load(snapshot, nil)
		r.must(err)
		signed, err := browser.Sign(wallet.Lock{Secret: make([]byte, 32)}, record, []wallet.Tap{*table.Removal(r.org.Key("clinic-1-device-1"), "").Approve})
		r.must(err)
		r.record = signed.Record
		said = r.reply("POST vault", browserToken, r.deposit(2, signed.Bundle)).Body.String()
	}
	if !strings.Contains(said, "you signed in another browser") {
		t.Errorf("the second browser is told %q", said)
	}
}
