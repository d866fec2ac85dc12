//go:build unix

package passkey

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"qmesh/internal/people/desk/wallet"
)

// A counter is a key that only counts its taps. It calls tapped, if set, before it answers.
type counter struct {
	taps   atomic.Int32
	tapped func()
}

func (*counter) Record() ([]byte, error) { return []byte("record"), nil }

func (c *counter) Tap(context.Context, wallet.Tap) (Outcome, error) {
	if c.taps.Add(1); c.tapped != nil {
		c.tapped()
	}
	return Outcome{}, nil
}

func serve(t *testing.T, g *Guard, s Signer) (*Client, io.Closer) {
	dir := t.TempDir()
	server := Serve(must(Listen(t.Context(), dir, dir)), g, s)
	t.Cleanup(func() { server.Close() })
	if _, err := Listen(t.Context(), dir, dir); err == nil {
		t.Error("a second agent took the socket")
	}
	return NewClient(dir), server
}

func errOf[T any](_ T, err error) error { return err }

func TestTheKeyIsUsedOnceForEachUnlock(t *testing.T) {
	g, p := paired(t)
	var key counter
	c, _ := serve(t, g, &key)
	want(t, "a stranger's tap", errOf(c.Tap(t.Context(), newPhone(t).prove(g, approval()))), ErrForged)
	want(t, "a stranger's browser", errOf(c.Seat(t.Context(), "")), ErrUnpaired)
	want(t, "the owner's browser", errOf(c.Seat(t.Context(), token)), nil)
	proof, results := p.answer(approval(), must(c.Challenge(t.Context(), approval()))), make(chan error)
	const copies = 8
	for range copies {
		go func() { results <- errOf(c.Tap(t.Context(), proof)) }()
	}
	for range copies {
		if err := <-results; err != nil {
			want(t, "a copy", err, ErrSpent)
		}
	}
	if n := key.taps.Load(); n != 1 {
		t.Errorf("the key was used %d times", n)
	}
}

func TestAFloodOfSignInsShutsNobodyOut(t *testing.T) {
	g, p := paired(t)
	c, _ := serve(t, g, new(counter))
	signIn, stranger := Act{Token: token + "2"}, newPhone(t)
	proof := p.prove(g, signIn)
	for range 10 * tapsAtOnce {
		want(t, "a stranger", errOf(c.Admit(t.Context(), stranger.answer(signIn, must(c.Challenge(t.Context(), signIn))))), ErrForged)
	}
	want(t, "the owner's sign-in", errOf(c.Admit(t.Context(), proof)), nil)
	want(t, "the owner's tap", errOf(c.Tap(t.Context(), p.prove(g, approval()))), nil)
}

func TestCallsHaveALimitOnSizeAndRate(t *testing.T) {
	g, _ := paired(t)
	c, _ := serve(t, g, new(counter))
	if _, err := c.Challenge(t.Context(), Act{Token: strings.Repeat("x", MaxCall)}); err == nil {
		t.Error("there is no limit on the size")
	}
	for range 100 * tapsAtOnce {
		if errors.Is(errOf(c.Tap(t.Context(), Proof{})), errBusy) {
			return
		}
	}
	t.Error("there is no limit on the rate")
}

func TestAnAgentThatDiesInATapMayHaveSigned(t *testing.T) {
	g, p := paired(t)
	servers := make(chan io.Closer, 1)
	c, server := serve(t, g, &counter{tapped: func() { (<-servers).Close() }})
	servers <- server
	want(t, "that tap", errOf(c.Tap(t.Context(), p.prove(g, approval()))), errUnsure)
	want(t, "the next", errOf(c.Tap(t.Context(), p.prove(g, approval()))), ErrAway)
}
