package desk

import (
	"encoding/json"
	"net/http"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
)

// This is expected to fail: it passes while the bug shows. A browser that loses its storage has nowhere to get such a key back from.
func TestKnownIssueAKeyUnderAPassphraseHasNoCopyAtItsDesk(t *testing.T) {
	r := enrolled(t)
	r.must(r.pairingDir.remove(vaultFile))
	key, err := json.Marshal(r.locked)
	r.must(err)
	body, err := json.Marshal(deposit{vault: vault{Revision: 2, Record: r.record, Key: key}})
	r.must(err)
	r.want(http.StatusOK, "POST vault", browserToken, string(body))
	if v, err := r.pairingDir.vault(r.key); err != nil || v.Revision != 2 || len(v.Key) > 0 || v.Token != (wire.Hash{}) {
		t.Errorf("the bug is gone: the vault is %+v, %v", v, err)
	}
}

// This is expected to fail too. The service starts a desk again 3 s after it has failed, and a public authority limits failures to a few an hour.
func TestKnownIssueEachStartAsksAnAuthorityThatHasJustRefused(t *testing.T) {
	dir := t.TempDir()
	url, asked := issuer(t)
	for range 2 {
		before := len(asked)
		a, err := openAuthority(url, siteName, dir)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := a.certificate(); len(asked) == before {
			t.Errorf("the bug is gone: it asked nobody, and gave %v", err)
		}
	}
}

// So is this. The vault has no checksum.
func TestKnownIssueDamageThatLeavesAVaultWellFormedIsNotMended(t *testing.T) {
	r := enrolled(t)
	r.want(http.StatusOK, "POST vault", browserToken, r.deposit(2, nil))
	v, err := r.pairingDir.vault(r.key)
	r.must(err)
	v.Token[0] ^= 1
	r.must(store.WriteFile(r.pairingDir.file(vaultFile), wire.Encode(v)))
	if r.must(Recover(string(r.pairingDir))); r.call("GET vault", passkeyToken, "") == http.StatusOK {
		t.Error("the bug is gone: the passkey gets in")
	}
}
