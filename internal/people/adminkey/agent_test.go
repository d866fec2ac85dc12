package adminkey

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer/safety"
)

func TestASilentAgentIsGivenUpOnAndHoldsNoLock(t *testing.T) {
	dir, private := t.TempDir(), wire.KeyFromSeed([32]byte{1})
	must(t, Write(filepath.Join(dir, "k"), "admin1", private))
	listener, err := net.Listen("unix", filepath.Join(dir, "s"))
	must(t, err)
	defer listener.Close()
	keyring := agent.NewKeyring()
	must(t, keyring.Add(agent.AddedKey{PrivateKey: ed25519.PrivateKey(private)}))
	var silent atomic.Bool
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			defer conn.Close()
			if !silent.Load() {
				_ = agent.ServeAgent(keyring, conn)
			}
		}
	}()
	key, err := Open(filepath.Join(dir, "k.pub"), listener.Addr().String(), nil)
	must(t, err)
	must(t, key.Unlock())

	silent.Store(true)
	defer func(list, sign time.Duration) { listPatience, signPatience = list, sign }(listPatience, signPatience)
	listPatience, signPatience = 50*time.Millisecond, 50*time.Millisecond
	if _, err := key.Sign([]byte("x")); err == nil {
		t.Error("it signed")
	}
	if key.Update(wire.Hash{1}, func(*safety.Record) error { t.Error("it took the lock"); return nil }) == nil {
		t.Error("the silence was not reported")
	}
}

func TestAMissingAgentIsBlamedOnSudoToo(t *testing.T) {
	if _, err := findInAgent("", wire.Key{}); err == nil || !strings.Contains(err.Error(), "--preserve-env=SSH_AUTH_SOCK") {
		t.Error(err)
	}
}

func TestTooManyRoundsAreNotDamage(t *testing.T) {
	block, err := ssh.MarshalPrivateKeyWithPassphrase(ed25519.PrivateKey(wire.KeyFromSeed([32]byte{1})), "admin1", []byte("pass word"))
	must(t, err)
	// The options are a salt of 16 bytes and 16 rounds, each after its length.
	rounds := bytes.Index(block.Bytes, []byte("bcrypt")) + len("bcrypt") + 4 + 4 + 16
	copy(block.Bytes[rounds:], []byte{0, 0, 8, 1})
	path := filepath.Join(t.TempDir(), "admin1")
	must(t, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
	key, err := Open(path, "", says("pass word"))
	must(t, err)
	if err := key.Unlock(); err == nil || strings.Contains(err.Error(), "damaged") || !strings.Contains(err.Error(), "has 2049") {
		t.Error(err)
	}
}
