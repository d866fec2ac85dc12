// Package notify tells an admin, by webhook, of what waits for them, and repeats it until it is settled.
//
// A hook has one budget, of which the last part is kept for thefts. A post covers every
// matter of its rank, so the length of the queue decides neither its cost nor its delay.
package notify

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wait"
	"qmesh/internal/core/view"
)

// DefaultEvery is the first wait before an urgent matter is posted again.
const DefaultEvery = 5 * time.Minute

const (
	// The wait doubles up to longest times the first. A routine matter's starts at that, and ends at a day by default.
	longest, longestRoutine = 12, 288
	// A post that fails is tried again after firstRetry, and then twice as late each time.
	firstRetry, lastRetry = time.Second, time.Minute
	rereadEvery           = 2 * time.Second
	// mostPassing bounds the events that are kept for a hook that is down. The oldest go first.
	mostPassing = 4096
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
	// Patience is how long it has to settle by itself from the event's time: see Overdue.
	Patience time.Duration
}

// Overdue returns the matters whose Patience has run out, and how long it is until the next one's does.
func Overdue(matters []Matter, now time.Time) (overdue []Matter, next time.Duration) {
	next = pace.Never
	for _, m := range matters {
		if left := m.Patience - now.Sub(m.Event.Time).Abs(); left > 0 {
			next = min(next, left)
		} else {
			overdue = append(overdue, m)
		}
	}
	return overdue, next
}

type pending struct {
	Matter
	// arrival counts the calls before the one that brought it.
	arrival int
	// told is when it was first posted, and due when it is to be next.
	told, due time.Time
}

func (p *pending) untold() bool { return p.told.IsZero() }

func (p *pending) rank() rank {
	switch {
	case !p.Urgent:
		return routine
	case !p.untold():
		return reminder
	case p.Event.Kind == view.Waiting:
		return alarm
	}
	return news
}

// A Notifier serves one webhook, so that a slow one delays no other.
type Notifier struct {
	// hook is replaced, under mu, only before the first post.
	hook Hook
	// shelved is its name on the shelf.
	shelved string
	every   time.Duration
	log     *slog.Logger
	// Alarms have a lane of their own, where they never wait for a slow post of anything else.
	alarms, others chan struct{}

	mu     sync.Mutex
	budget budget
	// waiting is what Update gave, and passing what Tell gave and no post has carried yet.
	waiting, passing []*pending
	// dark repeats each site's unended alarm.
	dark     []*pending
	arrivals int
	failure  error
	shelf    Shelf
	// unended holds the alarms that the hook has been told of, or will be, and not of their end. Its keys are the shelf's.
	unended map[string]view.Event
}

// New returns a notifier for each hook, which does nothing until Run. Those with one server share its limits equally.
func New(hooks []Hook, every time.Duration, log *slog.Logger) (notifiers []*Notifier) {
	for _, hook := range hooks {
		sharers := lists.Filter(hooks, func(other Hook) bool { return other.Host() == hook.Host() || cmp.Or(other.unread, hook.unread) != nil })
		notifiers = append(notifiers, &Notifier{
			hook: hook, shelved: hook.shelfName(), every: cmp.Or(every, DefaultEvery), log: log, budget: newBudget(len(sharers)),
			alarms: make(chan struct{}, 1), others: make(chan struct{}, 1), unended: map[string]view.Event{},
		})
	}
	return notifiers
}

// Update replaces the list of all that waits, with the most pressing first. It never blocks.
func (n *Notifier) Update(matters []Matter) {
	n.mu.Lock()
	defer n.mu.Unlock()
	known := map[string]*pending{}
	for _, p := range n.waiting {
		known[p.Name] = p
	}
	n.waiting = nil
	n.arrivals++
	for _, m := range matters {
		p := cmp.Or(known[m.Name], &pending{arrival: n.arrivals})
		p.Matter, n.waiting = m, append(n.waiting, p)
	}
	n.wake()
}

// Tell posts one event, once. It never blocks.
func (n *Notifier) Tell(e view.Event) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.arrivals++
	excess := max(len(n.passing)+1-mostPassing, 0)
	n.pass(n.passing[excess:], n.passing[:excess], passingEvent(e, n.arrivals))
	n.wake()
}

func (n *Notifier) wake() {
	for _, lane := range []chan struct{}{n.alarms, n.others} {
		select {
		case lane <- struct{}{}:
		default:
		}
	}
}

// Failure returns why something that is new has not been posted, if there is a reason.
func (n *Notifier) Failure() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.hook.unread != nil {
		return n.hook.unread
	}
	for r := range ranks {
		queue, wait := n.queue(r), n.budget.wait(r, 1)
		switch {
		case len(queue) > 0 && n.failure != nil:
			return n.failure
		case slices.ContainsFunc(queue, (*pending).untold) && wait > lastRetry:
			return fmt.Errorf("its share of the server's limits is spent for the next %v; move this webhook to another machine or server", wait.Round(time.Minute))
		}
	}
	return nil
}

