package notify

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/core/view"
)

// A meter counts what would break ntfy.sh's limits for one address.
type meter struct {
	*server
	requests *rate.Limiter
	posts    []time.Time
	refused  int
}

func (m *meter) RoundTrip(r *http.Request) (*http.Response, error) {
	m.mu.Lock()
	m.posts = append(slices.DeleteFunc(m.posts, func(at time.Time) bool { return time.Since(at) > 24*time.Hour }), time.Now())
	if !m.requests.Allow() || len(m.posts) > 250 || r.ContentLength > 32<<10 {
		m.refused++
	}
	m.mu.Unlock()
	return m.server.RoundTrip(r)
}

func share(t *testing.T, admins int) ([]*Notifier, *meter) {
	m := &meter{server: &server{began: time.Now(), status: http.StatusOK, times: map[string][]time.Duration{}}, requests: rate.NewLimiter(0.2, 60)}
	var hooks []Hook
	for i := range admins {
		hooks = append(hooks, Hook{url: fmt.Sprint("https://ntfy.example/", i), transport: m})
	}
	notifiers := New(hooks, 0, slog.New(slog.DiscardHandler))
	for _, n := range notifiers {
		go n.Run(t.Context())
	}
	return notifiers, m
}

// For three days every minute may bring changes and dismissals, beside reports that nobody settles.
func TestATheftIsPostedAtOnceWhateverElseHasBeen(t *testing.T) {
	for _, admins := range []int{1, 2, 9} {
		synctest.Test(t, func(t *testing.T) {
			notifiers, m := share(t, admins)
			random := rand.New(rand.NewPCG(1, uint64(admins)))
			matters := []Matter{matter("old1", true), matter("old2", true)}
			for minute := range 3 * 24 * 60 {
				id, theft := fmt.Sprint(minute), minute%(8*60) == 479
				if theft || random.IntN(20) == 0 {
					matters = append(matters, matter(id, theft))
				}
				dismissals := random.IntN(3)
				for _, n := range notifiers {
					n.Update(matters)
					for range dismissals {
						n.Tell(view.Event{Kind: view.Dismissed, ID: "dismissal", Device: strings.Repeat("d", 63)})
					}
				}
				if synctest.Wait(); theft {
					m.want(t, id, slices.Repeat([]time.Duration{time.Since(m.began)}, admins)...)
				}
				time.Sleep(time.Minute)
			}
			if m.refused > 0 {
				t.Errorf("ntfy would have refused %d posts for %d admins", m.refused, admins)
			}
		})
	}
}

func TestAFloodOfTheftsKeepsWithinTheLimitsAndIsShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		notifiers, m := share(t, 1)
		var matters []Matter
		var warned error
		for i := range 1000 {
			matters = append(matters, matter(fmt.Sprint(i), true))
			notifiers[0].Update(matters)
			time.Sleep(2 * time.Second)
			warned = notifiers[0].Failure()
		}
		time.Sleep(15 * time.Minute)
		synctest.Wait()
		if last := m.taken[len(m.taken)-1]; m.refused > 0 || last.ID != "999" || warned == nil {
			t.Errorf("%d were refused, the last led with %s, and the warning was %v", m.refused, last.ID, warned)
		}
	})
}

func TestAnOutageCostsLittleAndLosesNothing(t *testing.T) {
	simulate(t, "https://hooks.example/", func(t *testing.T, n *Notifier, s *server) {
		s.set(http.StatusTooManyRequests, 0)
		var matters []Matter
		for i := range 120 {
			matters = append(matters, matter(fmt.Sprint(i), true))
			n.Tell(view.Event{Kind: view.Dismissed, ID: fmt.Sprint("dismissal", i)})
		}
		n.Update(matters)
		time.Sleep(10 * time.Hour)
		s.set(http.StatusOK, 0)
		time.Sleep(time.Minute)
		if synctest.Wait(); s.asked > 2*10*60+20 || len(s.times) != 240 {
			t.Errorf("it asked %d times, and then told of %d matters", s.asked, len(s.times))
		}
	})
}

func TestTheLastWordOnADeviceIsTheTrueOne(t *testing.T) {
	for _, flaps := range []int{2, 50} {
		simulate(t, "https://hooks.example/", func(t *testing.T, n *Notifier, s *server) {
			s.set(http.StatusOK, time.Second)
			for range flaps {
				n.Tell(view.Event{Kind: view.Quarantined, Device: "phone"})
				n.Tell(view.Event{Kind: view.Released, Device: "phone"})
			}
			time.Sleep(time.Minute)
			if synctest.Wait(); s.taken[len(s.taken)-1].Kind != view.Released {
				t.Errorf("the posts were %+v", s.taken)
			}
		})
	}
}
