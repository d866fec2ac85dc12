package adminkey

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"qmesh/internal/base/wire"
)

func saved(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "key")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func read(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	must(t, err)
	return string(data)
}

// delivered is what mail, chat and Windows programs make of any text.
func delivered(t *testing.T, text string) map[string]string {
	crlf := strings.ReplaceAll(text, "\n", "\r\n")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
	must(t, err)
	return map[string]string{
		"Notepad":       "\ufeff" + crlf,
		"PowerShell":    wide,
		"old Mac":       strings.ReplaceAll(text, "\n", "\r"),
		"mail":          "Hi,\n\nhere it is: " + text + "\nThanks, Ann\n-- \nAnn\n",
		"reply":         "> " + strings.ReplaceAll(text, "\n", "\n> "),
		"indented":      "    " + strings.ReplaceAll(text, "\n", "\n    "),
		"double spaced": strings.ReplaceAll(text, "\n", "\n\n"),
		"chat":          "[02:10] Ann: “" + strings.NewReplacer(" ", "\u00a0", "--", "—").Replace(strings.TrimSpace(text)) + "”",
	}
}

func TestAPublicKeyAsPeopleSendIt(t *testing.T) {
	key, path := newKey(t)
	line := read(t, path+".pub")
	digits := strings.Fields(line)[1]
	forms := delivered(t, line)
	forms["wrapped at spaces"] = "> ssh-ed25519\n> " + digits + "\n> admin1\n>\n> Thanks"
	forms["wrapped anywhere"] = "ssh-ed25519 " + digits[:10] + "\n" + digits[10:50] + "\n" + digits[50:] + " admin1\n"
	forms["quoted in its reply"] = line + "\n> " + line
	forms["PuTTYgen"] = "---- BEGIN SSH2 PUBLIC KEY ----\r\nComment: \"admin1\"\r\n" + digits[:64] + "\r\n" + digits[64:] + "\r\n---- END SSH2 PUBLIC KEY ----\r\n"
	for name, text := range forms {
		if got, err := ReadPublic(saved(t, text)); err != nil || got != (Public{key.Public(), "admin1"}) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
	if got, err := ReadPublic(saved(t, "ssh-ed25519 "+digits+"\nthanks\n")); err != nil || got.Name != "" {
		t.Errorf("a sign-off was taken for a name: %v, %v", got, err)
	}
	for _, text := range []string{digits[:62] + " admin1", digits[:63] + "\nadmin1", digits + "A admin1"} {
		if got, err := ReadPublic(saved(t, "ssh-ed25519 "+text)); !errors.Is(err, wire.ErrTruncated) {
			t.Errorf("%q was read as %v, %v", text, got, err)
		}
	}
}

func TestAPrivateKeyAsPeopleSaveIt(t *testing.T) {
	made, path := newKey(t)
	for name, text := range delivered(t, read(t, path)) {
		key, err := Open(saved(t, text), "", nil)
		if err == nil {
			_, err = key.Sign([]byte("x"))
		}
		if err != nil || key.Public() != made.Public() {
			t.Errorf("%s: %v", name, err)
		}
	}
	text := read(t, path)
	if _, err := Open(saved(t, text[:100]+text[150:]), "", nil); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("a key with a piece missing: %v", err)
	}
	if _, err := Open(saved(t, "PuTTY-User-Key-File-3: ssh-ed25519\r\n"), "", nil); err == nil || !strings.Contains(err.Error(), "Export OpenSSH key") {
		t.Errorf("a PuTTY key: %v", err)
	}
}

func TestAnEmptyPassphraseIsAWrongOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "admin1")
	_, err := Generate(path, "admin1", []byte("right"))
	must(t, err)
	key, err := Open(path, "", says(""))
	must(t, err)
	if err := key.Unlock(); !errors.Is(err, ErrPassphrase) {
		t.Error(err)
	}
}

func TestAnotherCipherIsNamedWithItsRemedy(t *testing.T) {
	if _, err := exec.LookPath("ssh-keygen"); err != nil {
		t.Skip("needs ssh-keygen")
	}
	for _, cipher := range []string{"aes256-gcm@openssh.com", "chacha20-poly1305@openssh.com", "aes128-ctr"} {
		path := filepath.Join(t.TempDir(), "admin1")
		must(t, exec.Command("ssh-keygen", "-q", "-t", "ed25519", "-a", "1", "-N", "pass word", "-Z", cipher, "-f", path).Run())
		unlock := func() error {
			key, err := Open(path, "", says("pass word"))
			must(t, err)
			return key.Unlock()
		}
		if err := unlock(); err == nil || errors.Is(err, wire.ErrDamaged) || !strings.Contains(err.Error(), "ssh-keygen -p -Z aes256-ctr") {
			t.Errorf("%s: %v", cipher, err)
		}
		must(t, exec.Command("ssh-keygen", "-p", "-Z", "aes256-ctr", "-a", "1", "-P", "pass word", "-N", "pass word", "-f", path).Run())
		must(t, unlock())
	}
}