// Warning puts Failure in words, or is empty.
func (n *Notifier) Warning() string {
	err := n.Failure()
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case err == nil:
		return ""
	case n.hook.unread != nil:
		return fmt.Sprintf("the webhook in %s cannot be read, so an admin would not hear of a theft; the daemon keeps trying: %v", n.hook.file, err)
	}
	return fmt.Sprintf("the webhook at %s is failing, so an admin has not heard of what waits: %v", n.hook.Host(), err)
}

// awaitHook reads the hook's file until it holds one.
func (n *Notifier) awaitHook(ctx context.Context) {
	if n.hook.unread != nil {
		n.log.Warn(n.Warning())
	}
	for n.hook.unread != nil && wait.For(ctx, rereadEvery) == nil {
		found := FromFile(n.hook.file, n.hook.find)
		n.mu.Lock()
		n.hook = found
		n.mu.Unlock()
	}
}

// Run posts until ctx ends.
func (n *Notifier) Run(ctx context.Context) {
	n.awaitHook(ctx)
	go n.serve(ctx, n.others, news, reminder, routine)
	n.serve(ctx, n.alarms, alarm)
}

func (n *Notifier) serve(ctx context.Context, changed <-chan struct{}, lane ...rank) {
	for retry, patience, terse := firstRetry, postTimeout, false; ctx.Err() == nil; {
		batch, matters, wait := n.next(lane)
		if len(batch) == 0 {
			select {
			case <-ctx.Done():
			case <-changed:
			case <-time.After(wait):
			}
			continue
		}
		began := time.Now()
		err := n.hook.post(ctx, matters, patience, terse)
		terse = !terse && blamesPost(err) // or one text that it will not take would hold up all that follow
		// A server that answers late may have taken the post, and would get it for ever.
		patience = min(max(2*time.Since(began), postTimeout), longestTimeout)
		if err == nil {
			n.posted(batch)
			retry = firstRetry
		} else if ctx.Err() == nil {
			n.log.Warn("cannot post to a webhook", "host", n.hook.Host(), "cause", err)
			n.failed(lane, err, retry)
			retry = min(2*retry, lastRetry)
		}
	}
}

// queue returns what is still to be posted at a rank.
func (n *Notifier) queue(r rank) []*pending {
	return lists.Filter(slices.Concat(n.passing, n.waiting, n.dark), func(p *pending) bool { return p.rank() == r && (p.untold() || !p.Once) })
}

// next returns what a lane is to post now, with a copy of it, or else how long to wait.
func (n *Notifier) next(lane []rank) (batch []*pending, matters []Matter, wait time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	wait = time.Hour
	for _, r := range lane {
		queue := n.queue(r)
		if len(queue) == 0 {
			continue
		}
		first := slices.MinFunc(queue, func(a, b *pending) int { return a.due.Compare(b.due) })
		if left := max(time.Until(first.due), n.budget.wait(r, 1)); left > 0 {
			wait = min(wait, left)
			continue
		}
		n.budget.requests.Reserve()
		batch = n.compose(r, queue)
		for _, p := range batch {
			matters = append(matters, p.Matter)
		}
		return batch, matters, 0
	}
	return nil, nil, wait
}

// compose chooses the matters of one post from a rank's queue. The first leads it.
func (n *Notifier) compose(r rank, queue []*pending) []*pending {
	slices.SortStableFunc(queue, func(a, b *pending) int { return b.arrival - a.arrival })
	untold := lists.Filter(queue, (*pending).untold)
	switch {
	case r == reminder: // reminders must not keep the budget from routine changes, so they carry those
		return append(queue, n.queue(routine)...)
	case len(untold) == 0:
		return queue
	case n.budget.wait(routine, len(untold)-1) > 0: // too little to spare for a post each
		return untold
	case r == alarm:
		return untold[:1]
	}
	// Events go in their order, so that the last word on a device is the true one.
	return []*pending{slices.MinFunc(untold, func(a, b *pending) int { return a.arrival - b.arrival })}
}

func (n *Notifier) posted(batch []*pending) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.spend()
	now := time.Now()
	for _, p := range batch {
		if p.untold() {
			p.told = now
		}
		least, most := n.every, longest*n.every
		if !p.Urgent {
			least, most = most, longestRoutine*n.every
		}
		p.due = now.Add(min(now.Sub(p.told)+least, most))
	}
	n.failure = nil
	n.pass(lists.Filter(n.passing, (*pending).untold), lists.Filter(n.passing, func(p *pending) bool { return !p.untold() }))
	n.wake()
}

// failed holds back everything in a lane, since the fault is the server's. What comes later is tried at once.
func (n *Notifier) failed(lane []rank, err error, retry time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.failure = err
	again := time.Now().Add(retry)
	for _, p := range slices.Concat(n.passing, n.waiting, n.dark) {
		if slices.Contains(lane, p.rank()) && p.due.Before(again) {
			p.due = again
		}
	}
}
