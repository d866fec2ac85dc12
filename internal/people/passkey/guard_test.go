package passkey

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/people/desk/wallet"
)

func want(t *testing.T, what string, got, want error) {
	if t.Helper(); !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func (g *Guard) try(p Proof) error {
	_, err := g.Authorise(p)
	return err
}

func TestAnAssertionWorksOnce(t *testing.T) {
	g, p := paired(t)
	proof, heldBack := p.prove(g, approval()), p.prove(g, approval())
	if tap, err := g.Authorise(proof); err != nil || !reflect.DeepEqual(&tap, approval().Tap) {
		t.Fatal(tap, err)
	}
	want(t, "again", g.try(proof), ErrSpent)
	want(t, "after a later one", g.try(heldBack), ErrSpent)
	proof.Nonce = must(g.Challenge(approval())).Nonce
	want(t, "with a fresh nonce", g.try(proof), ErrForged)
	proof.Nonce = nil
	want(t, "with no nonce", g.try(proof), ErrSpent)
}

func TestNoAssertionOutlastsARestart(t *testing.T) {
	earlier, p := paired(t)
	g := NewGuard(earlier.file, earlier.log)
	proof := p.prove(g, approval())
	want(t, "before", g.try(proof), nil)
	g = NewGuard(g.file, g.log)
	want(t, "after", g.try(proof), ErrSpent)
	want(t, "a new one", g.try(p.prove(g, approval())), nil)
}

func TestAnAssertionCannotBeHeldBackForLong(t *testing.T) {
	g, p := paired(t)
	proof := p.prove(g, approval())
	g.now = func() time.Time { return time.Now().Add(nonceLife) }
	want(t, "late", g.try(proof), ErrSpent)
	g.now = time.Now
	want(t, "in time", g.try(proof), nil)
}

func TestAnAssertionCoversItsWholeAct(t *testing.T) {
	g, p := paired(t)
	proof := p.prove(g, approval())
	for name, alter := range map[string]func(*wallet.Tap){
		"verb":    func(tap *wallet.Tap) { tap.Rejects = true },
		"change":  func(tap *wallet.Tap) { tap.Item[0]++ },
		"words":   func(tap *wallet.Tap) { tap.Read[0]++ },
		"device":  func(tap *wallet.Tap) { tap.Device[0]++ },
		"reason":  func(tap *wallet.Tap) { tap.Reason = "another" },
		"reports": func(tap *wallet.Tap) { tap.Dismiss = []wire.Hash{{5}} },
		"word":    func(tap *wallet.Tap) { tap.NeverSaved = []wire.Hash{{5}} },
	} {
		altered := Proof{approval(), proof.Nonce, proof.Credential}
		alter(altered.Act.Tap)
		want(t, name, g.try(altered), ErrForged)
	}
	want(t, "as a sign-in", g.Admit(Proof{Act{Token: token + "2"}, proof.Nonce, proof.Credential}), ErrForged)
	g.log[0]++
	want(t, "in another log", g.try(proof), ErrForged)
	g.log[0]--
	want(t, "unaltered", g.try(proof), nil)
}

func TestOnlyTheOwnerOnThePageAuthorises(t *testing.T) {
	g, p := paired(t)
	unverified, elsewhere := p, p
	unverified.flags, elsewhere.origin = present, "https://approve.example.org:8443"
	want(t, "another passkey", g.try(newPhone(t).prove(g, approval())), ErrForged)
	for name, other := range map[string]phone{"no finger": unverified, "another page": elsewhere} {
		want(t, name, g.try(other.prove(g, approval())), ErrForged)
		fresh := newGuard(t)
		want(t, "pairing with "+name, fresh.Admit(other.prove(fresh, invite(fresh, token))), ErrForged)
	}
}

func TestOnlyAFreshLinkPairs(t *testing.T) {
	g, p := newGuard(t), newPhone(t)
	// A desk gets a nonce for one act, and can work out the challenge of any other.
	pair := func(link string) error {
		a, nonce := Act{Link: link, Token: token}, g.nonces.issue(g.now())
		return g.Admit(p.answer(a, Challenge{Nonce: nonce, Challenge: g.challenge(a, nonce)}))
	}
	want(t, "before any link", pair("a guess"), ErrUnpaired)
	first, second := invite(g, token), invite(g, token)
	want(t, "a guess", pair("a guess"), ErrUnpaired)
	want(t, "a replaced link", pair(first.Link), ErrUnpaired)
	g.now = func() time.Time { return time.Now().Add(linkLife) }
	want(t, "an old link", pair(second.Link), ErrUnpaired)
	g.now = time.Now
	want(t, "a fresh link", pair(second.Link), nil)
	want(t, "a used link", pair(second.Link), ErrUnpaired)
}

func TestALostPhoneStopsWorkingAtOnce(t *testing.T) {
	g, lost := paired(t)
	proof, link := lost.prove(g, approval()), invite(g, token+"2")
	want(t, "its last unlock", g.try(proof), ErrUnpaired)
	want(t, "its browser", g.Admits(token), ErrUnpaired)
	next := newPhone(t)
	want(t, "the new phone", g.Admit(next.prove(g, link)), nil)
	want(t, "its passkey", g.try(lost.prove(g, approval())), ErrForged)
	want(t, "its browser, later", g.Admits(token), ErrUnpaired)
	want(t, "the new passkey", g.try(next.prove(g, approval())), nil)
}

func TestARestoreDoesNotBringALostPhoneBack(t *testing.T) {
	g, lost := paired(t)
	dir, backup := filepath.Dir(g.file.KeyFile), t.TempDir()
	proof := lost.prove(g, approval())
	want(t, "the backup", os.CopyFS(backup, os.DirFS(dir)), nil)
	invite(g, token)
	time.Sleep(20 * time.Millisecond) // a tick of the kernel's clock
	want(t, "the restore", errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup))), nil)
	want(t, "its passkey", g.try(proof), ErrRestored)
	want(t, "its browser", g.Admits(token), ErrRestored)
	if g.file.Paired(page) {
		t.Error("the installer would print no new link")
	}
	want(t, "a new link", g.Admit(lost.prove(g, invite(g, token))), nil)
}

func TestAPasskeyServesOnlyTheKeyThatItWasPairedWith(t *testing.T) {
	g, _ := paired(t)
	g.file.Admin[0]++
	_, err := g.Challenge(approval())
	want(t, "another key under the same name", err, ErrUnpaired)
}

func TestThePasskeyLetsAFewBrowsersIn(t *testing.T) {
	g, p := paired(t)
	want(t, "a stranger", g.Admit(newPhone(t).prove(g, Act{Token: token + "x"})), ErrForged)
	want(t, "a stranger's token", g.Admits(token+"x"), ErrUnpaired)
	for i := range maxBrowsers {
		want(t, "the first", g.Admits(token), nil)
		want(t, "another", g.Admit(p.prove(g, Act{Token: fmt.Sprint(token, i)})), nil)
	}
	want(t, "the oldest", g.Admits(token), ErrUnpaired)
	want(t, "the next", g.Admits(token+"0"), nil)
}

func BenchmarkAuthorise(b *testing.B) {
	g, p := paired(b)
	for b.Loop() {
		if err := g.try(p.prove(g, approval())); err != nil {
			b.Fatal(err)
		}
	}
}
