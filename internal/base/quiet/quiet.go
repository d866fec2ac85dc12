// Package quiet keeps a log readable when something goes wrong again and
// again, or when a peer tries to fill the disk through it.
package quiet

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"
)

const (
	// burst is how many different records with one message pass in a window.
	burst = 20
	// A window doubles for as long as its message keeps repeating.
	firstWindow   = time.Minute
	longestWindow = time.Hour
)

// A Handler passes a record on the first time that it sees it. It counts the
// repeats, and ends each window with the last of them and a "repeats" field.
// Messages should be constants, with whatever varies in attributes.
type Handler struct {
	next  slog.Handler
	scope string // the attributes and groups that next adds
	*windows
}

type windows struct {
	mu   sync.Mutex
	open map[string]*window // by message
}

type window struct {
	length  time.Duration
	timer   *time.Timer
	passed  []string
	repeats int
	last    slog.Record
	lastTo  slog.Handler
}

// New returns a Handler that writes to next. It runs no timer while idle.
func New(next slog.Handler) *Handler {
	return &Handler{next: next, windows: &windows{open: map[string]*window{}}}
}

// Enabled implements slog.Handler.
func (h *Handler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.next.Enabled(ctx, level)
}

// WithAttrs implements slog.Handler.
func (h *Handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return &Handler{h.next.WithAttrs(attrs), fmt.Sprint(h.scope, attrs), h.windows}
}

// WithGroup implements slog.Handler.
func (h *Handler) WithGroup(name string) slog.Handler {
	return &Handler{h.next.WithGroup(name), h.scope + name + ".", h.windows}
}

// Handle implements slog.Handler.
func (h *Handler) Handle(ctx context.Context, r slog.Record) error {
	if !h.admit(r) {
		return nil
	}
	return h.next.Handle(ctx, r)
}

func (h *Handler) admit(r slog.Record) bool {
	identity := h.scope
	for attr := range r.Attrs {
		identity += " " + attr.String()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	w := h.open[r.Message]
	if w == nil {
		w = &window{length: firstWindow}
		w.timer = time.AfterFunc(w.length, func() { h.expire(r.Message) })
		h.open[r.Message] = w
	}
	if len(w.passed) < burst && !slices.Contains(w.passed, identity) {
		w.passed = append(w.passed, identity)
		return true
	}
	w.repeats++
	w.last, w.lastTo = r.Clone(), h.next
	return false
}

func (ws *windows) expire(message string) {
	ws.mu.Lock()
	w := ws.open[message]
	if w == nil || w.repeats == 0 {
		delete(ws.open, message)
		ws.mu.Unlock()
		return
	}
	ended := *w
	w.repeats, w.length = 0, min(2*w.length, longestWindow)
	if len(w.passed) == burst {
		w.passed = nil // or an old flood would hide new records for good
	}
	w.timer.Reset(w.length)
	ws.mu.Unlock()
	ended.summarise()
}

func (w *window) summarise() {
	w.last.AddAttrs(slog.Int("repeats", w.repeats))
	_ = w.lastTo.Handle(context.Background(), w.last) // a log has nowhere to report its own failure
}

// Flush ends every window. Call it before the process exits.
func (ws *windows) Flush() {
	ws.mu.Lock()
	open := ws.open
	ws.open = map[string]*window{}
	ws.mu.Unlock()
	for _, w := range open {
		w.timer.Stop()
		if w.repeats > 0 {
			w.summarise()
		}
	}
}
