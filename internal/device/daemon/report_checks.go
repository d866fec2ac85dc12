package daemon

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
)

// A question is its first byte and a reportState, and so is the answer of a device at which that is true. Earlier releases ignore both.
const hasReportByte, heldReportByte = 80, 81

// A reportState says of a report that it has arrived or, with closed, that it is not open.
type reportState struct {
	id     wire.Hash
	closed bool
}

func (s reportState) datagram(first byte) []byte {
	body := append([]byte{first}, s.id[:]...)
	if s.closed {
		return append(body, 1)
	}
	return body
}

const (
	// A device answers reportAnswers questions a second.
	reportAnswers = 50
	askedAtOnce   = 32
	askAgainAfter = 250 * time.Millisecond
)

// reportChecks asks other devices whether a report has reached them, and answers them in turn.
type reportChecks struct {
	send      func(to wire.Key, body []byte)
	holds     func(asker wire.Key, report reportState) bool
	answering *rate.Limiter

	mu   sync.Mutex
	open []*reportCheck
}

// A reportCheck is one call of ask.
type reportCheck struct {
	report reportState
	// silent holds the witnesses that have yet to answer, and lacks counts the answers that are still needed.
	silent []wire.Key
	lacks  int
	enough context.CancelFunc
}

// ask reports whether enough witnesses say in time that they hold a report.
func (c *reportChecks) ask(ctx context.Context, report reportState, w witnesses) bool {
	ctx, stop := context.WithTimeout(ctx, answerPatience)
	defer stop()
	check := &reportCheck{report, slices.Clone(w.keys), w.needs, stop}
	c.mu.Lock()
	c.open = append(c.open, check)
	c.mu.Unlock()
	for err := ctx.Err(); err == nil; err = wait.For(ctx, askAgainAfter) {
		for _, key := range w.keys {
			c.send(key, report.datagram(hasReportByte))
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open = slices.DeleteFunc(c.open, func(other *reportCheck) bool { return other == check })
	return check.lacks <= 0
}

// askAll reports whether every one of some devices does. It asks a few at a time, and none after the first that is silent.
func (c *reportChecks) askAll(ctx context.Context, report reportState, keys []wire.Key) bool {
	for some := range slices.Chunk(keys, askedAtOnce) {
		if !c.ask(ctx, report, witnesses{some, len(some)}) {
			return false
		}
	}
	return true
}

// receive takes a question or an answer. It runs on the port's reader, so it never waits for the replica.
func (c *reportChecks) receive(from wire.Key, body []byte) (taken bool) {
	const plain = 1 + len(wire.Hash{})
	if len(body) != plain && len(body) != plain+1 {
		return false
	}
	switch report := (reportState{wire.Hash(body[1:]), len(body) > plain}); body[0] {
	case hasReportByte:
		if c.answering.Allow() {
			go c.answer(from, report)
		}
	case heldReportByte:
		c.heard(from, report)
	default:
		return false
	}
	return true
}

func (c *reportChecks) answer(to wire.Key, report reportState) {
	if c.holds(to, report) {
		c.send(to, report.datagram(heldReportByte))
	}
}

func (c *reportChecks) heard(from wire.Key, report reportState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, check := range c.open {
		if i := slices.Index(check.silent, from); i >= 0 && check.report == report {
			check.silent = slices.Delete(check.silent, i, i+1)
			if check.lacks--; check.lacks == 0 {
				check.enough()
			}
		}
	}
}
