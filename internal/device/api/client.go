package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// A call may take any time, as a large import does, so long as the daemon shows
// that it is alive: it is asked every checkEvery, and must answer within patience.
const (
	checkEvery = time.Second
	patience   = 15 * time.Second
)

// A Client is the Service of a running daemon. It outlives restarts of that daemon.
type Client struct {
	http     http.Client
	patience time.Duration
}

var _ Service = (*Client)(nil)

// Dial reaches the daemon of a state directory, or fails with ErrNotRunning or ErrNoSocket.
func Dial(dir string) (*Client, error) {
	const tries = 20 // a daemon that had no room for its socket makes it within a second of there being some
	conn, err := dial(context.Background(), dir)
	for try := 0; errors.Is(err, ErrNotRunning) && receivesUsers(dir); try++ {
		if try == tries {
			return nil, ErrNoSocket
		}
		time.Sleep(100 * time.Millisecond)
		conn, err = dial(context.Background(), dir)
	}
	if err != nil {
		return nil, err
	}
	return At(dir), conn.Close()
}

// At is Dial for a daemon that need not be running yet.
func At(dir string) *Client {
	return newClient(func(ctx context.Context) (net.Conn, error) { return dial(ctx, dir) })
}

func newClient(dial func(context.Context) (net.Conn, error)) *Client {
	return &Client{http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx) },
		// A new connection costs little here, and a kept one may be to a daemon that has gone.
		DisableKeepAlives: true,
	}}, patience}
}

// Close implements Service.
func (c *Client) Close() error { return nil }

// post is send, but fails with ErrSilent if the daemon stops running meanwhile.
func (c *Client) post(ctx context.Context, name string, body io.Reader, read func(*http.Response) error) error {
	return c.attend(ctx, func(ctx context.Context, _ func()) error { return c.send(ctx, name, body, read) })
}

// attend runs f, and ends it if the daemon falls silent before f has called excuse.
func (c *Client) attend(ctx context.Context, f func(ctx context.Context, excuse func()) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	checking, excuse := context.WithCancel(ctx)
	defer excuse()
	go func() {
		if c.fallsSilent(checking) {
			cancel(ErrSilent)
		}
	}()
	err := f(ctx, excuse)
	if err != nil && errors.Is(context.Cause(ctx), ErrSilent) {
		return ErrSilent
	}
	return err
}

// fallsSilent reports whether the daemon does so before ctx ends.
func (c *Client) fallsSilent(ctx context.Context) bool {
	for wait.For(ctx, checkEvery) == nil {
		check, cancel := context.WithTimeout(ctx, c.patience)
		err := c.send(check, "alive", nil, func(*http.Response) error { return nil })
		cancel()
		if ctx.Err() == nil && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrSilent)) {
			return true
		}
	}
	return false
}

// send sends one request and hands its answer to read.
func (c *Client) send(ctx context.Context, name string, body io.Reader, read func(*http.Response) error) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://qmesh"+version+name, body)
	if err != nil {
		return err
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return errors.Unwrap(err) // without the made-up URL
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		return read(resp)
	}
	var f failure
	if err := json.NewDecoder(resp.Body).Decode(&f); err != nil {
		return fmt.Errorf("the daemon answered %s", resp.Status)
	}
	return &f
}

func call[Out, In any](ctx context.Context, c *Client, name string, in In) (out Out, err error) {
	err = c.exchange(ctx, name, in, &out)
	return out, err
}

func (c *Client) exchange(ctx context.Context, name string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	return c.post(ctx, name, bytes.NewReader(body), func(r *http.Response) error { return json.NewDecoder(r.Body).Decode(out) })
}

// Status implements Service.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, "status", struct{}{})
}

// Devices implements Service.
func (c *Client) Devices(ctx context.Context) ([]Device, error) {
	return call[[]Device](ctx, c, "devices", struct{}{})
}

// Log implements Service.
func (c *Client) Log(ctx context.Context, q LogQuery) ([]Entry, error) {
	return call[[]Entry](ctx, c, "log", q)
}

