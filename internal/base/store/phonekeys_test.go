package store

import (
	"crypto/ecdh"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAGatewayThatIsRebuiltFromItsIdentityKeepsItsFormerKeys(t *testing.T) {
	dir, rebuilt, id := t.TempDir(), t.TempDir(), NewIdentity("gateway", nil)
	first, second := tunnelKey([32]byte{1}), tunnelKey([32]byte{2})
	holds := func(dir string, err error, want ...*ecdh.PrivateKey) {
		t.Helper()
		keys, loadErr := LoadFormerKeys(dir)
		if err = errors.Join(err, loadErr); err != nil || FormatKeys(keys...) != FormatKeys(want...) {
			t.Fatalf("%d keys, want %d: %v", len(keys), len(want), err)
		}
	}
	holds(dir, id.Create(dir))
	holds(dir, WriteFile(filepath.Join(dir, formerKeysFile), []byte(FormatKeys(first))), first)
	holds(dir, SaveFormerKeys(dir, []*ecdh.PrivateKey{first, second}), first, second)
	holds(rebuilt, os.Rename(filepath.Join(dir, IdentityFile), filepath.Join(rebuilt, IdentityFile)), first, second)
}
