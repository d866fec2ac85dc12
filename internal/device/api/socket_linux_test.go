package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// A slowDevice takes its time to refuse every import.
type slowDevice struct {
	Service
	delay time.Duration
}

func (d slowDevice) ImportFrom(_ context.Context, file io.Reader) (Outcome, error) {
	data, _ := io.ReadAll(file)
	time.Sleep(d.delay)
	return Outcome{}, fmt.Errorf("%w: %s", wire.ErrForged, data)
}

// connect opens a socket whose path is too long to bind as it is, and serves s on it unless that is nil.
func connect(t *testing.T, s Service) *Client {
	t.Helper()
	dir := filepath.Join(t.TempDir(), strings.Repeat("long", 40))
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := Dial(dir); !errors.Is(err, ErrNotRunning) {
		t.Fatalf("a directory with no socket gave %v", err)
	}
	l, err := Listen(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	if s != nil {
		go http.Serve(l, Handler(s)) //nolint:errcheck // it ends with l
	}
	c, err := Dial(dir)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestSlowCallOutlastsPatience(t *testing.T) {
	t.Parallel()
	c := connect(t, slowDevice{delay: 2*checkEvery + 4*time.Second})
	c.patience = 4 * time.Second
	if _, err := c.Import(t.Context(), []byte("vote")); !errors.Is(err, wire.ErrForged) || !strings.HasSuffix(err.Error(), ": vote") {
		t.Errorf("got %v, want the device's own refusal", err)
	}
}

func TestSilentDaemonEndsEveryCall(t *testing.T) {
	t.Parallel()
	c := connect(t, nil)
	c.patience = 10 * time.Millisecond
	_, status := c.Status(t.Context())
	_, large := c.Import(t.Context(), make([]byte, 8<<20)) // more than the socket buffers
	watch := c.Watch(t.Context(), func(view.Event) error { return nil })
	for name, err := range map[string]error{"status": status, "import": large, "watch": watch} {
		if !errors.Is(err, ErrSilent) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestBadRequestsAreNamed(t *testing.T) {
	t.Parallel()
	c := connect(t, slowDevice{})
	if _, err := call[Pong](t.Context(), c, "later-version", 0); !errors.Is(err, wire.ErrNeedsUpgrade) {
		t.Errorf("an unknown call gave %v", err)
	}
	if _, err := call[Pong](t.Context(), c, "ping", 0); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("a number for a name gave %v", err)
	}
}

func TestOnlyTheOwnerCanReachTheSocket(t *testing.T) {
	dir := t.TempDir()
	if err := os.Chmod(dir, 0o755); err != nil {
		t.Fatal(err)
	}
	l, err := Listen(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for _, name := range []string{dir, filepath.Join(dir, socketFile)} {
		if info, err := os.Stat(name); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("others may use %s (%v)", name, err)
		}
	}
}

// A stuckDevice runs, and finishes nothing.
type stuckDevice struct {
	Service
	released <-chan struct{}
}

func (d stuckDevice) Pulse() { <-d.released }

func (d stuckDevice) Status(context.Context) (Status, error) { d.Pulse(); return Status{}, nil }

func TestAStuckDaemonEndsACall(t *testing.T) {
	t.Parallel()
	c := connect(t, stuckDevice{released: t.Context().Done()})
	c.patience = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := c.Status(ctx); !errors.Is(err, ErrSilent) {
		t.Errorf("status gave %v", err)
	}
}
