package passkey

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"qmesh/internal/base/store"
	"qmesh/internal/device/api"
)

const (
	socketFile = "agent.sock"
	// A tap may wait for the vote record's lock and for the vouchers. No other call waits for anything.
	tapPatience, callPatience = 50 * time.Second, 5 * time.Second
)

// ErrAway means that the agent did not get a call, or answered none that signs.
var ErrAway = errors.New("your agent is not running on your desk's machine; tell your IT lead")

// Socket returns the path of an agent's socket in a directory. The file outlasts the agent.
func Socket(dir string) string { return filepath.Join(dir, socketFile) }

// Listen opens an agent's socket in a directory, for the user who owns another: the desk's.
func Listen(ctx context.Context, dir, desks string) (net.Listener, error) {
	if conn, err := dial(ctx, dir); err == nil {
		return nil, errors.Join(errors.New("another agent serves this machine's desk"), conn.Close())
	}
	path := Socket(dir)
	if err := os.RemoveAll(path); err != nil {
		return nil, err
	}
	var l *net.UnixListener
	err := api.AtSocket(path, func(name string) (err error) {
		l, err = net.ListenUnix("unix", &net.UnixAddr{Name: name, Net: "unix"})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("opening the desk's socket in %s: %w", dir, err)
	}
	l.SetUnlinkOnClose(false) // name has not outlasted that call
	store.ShareOwner(desks, path)
	return l, nil
}

func dial(ctx context.Context, dir string) (conn net.Conn, err error) {
	err = api.AtSocket(Socket(dir), func(name string) (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "unix", name)
		return err
	})
	if err != nil {
		return nil, ErrAway
	}
	return conn, nil
}

// A Client is a desk's way to the agent whose socket is in a directory. It connects for each call, so it outlives a restart.
type Client struct {
	transport http.RoundTripper
	// Anyone can try to sign in. Those proofs take turns, since a limit that refused some would let a flood shut the admin out.
	signingIn *semaphore.Weighted
}

// NewClient needs no agent to be running yet.
func NewClient(dir string) *Client {
	connect := func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx, dir) }
	return &Client{&http.Transport{DialContext: connect, DisableKeepAlives: true}, semaphore.NewWeighted(1)}
}

// A refusal is an agent's error, in its own words.
type refusal struct {
	status int
	text   string
}

func (r refusal) Error() string        { return r.text }
func (r refusal) Is(target error) bool { return statuses[target] == r.status }

// call fails with silence if the agent took the call and gave no answer.
func call[Out, In any](ctx context.Context, c *Client, name string, in In, patience time.Duration, silence error) (out Out, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	body, err := json.Marshal(in)
	if err != nil {
		return out, err
	}
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://agent/"+name, bytes.NewReader(body)) // the address is well formed
	response, err := c.transport.RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	switch {
	case errors.Is(err, ErrAway):
		return out, ErrAway
	case err != nil:
		return out, silence
	case response.StatusCode != http.StatusOK:
		return out, refusal{response.StatusCode, strings.TrimSpace(string(body))}
	}
	return out, json.Unmarshal(body, &out)
}

// Challenge is Guard.Challenge.
func (c *Client) Challenge(ctx context.Context, a Act) (Challenge, error) {
	return call[Challenge](ctx, c, "challenge", a, callPatience, ErrAway)
}

// Admit is Guard.Admit.
func (c *Client) Admit(ctx context.Context, p Proof) (struct{}, error) {
	if err := c.signingIn.Acquire(ctx, 1); err != nil {
		return struct{}{}, err
	}
	defer c.signingIn.Release(1)
	return call[struct{}](ctx, c, "admit", p, callPatience, ErrAway)
}

// Seat fails with ErrUnpaired unless the browser with a token may read the page.
func (c *Client) Seat(ctx context.Context, token string) (Seat, error) {
	return call[Seat](ctx, c, "seat", token, callPatience, ErrAway)
}

// Tap is Signer.Tap, for a tap that the proof authorises.
func (c *Client) Tap(ctx context.Context, p Proof) (Outcome, error) {
	return call[Outcome](ctx, c, "tap", p, tapPatience, Unsure("your agent stopped before it had answered. Once it is back, the card shows whether your answer counts"))
}
