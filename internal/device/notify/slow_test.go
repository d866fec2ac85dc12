package notify

import (
	"net/http"
	"testing"
	"time"

	"qmesh/internal/core/view"
)

func TestASlowHookIsWaitedFor(t *testing.T) {
	for delay, copies := range map[time.Duration]int{postTimeout + time.Second: 2, 2 * time.Minute: 5} {
		simulate(t, "https://hook.example/secret", func(t *testing.T, n *Notifier, s *server) {
			s.set(http.StatusOK, delay)
			n.hook.transport = impatient{s}
			for _, id := range []string{"first", "second"} {
				n.Tell(view.Event{Kind: view.Dismissed, ID: id})
				time.Sleep(time.Hour)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			if len(s.times["first"]) != copies || len(s.times["second"]) != 1 {
				t.Errorf("a server that takes %v got %v", delay, s.times)
			}
		})
	}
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
