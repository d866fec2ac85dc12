package notify

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/core/view"
)

// A server stands in for the network, in simulated time.
type server struct {
	mu     sync.Mutex
	began  time.Time
	status int
	delay  time.Duration
	last   *http.Request
	times  map[string][]time.Duration // of the posts that it took, by the ids in them
	taken  []view.Line
	asked  int
}

func (s *server) RoundTrip(r *http.Request) (*http.Response, error) {
	var line view.Line
	if err := json.NewDecoder(r.Body).Decode(&line); err != nil {
		return nil, err
	}
	s.mu.Lock()
	status, delay := s.status, s.delay
	if r.URL.Path == "/short" && len(r.URL.Query().Get("text")) > 160 {
		status = http.StatusBadRequest
	}
	s.last, s.asked = r, s.asked+1
	if status == http.StatusOK {
		s.taken = append(s.taken, line)
		for _, m := range append(line.More, view.Mention{ID: line.ID}) {
			s.times[m.ID] = append(s.times[m.ID], time.Since(s.began))
		}
	}
	s.mu.Unlock()
	_ = wait.For(r.Context(), delay) // it answers even a request that was given up on
	return &http.Response{StatusCode: status, Header: http.Header{"Location": {"/login"}}, Body: io.NopCloser(strings.NewReader(""))}, nil
}

func (s *server) set(status int, delay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.status, s.delay = status, delay
}

func (s *server) want(t *testing.T, id string, times ...time.Duration) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.times[id], times) {
		t.Errorf("%s was posted at %v, want %v", id, s.times[id], times)
	}
}

func simulate(t *testing.T, target string, test func(t *testing.T, n *Notifier, s *server)) {
	synctest.Test(t, func(t *testing.T) {
		hook, err := NewHook(target, "https://desk.example/")
		if err != nil {
			t.Fatal(err)
		}
		s := &server{began: time.Now(), status: http.StatusOK, times: map[string][]time.Duration{}}
		hook.transport = s
		n := New([]Hook{hook}, 0, slog.New(slog.DiscardHandler))[0]
		go n.Run(t.Context())
		test(t, n, s)
	})
}

func matter(id string, urgent bool) Matter {
	return Matter{Name: id, Urgent: urgent, Event: view.Event{Kind: view.Waiting, ID: id, Detail: "a & b=c?"}}
}

func TestRepeatsUntilSettled(t *testing.T) {
	simulate(t, "https://hooks.example/", func(t *testing.T, n *Notifier, s *server) {
		const m, h = time.Minute, time.Hour
		report := matter("report", true)
		report.Once = true
		for range 200 { // a survey that finds nothing new changes nothing
			n.Update([]Matter{matter("removal", true), report, matter("add", false)})
			time.Sleep(m)
		}
		n.Update(nil)
		n.Tell(view.Event{Kind: view.Dismissed, ID: "news"})
		n.Update(nil)
		time.Sleep(100 * h)
		s.want(t, "removal", 0, 5*m, 15*m, 35*m, 75*m, 135*m, 195*m)
		s.want(t, "report", 0)
		s.want(t, "add", 0, 5*m, 15*m, 35*m, 75*m, 135*m, 195*m)
		s.want(t, "news", 200*m)
		if s.asked != 10 {
			t.Errorf("that took %d posts, so the add was not repeated within the removal's", s.asked)
		}
		start := time.Since(s.began)
		n.Update([]Matter{matter("alone", false)})
		time.Sleep(4 * h)
		s.want(t, "alone", start, start+h, start+3*h)
	})
}

func TestARemovalWaitsForNoOtherChange(t *testing.T) {
	simulate(t, "https://hooks.example/", func(t *testing.T, n *Notifier, s *server) {
		s.set(http.StatusOK, 3*time.Second)
		var matters []Matter
		for i := range 1000 {
			matters = append(matters, matter(fmt.Sprint(i), false))
		}
		n.Update(matters)
		time.Sleep(time.Second)
		n.Update(append(matters, matter("removal", true)))
		time.Sleep(4 * time.Minute)
		s.want(t, "removal", time.Second)
		s.want(t, "20", 0)
	})
}

func TestAFailedPostIsTriedAgainAndShown(t *testing.T) {
	for _, status := range []int{http.StatusInternalServerError, http.StatusFound} {
		simulate(t, "https://hooks.example/secret", func(t *testing.T, n *Notifier, s *server) {
			s.set(status, 0)
			n.Update([]Matter{matter("removal", true)})
			time.Sleep(5 * time.Second)
			if err := n.Failure(); err == nil || strings.Contains(err.Error(), "secret") {
				t.Errorf("the failure is %v", err)
			}
			s.set(http.StatusOK, 0)
			time.Sleep(time.Minute)
			if s.want(t, "removal", 7*time.Second); n.Failure() != nil {
				t.Error(n.Failure())
			}
		})
	}
}

func TestATextMessageGatewayGetsWords(t *testing.T) {
	simulate(t, "https://user:pass@sms.example/send?to=1&text={text}", func(t *testing.T, n *Notifier, s *server) {
		n.Update([]Matter{matter("4be1", true)})
		synctest.Wait()
		const link = "https://desk.example/#id=4be1"
		user, _, _ := s.last.BasicAuth()
		if q := s.last.URL.Query(); len(q) != 2 || q.Get("text") != "qmesh: a & b=c? "+link || user != "user" || s.last.Header.Get("X-Click") != link {
			t.Errorf("it got %v, %v", s.last.URL, s.last.Header)
		}
	})
}

func TestBadURLsAreRefusedWithoutBeingShown(t *testing.T) {
	for _, c := range [][2]string{{"ntfy.example/secret", ""}, {"ftp://h/secret", ""}, {"https:///secret", ""}, {"https://h/secret", "desk"}, {"https://h/secret", "https://d/#x"}} {
		if _, err := NewHook(c[0], c[1]); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: %v", c, err)
		}
	}
}

func TestATextThatAGatewayRefusesHoldsUpNoOther(t *testing.T) {
	simulate(t, "https://sms.example/short?text={text}", func(t *testing.T, n *Notifier, s *server) {
		n.Tell(view.Event{Kind: view.Dismissed, ID: "long", Device: strings.Repeat("d", 63), Detail: strings.Repeat("word ", 40)})
		n.Tell(view.Event{Kind: view.Quarantined, ID: "short", Device: "phone", Detail: "is suspended"})
		time.Sleep(time.Minute)
		s.want(t, "long", firstRetry)
		s.want(t, "short", firstRetry)
	})
}
