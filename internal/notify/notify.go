// Package notify tells an admin, by webhook, of what waits for them, and repeats it until it is settled.
package notify

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/lists"
	"qmesh/internal/view"
)

// DefaultEvery is the first wait before an urgent matter is posted again.
const DefaultEvery = 5 * time.Minute

const (
	// The wait doubles up to longest times the first. A routine matter's starts at that, and ends at a day by default.
	longest, longestRoutine = 12, 288
	// A post that fails is tried again after firstRetry, and then twice as late each time.
	firstRetry, lastRetry = time.Second, time.Minute
)

// A Matter is something that needs an admin.
type Matter struct {
	// Name stays the same for as long as it waits, even if the event's id does not.
	Name  string
	Event view.Event
	// Urgent is set for a report, a removal or a freeze.
	Urgent bool
	// Once is set if it is not worth repeating, as when another matter carries it on.
	Once bool
}

type pending struct {
	Matter
	due  time.Time
	wait time.Duration // 0 until it has been posted
	// passing is set for news, which no Update settles.
	passing bool
}

// A lane posts the urgent matters, or the others, so that a thousand enrolments cannot bury a theft.
type lane struct {
	urgent bool
	// limit is there because a text message costs money.
	limit   *rate.Limiter
	changed chan struct{}
}

// A Notifier serves one webhook, so that a slow one delays no other.
type Notifier struct {
	hook            Hook
	every           time.Duration
	log             *slog.Logger
	urgent, routine lane

	mu      sync.Mutex
	matters []*pending
	failure error
}

// New returns a notifier that does nothing until Run.
func New(hook Hook, every time.Duration, log *slog.Logger) *Notifier {
	return &Notifier{
		hook: hook, every: cmp.Or(every, DefaultEvery), log: log,
		urgent:  lane{true, rate.NewLimiter(1, 30), make(chan struct{}, 1)},
		routine: lane{false, rate.NewLimiter(rate.Every(time.Minute), 10), make(chan struct{}, 1)},
	}
}

// Update replaces the list of all that waits. It never blocks.
func (n *Notifier) Update(matters []Matter) {
	n.mu.Lock()
	defer n.mu.Unlock()
	known := map[string]*pending{}
	for _, p := range n.matters {
		known[p.Name] = p
	}
	n.matters = slices.DeleteFunc(n.matters, func(p *pending) bool { return !p.passing })
	for _, m := range matters {
		p := cmp.Or(known[m.Name], &pending{due: time.Now()})
		p.Matter, n.matters = m, append(n.matters, p)
	}
	n.wake()
}

// Tell posts one event, once. It never blocks.
func (n *Notifier) Tell(e view.Event) {
	const mostPassing = 64
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(lists.Filter(n.matters, func(p *pending) bool { return p.passing })) < mostPassing {
		n.matters = append(n.matters, &pending{Matter: Matter{Event: e, Urgent: true, Once: true}, due: time.Now(), passing: true})
	}
	n.wake()
}

func (n *Notifier) wake() {
	for _, l := range []lane{n.urgent, n.routine} {
		select {
		case l.changed <- struct{}{}:
		default:
		}
	}
}

// Failure returns why the last post failed, if it did and something is still to be posted.
func (n *Notifier) Failure() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.matters) == 0 {
		return nil
	}
	return n.failure
}

// Run posts until ctx ends.
func (n *Notifier) Run(ctx context.Context) {
	go n.serve(ctx, n.routine)
	n.serve(ctx, n.urgent)
}

func (n *Notifier) serve(ctx context.Context, l lane) {
	for retry := firstRetry; ctx.Err() == nil; {
		p, m, at := n.next(l.urgent)
		var due <-chan time.Time
		if p != nil {
			due = time.After(max(time.Until(at), shortOf(l.limit)))
		}
		select {
		case <-ctx.Done():
		case <-l.changed:
		case <-due:
			l.limit.Reserve()
			err := n.hook.post(ctx, m)
			n.posted(p, err, retry)
			if err == nil {
				retry = firstRetry
			} else if ctx.Err() == nil {
				retry = min(2*retry, lastRetry)
				n.log.Warn("cannot post to a webhook", "host", n.hook.Host(), "cause", err)
			}
		}
	}
}

// shortOf returns how long it is until limit allows a post.
func shortOf(limit *rate.Limiter) time.Duration {
	return time.Duration(max(1-limit.Tokens(), 0) / float64(limit.Limit()) * float64(time.Second))
}

// next chooses what to post. News that is due goes before any repeat.
func (n *Notifier) next(urgent bool) (first *pending, m Matter, at time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := time.Now()
	for _, p := range n.matters {
		fresh := p.wait == 0
		if p.Urgent != urgent || p.Once && !fresh {
			continue
		}
		if fresh && !p.due.After(now) {
			return p, p.Matter, p.due
		}
		if first == nil || p.due.Before(at) {
			first, m, at = p, p.Matter, p.due
		}
	}
	return first, m, at
}

func (n *Notifier) posted(p *pending, err error, retry time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.failure = err
	switch {
	case err != nil:
		p.due = time.Now().Add(retry)
		return
	case p.passing:
		n.matters = slices.DeleteFunc(n.matters, func(other *pending) bool { return other == p })
	case p.Urgent:
		p.wait = min(max(2*p.wait, n.every), longest*n.every)
	default:
		p.wait = min(max(2*p.wait, longest*n.every), longestRoutine*n.every)
	}
	p.due = time.Now().Add(p.wait)
}
