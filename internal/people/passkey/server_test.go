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

func TestAFloodOfSignInsHoldsUpNoTap(t *testing.T) {
	g, p := paired(t)
	c, _ := serve(t, g, new(counter))
	proof, refused := p.prove(g, approval()), false
	for i := 0; i < 100*proofsAtOnce && !refused; i++ {
		must(c.Challenge(t.Context(), Act{Token: token}))
		refused = errors.Is(errOf(c.Admit(t.Context(), Proof{Act: Act{Token: token}})), errBusy)
	}
	if !refused {
		t.Error("there is no limit on the rate")
	}
	want(t, "the tap", errOf(c.Tap(t.Context(), proof)), nil)
	if _, err := c.Challenge(t.Context(), Act{Token: strings.Repeat("x", MaxCall)}); err == nil {
		t.Error("there is no limit on the size")
	}
}

func TestAnAgentThatDiesInATapMayHaveSigned(t *testing.T) {
	g, p := paired(t)
	servers := make(chan io.Closer, 1)
	c, server := serve(t, g, &counter{tapped: func() { (<-servers).Close() }})
	servers <- server
	want(t, "that tap", errOf(c.Tap(t.Context(), p.prove(g, approval()))), ErrPartial)
	want(t, "the next", errOf(c.Tap(t.Context(), p.prove(g, approval()))), ErrAway)
}
