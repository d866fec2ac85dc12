package desk

import (
	"net/http"
	"os"
	"testing"
)

// This is expected to fail: it passes while the bug shows.
func TestKnownIssueARestoreLetsALostPhoneInUntilItsKeyIsRetired(t *testing.T) {
	r, backup := enrolled(t), t.TempDir()
	r.must(os.CopyFS(backup, os.DirFS(string(r.pairingDir))))
	r.must(ShutOut(string(r.pairingDir), "ann"))
	r.wantShutOut(browserToken)
	r.restore(backup)
	if r.call("GET state", browserToken, "") != http.StatusOK {
		t.Fatal("the bug is gone")
	}
	r.org = newRoom(t).org // the same log, with that key no admin's
	for _, what := range []string{"GET state", "GET snapshot", "POST vault"} {
		r.want(http.StatusForbidden, what, browserToken, r.deposit(2, []byte("signed")))
	}
}
