package desk

import (
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

// refuseWrites has the desk's directory take no file from this goroutine, though it be root's.
func (r *room) refuseWrites() (mend func()) {
	dir := string(r.pairingDir)
	files, err := filepath.Glob(filepath.Join(dir, "*"))
	r.must(err)
	for _, name := range append(files, dir, filepath.Dir(dir)) {
		r.must(os.Chmod(name, 0o555))
	}
	const nobody = 65534
	runtime.LockOSThread()
	r.must(unix.Setfsuid(nobody)) // which does nothing unless this is root
	return func() {
		r.must(unix.Setfsuid(os.Geteuid()))
		runtime.UnlockOSThread()
		r.must(os.Chmod(dir, 0o700))
		r.must(os.Chmod(filepath.Dir(dir), 0o700))
	}
}

func TestADeskThatCannotSavePassesOnARemovalAndNoVote(t *testing.T) {
	const thief = "clinic-1-device-1"
	r := enrolled(t)
	r.ledger = r.org.Ledger()
	_, err := r.ledger.Add(chain.Bundle{Records: []chain.Record{r.org.Vote(chaintest.Child(r.org.Head, r.org.Remove(thief)).Entry, r.org.Admins[0])}})
	r.must(err)
	defer r.refuseWrites()()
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
