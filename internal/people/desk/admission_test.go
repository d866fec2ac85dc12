package desk

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

func (r *room) backup() string {
	backup := r.t.TempDir()
	r.must(os.CopyFS(backup, os.DirFS(string(r.pairingDir))))
	return backup
}

// writeOver restores a backup's files into the desk's own directory.
func (r *room) writeOver(backup string) {
	files, err := os.ReadDir(backup)
	r.must(err)
	for _, f := range files {
		data, err := os.ReadFile(filepath.Join(backup, f.Name()))
		r.must(err)
		r.must(os.WriteFile(r.pairingDir.file(f.Name()), data, 0o600))
	}
}

func (r *room) wantALinkNeeded() {
	r.t.Helper()
	for _, token := range []string{browserToken, passkeyToken} {
		for _, what := range []string{"GET hello", "GET vault", "POST vault", "GET state", "GET snapshot"} {
			r.want(http.StatusLocked, what, token, r.deposit(2, []byte("signed")))
		}
	}
}

func TestARestoreDoesNotLetALostPhoneInAgain(t *testing.T) {
	for name, restore := range map[string]func(*room, string){"elsewhere": (*room).moveTo, "in place": (*room).writeOver} {
		t.Run(name, func(t *testing.T) {
			r := enrolled(t)
			backup := r.backup()
			r.letTheClockTick()
			r.must(ShutOut(string(r.pairingDir), "ann"))
			restore(r, backup)
			r.opened = r.link
			r.wantALinkNeeded()
			r.must(Recover(string(r.pairingDir)))
			r.wantALinkNeeded()

			const newPhone = "the token that the new phone chose"
			link, err := r.pairingDir.invitation()
			r.must(err)
			r.key = newRoom(t).key
			r.want(http.StatusOK, "POST pair", link, r.pairing(newPhone))
			r.want(http.StatusOK, "GET vault", newPhone, "")
			r.wantShutOut(browserToken, passkeyToken, link)
		})
	}
}

func TestARestoredDeskKeepsItsKeyForWhoeverHasTheNewLinkToo(t *testing.T) {
	r := enrolled(t)
	r.moveTo(r.backup())
	r.openLink()
	whileShut := r.backup()
	r.want(http.StatusUnauthorized, "GET vault", r.opened, "")
	r.want(http.StatusOK, "GET state", passkeyToken, "")
	r.wantShutOut(r.opened)
	r.want(http.StatusOK, "GET state", browserToken, "")

	r.moveTo(whileShut) // a phone that is lost now knows that link
	r.wantALinkNeeded()
}

func TestAnEarlierReleasesPairingIsACopyIfItsVaultIs(t *testing.T) {
	r := enrolled(t)
	r.must(r.pairingDir.remove(pairingFile + markSuffix))
	backup := r.backup()
	r.must(r.pairingDir.adopt())
	r.want(http.StatusOK, "GET state", browserToken, "")
	r.moveTo(backup)
	r.must(Recover(string(r.pairingDir)))
	r.wantALinkNeeded()
}
