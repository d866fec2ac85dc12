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

// A question is its first byte and a report's id, and so is the answer of a device that holds that report. Earlier releases ignore both.
const hasReportByte, heldReportByte = 80, 81

const (
	// A device answers reportAnswers questions a second.
	reportAnswers = 50
	askAgainAfter = 250 * time.Millisecond
)

// reportChecks asks other devices whether a report has reached them, and answers them in turn.
type reportChecks struct {
	send      func(to wire.Key, body []byte)
	holds     func(asker wire.Key, report wire.Hash) bool
	answering *rate.Limiter

	mu   sync.Mutex
	open []*reportCheck
}

// A reportCheck is one call of ask.
type reportCheck struct {
	report wire.Hash
	// silent holds the witnesses that have yet to answer, and lacks counts the answers that are still needed.
	silent []wire.Key
	lacks  int
	enough context.CancelFunc
}

// ask reports whether enough witnesses say in time that they hold a report.
func (c *reportChecks) ask(ctx context.Context, report wire.Hash, w witnesses) bool {
	ctx, stop := context.WithTimeout(ctx, answerPatience)
	defer stop()
	check := &reportCheck{report, slices.Clone(w.keys), w.needs, stop}
	c.mu.Lock()
	c.open = append(c.open, check)
	c.mu.Unlock()
	for err := ctx.Err(); err == nil; err = wait.For(ctx, askAgainAfter) {
		for _, key := range w.keys {
			c.send(key, append([]byte{hasReportByte}, report[:]...))
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open = slices.DeleteFunc(c.open, func(other *reportCheck) bool { return other == check })
	return check.lacks <= 0
}

// receive takes a question or an answer. It runs on the port's reader, so it never waits for the replica.
func (c *reportChecks) receive(from wire.Key, body []byte) (taken bool) {
	if len(body) != 1+len(wire.Hash{}) {
		return false
	}
	switch report := wire.Hash(body[1:]); body[0] {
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

func (c *reportChecks) answer(to wire.Key, report wire.Hash) {
	if c.holds(to, report) {
		c.send(to, append([]byte{heldReportByte}, report[:]...))
	}
}

func (c *reportChecks) heard(from wire.Key, report wire.Hash) {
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
