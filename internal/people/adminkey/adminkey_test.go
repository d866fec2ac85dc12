package adminkey

import (
	"crypto/ed25519"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/crypto/ssh/agent"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer/safety"
)

func must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func says(passphrase string) func() ([]byte, error) {
	return func() ([]byte, error) { return []byte(passphrase), nil }
}

func newKey(t *testing.T) (*Key, string) {
	path := filepath.Join(t.TempDir(), "admin1")
	_, err := Generate(path, "admin1", nil)
	must(t, err)
	key, err := Open(path, "", nil)
	must(t, err)
	return key, path
}

func TestPassphrase(t *testing.T) {
	path := filepath.Join(t.TempDir(), "admin1")
	made, err := Generate(path, "admin1", []byte("right"))
	must(t, err)
	if _, err := Generate(path, "admin1", nil); err == nil {
		t.Fatal("replaced a key")
	}
	if public, err := ReadPublic(path + ".pub"); err != nil || public != made {
		t.Fatal(public, err)
	}
	if _, err := ReadPublic(path); err == nil {
		t.Fatal("took a private key for a public one")
	}
	for passphrase, want := range map[string]error{"wrong": ErrPassphrase, "right": nil} {
		key, err := Open(path, "", says(passphrase))
		must(t, err)
		if _, err := key.Sign([]byte("x")); !errors.Is(err, want) || key.Public() != made.Key {
			t.Errorf("%s: %v", passphrase, err)
		}
	}
}

// Taking only the first would start a log with fewer admins than were meant.
func TestAFileOfTwoPublicKeysIsRefused(t *testing.T) {
	var both []byte
	for range 2 {
		_, path := newKey(t)
		line, err := os.ReadFile(path + ".pub")
		must(t, err)
		both = append(both, line...)
	}
	path := filepath.Join(t.TempDir(), "admins.pub")
	must(t, os.WriteFile(path, both, 0o600))
	if public, err := ReadPublic(path); !errors.Is(err, wire.ErrMalformed) {
		t.Fatal(public, err)
	}
}

func TestAgent(t *testing.T) {
	dir, private := t.TempDir(), wire.KeyFromSeed([32]byte{1})
	must(t, Write(filepath.Join(dir, "k"), "admin1", private))
	listener, err := net.Listen("unix", filepath.Join(dir, "s"))
	must(t, err)
	defer listener.Close()
	keyring := agent.NewKeyring()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = agent.ServeAgent(keyring, conn)
		}
	}()
	key, err := Open(filepath.Join(dir, "k.pub"), listener.Addr().String(), nil)
	must(t, err)
	if key.Unlock() == nil {
		t.Fatal("unlocked a key that the agent lacks")
	}
	must(t, keyring.Add(agent.AddedKey{PrivateKey: ed25519.PrivateKey(private)}))
	got, err := key.Sign([]byte("x"))
	if want, _ := private.Sign([]byte("x")); err != nil || got != want {
		t.Fatal(err)
	}
	if RecordPath(filepath.Join(dir, "k.pub")) != RecordPath(filepath.Join(dir, "k")) {
		t.Fatal("the two halves of one key have two records")
	}
}

func bump(r *safety.Record) error {
	r.Seen.Step++
	return nil
}

func TestUpdatesExcludeEachOther(t *testing.T) {
	key, path := newKey(t)
	link := filepath.Join(t.TempDir(), "link")
	must(t, os.Symlink(path, link))
	var wg sync.WaitGroup
	for i := range 20 {
		wg.Go(func() {
			other, err := Open([]string{path, link}[i%2], "", nil)
			if err = errors.Join(err, other.Update(wire.Hash{1}, bump)); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	refused := errors.New("refused")
	if err := key.Update(wire.Hash{1}, func(r *safety.Record) error { return errors.Join(bump(r), refused) }); !errors.Is(err, refused) {
		t.Fatal(err)
	}
	for log, want := range map[wire.Hash]uint64{{1}: 20, {2}: 0} {
		if r, err := key.Record(log); err != nil || r.Seen.Step != want {
			t.Fatal(r, err)
		}
	}
}

func TestDamageIsNeverAFreshRecord(t *testing.T) {
	key, path := newKey(t)
	must(t, key.Update(wire.Hash{1}, bump))
	sound, err := os.ReadFile(RecordPath(path))
	must(t, err)
	damaged := [][]byte{recordFile{Admin: wire.Key{1}}.encode()}
	for i := range sound {
		flipped := append([]byte{}, sound...)
		flipped[i] ^= 1
		damaged = append(damaged, sound[:i], flipped)
	}
	for _, data := range damaged {
		must(t, os.WriteFile(RecordPath(path), data, 0o600))
		if err := key.Update(wire.Hash{1}, bump); !errors.Is(err, wire.ErrDamaged) {
			t.Fatalf("%d bytes: %v", len(data), err)
		}
	}
	kept, err := key.Recover(wire.Hash{1}, bump)
	must(t, err)
	if data, _ := os.ReadFile(kept); string(data) != string(damaged[len(damaged)-1]) {
		t.Fatal("the damaged record was not kept")
	}
	if kept, err := key.Recover(wire.Hash{1}, bump); kept != "" || err != nil {
		t.Fatal(kept, err)
	}
	if r, _ := key.Record(wire.Hash{1}); r.Seen.Step != 2 {
		t.Fatal("recovery emptied a sound record")
	}
	must(t, os.Remove(RecordPath(path)))
	if err := key.Update(wire.Hash{1}, bump); !errors.Is(err, ErrNoRecord) {
		t.Fatal(err)
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(wire.Encode(recordFile{Logs: []safety.Record{{Votes: make([]safety.Ballot, 1), Approved: make([]safety.Approval, 1)}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeRecord(data)
		if file, err := wire.Decode[recordFile](data); err == nil {
			_, err = decodeRecord(file.encode())
			must(t, err)
		}
	})
}

func FuzzKeyFile(f *testing.F) {
	path := filepath.Join(f.TempDir(), "k")
	must(f, Write(path, "admin1", wire.KeyFromSeed([32]byte{1})))
	for _, name := range []string{path, path + ".pub"} {
		data, err := os.ReadFile(name)
		must(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		must(t, os.WriteFile(path, data, 0o600))
		if key, err := Open(path, "", nil); err == nil && key.Public() == (wire.Key{}) {
			t.Fatal("opened a key with no public half")
		}
	})
}

func TestASignatureByAnotherKeyIsNotHandedOn(t *testing.T) {
	k := &Key{public: wire.KeyFromSeed([32]byte{1}).Public(), unlocked: wire.KeyFromSeed([32]byte{2})}
	if _, err := k.Sign([]byte("a vote")); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
