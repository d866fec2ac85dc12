package notify

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

type memoryShelf struct{ store.Memory }

func (m *memoryShelf) Keep(b store.Batch) { m.Write(b) }

func TestAnEventOutlastsARestartUntilItIsPosted(t *testing.T) {
	var shelf memoryShelf
	run := func(status int, test func(*Notifier, *server)) {
		simulate(t, "https://hook.example/secret", func(t *testing.T, idle *Notifier, s *server) {
			s.set(status, 0)
			n := New([]Hook{idle.hook}, 0, slog.New(slog.DiscardHandler))[0]
			if err := Resume([]*Notifier{n}, &shelf); err != nil {
				t.Fatal(err)
			}
			go n.Run(t.Context())
			test(n, s)
		})
	}
	run(http.StatusServiceUnavailable, func(n *Notifier, _ *server) {
		n.Tell(view.Event{Kind: view.Dismissed, ID: "theft"})
		time.Sleep(time.Minute)
	})
	for _, posts := range [][]time.Duration{{0}, nil} {
		run(http.StatusOK, func(_ *Notifier, s *server) {
			time.Sleep(time.Minute)
			s.want(t, "theft", posts...)
		})
	}
}

func TestACrashLoopStaysWithinTheBudget(t *testing.T) {
	simulate(t, "https://hook.example/secret", func(t *testing.T, idle *Notifier, s *server) {
		var shelf memoryShelf
		for range 2 * messagesADay {
			n := New([]Hook{idle.hook}, 0, slog.New(slog.DiscardHandler))[0]
			if err := Resume([]*Notifier{n}, &shelf); err != nil {
				t.Fatal(err)
			}
			ctx, crash := context.WithTimeout(t.Context(), 3*time.Second)
			n.Update([]Matter{{Name: "theft", Urgent: true, Event: view.Event{Kind: view.Waiting, ID: "theft"}}})
			n.Run(ctx)
			crash()
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if posts := len(s.taken); posts < messagesADay/2 || posts > messagesADay {
			t.Errorf("it posted %d times", posts)
		}
	})
}

func TestAQuarantineThatEndedUnseenIsNotTheLastWord(t *testing.T) {
	simulate(t, "https://hook.example/secret", func(t *testing.T, n *Notifier, s *server) {
		s.set(http.StatusServiceUnavailable, 0)
		over, lasting := wire.Key{1}, wire.Key{2}
		n.Tell(view.Event{Kind: view.Quarantined, Key: lasting})
		n.Tell(view.Event{Kind: view.Quarantined, Key: over})
		n.Conclude(func(key wire.Key) bool { return key == over }, func(wire.Key) bool { return false })
		s.set(http.StatusOK, 0)
		time.Sleep(time.Hour)
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(s.taken) != 3 || s.taken[2].Kind != view.Released {
			t.Errorf("it posted %+v", s.taken)
		}
	})
}

func TestAnAlarmThatWasPostedIsKeptUntilItEnds(t *testing.T) {
	simulate(t, "https://hook.example/secret", func(t *testing.T, idle *Notifier, s *server) {
		var shelf memoryShelf
		released, removed := wire.Key{1}, wire.Key{2}
		run := func(events ...view.Event) (dark []string) {
			n := New([]Hook{idle.hook}, 0, slog.New(slog.DiscardHandler))[0]
			if err := Resume([]*Notifier{n}, &shelf); err != nil {
				t.Fatal(err)
			}
			dark = n.DarkSites()
			n.Conclude(func(wire.Key) bool { return true }, func(key wire.Key) bool { return key == removed })
			for _, e := range events {
				n.Tell(e)
			}
			ctx, stop := context.WithTimeout(t.Context(), time.Hour/2) // before the site is repeated
			defer stop()
			n.Run(ctx)
			return dark
		}
		run(view.Event{Kind: view.SiteDark, Site: "c"}, view.Event{Kind: view.Quarantined, Key: released}, view.Event{Kind: view.Quarantined, Key: removed})
		if dark := run(view.Event{Kind: view.SiteBack, Site: "c"}); len(dark) != 1 || dark[0] != "c" {
			t.Errorf("it takes %q for dark", dark)
		}
		run()
		for pair, err := range shelf.Scan(unendedPrefix) {
			t.Errorf("%s is left (%v)", pair.Key, err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(s.taken) != 5 || s.taken[3].Kind != view.Released {
			t.Errorf("it posted %+v", s.taken)
		}
	})
}
