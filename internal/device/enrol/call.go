package enrol

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/wire"
)

const (
	// window is how many questions are on their way to one hub.
	window = 8
	// A question is repeated after twice the last answer's delay and soonestRetry, but leastTries times before a hub is given up.
	soonestRetry, leastTries = 250 * time.Millisecond, 12
	// A hub that never answers is given up after firstPatience, since it may be of an earlier release, and any other after patience.
	firstPatience, patience = 4 * time.Second, 15 * time.Second
)

var (
	errSilent = errors.New("no answer")
	errSlow   = errors.New("too slow")
	errFalse  = errors.New("a false answer")
)

// calls holds the questions that await an answer.
type calls struct {
	mu      sync.Mutex
	waiting map[callID]chan *answer
}

type callID struct {
	hub wire.Key
	id  uint64
}

func (c *calls) open(id callID) (answers chan *answer, end func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	answers = make(chan *answer, 1)
	c.waiting[id] = answers
	return answers, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.waiting, id)
	}
}

func (c *calls) receive(hub wire.Key, a *answer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case c.waiting[callID{hub, a.ID}] <- a:
	default:
	}
}

// A line is one member's dealings with one hub.
type line struct {
	*Node
	hub wire.Key
	// delay is how long the last answer took, and 0 before the first.
	delay atomic.Int64
}

// ask repeats a question until it is answered, or has been sent so many times.
func (l *line) ask(ctx context.Context, q question, tries int, patience time.Duration) (*answer, error) {
	q.ID = rand.Uint64()
	answers, end := l.calls.open(callID{l.hub, q.ID})
	defer end()
	body, began, deadline := wire.Encode(message{Question: &q}), time.Now(), time.After(patience)
	pause := min(soonestRetry+2*time.Duration(l.delay.Load()), patience/leastTries)
	for try := range tries {
		if try%2 == 0 || l.hub == l.cfg.View().Self {
			l.send(l.hub, body)
		} else {
			l.cfg.Port.Try(l.hub, channel, body, l.delay.Load() == 0)
		}
		select {
		case a := <-answers:
			if l.delay.Store(int64(time.Since(began)) + 1); a.Refusal != "" {
				return nil, knownRefusal(a.Refusal)
			}
			return a, nil
		case <-time.After(pause):
		case <-deadline:
			return nil, errSilent
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return nil, errSilent
}

// knownRefusal keeps a hub's own words from the admin's screen.
func knownRefusal(r wire.Refusal) error {
	switch r {
	case errUnsaved:
		return errors.New("its disk takes no writes")
	case errFull:
		return errors.New("it holds too many codes")
	}
	return errFalse
}

// A survey puts the same questions about many items to many hubs.
type survey[Item any] struct {
	// size is how many items go in one question.
	size int
	// ask makes the question just before it is sent. Take may refuse the answer. Both run concurrently.
	ask  func(some []Item) question
	take func(hub wire.Key, some []Item, a *answer) error
}

// run returns why each hub has failed that has. Each hub starts at another place in the items, and so can be told what the others have sent.
func (s survey[Item]) run(ctx context.Context, n *Node, hubs []wire.Key, items []Item) map[wire.Key]error {
	// A hub that answers just in time must not keep the asker for ever. This allows an uplink of 1 Mbit/s.
	ctx, cancel := context.WithTimeoutCause(ctx, 2*patience+time.Duration(len(items))*10*time.Millisecond, errSlow)
	defer cancel()
	chunks, errs := slices.Collect(slices.Chunk(items, s.size)), make([]error, len(hubs))
	var all sync.WaitGroup
	for i, hub := range hubs {
		start := i * len(chunks) / len(hubs)
		all.Go(func() {
			errs[i] = s.runAt(ctx, &line{Node: n, hub: hub}, slices.Concat(chunks[start:], chunks[:start]))
		})
	}
	all.Wait()
	failed := map[wire.Key]error{}
	for i, err := range errs {
		if err != nil {
			failed[hubs[i]] = err
		}
	}
	return failed
}

const untilAnswered = 1 << 10

func (s survey[Item]) runAt(ctx context.Context, l *line, chunks [][]Item) error {
	if _, err := l.ask(ctx, question{}, untilAnswered, firstPatience); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(window)
	for _, some := range chunks {
		group.Go(func() error { return s.cover(ctx, l, some) })
	}
	return group.Wait()
}

// cover asks about fewer items when answers are lost, since a long one goes in many packets and needs them all.
func (s survey[Item]) cover(ctx context.Context, l *line, some []Item) error {
	const fitsOnePacket = 3
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	tries := 3
	if len(some) <= fitsOnePacket {
		tries = untilAnswered
	}
	a, err := l.ask(ctx, s.ask(some), tries, patience)
	if err == nil {
		return s.take(l.hub, some, a)
	}
	if !errors.Is(err, errSilent) || tries == untilAnswered {
		return err
	}
	for few := range slices.Chunk(some, fitsOnePacket) {
		if err := s.cover(ctx, l, few); err != nil {
			return err
		}
	}
	return nil
}
