package daemon

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
)

// watchBacklog is how many events a watcher may fall behind by. The largest removal reports each key twice, in a moment.
const watchBacklog = 16<<10 + 2*chain.MaxOrderList

var errBehind = errors.New("events were produced faster than they were read, and some would be missing; watch again")

// A hub hands each event to every watcher, and never waits for one.
type hub struct {
	mu       sync.Mutex
	watchers map[chan *view.Event]struct{}
}

func (h *hub) publish(e view.Event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var shared *view.Event
	for w := range h.watchers {
		if shared == nil {
			shared = new(e)
		}
		select {
		case w <- shared:
		default:
			delete(h.watchers, w)
			close(w)
		}
	}
}

func (h *hub) watched() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.watchers) > 0
}

func (h *hub) subscribe() (events <-chan *view.Event, cancel func()) {
	w := make(chan *view.Event, watchBacklog)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.watchers == nil {
		h.watchers = map[chan *view.Event]struct{}{}
	}
	h.watchers[w] = struct{}{}
	return w, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.watchers, w)
	}
}

// levels says which events are worth a line in the log. The others are at Info.
var levels = map[view.Kind]slog.Level{
	view.Received: slog.LevelDebug, view.Saved: slog.LevelDebug, view.Refused: slog.LevelDebug, view.CatchingUp: slog.LevelDebug, view.Requested: slog.LevelDebug,
	view.TooLate: slog.LevelWarn, view.Alert: slog.LevelWarn, view.Quarantined: slog.LevelWarn, view.Waiting: slog.LevelWarn, view.Frozen: slog.LevelWarn, view.LeaseEnding: slog.LevelWarn, view.SiteDark: slog.LevelWarn, view.Lapsed: slog.LevelWarn, view.Problem: slog.LevelError,
}

func (d *Daemon) announce(e view.Event) {
	if e.Kind == view.Saved {
		d.unsaved.remove(e.Key)
	}
	if d.cfg.OnEvent != nil {
		d.cfg.OnEvent(e)
	}
	d.events.publish(e)
	d.attention.pass(e)
}

// logBacklog is how many batches of events may wait for a blocked terminal or
// journal. Later ones go unlogged, so that the replica never waits.
const logBacklog = 256

func (d *Daemon) writeLog() {
	for {
		select {
		case events := <-d.unlogged:
			for _, e := range events {
				d.logEvent(d.unsaved.confirmed(context.Background(), e))
			}
		case <-d.done:
			return
		}
	}
}

func (d *Daemon) logEvent(e view.Event) {
	ctx, handler := context.Background(), d.cfg.Logger.Handler()
	if !handler.Enabled(ctx, levels[e.Kind]) {
		return
	}
	record := slog.NewRecord(e.Time, levels[e.Kind], string(e.Kind), 0)
	for _, a := range [...]slog.Attr{slog.String("device", e.Device), slog.String("site", e.Site), slog.String("reason", string(e.Reason)), slog.String("detail", e.Detail)} {
		if a.Value.String() != "" {
			record.AddAttrs(a)
		}
	}
	if e.Position > 0 {
		record.AddAttrs(slog.Uint64("position", e.Position))
	}
	_ = handler.Handle(ctx, record) // there is nowhere else to report it
}

// Watch implements api.Service.
func (d *Daemon) Watch(ctx context.Context, each func(view.Event) error) error {
	if d.mesh == nil {
		return api.ErrNotRunning
	}
	events, cancel := d.events.subscribe()
	defer cancel()
	d.attention.stir()
	err := each(view.Event{Time: d.cfg.Clock.Now().Wall, Kind: api.Watching, Position: d.View().Position})
	for err == nil {
		select {
		case e, ok := <-events:
			if !ok {
				return errBehind
			}
			err = each(d.unsaved.confirmed(ctx, *e))
		case <-ctx.Done():
			return ctx.Err()
		case <-d.done:
			return api.ErrNotRunning
		}
	}
	return err
}
