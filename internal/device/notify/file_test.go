package notify

import (
	"io/fs"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/core/view"
)

func TestAHookWhoseFileIsMissingWarnsAndPostsEverythingOnceItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{began: time.Now(), status: http.StatusOK, times: map[string][]time.Duration{}}
		var missing atomic.Bool
		disk := new(memoryShelf)
		start := func() *Notifier {
			n := New([]Hook{FromFile("/webhook", func() (Hook, error) {
				if missing.Load() {
					return Hook{}, fs.ErrNotExist
				}
				return Hook{url: "https://hooks.example/", transport: s}, nil
			})}, 0, slog.New(slog.DiscardHandler))
			if err := Resume(n, disk); err != nil {
				t.Fatal(err)
			}
			return n[0]
		}
		start().Tell(view.Event{Kind: view.Dismissed, ID: "from before"})
		missing.Store(true)
		n := start()
		go n.Run(t.Context())
		if !strings.Contains(n.Warning(), "/webhook cannot be read") {
			t.Errorf("with nothing to post, it warns %q", n.Warning())
		}
		n.Update([]Matter{matter("theft", true)})
		time.Sleep(time.Minute + time.Second)
		missing.Store(false)
		time.Sleep(time.Minute)
		s.want(t, "theft", time.Minute+rereadEvery)
		s.want(t, "from before", time.Minute+rereadEvery)
		if n.Warning() != "" {
			t.Errorf("it still warns %q", n.Warning())
		}
	})
}