// Invite implements Service.
func (c *Client) Invite(ctx context.Context) (string, error) {
	return call[string](ctx, c, "invite", struct{}{})
}

// Ping implements Service.
func (c *Client) Ping(ctx context.Context, device string) (Pong, error) {
	return call[Pong](ctx, c, "ping", device)
}

// Why implements Service.
func (c *Client) Why(ctx context.Context, q WhyQuery) (Explanation, error) {
	return call[Explanation](ctx, c, "why", q)
}

// Receipts implements Service.
func (c *Client) Receipts(ctx context.Context, device string) (Receipts, error) {
	return call[Receipts](ctx, c, "receipts", device)
}

// Answering implements Service.
func (c *Client) Answering(ctx context.Context, keys []wire.Key) ([]wire.Key, error) {
	return call[[]wire.Key](ctx, c, "answering", keys)
}

// Readers implements Service.
func (c *Client) Readers(ctx context.Context, format uint64, keys []wire.Key) ([]wire.Key, error) {
	return call[[]wire.Key](ctx, c, "readers", readersQuery{format, keys})
}

// Level implements Service.
func (c *Client) Level(ctx context.Context, keys []wire.Key) ([]wire.Key, error) {
	return call[[]wire.Key](ctx, c, "level", keys)
}

// Aware implements Service.
func (c *Client) Aware(ctx context.Context, keys []wire.Key) ([]wire.Key, error) {
	return call[[]wire.Key](ctx, c, "aware", keys)
}

// Lagging implements Service.
func (c *Client) Lagging(ctx context.Context, keys []wire.Key) ([]wire.Key, error) {
	return call[[]wire.Key](ctx, c, "lagging", keys)
}

// Endpoints implements Service.
func (c *Client) Endpoints(ctx context.Context, device string) (Endpoints, error) {
	return call[Endpoints](ctx, c, "endpoints", device)
}

// AddPeer implements Service.
func (c *Client) AddPeer(ctx context.Context, addr string) (wire.Key, error) {
	return call[wire.Key](ctx, c, "peer", addr)
}

// Introduce implements Service.
func (c *Client) Introduce(ctx context.Context, pass []byte) (Welcome, error) {
	return call[Welcome](ctx, c, "introduce", pass)
}

// Export implements Service.
func (c *Client) Export(ctx context.Context, what What) ([]byte, error) { return Collect(ctx, c, what) }

// Stream implements Service.
func (c *Client) Stream(ctx context.Context, what What, take func(io.Reader, int) error) error {
	body, err := json.Marshal(what)
	if err != nil {
		return err
	}
	return c.post(ctx, "export", bytes.NewReader(body), func(r *http.Response) error { return take(r.Body, int(r.ContentLength)) })
}

// Import implements Service.
func (c *Client) Import(ctx context.Context, data []byte) (Outcome, error) {
	return c.ImportFrom(ctx, bytes.NewReader(data))
}

// ImportFrom implements Service.
func (c *Client) ImportFrom(ctx context.Context, file io.Reader) (out Outcome, err error) {
	err = c.post(ctx, "import", file, func(r *http.Response) error { return json.NewDecoder(r.Body).Decode(&out) })
	return out, err
}

// Watch implements Service. Once it has begun, it waits out a pause of the daemon.
func (c *Client) Watch(ctx context.Context, each func(view.Event) error) error {
	return c.attend(ctx, func(ctx context.Context, excuse func()) error {
		return c.send(ctx, "watch", nil, func(r *http.Response) error {
			excuse()
			return readEvents(ctx, r.Body, each)
		})
	})
}

func readEvents(ctx context.Context, r io.Reader, each func(view.Event) error) error {
	for in := json.NewDecoder(r); ; {
		var l line
		switch err := in.Decode(&l); {
		case ctx.Err() != nil:
			return ctx.Err()
		case l.End != nil:
			return l.End
		case err != nil || l.Event == nil:
			return ErrNotRunning
		}
		if err := each(*l.Event); err != nil {
			return err
		}
	}
}
