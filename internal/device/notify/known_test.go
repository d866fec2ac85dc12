package notify

import (
	"net/http"
	"testing"
	"time"

	"qmesh/internal/core/view"
)

// This is expected to fail: it passes while the bug shows. A server that takes a post and answers late should get it once.
func TestKnownIssueASlowHookGetsOneEventAgainAndAgain(t *testing.T) {
	simulate(t, "https://hook.example/secret", func(t *testing.T, idle *Notifier, s *server) {
		s.set(http.StatusOK, postTimeout+time.Second)
		idle.hook.transport = impatient{s}
		idle.Tell(view.Event{Kind: view.Dismissed, ID: "theft"})
		time.Sleep(time.Hour)
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(s.taken) < 10 {
			t.Errorf("it was posted only %d times, so the bug is gone: make this a test of that", len(s.taken))
		}
	})
}

// An impatient transport fails a request that was given up on, as the network's does.
type impatient struct{ http.RoundTripper }

func (i impatient) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := i.RoundTripper.RoundTrip(r)
	if r.Context().Err() != nil {
		return nil, r.Context().Err()
	}
	return response, err
}
