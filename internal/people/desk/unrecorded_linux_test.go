package desk

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"qmesh/internal/base/store"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

// refuseWrites has the desk's directory take no file, even from root.
func (r *room) refuseWrites() (mend func()) {
	dir, err := os.Open(string(r.pairingDir))
	r.must(errors.Join(err, dir.Chmod(0o555)))
	if os.Geteuid() != 0 {
		return func() { r.must(errors.Join(dir.Chmod(0o700), dir.Close())) }
	}
	const immutable = 0x10
	flags, err := unix.IoctlGetInt(int(dir.Fd()), unix.FS_IOC_GETFLAGS)
	set := func(flags int) error { return unix.IoctlSetPointerInt(int(dir.Fd()), unix.FS_IOC_SETFLAGS, flags) }
	if err = cmp.Or(err, set(flags|immutable)); err != nil {
		r.t.Skipf("nothing here can refuse root: %v", err)
	}
	return func() { r.must(errors.Join(set(flags), dir.Close())) }
}

// hang is what an earlier write to a hung disk does.
func (r *room) hang() (mend func()) {
	r.page() // which stamps the vault
	r.keeping.Lock()
	unlock := sync.OnceFunc(r.keeping.Unlock)
	time.AfterFunc(3*store.HungAfter, unlock)
	return func() {
		unlock()
		for v := (vault{}); !bytes.Equal(v.Record, r.record) || r.copied(r.key); time.Sleep(time.Millisecond) { // the write goes on by itself
			r.must(r.withVault(r.key, func(now vault) error { v = now; return nil }))
		}
	}
}

func TestADeskThatCannotSavePassesOnARemovalAndNoVote(t *testing.T) {
	passesOnARemovalAndNoVote(t, (*room).refuseWrites)
}

func TestADeskWhoseDiskHangsPassesOnARemovalAndNoVote(t *testing.T) {
	t.Parallel()
	passesOnARemovalAndNoVote(t, (*room).hang)
}

func passesOnARemovalAndNoVote(t *testing.T, fault func(*room) (mend func())) {
	const thief = "clinic-1-device-1"
	r := enrolled(t)
	r.ledger = r.org.Ledger()
	_, err := r.ledger.Add(chain.Bundle{Records: []chain.Record{r.org.Vote(chaintest.Child(r.org.Head, r.org.Remove(thief)).Entry, r.org.Admins[0])}})
	r.must(err)
	defer fault(r)()
	status, signed := r.approve(false)
	if b, _ := chain.DecodeBundle(signed.Bundle); len(b.Records) == 0 {
		t.Fatal("the browser cast no vote")
	}
	removal, _ := r.ledger.Removal(r.org.Key(thief))
	voted := slices.ContainsFunc(r.ledger.Nodes(), func(n *chain.Node) bool { return n.Voted(r.key) })
	if status != http.StatusInsufficientStorage || voted || !slices.Contains(removal.Signers, r.key) {
		t.Errorf("it gave %d; voted is %t, and the order is signed by %v", status, voted, removal.Signers)
	}
}

// A vote that the vault has taken leaves with the next look at the page.
func TestAnAnswerThatMayBeInTheVaultIsNotCalledUnsent(t *testing.T) {
	r := enrolled(t)
	r.page() // which stamps the vault
	// An old stamp that cannot be deleted fails the stamping that follows the write.
	r.must(os.MkdirAll(filepath.Join(r.pairingDir.file(vaultFile+".stamp-old"), "full"), 0o700))
	unstamped := r.advance(r.key, deposit{vault: vault{Revision: 2, Record: r.record}})
	if v, err := r.pairingDir.vault(r.key); unstamped == nil || v.Revision != 2 {
		t.Fatalf("it gave %v, and the vault has revision %d, %v", unstamped, v.Revision, err)
	}
	for cause, mayCount := range map[error]bool{unstamped: true, store.ErrHung: true, unix.ENOSPC: false} {
		if said := r.unrecorded(t.Context(), nil, cause).Error(); strings.Contains(said, "may still count") != mayCount {
			t.Errorf("for %v it says %q", cause, said)
		}
	}
}
